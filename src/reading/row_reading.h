// One call's read of many ranges of many regions.
//
// It looks a few thousand pieces up at a time, and sends for the misses before it copies the hits.
// Misses leave in *sub-batches*, each one Fetch, so that the first answers are checked and copied
// while later ones travel. It does no I/O and reads no clock, and the simulator runs it too.
#pragma once

#include <memory>

#include "reading/row_sink.h"

namespace ff {

// The pieces of one part that have just been looked up.
struct LookedUp {
  std::size_t part;
  std::span<const Piece> pieces;
  const Excerpt* excerpts;
  const RowPlace* places;
  bool is_pinned;

  // What the caller wanted of these.
  [[nodiscard]] std::uint64_t bytes_of(std::span<const std::uint16_t> indexes) const {
    std::uint64_t bytes = 0;
    for (const std::uint16_t index : indexes) bytes += excerpts[index].size;
    return bytes;
  }
};

// What a reading asks of whoever drives it.
class ReadingDriver {
 public:
  // As a LeaseClock.
  virtual Nanos now() = 0;
  // Asked after rows were copied from the cache. False if the node's permit has run
  // out, or the cache has gone with its agent.
  virtual bool may_hit() = 0;
  // `missed` has the indexes of those that were not found. It may take out some, which it then
  // reads in another way, and returns how many are left.
  virtual std::size_t screen(const LookedUp& /*looked_up*/, std::span<std::uint16_t> missed) {
    return missed.size();
  }
  // Whether `screen` must see every hit too.
  [[nodiscard]] virtual bool watches_hits() const { return false; }

 protected:
  ~ReadingDriver() = default;
};

// For one thread at a time. It can be used again, and then allocates nothing.
class RowReading {
 public:
  // The parts and their ids must last until it is done. If it is left before that, or has failed,
  // the request buffer must be released.
  void start(HeldRequestBuffer& request_buffer, std::span<const RowPart> parts, bool is_awaited);
  // Returns when it is next due, if no request ends before that. 0: at once.
  Nanos advance(ReadingDriver& driver, RowSink& sink);
  // Somebody waits for it from now on, so it is no prefetch any more.
  void promote();
  // Those that have come as a prefetch since the last call. The agent must hear of their use.
  std::size_t take_prefetched_bytes() { return std::exchange(prefetched_bytes_, 0); }

  [[nodiscard]] bool is_done() const {
    return failure_.status != FF_OK ||
           (is_all_looked_up() && runs_.empty() && sent_ == misses_.count() && flying_.empty());
  }
  // In both, the tag is the number of a part.
  [[nodiscard]] const ReadFailure& failure() const { return failure_; }
  [[nodiscard]] ReadFailure lacking(ff_status status);

  [[nodiscard]] bool is_awaited() const { return is_awaited_; }
  // Of the requests that it would now post.
  [[nodiscard]] Urgency urgency() const;
  [[nodiscard]] std::size_t missed_pieces() const { return missed_pieces_; }
  [[nodiscard]] bool has_unconfirmed_hits() const { return !runs_.empty(); }
  [[nodiscard]] std::size_t refused_hits() const { return refused_hits_; }
  [[nodiscard]] std::size_t retried_pieces() const { return retried_pieces_; }
  [[nodiscard]] std::size_t arrived_bytes() const { return arrived_bytes_; }

 private:
  // Consecutive pieces of one part, some of which were found.
  struct Run {
    std::uint32_t part;
    std::uint32_t begin;
    std::uint32_t end;
    RowLookup lookup;
  };
  struct SubBatch {
    std::uint32_t first_miss = 0;
    Fetch fetch;
  };

  [[nodiscard]] bool is_all_looked_up() const { return part_ == parts_.size(); }
  [[nodiscard]] bool may_look_up() const;
  std::span<Piece> pieces_of(const Run& run) {
    return std::span(pieces_).subspan(run.begin, run.end - run.begin);
  }
  void pass_finished_parts();
  void look_up_more(ReadingDriver& driver, RowSink& sink);
  // Copies and confirms some of the next ranges, if they are pinned. False if it met one that
  // isn't.
  bool take_pinned(ReadingDriver& driver, const RowLookup& lookup);
  // Returns how many were not found, whose indexes are then in missed_.
  std::size_t find(Run& run);
  void add_misses(const Run& run, std::size_t count, RowSink& sink);
  void confirm_hits(ReadingDriver& driver, RowSink& sink);

  void send_sub_batches(ReadingDriver& driver, RowSink& sink, bool sends_all);
  Nanos advance(SubBatch& sub_batch, ReadingDriver& driver, RowSink& sink);
  [[nodiscard]] std::size_t bytes_to_come() const;
  Nanos advance_sub_batches(ReadingDriver& driver, RowSink& sink);
  void report_counts(const ReadingDriver& driver);

  HeldRequestBuffer* request_buffer_ = nullptr;
  std::span<const RowPart> parts_;
  bool is_awaited_ = true;
  ReadFailure failure_;
  std::size_t part_ = 0;
  Cutter cutter_;
  std::size_t ranges_ = 0;
  std::size_t passed_ranges_ = 0;  // Of the parts before that one.

  // The pieces that are being looked up. The hits of the runs have been copied, and not confirmed.
  std::vector<Piece> pieces_;
  std::vector<Excerpt> excerpts_;
  std::vector<RowPlace> places_;
  std::vector<std::uint16_t> missed_;
  std::vector<Run> runs_;
  bool is_second_look_ = false;

  Misses misses_;
  std::uint32_t sent_ = 0;  // The misses before this one have been given to sub-batches.
  std::vector<std::unique_ptr<SubBatch>> flying_;  // The oldest is first.
  std::vector<std::unique_ptr<SubBatch>> spare_sub_batches_;
  std::size_t servers_ = 1;  // That the last sub-batch went to.

  std::size_t missed_pieces_ = 0;
  std::size_t refused_hits_ = 0;
  std::size_t retried_pieces_ = 0;
  std::size_t missed_bytes_ = 0;
  std::size_t unsent_bytes_ = 0;
  std::size_t flying_bytes_ = 0;
  std::size_t arrived_bytes_ = 0;
  std::size_t prefetched_bytes_ = 0;
  // Not yet added to the job's counts, which all of its threads share.
  std::size_t unreported_reads_ = 0;
  std::size_t used_hint_bytes_ = 0;
};

}  // namespace ff
