// A row cache with no agent or server behind it: every miss brings zeros at once.
#pragma once

#include <optional>

#include "cache/row_reader.h"
#include "cache/row_writer.h"

namespace ff {

class LoneCache {
 public:
  explicit LoneCache(std::size_t bytes)
      : layout_(bytes / kBlockBytes), memory_(layout_.bytes()), rows_(layout_, memory_.data()) {
    memory_.advise(MADV_HUGEPAGE);
    leases_->all_until = kNever;
  }

  // As the agent would. The cache must hold nothing else.
  void pin(RegionId region, std::uint32_t blocks) const {
    for (Page page = 0; page < blocks; ++page) rows_.pinned_blocks[page].page = page;
    RowPin& pin = rows_.state->pins[region];
    pin.region = region;
    pin.blocks = blocks;
    pin.reach = 1;
  }
  void invalidate(BlockKey key) {
    StampWriter(layout_.capacity(), memory_.data() + layout_.stamps_offset()).invalidate(key);
  }

  class Thread {
   public:
    Thread(const LoneCache& cache, Seat seat) : cache_(cache) { writer_.sit(cache.rows_, seat); }

    // Returns how many missed. The pieces of one call have one length.
    std::size_t read(RegionId region, bool is_leased, std::span<const Piece> pieces,
                     std::byte* out) {
      RowLookup look(cache_.rows_, region, is_leased);
      places_.resize(pieces.size());
      look.find(pieces, places_.data(), RowLookup::Purpose::kRead);
      const std::size_t length = pieces[0].length;
      look.read(pieces, places_.data(), [=](std::size_t at, const std::byte* row) {
        std::memcpy(out + at * length, row, length);
      });
      std::size_t found = 0;
      look.confirm(
          pieces, places_.data(), *cache_.leases_, 0, [](std::uint32_t) { return ShardId{0}; },
          [](std::size_t) {});
      for (const RowPlace place : places_) found += place.is_found() ? 1 : 0;
      return found == pieces.size() ? 0 : fetch(region, pieces, RowWriter::Arrival::kDemanded);
    }
    std::size_t hint(RegionId region, std::span<const Piece> pieces) {
      places_.resize(pieces.size());
      RowLookup(cache_.rows_, region, false)
          .find(pieces, places_.data(), RowLookup::Purpose::kHint);
      return fetch(region, pieces, RowWriter::Arrival::kHinted);
    }

   private:
    std::size_t fetch(RegionId region, std::span<const Piece> pieces, RowWriter::Arrival arrival) {
      std::vector<Piece> missed;
      for (std::size_t at = 0; at < pieces.size(); ++at) {
        if (!places_[at].is_found()) missed.push_back(pieces[at]);
      }
      std::ranges::sort(missed, {}, [](Piece piece) { return mix(piece.bits()); });
      missed.erase(std::ranges::unique(missed).begin(), missed.end());
      zeros_.resize(std::max(zeros_.size(), missed.size() * pieces[0].length));
      writer_.add(region, cache_.rows_.stamps.now(), missed, zeros_.data(), arrival);
      return missed.size();
    }

    const LoneCache& cache_;
    RowWriter writer_;
    std::vector<RowPlace> places_;
    std::vector<std::byte> zeros_;
  };

 private:
  CacheLayout layout_;
  MemoryMap memory_;
  RowCache rows_;
  std::unique_ptr<LeaseTable> leases_ = std::make_unique<LeaseTable>();
};

}  // namespace ff
