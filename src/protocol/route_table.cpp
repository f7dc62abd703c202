#include "protocol/route_table.h"

#include "protocol/keepers.h"
#include "protocol/requests.h"

namespace ff {
namespace {

constexpr Epoch kEveryEpoch = std::numeric_limits<Epoch>::max();
// The program works on one answer while the next arrives, and both stay in the cores' caches.
constexpr std::uint32_t kAdvisedBatchBytes = 128 << 10;

}  // namespace

std::uint32_t RouteTable::advised_bytes(Urgency urgency) const {
  if (urgency == Urgency::kSingle) return most_answer_bytes(urgency);
  if (urgency == Urgency::kBatch) return kAdvisedBatchBytes;
  const std::uint32_t turn = prefetch_bytes_ / kSliceBytes * kSliceBytes;
  if (prefetch_bytes_ == 0) return kMostFragmentBytes;
  return std::clamp<std::uint32_t>(turn, kSliceBytes, most_answer_bytes(urgency));
}

void RouteTable::publish(const ClusterMap& map, NodeId node, Nanos retry_ns) {
  node_ = node;
  retry_ns_ = retry_ns;
  for (std::size_t id = 0; id < map.servers.size(); ++id) {
    if (servers[id].is_up != map.servers[id].up) servers[id].is_up = map.servers[id].up;
  }
  const Keepers keepers(map);
  bool has_stand_ins = false;
  for (std::size_t id = 0; id < map.shards.size(); ++id) {
    const ServerId stand_in = keepers.stand_in(static_cast<ShardId>(id));
    stand_ins_[id].store(stand_in, std::memory_order_relaxed);
    has_stand_ins = has_stand_ins || stand_in != kNoServer;
    const ShardConfig& config = map.shards[id];
    Shard shard{config.primary, kNoServer, 0};
    if (config.backup != kNoServer && !config.filling) {
      shard = {config.primary, config.backup, kEveryEpoch};
      // Half the nodes begin with backups, so a crowd's first reads have both copies' threads.
      if (node % 2 != 0) std::swap(shard.first, shard.second);
    } else if (!config.bases.empty() && map.servers[config.bases.front()].up) {
      shard = {config.primary_gone ? kNoServer : config.primary, config.bases.front(),
               config.base_epoch};
    }
    primaries_[id].store(config.primary, std::memory_order_relaxed);
    shards_[id].store(shard, std::memory_order_release);
  }
  has_stand_ins_ = has_stand_ins;
  shard_count_ = static_cast<std::uint32_t>(map.shards.size());
  server_count_ = static_cast<std::uint32_t>(map.servers.size());
  epoch_ = map.epoch;
}

// A copy that the map shows as down may still answer this node, and may have what no disk has yet.
RouteTable::Copies RouteTable::sealed_copies(ShardId shard, Epoch sealed_epoch, Nanos now) const {
  if (epoch() < sealed_epoch) return {};
  const Copies copies = in_memory(shard, sealed_epoch, now);
  const ServerId stand_in = has_stand_ins_ ? stand_ins_[shard].load() : kNoServer;
  if (stand_in == kNoServer) return copies;
  const bool may_answer = copies.best != kNoServer && !servers[copies.best].is_silent;
  return may_answer ? Copies{copies.best, stand_in} : Copies{stand_in, copies.best};
}

RouteTable::Copies RouteTable::in_memory(ShardId shard, Epoch sealed_epoch, Nanos now) const {
  const auto [first, second, up_to] = shards_[shard].load(std::memory_order_acquire);
  if (sealed_epoch > up_to) return {first};
  if (first == kNoServer) return {second};
  const auto in_order = [&, one = first, two = second](bool swaps) {
    return swaps ? Copies{two, one} : Copies{one, two};
  };
  const bool is_silent = servers[first].is_silent;
  if (is_silent != servers[second].is_silent) return in_order(is_silent);
  // A base is only for need: it drops the shard without warning when the fill ends.
  if (up_to != kEveryEpoch) return in_order(false);
  // A crowd of nodes can fill a link while each has little in flight, so the servers' word counts.
  // If both are as full, half the nodes take a shard from each, which keeps their runs whole.
  const int fullness = servers[first].fullness(now);
  const int others = servers[second].fullness(now);
  if (fullness != others) return in_order(others < fullness);
  if (fullness > 0) return in_order(mix(shard + mix(node_)) % 2 != 0);
  return {first, second, true};
}

}  // namespace ff
