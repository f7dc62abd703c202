// Finds the sealed tables of short rows that are worth caching whole.
//
// A block costs about as much to fetch as eight pieces, and holds 64 of them. So once a table's
// misses have cost as much as all of it would, the program asks the agent for a page for each of
// its blocks. If that proves useless, it has at most doubled their cost. agent/kept_tables.h is the
// other half.
#pragma once

#include "cache/row_cache.h"

namespace ff {

// Kept tables and pins together leave an eighth of the cache to all else.
constexpr std::size_t most_kept_pages(std::size_t capacity) { return capacity / 8 * 7; }
// Time is counted in the bytes that the job misses. A table is judged over the first of these
// spans, which outlasts a large batch of features, and is looked at once in the second.
inline std::size_t judgement_bytes(const RowLayout& layout) {
  return 3 * layout.capacity() * layout.page_bytes();
}
inline std::size_t review_bytes(const RowLayout& layout) {
  return judgement_bytes(layout) / 12 + 1;
}

// Pieces of one table, and the indexes of those that are not among the cached rows. A region may
// hold several tables.
struct TableMisses {
  RegionId region = 0;
  std::uint32_t first_block = 0;
  std::span<const Piece> pieces;
  std::span<const std::uint16_t> missed;
};

// True if it has asked for the table. The agent must then be woken.
bool note_demand(const RowCache& cache, const TableMisses& misses);

}  // namespace ff
