// Adds rows to a job's cache, and chooses what they replace. It never waits for another thread: a
// row that finds no segment free to hold is not cached.
//
// Segments are cleared in turn. A row that has been used since its last turn is written again, with
// one use less, or stays where it is if nearly all of its segment would. That is CLOCK, for records
// of any length. Hinted rows that the admission filter would refuse go into segments of their own,
// which are used again as soon as they have been read, so that rows that are read once push nothing
// out.
#pragma once

#include "cache/admission_filter.h"
#include "cache/row_segment.h"

namespace ff {

class RowRewrites;

// Each thread has its own.
class RowWriter {
 public:
  enum class Arrival : std::uint8_t {
    kDemanded,
    kHinted,
    kChosen,  // Demanded, and `choose` has wanted them already.
  };

  // Comes first, and again whenever the cache or the seat may have changed. If the seat's last
  // thread was killed while it wrote, this frees what that held.
  void sit(const RowCache& cache, Seat seat);

  // `rows` has the pieces' bytes, back to back. They come from a server that will invalidate them,
  // and `asked` was noted before they were asked for. Each piece lies within a block.
  void add(RegionId region, Stamp asked, std::span<const Piece> pieces, const std::byte* rows,
           Arrival arrival);
  // Says of each miss whether `add` would keep it, for a reader that otherwise needs no row of it.
  // The region is not pinned. Summable ones could come inside sums.
  void choose(RegionId region, std::span<const Piece> pieces, bool are_summable,
              std::uint8_t* is_wanted);
  // For a reader that waits for rows of so many bytes: evicts now what `add` would then.
  void make_room(std::size_t bytes);
  // Whether it has set RowState::wants_pages since the last call. The agent must then be woken.
  [[nodiscard]] bool take_request() { return std::exchange(has_asked_, false); }

 private:
  struct Row {
    RowHeader header;
    const std::byte* bytes = nullptr;
    std::uint64_t hash = 0;
    RowUsage marks;
  };

  struct Survivor {
    const RowRecord* record;
    RowUsage marks;
  };

  void recover();
  [[nodiscard]] std::size_t spare_bytes() const;
  void ask_for_pages();
  void fit_index(std::span<const Piece> pieces);
  void fill_pinned(PinnedBlock& block, BlockKey key, Stamp asked, const std::byte* bytes,
                   std::uint64_t unpins);
  bool is_worth_keeping(Row& row, AdmissionFilter& admission_filter, RowRewrites& rewrites) const;

  void store(std::span<const Row> rows, SegmentKind kind, std::uint32_t era);
  // Returns those that did not fit.
  std::span<const Row> append(HeldSegment& segment, std::span<const Row> rows);
  [[nodiscard]] std::optional<HeldSegment> hold(std::optional<SegmentId> id,
                                                SegmentKind kind) const;
  [[nodiscard]] std::optional<HeldSegment> hold_next(SegmentKind kind) const;
  [[nodiscard]] std::optional<HeldSegment> hold_head(SegmentKind kind, std::uint32_t era,
                                                     std::size_t bytes) const;
  void offer_as_head(const HeldSegment& segment) const;

  std::optional<HeldSegment> open_empty(SegmentKind kind, std::uint32_t era);
  // Gives one segment its turn, after so many that made no room. False if there is none to hold.
  bool evict(std::uint32_t era, int earlier_tries, bool is_awaited);
  [[nodiscard]] std::optional<HeldSegment> hold_victim() const;
  [[nodiscard]] bool is_overdue(const HeldSegment& passing) const;
  void choose_survivors(const HeldSegment& victim, bool may_rescue);
  [[nodiscard]] bool is_worth_leaving(const HeldSegment& victim) const;
  void copy_survivors(const HeldSegment& victim);

  const RowCache* cache_ = nullptr;
  Seat seat_ = 0;
  bool has_asked_ = false;
  std::size_t wasted_bytes_ = 0;
  std::array<std::int16_t, 256> credits_{};  // For RowRewrites, by the low bits of a region's id.
  // Kept for their capacity.
  std::vector<Row> lasting_, passing_, survivors_;
  std::vector<RowRecord> records_;
  std::vector<Survivor> chosen_;
  std::vector<RowCell> cells_;
  std::vector<std::byte> survivors_bytes_;
};

}  // namespace ff
