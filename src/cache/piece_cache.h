// The writing side of a job's log of pieces. One thread at a time.
//
// A record that reaches the tail is written again at the head if the program has marked it, with
// one mark less. That is CLOCK, with writes that are all in order and records of any length.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "base/expect.h"
#include "cache/piece_door.h"
#include "cache/piece_reader.h"

namespace ff {

class PieceCache {
 public:
  // Returns one more page for the log, or nothing if it must reuse its own.
  using Borrow = absl::FunctionRef<std::optional<Page>()>;

  PieceCache(const PieceLayout& layout, const PieceMemory& memory);

  [[nodiscard]] const PieceReader& reader() const { return reader_; }
  [[nodiscard]] std::size_t pages() const { return (end_ - begin_) / layout_.page_bytes(); }

  // Whether a piece that missed is worth adding. Ask once for each miss.
  bool wants(RegionId region, Piece piece);
  void expect_asking(RegionId region, Piece piece) const {
    if (is_full_) door_->expect(PieceReader::hash(region, piece));
  }
  // kNoPosition if the log can't get the pages for it. No lookup finds it before index_some.
  Position add(const PieceHeader& header, Bytes data, Borrow borrow);
  [[nodiscard]] std::size_t unindexed() const { return unindexed_.size() - indexed_; }
  // Takes about two microseconds.
  void index_some();
  // Drops the oldest records, and returns their page. The log must have one.
  Page give_up_page();
  // The bytes of pieces that were added soon after they had been evicted, since the last call.
  std::size_t take_regrets() { return std::exchange(regret_bytes_, 0); }

  void invalidate(BlockKey key);
  void drop_region(RegionId region) {
    reader_.floor_of(region).store(head_, std::memory_order_release);
  }
  // Counts invalidations, so that a request can tell whether one has overtaken its answer.
  [[nodiscard]] std::uint64_t invalidations() const { return invalidations_; }
  [[nodiscard]] bool was_invalidated_after(std::uint64_t count, BlockKey key) const {
    return count != invalidations_ && reader_.stamp(key).number > count;
  }

  [[nodiscard]] bool is_marked(Position position) const {
    return position >= tail_ && reader_.mark(position).load(std::memory_order_relaxed) != 0;
  }
  // Makes a prefetched record's first use count for no more than a miss does.
  void unmark(Position position) { set_marks(position, marks(position) - 1); }
  // Whether the tail is about to pass it.
  [[nodiscard]] bool is_next_to_go(Position position) const {
    return position < std::max(tail_, reader_.going());
  }

 private:
  struct Rescued {
    PieceHeader header;
    std::size_t data_at = 0;  // In rescued_bytes_.
    std::uint8_t marks = 0;
  };

  struct Unindexed {
    std::uint64_t hash = 0;
    Position position = kNoPosition;
    std::size_t size = 0;  // Of a new record. 0 for one that was moved.
  };

  bool make_room(std::size_t bytes, Borrow borrow);
  void expect_page(Position start) const;
  Page reclaim_page();
  void rescue(Position position, const PieceHeader& header);
  Position append(const PieceHeader& header, const std::byte* data, std::uint8_t mark_count);
  // True if the piece had lately been evicted.
  bool index(std::uint64_t hash, Position position);
  void fit_door();
  void fit_index(std::size_t record_size);
  [[nodiscard]] std::uint8_t marks(Position position) const {
    return std::min(reader_.mark(position).load(std::memory_order_relaxed), kMostMarks);
  }
  void set_marks(Position position, int count) {
    reader_.mark(position).store(static_cast<std::uint8_t>(std::max(count, 0)),
                                 std::memory_order_relaxed);
  }

  PieceLayout layout_;
  PieceReader reader_;
  const Position first_;  // Above kNoPosition.
  // The log has pages from begin_ to end_, and records from tail_ to head_.
  Position begin_ = first_;
  Position tail_ = first_;
  Position head_ = first_;
  Position end_ = first_;
  std::size_t records_ = 0;
  std::uint32_t buckets_ = 0;
  bool is_full_ = false;  // Its newest page cost it a live record.
  std::optional<PieceDoor> door_;
  std::uint64_t invalidations_ = 0;
  std::size_t regret_bytes_ = 0;
  std::size_t rescue_budget_bytes_ = 0;
  std::vector<Unindexed> unindexed_;
  std::size_t indexed_ = 0;       // So many of those are done.
  std::vector<Rescued> rescued_;  // Off the tail, and not yet at the head.
  std::vector<std::byte> rescued_bytes_;
};

}  // namespace ff
