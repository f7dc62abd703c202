// The part of Fetches that decides which of a shard's copies is asked.
#include "agent/fetches.h"

namespace ff {
namespace {

// A sealed read goes to the backup when the primary has this many more of the node's fetches.
constexpr std::uint32_t kSpillMargin = 2 * kExtentBlocks;
constexpr Nanos kRetriesBeforeReroute = 2;
constexpr int kMaxDoublings = 8;

}  // namespace

std::optional<ServerId> Fetches::choose_server(const Fetch& fetch, Nanos now) {
  const ShardConfig& config = node_.map().shards[fetch.shard];
  if (!fetch.sealed) {
    return node_.servers.lessors(config, now) ? std::optional(config.primary) : std::nullopt;
  }
  if (config.backup == kNoServer || config.filling) return config.primary;
  const ServerLinks::Server& primary = node_.servers[config.primary];
  const ServerLinks::Server& backup = node_.servers[config.backup];
  if (primary.silent != backup.silent) return primary.silent ? config.backup : config.primary;
  // A crowd of nodes can fill a link while each has little in flight, so the servers' word counts.
  // If both are busy, half the nodes take an extent from each, which keeps their runs whole.
  const bool tosses_backup = mix(fetch.key.block / kExtentBlocks + mix(node_.options.id)) % 2 != 0;
  if (primary.queueing_until > now) {
    return backup.queueing_until <= now || tosses_backup ? config.backup : config.primary;
  }
  // A request that joins others saves a system call at each of four ends.
  const auto has_company = [&](ServerId id) {
    return node_.servers[id].demanded_at == now || node_.batcher.is_gathering(id);
  };
  const bool joins_backup = has_company(config.backup) && !has_company(config.primary) &&
                            backup.queueing_until <= now &&
                            backup.fetches < primary.fetches + kSpillMargin;
  const bool spills = primary.fetches > backup.fetches + kSpillMargin;
  return joins_backup || spills ? config.backup : config.primary;
}

// Moves a sealed read away from a server that has gone quiet.
void Fetches::reroute_if_overdue(FetchIndex index, Nanos now) {
  Fetch& fetch = table_[index];
  ServerLinks::Server& server = node_.servers[fetch.server];
  const Nanos quiet_ns = now - std::max(fetch.since, server.last_heard);
  const bool is_overdue = quiet_ns >= kRetriesBeforeReroute * node_.options.timing.retry_ns
                                          << fetch.reroutes;
  if (!is_overdue && (!server.silent || fetch.reroutes != 0)) return;
  server.silent = true;
  const ShardConfig& config = node_.map().shards[fetch.shard];
  if (config.backup == kNoServer || config.filling) return;
  // If both copies are silent, they take turns.
  bool& other_is_silent =
      node_.servers[fetch.server == config.primary ? config.backup : config.primary].silent;
  if (other_is_silent && !is_overdue) return;
  other_is_silent = false;
  fetch.reroutes = std::min(fetch.reroutes + 1, kMaxDoublings);
  ++node_.counters.rerouted_reads;
  restart(index, now);
}

}  // namespace ff
