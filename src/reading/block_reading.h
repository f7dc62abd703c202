// Gets the blocks of one region that a read has not found in its job's cache.
//
// A block that is being prefetched, and is expected soon, is waited for. Any other is fetched as
// demand, copied out, and offered to the cache. So no read depends on a thread that prefetches.
#pragma once

#include <deque>

#include "reading/fetch.h"

namespace ff {

// A call for more blocks than one single read takes is after throughput.
constexpr bool is_long_batch(std::size_t blocks) {
  return blocks * kBlockBytes > most_answer_bytes(Urgency::kSingle);
}

// The recent time of a miss.
class MissTime {
 public:
  void add(Nanos sample_ns) {
    mean_ns_ += (std::min(sample_ns, 2 * mean_ns_) - mean_ns_) / 16;
    least_ns_ = least_ns_ == 0 ? sample_ns : std::min(least_ns_, sample_ns);
    ++samples_;
  }
  // On a long path the mean takes many misses to climb, but one slow miss may be chance.
  [[nodiscard]] Nanos ns() const { return samples_ < 3 ? mean_ns_ : std::max(mean_ns_, least_ns_); }

 private:
  Nanos mean_ns_ = 50 * kMicrosecond;
  Nanos least_ns_ = 0;
  std::uint64_t samples_ = 0;
};

// What the block readings of one thread have in common.
class BlockReader {
 public:
  virtual ~BlockReader() = default;

  // Copies the bytes if their block is cached and good. It counts no access.
  virtual bool look_up(const CacheReader::Place& place, std::byte* out) = 0;
  // Tells the agent that a block which it is prefetching is being fetched as demand.
  virtual void withdraw(BlockKey key) = 0;
  // About the agent's time.
  virtual Nanos now() = 0;

  MissTime miss_time;
};

class BlockReading {
 public:
  // All three must last until it is done, or the request buffer has been released.
  void reset(BlockReader& reader, HeldRequestBuffer& request_buffer, const RegionInfo& region,
             bool is_batch);
  void add(const CacheReader::Place& place, std::byte* out);
  // What it fetches is not offered to the cache.
  void pass_cache_by() { offers_ = false; }
  // No more are added for now, so the last need not wait for company.
  void flush() { is_flushed_ = true; }

  // Does all that can be done now. Returns when it is next due by `clock`, if no request ends and
  // no prefetch arrives before that.
  Nanos advance(LeaseClock clock);
  // Nothing more is written. It is done once `advance` has seen its requests end.
  void cancel();
  // Its request buffer has been released, and now belongs to another start of the agent.
  void start_over(const RegionInfo& region);
  void fail(ff_status status);

  [[nodiscard]] bool is_done() const { return blocks_ == 0 && sub_batches_under_way_ == 0; }
  // Whether more should be added only once some have come.
  [[nodiscard]] bool is_full() const { return blocks_ >= most_blocks_; }
  [[nodiscard]] bool has_requests() const { return sub_batches_under_way_ != 0; }
  // Whether the prefetch that it needs next is still on its way.
  [[nodiscard]] bool awaits_prefetch() const {
    return !watched_.empty() && cache().due_time(watched_.front().place.key);
  }
  [[nodiscard]] std::size_t blocks_come() const { return blocks_come_; }
  // After a failure it cancels itself.
  [[nodiscard]] const ReadFailure& failure() const { return failure_; }
  [[nodiscard]] ReadFailure lacking(ff_status status) const;

 private:
  struct Miss {
    CacheReader::Place place;
    std::byte* out = nullptr;  // Null once it has come.
  };
  struct SubBatch {
    Fetch fetch;
    std::vector<Miss> misses;
    Nanos begun_at = 0;
  };

  [[nodiscard]] const CacheReader& cache() const { return *request_buffer_->agent().blocks; }
  [[nodiscard]] Nanos patience_for(Nanos due_in_ns) const;
  void watch(Nanos now);
  void start_sub_batch(Nanos now);
  void take(SubBatch& sub_batch, const Delivery& delivery);
  void note_come();

  BlockReader* reader_ = nullptr;
  HeldRequestBuffer* request_buffer_ = nullptr;
  const RegionInfo* region_ = nullptr;
  bool is_batch_ = false;
  bool is_flushed_ = false;
  bool offers_ = true;
  std::size_t sub_batch_blocks_ = 0;
  std::size_t most_blocks_ = 0;
  std::size_t blocks_ = 0;  // That have not come.
  std::size_t blocks_come_ = 0;
  ReadFailure failure_;

  std::vector<Miss> unasked_;
  std::vector<Miss> repeated_;  // They were being fetched already, most likely for this batch.
  std::deque<Miss> watched_;    // They are being prefetched.
  Nanos watch_until_ = 0;
  std::vector<std::unique_ptr<SubBatch>> sub_batches_;  // The rest are kept for their memory.
  std::size_t sub_batches_under_way_ = 0;
};

}  // namespace ff
