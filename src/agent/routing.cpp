#include "agent/routing.h"

namespace ff {
namespace {

// A sealed read goes to the backup when the primary has this many more of the node's fetches.
constexpr std::uint32_t kSpillMargin = 2 * kExtentBlocks;
constexpr Nanos kRetriesBeforeReroute = 2;
// A server that makes an answer wait 100 us, at the default timing, counts as busy.
constexpr Nanos kBusyWaitsPerRetry = 50;
constexpr Nanos kRetriesToForgetQueueing = 4;

}  // namespace

ServerId second_copy(const Node& node, ShardId shard, Epoch sealed_epoch) {
  const ShardConfig& config = node.map().shards[shard];
  if (config.backup != kNoServer && !config.filling) return config.backup;
  const ServerId base = config.base_with(sealed_epoch);
  return base != kNoServer && node.map().servers[base].up ? base : kNoServer;
}

std::optional<ServerId> choose_copy(Node& node, ShardId shard, Epoch sealed_epoch,
                                    std::uint32_t group, Nanos now) {
  const ShardConfig& config = node.map().shards[shard];
  if (sealed_epoch == 0) {
    return node.servers.lessors(shard, now) ? std::optional(config.primary) : std::nullopt;
  }
  if (config.backup == kNoServer || config.filling) {
    // A base is only for need: it drops the shard without warning when the fill ends.
    const ServerId base = second_copy(node, shard, sealed_epoch);
    if (base == kNoServer) return config.primary;
    const bool is_needed = node.servers[config.primary].silent && !node.servers[base].silent;
    return is_needed || config.primary_gone ? base : config.primary;
  }
  // Half the nodes begin with backups, so a crowd's first reads have both copies' threads.
  const bool begins_with_backup = node.options.id % 2 != 0;
  const ServerId first_id = begins_with_backup ? config.backup : config.primary;
  const ServerId other_id = begins_with_backup ? config.primary : config.backup;
  const ServerLinks::Server& first = node.servers[first_id];
  const ServerLinks::Server& other = node.servers[other_id];
  if (first.silent != other.silent) return first.silent ? other_id : first_id;
  // A crowd of nodes can fill a link while each has little in flight, so the servers' word counts.
  // If both are as full, half the nodes take a group from each, which keeps their runs whole.
  const bool tosses_other = mix(group + mix(node.options.id)) % 2 != 0;
  if (const int fullness = first.fullness(now); fullness > 0) {
    const bool takes_other =
        other.fullness(now) == fullness ? tosses_other : other.fullness(now) < fullness;
    return takes_other ? other_id : first_id;
  }
  // A request that joins others saves a system call at each of four ends.
  const auto has_company = [&](ServerId id) {
    return node.servers[id].demanded_at == now || node.batcher.is_gathering(id);
  };
  const bool joins_other = has_company(other_id) && !has_company(first_id) &&
                           other.queueing_until <= now &&
                           other.fetches < first.fetches + kSpillMargin;
  const bool spills = first.fetches > other.fetches + kSpillMargin;
  return joins_other || spills ? other_id : first_id;
}

void note_wait(Node& node, ServerId server, Lane lane, std::uint32_t waited_us, Nanos now) {
  if (waited_us * kMicrosecond <= node.options.timing.retry_ns / kBusyWaitsPerRetry) return;
  ServerLinks::Server& state = node.servers[server];
  state.queueing_until = queue_forgotten_at(node, now);
  if (lane == Lane::kDemand) state.demand_queueing_until = state.queueing_until;
}

Nanos queue_forgotten_at(const Node& node, Nanos now) {
  return now + kRetriesToForgetQueueing * node.options.timing.retry_ns;
}

bool is_quiet(Node& node, ServerId server, Nanos since, int reroutes, Nanos now) {
  return now - std::max(since, node.servers[server].last_heard) >= patience_ns(node, reroutes);
}

Nanos patience_ns(const Node& node, int reroutes) {
  return kRetriesBeforeReroute * node.options.timing.retry_ns << reroutes;
}

}  // namespace ff
