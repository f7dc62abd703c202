#include "mapping/growth.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <array>
#include <cstdlib>
#include <tuple>
#include <utility>

#include "base/types.h"

namespace ff::paging {
namespace {

// Zero unless the thread waits in an mremap that has moved its mapping. That touches no pages but
// those that it adds.
std::size_t pages_being_added(std::uint32_t thread, std::uintptr_t touched) {
  const std::string path = fmt::format("/proc/{}/syscall", thread);
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 256> text{};
  if (::read(file.get(), text.data(), text.size() - 1) <= 0) return 0;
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
    const auto pages = Place(pages_being_added(fault.thread, userfault_.address(fault.place)));
    if (pages == 0) return false;
    Part& part = added_[fault.thread];
    if (fault.place < part.first || fault.place >= part.end)
      part = {fault.place, fault.place + pages};
    userfault_.unwatch(part.first, part.end - part.first);
    part.is_watched = false;
    return true;
  });
}

void Growth::watch_again() {
  for (auto& [thread, part] : added_) {
    if (std::exchange(part.is_watched, true)) continue;
    std::ignore = userfault_.try_watch(part.first, part.end - part.first);
  }
}

void Growth::note_move(const Change& move) {
  const Place end = move.to + move.end - move.first;
  std::erase_if(added_, [&](const auto& entry) { return entry.second.first == end; });
}

}  // namespace ff::paging
