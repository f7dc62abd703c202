#include "preload/split_mappings.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/no_cancellation.h"
#include "mapping/areas.h"

namespace ff::paging {
namespace {

using Make = std::function<long(const Remap&)>;
using Pages = std::span<std::byte>;

constexpr int kOver = MREMAP_MAYMOVE | MREMAP_FIXED;

// The mappings among these pages, cut to them. None if the first page is unmapped.
std::vector<Area> parts_of(Pages pages, bool with_flags) {
  const NoCancellation no_cancellation;
  const auto start = reinterpret_cast<std::uintptr_t>(pages.data());
  std::vector<Area> parts;
  for (Area part : read_areas(with_flags)) {
    part.start = std::max(part.start, start);
    part.end = std::min(part.end, start + pages.size());
    if (part.start < part.end) parts.push_back(part);
  }
  if (!parts.empty() && parts.front().start != start) parts.clear();
  return parts;
}

bool would_be_one(const std::vector<Area>& parts, Pages pages) {
  const Area& first = parts.front();
  std::size_t bytes = 0;
  for (const Area& part : parts) {
    if (!part.is_anonymous || part.protection != first.protection ||
        part.is_wiped != first.is_wiped || is_locked(part.pages()) != is_locked(first.pages())) {
      return false;
    }
    bytes += part.pages().size();
  }
  return bytes == pages.size();
}

bool lands_on_itself(const Remap& call) {
  return (call.flags & MREMAP_FIXED) != 0 && call.target < call.old.data() + call.old.size() &&
         call.old.data() < call.target + call.size;
}

// The last part goes first. It takes the change of size, which is what may be refused.
long move(const Remap& whole, const std::vector<Area>& parts, const Make& make) {
  for (auto part = parts.rbegin(); part != parts.rend(); ++part) {
    const std::size_t at = part->start - parts.front().start;
    Remap call{part->pages(), part->pages().size(), whole.flags | MREMAP_FIXED, whole.target + at};
    if (part == parts.rbegin() && whole.size != whole.old.size()) {
      call.old = whole.old.subspan(at);
      call.size = whole.size - at;
    }
    if (make(call) == -1) return -1;
  }
  return reinterpret_cast<long>(whole.target);
}

long move_anywhere(Remap whole, const std::vector<Area>& parts, const Make& make) {
  const long room = ::syscall(SYS_mmap, nullptr, whole.size, long{PROT_NONE},
                              long{MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE}, -1L, 0L);
  if (room == -1) return -1;
  whole.target = reinterpret_cast<std::byte*>(room);
  bool is_used = false;
  const long result = move(whole, parts, [&](const Remap& part) {
    const long moved = make(part);
    is_used |= moved != -1;
    return moved;
  });
  if (!is_used) ::syscall(SYS_munmap, room, whole.size);
  return result;
}

}  // namespace

long remap_in_parts(const Remap& whole, const Make& make) {
  // Only such a call can fail half way, so it can't be tried first.
  if ((whole.flags & kOver) == kOver && whole.size == whole.old.size() && !lands_on_itself(whole)) {
    const std::vector<Area> parts = parts_of(whole.old, /*with_flags=*/false);
    const bool is_one = parts.size() == 1 && parts.front().pages().size() == whole.size;
    return parts.empty() || is_one ? make(whole) : move(whole, parts, make);
  }
  if (const long result = make(whole); result != -1 || errno != EFAULT) return result;
  const Pages kept = whole.old.first(std::min(whole.size, whole.old.size()));
  const std::vector<Area> parts = parts_of(kept, /*with_flags=*/true);
  if (parts.size() < 2 || !would_be_one(parts, kept)) {
    errno = EFAULT;
    return -1;
  }
  if ((whole.flags & MREMAP_FIXED) != 0) return move(whole, parts, make);
  if ((whole.flags & MREMAP_DONTUNMAP) == 0) {
    const Pages last = parts.back().pages();
    if (make({last, whole.size - (kept.size() - last.size())}) != -1) {
      return reinterpret_cast<long>(whole.old.data());
    }
    if (errno != ENOMEM || (whole.flags & MREMAP_MAYMOVE) == 0) return -1;
  }
  return move_anywhere(whole, parts, make);
}

}  // namespace ff::paging
