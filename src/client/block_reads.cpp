#include "client/block_reads.h"

namespace ff {

void BlockReads::add(std::uint64_t block, std::size_t offset, std::size_t size, std::byte* out) {
  if (count_ == places_.size()) start_added(false);
  places_[count_] = {region_->key(block), offset, size};
  outs_[count_++] = out;
}

void BlockReads::finish() {
  start_added(true);
  if (misses_ != nullptr) cursor_.pending_reads().wait(*misses_);
}

void BlockReads::start_added(bool are_last) {
  const auto places = std::span(places_).first(std::exchange(count_, 0));
  is_long_ = is_long_ || is_long_batch(places.size());
  if (places.size() > 1) cursor_.expect(places);
  bool has_missed = false;
  Cursor::Run run;
  for (std::size_t at = 0; at < places.size(); ++at) {
    const auto& [key, offset, size] = places[at];
    const bool is_hit = cursor_.has_permit() && cursor_.look_up(key, offset, {outs_[at], size});
    if (!is_hit) miss(places[at], outs_[at]);
    has_missed |= !is_hit;
    const EventKind kind = is_hit ? EventKind::kHit : EventKind::kMiss;
    if (!is_long_ || kind != run.kind || key.bits() != run.first.bits() + run.blocks) {
      cursor_.observe(*region_, std::exchange(run, {kind, key, 0, is_long_}));
    }
    ++run.blocks;
  }
  run.more_follow &= !are_last;
  cursor_.observe(*region_, run);
  if (misses_ == nullptr) return;

  if (are_last) misses_->reading.flush();
  cursor_.pending_reads().advance(*misses_);
  if (has_missed) cursor_.wake_planner();
  if (misses_->reading.is_full() || misses_->reading.failure().status != FF_OK) {
    cursor_.pending_reads().wait(*misses_, PendingReads::Until::kNotFull);
  }
}

void BlockReads::miss(const CacheReader::Place& place, std::byte* out) {
  if (misses_ == nullptr) misses_ = &cursor_.pending_reads().begin(region_, is_long_, deadline_);
  cursor_.call_counts().add(*region_, Count::kMissedBytes, place.size);
  misses_->reading.add(place, out);
  if (!offers_) misses_->reading.pass_cache_by();
}

}  // namespace ff
