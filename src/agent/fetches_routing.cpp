// The part of Fetches that decides which of a shard's copies, or which relay, is asked.
#include "agent/fetches.h"
#include "agent/routing.h"

namespace ff {
namespace {

constexpr int kMostRelaysTried = 2;
// A server says when it has no sound copy. This ends a read whose answers are damaged on the way.
constexpr int kMostDamagedAnswers = 8;

}  // namespace

std::optional<ServerId> Fetches::choose_server(const Fetch& fetch, Nanos now) {
  if (fetch.damaged_at != kNoServer && fetch.is_sealed()) {
    const ServerId primary = node_.map().shards[fetch.shard].primary;
    const ServerId second = second_copy(node_, fetch.shard, fetch.sealed_epoch);
    const ServerId other = fetch.damaged_at == primary ? second : primary;
    if (other != kNoServer && !node_.servers[other].silent) return other;
  }
  return choose_copy(node_, fetch.shard, fetch.sealed_epoch, fetch.key.block / kExtentBlocks, now);
}

void Fetches::on_damaged(FetchIndex index) {
  Fetch& fetch = table_[index];
  ++node_.counters.corrupt_blocks;
  fetch.shuns_relays = true;
  if (fetch.place != kRootPlace) return;
  node_.network.send(node_.servers[fetch.server].link, Lane::kDemand,
                     Damaged{fetch.key, fetch.shard});
  if (std::exchange(fetch.damaged_at, fetch.server) == kNoServer) fetch.damaged_answers = 0;
  if (fetch.damaged_answers < kMostDamagedAnswers) ++fetch.damaged_answers;
  if (fetch.damaged_answers == kMostDamagedAnswers) answer_early_readers(index, FF_CORRUPT);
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
  const Fetch& fetch = table_[index];
  if (fetch.place == kSpotPlace) {
    node_.crowds.leave_spots(fetch.key, now);
  } else {
    node_.crowds.join(fetch.key, refusal, lane, now);
  }
  redirect(index, now);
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
    if (now - fetch.since < patience_ns(node_, fetch.relays_left)) return;
    server.silent = server.silent || server.last_heard <= fetch.since;
    return leave_relay(index, now);
  }
  const bool is_overdue = is_quiet(node_, fetch.server, fetch.since, fetch.reroutes, now);
  if (!is_overdue && (!server.silent || fetch.reroutes != 0)) return;
  server.silent = true;
  const ShardConfig& config = node_.map().shards[fetch.shard];
  const ServerId second = second_copy(node_, fetch.shard, fetch.sealed_epoch);
  if (second == kNoServer) return;
  // If both copies are silent, they take turns.
  bool& other_is_silent =
      node_.servers[fetch.server == config.primary ? second : config.primary].silent;
  if (other_is_silent && !is_overdue) return;
  other_is_silent = false;
  fetch.reroutes = std::min(fetch.reroutes + 1, kMaxReroutes);
  ++node_.counters.rerouted_reads;
  restart(index, now);
}

}  // namespace ff
