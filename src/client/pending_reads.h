// One thread's BlockReadings in a real process: it waits for them, gives up, follows a restarted
// agent, and names errors. They share one request buffer, which is held while any is under way.
#pragma once

#include <list>

#include "client/read_patience.h"
#include "reading/block_reading.h"

namespace ff {

class Cursor;

struct PendingRead {
  std::shared_ptr<RegionHandle> region;
  BlockReading reading;
  ReadPatience patience;
  bool has_ended = false;  // But its requests have not.
};

class PendingReads final : private BlockReader {
 public:
  explicit PendingReads(Cursor& cursor);

  // Each must be ended, also after another call has thrown. Nothing is written for it after that.
  PendingRead& begin(const std::shared_ptr<RegionHandle>& region, bool is_batch, Nanos deadline);
  void end(PendingRead& read) noexcept;

  // Sends what has been added, and takes what has come.
  void advance(PendingRead& read) { step(read); }
  // These throw if the read fails. The first is true once it is done.
  bool poll(PendingRead& read);
  enum class Until : std::uint8_t { kDone, kNotFull };
  void wait(PendingRead& read, Until until = Until::kDone);
  // While the thread waits for this read, or with null for a write. That counts as their time too.
  void advance_others(const PendingRead* read);

 private:
  bool look_up(const CacheReader::Place& place, std::byte* out) override;
  void withdraw(BlockKey key) override;
  Nanos now() override;

  Nanos step(PendingRead& read);
  // False if it should go on at once.
  bool may_wait(PendingRead& read, ReadPatience::Manner manner);
  void start_all_over();
  void await_prefetch(const PendingRead& read, Nanos patience_ns);
  [[noreturn]] void fail_with(const PendingRead& read, const ReadFailure& failure);

  Cursor& cursor_;
  ReadSite site_;
  std::list<PendingRead> reads_;
  std::list<PendingRead> spare_;  // So that a miss allocates nothing.
  std::size_t unended_ = 0;
  bool has_withdrawn_ = false;
};

}  // namespace ff
