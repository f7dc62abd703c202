// Moves a job's pages between its uses: cached blocks, cached rows, pins and reservations.
//
// Each call is one short step, however large the cache is.
#pragma once

#include <absl/functional/function_ref.h>

#include "agent/kept_tables.h"
#include "agent/page_share.h"
#include "agent/reservations.h"
#include "agent/row_loans.h"

namespace ff {

class JobPages {
 public:
  // Evicts a block, unless the block cache has a free frame.
  using MakeRoom = absl::FunctionRef<void()>;

  explicit JobPages(BlockCache& blocks)
      : blocks_(blocks), rows_(blocks.layout(), blocks.memory()), share_(rows_.layout) {}
  JobPages(const JobPages&) = delete;
  JobPages& operator=(const JobPages&) = delete;

  // Comes before the block cache makes room for each block.
  void before_block(BlockKey key);
  void note_block_evicted(BlockKey key) {
    if (loans_.pages() != 0) share_.note_block_evicted(key);
  }
  // For when RowState::wants_pages is set. It sets that again if it has more to give.
  void lend_to_rows(MakeRoom make_room);

  // How much of the rows' tables to put on huge pages, or 0 if that is little more than before.
  std::size_t take_busy_bytes() {
    const std::size_t bytes = rows_.busy_bytes();
    return bytes > busy_bytes_ + busy_bytes_ / 8 ? busy_bytes_ = bytes : 0;
  }

  // True once the region is pinned. Throws FF_FULL if it can't be.
  bool pin_some(RegionId region, std::uint64_t blocks, MakeRoom make_room);
  void unpin(RegionId region) {
    kept_.forget(region);
    pins_.end(region);
  }

  ReservationId begin_reservation() { return reservations_.begin(); }
  struct Reserved {
    std::size_t pages = 0;
    std::size_t most_pages = 0;  // That it could have now.
  };
  // Gives its size once that is final. The pages that a step takes are left in `taken`, so that the
  // caller can free their memory while nothing else may get them. The next step takes them over.
  std::optional<Reserved> reserve_some(ReservationId id, std::size_t wanted,
                                       std::vector<Page>& taken, MakeRoom make_room);
  void end_reservation(ReservationId id) { reservations_.cut(id, 0); }

  // Pins have stamps of their own, so these events must go through here.
  void invalidate(StampWriter& stamps, BlockKey key) const {
    pins_.note_written(key);
    stamps.invalidate(key);
  }
  void drop_region(StampWriter& stamps, RegionId region) const {
    pins_.note_dropped(region);
    stamps.drop_region(region);
  }

 private:
  [[nodiscard]] PageShare::Sides sides() const;
  bool take_from_rows();
  Page take_from_blocks(MakeRoom make_room);
  // From the side that has more.
  std::optional<Page> take_page(MakeRoom make_room);
  bool release_some() { return pins_.release_some() || reservations_.release_some(); }
  // What pins and reservations together may take, and what pins leave of that.
  [[nodiscard]] std::size_t most_fixed_pages() const;
  [[nodiscard]] std::size_t reservable_pages() const {
    return most_fixed_pages() - std::min(most_fixed_pages(), pins_.promised_pages());
  }
  // One step of a pin that has begun. False if there are no pages to be had, and it has ended.
  bool add_pages(RegionId region, MakeRoom make_room);
  // False if there is nothing to do.
  bool keep_some(MakeRoom make_room);

  BlockCache& blocks_;
  const RowCache rows_;
  PageShare share_;
  std::size_t busy_bytes_ = 0;
  std::size_t blocks_until_taking_ = 0;
  RowLoans loans_{blocks_, rows_};
  Pins pins_{blocks_, rows_};
  KeptTables kept_{pins_, rows_};
  Reservations reservations_{blocks_};
};

}  // namespace ff
