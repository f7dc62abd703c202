#include "mapping/growth.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <array>
#include <cstdlib>
#include <optional>
#include <tuple>
#include <utility>

#include "base/clock.h"
#include "base/error.h"

namespace ff::paging {
namespace {

// Zero unless the thread waits in an mremap that has moved its mapping. That touches no pages but
// those that it adds. Empty if Linux doesn't say.
std::optional<std::size_t> pages_being_added(std::uint32_t thread, std::uintptr_t touched) {
  const std::string path = fmt::format("/proc/{}/syscall", thread);
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 256> text{};
  if (::read(file.get(), text.data(), text.size() - 1) <= 0) return std::nullopt;
  char* rest = nullptr;
  if (std::strtol(text.data(), &rest, 10) != SYS_mremap) return 0;
  const auto argument = [&] { return std::strtoul(rest, &rest, 16); };
  const std::uintptr_t start = argument();
  const std::size_t before = round_up(argument(), kBlockBytes);
  const std::size_t after = round_up(argument(), kBlockBytes);
  const bool is_in_place =
      (argument() & MREMAP_FIXED) == 0 && touched >= start + before && touched < start + after;
  return after <= before || is_in_place ? 0 : (after - before) / kBlockBytes;
}

}  // namespace

// Nothing can be filled meanwhile, so a thread's first fault is on the first page.
void Growth::let_through(std::vector<Fault>& faults) {
  std::erase_if(faults, [&](const Fault& fault) {
    if (fault.offset != 0 || !userfault_.is_changing()) return false;
    const auto added = pages_being_added(fault.thread, userfault_.address(fault.place));
    if (!added) note_doubt();
    const auto pages = Place(added.value_or(0));
    if (pages == 0) return false;
    Part& part = added_[fault.thread];
    if (fault.place < part.first || fault.place >= part.end)
      part = {fault.place, fault.place + pages};
    userfault_.unwatch(part.first, part.end - part.first);
    part.is_watched = false;
    return true;
  });
}

// The looks are counted, since the whole job may be stopped between two.
void Growth::note_doubt() {
  constexpr Nanos kLookPeriod = 20 * kMillisecond;
  constexpr int kMostLooks = 500;
  const Nanos now = clock_now();
  if (now < next_look_) return;
  next_look_ = now + kLookPeriod;
  if (++doubts_ > kMostLooks) {
    fail(FF_DENIED, "a locked mapping can't grow in a process that the pager may not trace");
  }
}

void Growth::watch_again() {
  for (auto& [thread, part] : added_) {
    if (std::exchange(part.is_watched, true)) continue;
    std::ignore = userfault_.try_watch(part.first, part.end - part.first);
  }
}

void Growth::note(const Change& change) {
  doubts_ = 0;
  if (change.kind != Change::Kind::kMoved) return;
  const Place end = change.to + change.end - change.first;
  std::erase_if(added_, [&](const auto& entry) { return entry.second.first == end; });
}

}  // namespace ff::paging
