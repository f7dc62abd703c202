// What one process can see of one start of its agent.
#pragma once

#include "cache/cache_reader.h"
#include "cache/row_reader.h"
#include "protocol/desks.h"
#include "protocol/region.h"

namespace ff {

struct AgentView {
  const Desks* desks = nullptr;
  const LeaseTable* leases = nullptr;
  const RowCache* rows = nullptr;
  const CacheReader* blocks = nullptr;
  MemberId member = 0;
  std::function<std::uint32_t(std::uint32_t usual)> take_desk;  // See Desks::take.
  // Gives the pages of a desk's room back to the system. May be empty.
  std::function<void(std::span<std::byte>)> discard;

  // Only the simulator has blocks that are shorter than kBlockBytes.
  [[nodiscard]] std::size_t block_bytes() const { return rows->layout.page_bytes(); }
  [[nodiscard]] std::size_t cache_bytes() const { return rows->layout.capacity() * kBlockBytes; }
  [[nodiscard]] Piece whole_block(std::uint32_t block) const {
    return {block, 0, static_cast<std::uint16_t>(block_bytes())};
  }
  // What a read would probably find. It changes nothing.
  [[nodiscard]] RowPlace peek(RegionId region, bool is_leased, Piece piece) const {
    RowPlace place;
    RowLookup(*rows, region, is_leased).find({&piece, 1}, &place, RowLookup::Purpose::kPeek);
    return place;
  }
  [[nodiscard]] RowPlace peek(const RegionInfo& region, Piece piece) const {
    return peek(region.id, region.sealed_epoch == 0, piece);
  }
  // Whether the whole block is cached, or on its way.
  [[nodiscard]] bool has_block(BlockKey key) const {
    return !blocks->is_empty() && blocks->find(key) != kNoEntry;
  }
};

}  // namespace ff
