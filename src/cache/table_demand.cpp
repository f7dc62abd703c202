#include "cache/table_demand.h"

namespace ff {
namespace {

constexpr std::size_t kPiecesPerBlockCost = 8;
// Fewer say too little of where a table ends, and cost less than waking the agent.
constexpr std::size_t kLeastMisses = 1024;
// Its last rows have seldom been read yet, so a table is taken to be longer by this part.
constexpr std::uint32_t kSparePart = 128;
// Up to so many evenly spaced blocks show how widely a table is read.
constexpr std::size_t kMostSamples = 64;

// Whether the misses now add up to the table's price, and have met half of its blocks.
bool add(TableDemand& demand, const TableMisses& misses, std::uint64_t end) {
  const std::uint32_t last = end - 1 - misses.first_block;
  const int shift = std::bit_width(last / kMostSamples);
  std::uint64_t cost = 0;
  std::uint64_t samples = 0;
  for (Piece before; const std::uint16_t index : misses.missed) {
    const Piece piece = misses.pieces[index];
    if (piece == std::exchange(before, piece)) continue;
    cost += 1 + piece.length * kPiecesPerBlockCost / kBlockBytes;
    const std::uint32_t block = piece.block - misses.first_block;
    if (std::countr_zero(block) >= shift) samples |= 1ULL << (block >> shift) % kMostSamples;
  }
  cost = demand.cost += cost;
  samples = demand.samples |= samples;
  return cost >= std::max(end * kPiecesPerBlockCost, kLeastMisses) &&
         2U * std::popcount(samples) > last >> shift;
}

}  // namespace

// Threads may spoil each other's counts, which only moves the moment of asking.
bool note_demand(const RowCache& cache, const TableMisses& misses) {
  std::uint64_t last_block = 0;
  for (const std::uint16_t index : misses.missed) {
    last_block = std::max<std::uint64_t>(last_block, misses.pieces[index].block);
  }
  if (last_block < cache.pinned(misses.region).size()) return false;

  const CacheWriting writing;
  RowState& state = *cache.state;
  const std::uint64_t table = mix(misses.first_block) + misses.region;
  TableDemand& demand = state.demands[table % state.demands.size()];
  const std::uint64_t now = state.judged_bytes.load(std::memory_order_relaxed);
  const auto begin_anew = [&] {
    demand.since = demand.noted = now;
    demand.cost = demand.samples = 0;
  };
  // A scan keeps moving the end, and so never counts for much.
  if (demand.table != table || last_block >= demand.blocks) {
    demand.table = table;
    demand.blocks = last_block + last_block / kSparePart + 1;
    begin_anew();
    return false;
  }
  const std::uint64_t end = demand.blocks;
  if (end > most_kept_pages(cache.layout.capacity())) return false;
  // However large a batch of features comes between two samples, it counts as one cache's worth.
  const std::uint64_t gap = now - std::min(now, demand.noted.exchange(now));
  demand.since += gap - std::min<std::uint64_t>(gap, judgement_bytes(cache.layout) / 3);
  if (now > demand.since + judgement_bytes(cache.layout)) begin_anew();
  if (!add(demand, misses, end)) return false;
  const BlockKey wanted{misses.region, static_cast<std::uint32_t>(end)};
  if (std::uint64_t none = 0; state.wanted_table.compare_exchange_strong(none, wanted.bits())) {
    begin_anew();
  }
  return state.wants_pages.exchange(1) == 0;
}

}  // namespace ff
