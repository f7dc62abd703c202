// The part of Fetches that decides which of a shard's copies, or which relay, is asked.
#include "agent/fetches.h"

namespace ff {
namespace {

// A sealed read goes to the backup when the primary has this many more of the node's fetches.
constexpr std::uint32_t kSpillMargin = 2 * kExtentBlocks;
constexpr Nanos kRetriesBeforeReroute = 2;
constexpr int kMaxDoublings = 8;
constexpr int kMostRelaysTried = 2;

}  // namespace

ServerId Fetches::second_copy(const Fetch& fetch) const {
  const ShardConfig& config = node_.map().shards[fetch.shard];
  if (config.backup != kNoServer && !config.filling) return config.backup;
  const ServerId base = config.base_with(fetch.sealed_epoch);
  return base != kNoServer && node_.map().servers[base].up ? base : kNoServer;
}

std::optional<ServerId> Fetches::choose_server(const Fetch& fetch, Nanos now) {
  const ShardConfig& config = node_.map().shards[fetch.shard];
  if (!fetch.is_sealed()) {
    return node_.servers.lessors(config, now) ? std::optional(config.primary) : std::nullopt;
  }
  if (fetch.damaged_at != kNoServer) {
    const ServerId second = second_copy(fetch);
    return fetch.damaged_at == config.primary && second != kNoServer ? second : config.primary;
  }
  if (config.backup == kNoServer || config.filling) {
    // A base is only for need: it drops the shard without warning when the fill ends.
    const ServerId base = second_copy(fetch);
    if (base == kNoServer) return config.primary;
    const bool is_needed = node_.servers[config.primary].silent && !node_.servers[base].silent;
    return is_needed || config.primary_gone ? base : config.primary;
  }
  const ServerLinks::Server& primary = node_.servers[config.primary];
  const ServerLinks::Server& backup = node_.servers[config.backup];
  if (primary.silent != backup.silent) return primary.silent ? config.backup : config.primary;
  // A crowd of nodes can fill a link while each has little in flight, so the servers' word counts.
  // If both are as full, half the nodes take an extent from each, which keeps their runs whole.
  const bool tosses_backup = mix(fetch.key.block / kExtentBlocks + mix(node_.options.id)) % 2 != 0;
  if (const int fullness = primary.fullness(now); fullness > 0) {
    const bool takes_backup =
        backup.fullness(now) == fullness ? tosses_backup : backup.fullness(now) < fullness;
    return takes_backup ? config.backup : config.primary;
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

void Fetches::on_damaged(FetchIndex index) {
  Fetch& fetch = table_[index];
  ++node_.counters.corrupt_blocks;
  fetch.shuns_relays = true;
  if (fetch.place != kRootPlace) return;
  const bool is_first = std::exchange(fetch.damaged_at, fetch.server) == kNoServer;
  if (!is_first || !fetch.is_sealed()) answer(index, FF_CORRUPT, {});
}

std::optional<ServerId> Fetches::choose_relay(Fetch& fetch, Lane lane, Nanos now) {
  const bool may_relay = fetch.is_sealed() && !fetch.shuns_relays;
  fetch.place = may_relay ? node_.crowds.place_for(fetch.key, lane, now) : kRootPlace;
  if (fetch.place == kRootPlace) return std::nullopt;
  const ServerId relay =
      node_.relays.server_at(fetch.key, fetch.place, node_.map().shards[fetch.shard]);
  if (relay != kNoServer && !node_.servers[relay].silent) return relay;
  fetch.place = kRootPlace;
  fetch.shuns_relays = true;
  return std::nullopt;
}

// The note is kept long, since a relay that has the blocks is as quick as a copy.
void Fetches::on_crowded(FetchIndex index, Lane lane, const ReadRefused& refusal, Nanos now) {
  Fetch& fetch = table_[index];
  if (fetch.place == kSpotPlace) {
    node_.crowds.leave_spots(fetch.key, now);
    return redirect(index, now);
  }
  const Nanos until = now + node_.options.timing.lease_ns;
  node_.crowds.join(fetch.key, refusal, lane, now);
  if (lane == Lane::kDemand) fetch.job->region_of(fetch.key)->no_shortcuts_until = until;
  if (fetch.place == kRootPlace) return redirect(index, now);
  promote(fetch, false, now);  // It was a shortcut that was refused.
}

// The relay may be waiting for the block itself, several round trips from a copy.
bool Fetches::take_shortcut(Fetch& fetch, Nanos now) {
  if (fetch.place == kRootPlace || fetch.lane != Lane::kDemand ||
      now < fetch.job->region_of(fetch.key)->no_shortcuts_until) {
    return false;
  }
  const auto copy = choose_server(fetch, now);
  if (!copy || node_.servers[*copy].silent) return false;
  ++node_.counters.shortcuts;
  node_.network.send(node_.servers.link(*copy, now), Lane::kDemand,
                     request_for(fetch, ReadKind::kShortcut, kRootPlace));
  return true;
}

// Relays may be late because the copy is overloaded. If the whole crowd then came back for good, it
// would keep them late. So at first the copy may still send a reader away from a long line.
void Fetches::leave_relay(FetchIndex index, Nanos now) {
  Fetch& fetch = table_[index];
  ++node_.counters.relays_given_up;
  node_.crowds.leave(fetch.key);
  fetch.shuns_relays = ++fetch.relays_left == kMostRelaysTried;
  redirect(index, now);
}

void Fetches::redirect(FetchIndex index, Nanos now) {
  Fetch& fetch = table_[index];
  const ServerId before = fetch.server;
  const bool is_prefetch = fetch.state == Fetch::State::kPrefetch;
  if (!ask(index, is_prefetch ? ReadKind::kPrefetch : ReadKind::kDemand, now)) {
    if (!requeue_hint(index, now)) restart(index, now);
    return;
  }
  --node_.servers[before].fetches;
  if (!is_prefetch) return;
  --fetch.job->prefetches_in_flight;
  fetch.job->slots[fetch.entry].server = fetch.server;
  if (!fetch.readers.empty()) hurry(fetch, now);
}

// Moves a sealed read away from a server that has gone quiet.
void Fetches::reroute_if_overdue(FetchIndex index, Nanos now) {
  Fetch& fetch = table_[index];
  ServerLinks::Server& server = node_.servers[fetch.server];
  // A relay that talks may still be waiting for a server that doesn't.
  if (fetch.place != kRootPlace) {
    const Nanos overdue_at =
        now - (kRetriesBeforeReroute * node_.options.timing.retry_ns << fetch.relays_left);
    if (fetch.since > overdue_at) return;
    server.silent = server.silent || server.last_heard <= fetch.since;
    return leave_relay(index, now);
  }
  const Nanos quiet_ns = now - std::max(fetch.since, server.last_heard);
  const bool is_overdue = quiet_ns >= kRetriesBeforeReroute * node_.options.timing.retry_ns
                                          << fetch.reroutes;
  if (!is_overdue && (!server.silent || fetch.reroutes != 0)) return;
  server.silent = true;
  const ShardConfig& config = node_.map().shards[fetch.shard];
  const ServerId second = second_copy(fetch);
  if (second == kNoServer) return;
  // If both copies are silent, they take turns.
  bool& other_is_silent =
      node_.servers[fetch.server == config.primary ? second : config.primary].silent;
  if (other_is_silent && !is_overdue) return;
  other_is_silent = false;
  fetch.reroutes = std::min(fetch.reroutes + 1, kMaxDoublings);
  ++node_.counters.rerouted_reads;
  restart(index, now);
}

}  // namespace ff
