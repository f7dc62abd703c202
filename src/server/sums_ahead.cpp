#include "server/sums_ahead.h"

namespace ff {
namespace {

// A step takes a few microseconds, and a third of the time.
constexpr int kBlocksPerStep = 8;
constexpr Nanos kStepPeriodNs = 15 * kMicrosecond;

}  // namespace

void SumsAhead::look_for_work() {
  for (std::atomic<RegionId>& place : replica_.reads.unsummed_regions) {
    const RegionId region = place == 0 ? 0 : place.exchange(0);
    if (region != 0 && begun_.insert(region).second) cursors_.push_back({0, {region, 0}});
  }
  if (begun_.size() <= prune_at_) return;
  absl::erase_if(begun_, [&](RegionId region) { return replica_.map().is_deleted(region); });
  prune_at_ = 2 * begun_.size();
}

void SumsAhead::advance(Nanos now) {
  if (now < next_due()) return;
  next_step_ = now + kStepPeriodNs;
  BlockStore& store = replica_.store;
  auto& [index, from] = cursors_.front();
  const std::span<const ShardId> shards = store.shards_of(from.region);
  for (int left = kBlocksPerStep; left > 0 && !replica_.network.is_demand_waiting(); --left) {
    if (index >= shards.size()) return cursors_.pop_front();
    const auto key = store.next_key(shards[index], from);
    if (!key || key->region != from.region) {
      from.block = 0;
      ++index;
      continue;
    }
    from.block = key->block + 1;
    Block& block = store.at(shards[index], *key);
    if (block.has_sums()) continue;
    if (block.state.load().borrows != 0) store.stop_borrowing(shards[index], block);
    // Damage that came between the check and the sums would pass for sound bytes.
    std::array<std::byte, kBlockBytes> buffer;
    const Bytes bytes = store.frames().at(block.frame);
    const Bytes copy(buffer.data(), std::copy_n(bytes.data(), bytes.size(), buffer.data()));
    if (checksum(*key, copy) == block.crc) store.offer_sums(*key, block, block.state, copy);
  }
}

}  // namespace ff
