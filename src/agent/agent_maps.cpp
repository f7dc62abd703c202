// How an agent follows the cluster. A new map or a closed link ends the leases that vouched for
// some cached blocks, so those are dropped.
#include "agent/agent.h"
#include "protocol/permit.h"

namespace ff {

void Agent::on_grant(ServerId server, LinkId link, const Grant& grant, Nanos now) {
  node_.maps.notice(link, grant.map_epoch, now);
  if (node_.servers.on_grant(server, grant, now)) {
    retry_blocked(now);
  } else if (grant.id != 0 && grant.lease_ns == 0 && grant.map_epoch == node_.maps.epoch() &&
             grant.incarnation == node_.map().servers[server].incarnation) {
    node_.servers.renew(server, now);  // It was refused under a map that has since been replaced.
  }
}

template <typename Predicate>
void Agent::drop_shards_if(Predicate doomed, Nanos now) {
  std::vector<Job*> jobs;
  for (auto& [id, job] : node_.jobs) {
    if (job.has_leased_region()) jobs.push_back(&job);
  }
  for (std::size_t index = 0; index < node_.map().shards.size(); ++index) {
    if (const auto shard = static_cast<ShardId>(index); doomed(shard)) {
      for (Job* job : jobs) job->stamps.end_term(shard);
      node_.servers.begin_term(shard);
    }
  }
  for (Job* job : jobs) {
    job->stamps.count_event();
    reclaimer_.review(*job, now);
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
  snapshots_.on_closed(link);
}

void Agent::on_map(const MapPtr& map, Nanos now) {
  if (!map) return;
  if (map->ousts(node_.options.id, node_.options.incarnation)) {
    is_ousted_ |= MapName::of(node_.map()).precedes(*map) || node_.maps.epoch() == 0;
    return;
  }
  const MapPtr old = node_.maps.adopt(map);
  if (!old) return;
  node_.options.note_map(*map);
  next_heartbeat_ = now;  // Controllers time how long a map takes to spread.
  node_.io_workers.on_map(*old, map);
  node_.servers.on_map();
  node_.admission->set_weights(map->weights);
  publish_uses(now);  // Before a term names a server whose lease `all_until` doesn't count.
  if (old->shards.empty()) {
    drop_shards_if([](ShardId /*shard*/) { return true; }, now);
  } else {
    drop_changed_shards(*old, now);
  }
  take_recalls(*old, now);
  if (map->tenant_horizon != old->tenant_horizon || map->losses != old->losses) {
    for (auto& [id, job] : node_.jobs) apply_losses(job, now);
    strays_end_ = std::max(writes_.strays_end(), snapshots_.strays_end());
  }
  confirm_map(*old, now);
  retry_blocked(now);
}

void Agent::drop_changed_shards(const ClusterMap& old, Nanos now) {
  const ClusterMap& map = node_.map();
  const auto changed = [&](ShardId shard) {
    return old.shards[shard].epoch != map.shards[shard].epoch;
  };
  const bool has_changes =
      !std::ranges::equal(old.shards, map.shards, {}, &ShardConfig::epoch, &ShardConfig::epoch);
  if (has_changes) drop_shards_if(changed, now);
  for (std::size_t index = 0; index < old.servers.size(); ++index) {
    const LinkId link = node_.servers[static_cast<ServerId>(index)].link;
    if (link != kNoLink && old.servers[index].incarnation != map.servers[index].incarnation) {
      node_.network.close(link);
      on_closed(link, now);
    }
  }
  if (!has_changes) return;
  writes_.on_map(old);
  snapshots_.on_map();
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
  for (std::size_t index = 0; index < waits.size(); ++index) {
    const auto server = static_cast<ServerId>(index);
    if (waits[server] && node_.servers.may_hold_lease(server, now))
      node_.servers.renew(server, now);
  }
}

void Agent::send_heartbeat(Nanos now) {
  const Timing& timing = node_.options.timing;
  next_heartbeat_ = now + (node_.maps.epoch() == 0 ? timing.brisk_heartbeat_ns()
                                                   : std::min(timing.lease_ns, kPermitRenewalNs));
  node_.maps.tell_controllers(MapQuery{.map_epoch = node_.maps.epoch(),
                                       .node = node_.options.id,
                                       .enforced = enforced_,
                                       .term = node_.map().term(),
                                       .sent_at = now,
                                       .heard = heard_,
                                       .settled = node_.catalog->settled(),
                                       .lessors = node_.servers.granting(now)});
}

}  // namespace ff
