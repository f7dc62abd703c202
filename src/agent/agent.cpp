// The agent's side towards servers and controllers.
#include "agent/agent.h"

#include "base/overloaded.h"
#include "protocol/permit.h"

namespace ff {

void Agent::on_message(LinkId link, Lane lane, const Message& message, Nanos now) {
  const auto server = node_.servers.heard(link, now);
  std::visit(Overloaded{
                 [&](const Data& data) { fetches_.on_data(lane, data, nullptr, now); },
                 [&](const ReadRefused& refusal) {
                   node_.maps.notice(link, refusal.map_epoch, now);
                   fetches_.on_refused(lane, refusal, now);
                 },
                 [&](const PieceData& data) { pieces_.on_data(lane, data, now); },
                 [&](const PiecesRefused& refusal) {
                   node_.maps.notice(link, refusal.map_epoch, now);
                   pieces_.on_refused(refusal, now);
                 },
                 [&](const Written& answer) {
                   node_.maps.notice(link, answer.map_epoch, now);
                   writes_.on_written(link, answer, now);
                 },
                 [&](const Receipt& receipt) { writes_.on_receipt(link, receipt, now); },
                 [&](const WriteRefused& refusal) {
                   node_.maps.notice(link, refusal.map_epoch, now);
                   writes_.on_refused(refusal, now);
                 },
                 [&](const WriteHeld& notice) { writes_.on_held(notice); },
                 [&](const Invalidate& invalidation) {
                   node_.counters.invalidations += invalidation.blocks.size();
                   for (const std::uint32_t block : invalidation.blocks) {
                     invalidate({invalidation.region, block}, now);
                     writes_.invalidate({invalidation.region, block}, invalidation.sequence);
                   }
                   node_.network.send(link, Lane::kDemand, Invalidated{invalidation.sequence});
                 },
                 [&](const Grant& grant) {
                   if (server) on_grant(*server, link, grant, now);
                 },
                 [&](const Permit& permit) {
                   if (node_.servers.on_permit(permit, now)) retry_blocked(now);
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

void Agent::invalidate(BlockKey key, Nanos now) {
  fetches_.invalidate(key, now);
  pieces_.invalidate(key);
}

void Agent::retry_blocked(Nanos now) {
  fetches_.retry_blocked(now);
  pieces_.retry_blocked(now);
  writes_.retry_blocked(now);
}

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
  for (std::size_t index = 0; index < node_.map().shards.size(); ++index) {
    if (const auto shard = static_cast<ShardId>(index); doomed(shard)) {
      node_.servers.begin_term(shard);
    }
  }
  // Nothing sweeps pieces, so all are dropped before a term's number can come round again.
  const bool drops_pieces = ++term_changes_ % (1U << (Lessors::kTermBits - 1)) == 0;
  for (auto& [id, job] : node_.jobs) {
    if (job.has_leased_region()) reclaimer_.review(job, now);
    if (!drops_pieces) continue;
    for (const auto& [region, open] : job.regions) {
      if (open.has_pieces) job.pieces.cache.drop_region(region);
    }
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
  pieces_.on_closed(*server, now);
}

void Agent::on_map(const MapPtr& map, Nanos now) {
  const MapPtr old = node_.maps.adopt(map);
  if (!old) return;
  node_.options.note_map(*map);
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
  if (map->tenant_horizon != old->tenant_horizon || map->losses != old->losses) {
    for (auto& [id, job] : node_.jobs) apply_losses(job, now);
  }
  if (node_.servers.may_hold_leases(now)) confirm_map(*old, now);
  retry_blocked(now);
}

void Agent::drop_deleted_regions(const ClusterMap& old, Nanos now) {
  std::vector<RegionId> deleted;
  for (const auto& [region, readers] : node_.readers) {
    if (node_.map().is_deleted(region) && !old.is_deleted(region)) deleted.push_back(region);
  }
  std::ranges::sort(deleted);  // So that a simulation can be replayed.
  for (const RegionId region : deleted) {
    for (Job* job : node_.readers.at(region)) {
      if (!job->regions.contains(region)) continue;  // Closed, and being reclaimed already.
      cut_off(*job, region, FF_NOT_FOUND, now);
    }
  }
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
  fetches_.restart_if([&](const Fetches::Fetch& fetch) { return changed(fetch.shard); }, now);
  pieces_.on_map(now);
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

// Within a job, pieces go first: they were named by the program, and are small.
void Agent::dispatch(std::size_t most_bytes, Nanos now) {
  for (std::size_t total = 0; total < most_bytes;) {
    const auto turn = node_.admission->next(now);
    if (!turn) return;
    Job& job = node_.jobs.at(turn->job);
    std::uint32_t asked = pieces_.ask(job, turn->traffic, turn->bytes, now);
    bool has_more = pieces_.has_waiting(job, turn->traffic);
    if (turn->traffic == TrafficClass::kPrefetch && asked < turn->bytes) {
      const bool is_skipping = fetches_.skip_abandoned_hints(job, now);
      if (!is_skipping) asked += fetches_.ask_ahead(job, turn->bytes - asked, now);
      has_more |= is_skipping;
    } else if (asked < turn->bytes) {
      asked += fetches_.ask_batched(job, turn->bytes - asked, now);
    }
    if (turn->traffic == TrafficClass::kPrefetch && asked != 0)
      node_.prefetchers.note_asked(job, asked, now);
    node_.admission->asked(*turn, asked, now);
    if (has_more) node_.admission->offer(job.id, now, turn->traffic);
    total += std::max(asked, kWireBlockBytes);
  }
}

void Agent::advance(Lane lane, Nanos now) {
  pieces_.advance(lane, now);
  if (lane == Lane::kBulk) {
    caches_.advance(now);
    reclaimer_.advance(now);
    constexpr std::size_t kBytesAtOnce = 16 * kWireBlockBytes;  // Bounds one hold of the lock.
    dispatch(kBytesAtOnce, now);
    return node_.batcher.advance(now);
  }
  // Reads that were taken in together go out together.
  constexpr std::size_t kBatchBytesAtOnce = 64 * kWireBlockBytes;
  if (fetches_.take_new_batch()) dispatch(kBatchBytesAtOnce, now);
  node_.servers.advance(now);
  fetches_.advance(now);
  writes_.advance(now);
  confirm_rights(now);
  if (now >= next_heartbeat_) send_heartbeat(now);
}

void Agent::send_heartbeat(Nanos now) {
  const Timing& timing = node_.options.timing;
  next_heartbeat_ = now + (node_.maps.epoch() == 0 ? timing.brisk_heartbeat_ns()
                                                   : std::min(timing.lease_ns, kPermitRenewalNs));
  node_.maps.tell_controllers(MapQuery{.map_epoch = node_.maps.epoch(),
                                       .node = node_of(node_.options.id),
                                       .enforced = node_.word->note(node_.options.id, enforced_),
                                       .term = node_.map().term(),
                                       .sent_at = now});
}

Nanos Agent::next_due(Lane lane) const {
  if (lane == Lane::kBulk) {
    return std::min({caches_.next_due(), reclaimer_.next_due(), node_.admission->next_due(),
                     node_.batcher.next_due(), pieces_.next_due(lane)});
  }
  return std::min({node_.servers.next_due(), fetches_.next_due(), pieces_.next_due(lane),
                   writes_.next_due(), next_heartbeat_});
}

}  // namespace ff
