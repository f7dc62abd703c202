#include "agent_daemon/desk_keeper.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

namespace ff {
namespace {

constexpr MemberId kSweeper = kDeserted - 1;

}  // namespace

DeskKeeper::DeskKeeper(Staff staff, Charge& charge, Desks::Ring ring)
    : desks_(file_.get(), staff, std::move(ring), [this] { return audit(); }), charge_(charge) {
  while (bells_.size() < staff.size()) {
    bells_.emplace_back(check_system(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd"));
  }
}

bool DeskKeeper::audit() {
  const std::unique_lock lock(charge_mutex_, std::try_to_lock);
  if (struct stat status{}; lock && fstat(file_.get(), &status) == 0) {
    // In steps, so that couriers seldom need the node's allowances, which have a lock.
    constexpr std::uint64_t kStepBytes = 1 << 20;
    const auto bytes = static_cast<std::uint64_t>(status.st_blocks) * S_BLKSIZE;
    is_paid_ = charge_.resize(bytes / kStepBytes * kStepBytes / kBlockBytes);
  }
  return is_paid_;
}

// Reading an empty desk would give it a page again, so the file is asked which have any.
void DeskKeeper::sweep() {
  constexpr auto kDeskBytes = static_cast<off_t>(sizeof(Desk));
  Desks& desks = desks_.desks;
  swept_posts_.resize(desks.used());
  for (off_t at = 0; (at = lseek(file_.get(), at, SEEK_DATA)) >= 0; at += kDeskBytes) {
    const auto number = static_cast<std::uint32_t>(at / kDeskBytes);
    if (number >= swept_posts_.size()) break;
    at = number * kDeskBytes;
    const std::uint32_t posts = desks[number].posts;
    MemberId none = 0;
    if (std::exchange(swept_posts_[number], posts) != posts ||
        !desks.index().owners[number].compare_exchange_strong(none, kSweeper)) {
      continue;
    }
    fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, kDeskBytes);
    desks.give_back(number, kSweeper);
  }
  audit();
}

void DeskKeeper::add_counts(TenantMeter& meter) const {
  const ReadCounts& told = desks_.desks.counts();
  meter.reads += told.reads;
  meter.misses += told.misses;
  meter.corrupt_answers += told.corrupt_answers;
  meter.skipped_hints += desks_.blocks_of(told.dropped_hint_bytes);
}

}  // namespace ff
