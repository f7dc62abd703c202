#include "mapping/mapped_range.h"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>

#include "base/error.h"
#include "base/no_cancellation.h"
#include "mapping/areas.h"
#include "mapping/fence.h"

namespace ff::paging {
namespace {

using Pages = std::span<std::byte>;

constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

void cover(Pages pages, int placement) {
  own_call(SYS_mmap, pages.data(), pages.size(), PROT_NONE, kAnonymous | placement, -1);
}

// A child inherits no part of a mapping. The holes are covered, or it would find its own later
// allocations there.
class OpenRanges {
 public:
  // Never destroyed, since a mapping may outlive the program's statics.
  static OpenRanges& all() {
    static auto* const ranges = new OpenRanges;
    return *ranges;
  }

  void add(Pages pages) {
    const std::lock_guard lock(mutex_);
    ranges_.push_back(pages);
  }
  void remove(Pages pages) {
    const std::lock_guard lock(mutex_);
    std::erase_if(ranges_, [&](Pages each) { return each.data() == pages.data(); });
  }

 private:
  OpenRanges() {
    ::pthread_atfork([] { all().before_fork(); }, [] { all().mutex_.unlock(); },
                     [] { all().in_child(); });
  }

  // The program may have replaced some pages or, without a fence, advised MADV_DOFORK.
  void before_fork() {
    const NoCancellation no_cancellation;
    mutex_.lock();
    holes_ = ranges_;
    if (ranges_.empty()) return;
    const std::vector<Area> areas = read_areas(/*with_flags=*/true);
    for (const Area& area : areas) {
      if (area.is_watched) holes_.push_back(area.pages());
    }
    for (const Pages range : ranges_) {
      if (areas.empty()) advise(range, MADV_DONTFORK);
      const auto start = reinterpret_cast<std::uintptr_t>(range.data());
      for (const Area& area : areas) {
        if (area.is_watched && area.start < start + range.size() && start < area.end) {
          advise(area.pages(), MADV_DONTFORK);
        }
      }
    }
  }
  void in_child() {
    for (const Pages hole : holes_) cover(hole, MAP_FIXED_NOREPLACE);
    ranges_.clear();
    mutex_.unlock();
  }

  std::mutex mutex_;
  std::vector<Pages> ranges_;
  std::vector<Pages> holes_;  // Those that the child may have.
};

// Before any thread can fork in the middle of it.
__attribute__((constructor)) void watch_forks() { OpenRanges::all(); }

}  // namespace

MappedRange::MappedRange(const Zone& zone, std::size_t bytes) {
  fence(zone);
  bytes_ = reserve_in(zone, bytes);
}

MappedRange::~MappedRange() {
  OpenRanges::all().remove(bytes_);
  own_call(SYS_munmap, bytes_.data(), bytes_.size());
}

// Locked pages would all be fetched, and never evicted.
void MappedRange::open(int protection) const {
  OpenRanges::all().add(bytes_);
  ::syscall(SYS_munlock, bytes_.data(), bytes_.size());
  check_system(::mprotect(bytes_.data(), bytes_.size(), protection),
               fmt::format("can't map {} bytes", bytes_.size()), FF_FULL);
}

void MappedRange::close() const { cover(bytes_, MAP_FIXED); }

}  // namespace ff::paging
