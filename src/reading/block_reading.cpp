#include "reading/block_reading.h"

namespace ff {
namespace {

constexpr std::size_t kMostSubBatchBlocks = 4 * kExtentBlocks;
constexpr std::size_t kSubBatchesAhead = 4;
// A prefetch's time is a mean over messages of all lengths, so it is often off by a whole miss.
constexpr Nanos kMostMissesFromDue = 2;
// A batch's late prefetches have become demand at their servers. It fetches them again only if none
// has come for so many misses.
constexpr Nanos kBatchPatienceMisses = 8;

}  // namespace

void BlockReading::reset(BlockReader& reader, HeldRequestBuffer& request_buffer,
                         const RegionInfo& region, bool is_batch) {
  reader_ = &reader;
  request_buffer_ = &request_buffer;
  region_ = &region;
  is_batch_ = is_batch;
  is_flushed_ = false;
  offers_ = true;
  sub_batch_blocks_ = kExtentBlocks;
  most_blocks_ = kSubBatchesAhead * sub_batch_blocks_;
  blocks_ = blocks_come_ = sub_batches_under_way_ = 0;
  failure_ = {};
  unasked_.clear();
  repeated_.clear();
  watched_.clear();
}

void BlockReading::add(const CacheReader::Place& place, std::byte* out) {
  if (failure_.status != FF_OK) return;
  is_flushed_ = false;
  ++blocks_;
  if (const auto due = cache().due_time(place.key)) {
    const Nanos now = reader_->now();
    if (const Nanos patience_ns = patience_for(due->from(now)); patience_ns != 0) {
      if (watched_.empty()) watch_until_ = now + patience_ns;
      return watched_.push_back({place, out});
    }
    reader_->withdraw(place.key);
  }
  if (blocks_ > 1 && cache().intake().is_marked(place.key))
    return repeated_.push_back({place, out});
  cache().intake().mark(place.key);
  unasked_.push_back({place, out});
}

// A prefetch that is far from its time, early or late, stands in some queue, which a miss passes.
// Any other gets the time of one miss, so no read takes longer than two.
Nanos BlockReading::patience_for(Nanos due_in_ns) const {
  const Nanos miss_ns = reader_->miss_time.ns();
  if (is_batch_) return kBatchPatienceMisses * miss_ns;
  return std::abs(due_in_ns) > kMostMissesFromDue * miss_ns ? 0 : miss_ns;
}

void BlockReading::watch(Nanos now) {
  for (; !watched_.empty(); watched_.pop_front()) {
    const Miss& miss = watched_.front();
    // In this order, so that one which arrives in between is not taken for dropped.
    const bool is_coming = cache().due_time(miss.place.key).has_value();
    if (reader_->look_up(miss.place, miss.out)) {
      note_come();
      watch_until_ = std::max(watch_until_, now + patience_for(0));
      continue;
    }
    if (is_coming && now < watch_until_) return;
    if (is_coming) reader_->withdraw(miss.place.key);
    cache().intake().mark(miss.place.key);
    unasked_.push_back(miss);
  }
}

Nanos BlockReading::advance(LeaseClock clock) {
  const Nanos now = watched_.empty() && unasked_.empty() ? 0 : reader_->now();
  watch(now);
  while (unasked_.size() >= (is_flushed_ || (is_full() && !has_requests()) ? 1 : sub_batch_blocks_))
    start_sub_batch(now);

  Nanos due = kNever;
  for (std::size_t at = 0; at < sub_batches_under_way_;) {
    SubBatch& sub_batch = *sub_batches_[at];
    due = std::min(
        due, sub_batch.fetch.advance(clock, [&](const Delivery& each) { take(sub_batch, each); }));
    if (sub_batch.fetch.failure().status != FF_OK && failure_.status == FF_OK) {
      failure_ = sub_batch.fetch.failure();
      cancel();
    }
    if (!sub_batch.fetch.is_done()) {
      ++at;
      continue;
    }
    // The others keep their order, so one that waits for this one's room has yet to be advanced.
    std::rotate(sub_batches_.begin() + at, sub_batches_.begin() + at + 1,
                sub_batches_.begin() + sub_batches_under_way_--);
  }
  if (!repeated_.empty() && blocks_ == repeated_.size()) {
    watched_.assign(repeated_.begin(), repeated_.end());
    repeated_.clear();
    return advance(clock);
  }
  return watched_.empty() ? due : std::min(due, clock() + watch_until_ - now);
}

// The first sub-batches are short, so that the servers start early.
void BlockReading::start_sub_batch(Nanos now) {
  if (sub_batches_under_way_ == sub_batches_.size())
    sub_batches_.push_back(std::make_unique<SubBatch>());
  SubBatch& sub_batch = *sub_batches_[sub_batches_under_way_];
  const auto end = unasked_.begin() + std::min(unasked_.size(), sub_batch_blocks_);
  sub_batch.misses.assign(unasked_.begin(), end);
  sub_batch.begun_at = now;
  const bool is_single = !has_requests() && is_flushed_ && !is_long_batch(sub_batch.misses.size());
  sub_batch.fetch.reset(*request_buffer_, is_single ? Urgency::kSingle : Urgency::kBatch);
  if (region_->sealed_epoch != 0) sub_batch.fetch.take_relays();
  for (std::uint32_t tag = 0; const Miss& miss : sub_batch.misses) {
    sub_batch.fetch.add(*region_, request_buffer_->agent().whole_block(miss.place.key.block),
                        tag++);
  }
  unasked_.erase(unasked_.begin(), end);
  ++sub_batches_under_way_;
  if (is_single) return;
  most_blocks_ = std::max(request_buffer_->window_bytes() / kBlockBytes, most_blocks_);
  sub_batch_blocks_ =
      std::clamp<std::size_t>(most_blocks_ / kSubBatchesAhead / kExtentBlocks * kExtentBlocks,
                              kExtentBlocks, std::min(2 * sub_batch_blocks_, kMostSubBatchBlocks));
}

void BlockReading::take(SubBatch& sub_batch, const Delivery& delivery) {
  const AgentView& agent = request_buffer_->agent();
  std::size_t at = 0;
  const auto copy_out = [&](std::optional<Stamp> asked) {
    for (; at < delivery.tags.size(); ++at) {
      auto& [place, out] = sub_batch.misses[delivery.tags[at]];
      const Bytes block(delivery.bytes + at * agent.block_bytes(), agent.block_bytes());
      std::memcpy(std::exchange(out, nullptr), &block[place.offset], place.size);
      if (!asked ||
          !cache().intake().offer({place.key, *asked, delivery.lessors(at)}, block, agent.member)) {
        cache().intake().unmark(place.key);
      }
      note_come();
    }
  };
  agent.write_cache([&] { copy_out(offers_ ? delivery.asked : std::nullopt); });
  copy_out(std::nullopt);
  if (sub_batch.misses.size() == 1) reader_->miss_time.add(reader_->now() - sub_batch.begun_at);
}

void BlockReading::note_come() {
  --blocks_;
  ++blocks_come_;
}

void BlockReading::cancel() {
  const auto unmark = [&](std::vector<Miss>& misses) {
    for (Miss& miss : misses) {
      if (std::exchange(miss.out, nullptr) != nullptr) cache().intake().unmark(miss.place.key);
    }
  };
  for (const auto& sub_batch : std::span(sub_batches_).first(sub_batches_under_way_)) {
    sub_batch->fetch.cancel();
    unmark(sub_batch->misses);
  }
  unmark(unasked_);
  unasked_.clear();
  repeated_.clear();
  watched_.clear();
  blocks_ = 0;
}

void BlockReading::fail(ff_status status) {
  failure_ = is_done() ? ReadFailure{status} : lacking(status);
  cancel();
}

void BlockReading::start_over(const RegionInfo& region) {
  region_ = &region;
  unasked_.insert(unasked_.end(), repeated_.begin(), repeated_.end());
  unasked_.insert(unasked_.end(), watched_.begin(), watched_.end());
  for (const auto& sub_batch :
       std::span(sub_batches_).first(std::exchange(sub_batches_under_way_, 0))) {
    std::ranges::copy_if(sub_batch->misses, std::back_inserter(unasked_), &Miss::out);
  }
  repeated_.clear();
  watched_.clear();
  for (Miss& miss : unasked_) miss.place.key.region = region_->id;
}

ReadFailure BlockReading::lacking(ff_status status) const {
  if (has_requests()) return sub_batches_.front()->fetch.lacking(status);
  const Miss& miss = !watched_.empty()   ? watched_.front()
                     : !unasked_.empty() ? unasked_.front()
                                         : repeated_.at(0);
  return {.status = status, .block = miss.place.key.block};
}

}  // namespace ff
