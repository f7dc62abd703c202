// The agent's side towards servers and controllers.
#include "agent/agent.h"

#include "base/overloaded.h"

namespace ff {

void Agent::on_message(LinkId link, Lane lane, const Message& message, Nanos now) {
  const auto server = node_.servers.heard(link, now);
  std::visit(Overloaded{
                 [&](const Data& data) { fetches_.on_data(lane, data, nullptr, now); },
                 [&](const ReadRefused& refusal) {
                   node_.maps.notice(link, refusal.map_epoch, now);
                   fetches_.on_refused(lane, refusal, now);
                 },
                 [&](const Written& answer) { writes_.on_written(link, answer, now); },
                 [&](const WriteRefused& refusal) {
                   node_.maps.notice(link, refusal.map_epoch, now);
                   writes_.on_refused(refusal);
                 },
                 [&](const Invalidate& invalidation) {
                   ++node_.counters.invalidations;
                   fetches_.invalidate(invalidation.key, now);
                   node_.network.send(link, Lane::kDemand, Invalidated{invalidation.sequence});
                 },
                 [&](const Grant& grant) {
                   if (server) on_grant(*server, link, grant, now);
                 },
                 [&](const MapQuery& query) { node_.maps.answer(link, query); },
                 [&](const MapUpdate& update) { on_map(update.map, now); },
                 [](const auto& /*not for an agent*/) {},
             },
             message);
}

void Agent::on_landed(LinkId link, const Data& data, Page& spare, Nanos now) {
  if (node_.servers.heard(link, now)) fetches_.on_data(Lane::kBulk, data, &spare, now);
}

void Agent::on_grant(ServerId server, LinkId link, const Grant& grant, Nanos now) {
  node_.maps.notice(link, grant.map_epoch, now);
  if (node_.servers.on_grant(server, grant, now)) {
    fetches_.retry_blocked(now);
    writes_.retry_blocked(now);
  } else if (grant.id != 0 && grant.lease_ns == 0 && grant.map_epoch == node_.maps.epoch() &&
             grant.incarnation == node_.map().servers[server].incarnation) {
    node_.servers.renew(server, now);  // It was refused under a map that has since been replaced.
  }
}

template <typename Predicate>
void Agent::drop_shards_if(Predicate doomed, Nanos now) {
  for (std::size_t index = 0; index < node_.map().shards.size(); ++index) {
    if (const auto shard = static_cast<ShardId>(index); doomed(shard)) {
      node_.servers.begin_term(shard);
    }
  }
  for (auto& [id, job] : node_.jobs) {
    if (job.has_leased_region()) reclaimer_.review(job, now);
  }
}

void Agent::on_closed(LinkId link, Nanos now) {
  node_.maps.on_closed(link);
  const auto server = node_.servers.on_closed(link, now);
  if (!server) return;
  // Only the primary sends invalidations, so only its link vouches for a block.
  if (std::exchange(node_.servers[*server].has_granted, false)) {
    drop_shards_if([&](ShardId shard) { return node_.map().shards[shard].primary == *server; },
                   now);
  }
  writes_.on_closed(link);
  if (node_.servers[*server].fetches == 0) return;
  fetches_.restart_if([&](const Fetches::Fetch& fetch) { return fetch.server == *server; }, now);
}

void Agent::on_map(const MapPtr& map, Nanos now) {
  const MapPtr old = node_.maps.adopt(map);
  if (!old) return;
  next_heartbeat_ = now;  // Controllers time how long a map takes to spread.
  node_.servers.on_map();
  node_.relays.on_map(*map);
  node_.admission->set_weights(map->weights);
  if (old->shards.empty()) {
    drop_shards_if([](ShardId /*shard*/) { return true; }, now);
  } else {
    drop_changed_shards(*old, now);
  }
  drop_deleted_regions(*old, now);
  if (node_.servers.may_hold_leases(now)) confirm_map(*old, now);
  fetches_.retry_blocked(now);
  writes_.retry_blocked(now);
}

void Agent::drop_deleted_regions(const ClusterMap& old, Nanos now) {
  std::vector<RegionId> deleted;
  for (const auto& [region, readers] : node_.readers) {
    if (node_.map().is_deleted(region) && !old.is_deleted(region)) deleted.push_back(region);
  }
  std::ranges::sort(deleted);  // So that a simulation can be replayed.
  for (const RegionId region : deleted) {
    for (Job* job : node_.readers.at(region)) {
      cancel(*job, region, now);
      reclaimer_.review(*job, now);
    }
  }
}

void Agent::drop_changed_shards(const ClusterMap& old, Nanos now) {
  const ClusterMap& map = node_.map();
  const auto changed = [&](ShardId shard) {
    return old.shards[shard].epoch != map.shards[shard].epoch;
  };
  if (std::ranges::equal(old.shards, map.shards, {}, &ShardConfig::epoch, &ShardConfig::epoch)) {
    return;
  }
  drop_shards_if(changed, now);
  for (std::size_t index = 0; index < old.servers.size(); ++index) {
    const LinkId link = node_.servers[static_cast<ServerId>(index)].link;
    if (link != kNoLink && old.servers[index].incarnation != map.servers[index].incarnation) {
      node_.network.close(link);
      on_closed(link, now);
    }
  }
  fetches_.restart_if([&](const Fetches::Fetch& fetch) { return changed(fetch.shard); }, now);
  writes_.on_map(old);
}

// The servers of a changed shard wait to hear that this node has dropped its blocks.
void Agent::confirm_map(const ClusterMap& old, Nanos now) {
  const ClusterMap& map = node_.map();
  std::vector<bool> waits(map.servers.size());
  for (std::size_t shard = 0; shard < map.shards.size(); ++shard) {
    const ShardConfig& config = map.shards[shard];
    if (!old.shards.empty() && old.shards[shard].epoch == config.epoch) continue;
    waits[config.primary] = true;
    if (config.backup != kNoServer) waits[config.backup] = true;
    if (!config.merging) continue;
    for (const ServerId base : config.bases) waits[base] = true;
  }
  for (std::size_t server = 0; server < waits.size(); ++server) {
    if (waits[server]) node_.servers.renew(static_cast<ServerId>(server), now);
  }
}

void Agent::advance(Lane lane, Nanos now) {
  if (lane == Lane::kBulk) {
    caches_.advance(now);
    reclaimer_.advance(now);
    fetches_.dispatch(now);
    return node_.batcher.advance(now);
  }
  node_.servers.advance(now);
  fetches_.advance(now);
  writes_.advance(now);
  if (now >= next_heartbeat_) {
    const Timing& timing = node_.options.timing;
    next_heartbeat_ =
        now + (node_.maps.epoch() == 0 ? timing.brisk_heartbeat_ns() : timing.lease_ns);
    node_.maps.tell_controllers(MapQuery{node_.maps.epoch(), node_.options.id});
  }
}

Nanos Agent::next_due(Lane lane) const {
  if (lane == Lane::kBulk) {
    return std::min({caches_.next_due(), reclaimer_.next_due(), node_.admission->next_due(),
                     node_.batcher.next_due()});
  }
  return std::min(
      {node_.servers.next_due(), fetches_.next_due(), writes_.next_due(), next_heartbeat_});
}

}  // namespace ff
