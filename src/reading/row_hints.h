// Fetches a process's hinted rows into the job's cache, in order, and only so far ahead of their
// reader that they can't push each other out.
//
// The reader may be any of the job's processes, and a hit tells nobody. So it finds out how far the
// reader has come by looking at a sample of the rows that it has brought.
#pragma once

#include <list>

#include "reading/fetch.h"
#include "reading/hint_inbox.h"
#include "reading/misses.h"

namespace ff {

// How long a read waits for the hints that it has overtaken. Only a read of its own goes on to the
// other copy, or notices that the agent has gone.
inline constexpr Nanos kMostOvertakingNs = 50 * kMillisecond;

// For one thread at a time.
class RowHints {
 public:
  RowHints(HintInbox& inbox, HeldRequestBuffer& request_buffer);

  // Returns when it is next due, if no request ends and no hint comes before that.
  Nanos advance(LeaseClock clock);
  // Drops the hints that the read has come to, and promotes those that are under way.
  void overtake(const Overtaking& read);
  // The read should wait until this is false, and then finds those rows in the cache.
  [[nodiscard]] bool is_bringing(const Overtaking& read) const;
  // The part of `advance` that takes in answers.
  Nanos advance_sub_batches(LeaseClock clock);
  // For a request buffer that is released. The second drops the hints that wait too.
  void forget_sub_batches();
  void drop_all();

  [[nodiscard]] bool is_idle() const { return flying_.empty() && inbox_.oldest() == nullptr; }

 private:
  struct SubBatch {
    std::uint64_t first_position = 0;
    std::uint64_t end_position = 0;
    std::uint32_t first_miss = 0;
    std::vector<std::shared_ptr<const void>> owners;
    Fetch fetch;

    [[nodiscard]] bool meets(const Overtaking& read) const {
      return first_position < read.end && read.first < end_position;
    }
  };
  // It stands for so many bytes of rows that have come, and are not known to have been read.
  struct Sample {
    Piece piece;
    RegionId region;
    bool is_leased;
    std::size_t bytes;
    Nanos arrived;
  };

  void keep(const Delivery& delivery, LeaseClock clock);
  void follow_reader(Nanos now);
  void start_sub_batch(std::size_t bytes, LeaseClock clock);
  void look_up(SubBatch& sub_batch, std::size_t bytes);
  // Moves on to the oldest hint's range with this index, which may be its end.
  void move_to(std::size_t range);
  void drop_before(std::uint64_t position);
  void publish_progress();

  HintInbox& inbox_;
  HeldRequestBuffer& request_buffer_;
  std::optional<Cutter> cutter_;  // Of the oldest hint.
  std::uint64_t position_ = 0;    // Of the next range to look up.
  Misses misses_;
  std::list<SubBatch> flying_;
  std::list<SubBatch> spare_sub_batches_;
  std::size_t flying_bytes_ = 0;
  std::size_t servers_ = 1;  // That the last sub-batch went to.

  std::vector<Sample> unread_;  // The oldest is first.
  std::size_t unread_bytes_ = 0;
  std::size_t unsampled_bytes_ = 0;
  Nanos next_look_ = 0;
  Nanos used_at_ = 0;
  bool is_heedless_ = false;  // A row has waited too long, and none was read meanwhile.
};

}  // namespace ff
