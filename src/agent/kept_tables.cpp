// Rows of under 64 bytes, such as a graph's edges, are costly as rows: each miss brings 64 bytes,
// and they take 80. So the cache pins a sealed table of them by itself, once it has had about eight
// misses for each block, over half of its blocks. Each further miss brings a whole block.
// - Up to 32 are kept. They and the program's own pins together take at most 7/8 of `local_bytes`.
// - In a region of several tables, as a stored graph is, all that comes before the table is kept
//   with it.
// - It is let go if less than half of its blocks are read while the job misses three times
//   `local_bytes` of other data. Each time that it returns, that span grows fourfold, up to 64
//   times.
// - A new pin by the program ends all of them. Those that still fit return in the same way.
#include "agent/kept_tables.h"

#include "cache/table_demand.h"

namespace ff {
namespace {

// Together they bound the time of a review, which holds the agent's lock.
constexpr std::size_t kMostTables = 32;
constexpr std::size_t kSampledBlocks = 32;

}  // namespace

void KeptTables::take_request() {
  const auto [region, blocks] = BlockKey::from_bits(rows_.state->wanted_table.exchange(0));
  const std::size_t had = pins_.promised_pages(region);
  if (region == 0 || blocks <= had || (had != 0 && !has(region))) return;
  const std::size_t capacity = rows_.layout.capacity();
  if (pins_.promised_pages() - had + blocks > most_kept_pages(capacity) ||
      (had == 0 && proven_at_.size() == kMostTables) || !pins_.can_begin(blocks)) {
    // Its misses have cost that much, though they brought few bytes.
    other_bytes_ += blocks * rows_.layout.page_bytes();
    return;
  }
  pins_.end(region);
  pins_.begin(region, blocks, /*is_kept=*/true);
  proven_at_[newest_ = region] = now();
}

std::optional<RegionId> KeptTables::incomplete() const {
  if (!has(newest_) || pins_.missing_pages(newest_) == 0) return std::nullopt;
  return newest_;
}

std::size_t KeptTables::pages() const {
  std::size_t total = 0;
  for (const auto& [region, time] : proven_at_) total += pins_.promised_pages(region);
  return total;
}

void KeptTables::review() {
  if (proven_at_.empty()) return;
  const std::uint64_t time = now();
  if (time / review_bytes(rows_.layout) == reviewed_at_ / review_bytes(rows_.layout)) return;
  reviewed_at_ = time;
  for (auto& [region, proven_at] : proven_at_) {
    if (has_been_read(region)) proven_at = time;
    if (time - proven_at <= patience(region)) continue;
    pins_.end(region);
    let_go_.push_back(region);
    if (let_go_.size() > kMostTables) let_go_.pop_front();
  }
  std::erase_if(proven_at_,
                [&](const auto& kept) { return pins_.promised_pages(kept.first) == 0; });
}

std::uint64_t KeptTables::patience(RegionId region) const {
  constexpr std::ptrdiff_t kMostReturns = 3;
  return judgement_bytes(rows_.layout)
         << 2 * std::min(std::ranges::count(let_go_, region), kMostReturns);
}

// Blocks count, and not reads, since a few hot rows would be better kept as rows.
bool KeptTables::has_been_read(RegionId region) {
  const std::span<PinnedBlock> blocks = pins_.blocks_of(region);
  const std::size_t count = std::min(blocks.size(), kSampledBlocks);
  const auto sample = [&](std::size_t at) -> PinnedBlock& {
    return blocks[at * blocks.size() / count];
  };
  std::size_t read = 0;
  for (std::size_t at = 0; at < count; ++at) read += sample(at).is_unread == 0 ? 1 : 0;
  if (2 * read < count) return false;
  for (std::size_t at = 0; at < count; ++at) sample(at).is_unread = 1;
  return true;
}

bool KeptTables::end_all() {
  for (const auto& [region, time] : proven_at_) pins_.end(region);
  return !std::exchange(proven_at_, {}).empty();
}

}  // namespace ff
