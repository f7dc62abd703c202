#include "server/replica.h"

#include "base/checksum.h"
#include "protocol/codec.h"

namespace ff {
namespace {

// A node paces its prefetches to its own link, so it will do where there is no bystander. Nobody
// does that for a server that takes writes from many sides.
LinkId witness_for(const Replica* replica, LinkId link) {
  const Sessions& sessions = replica->sessions;
  if (const SessionCard* card = sessions.cards().find(replica->wire.bystander.node())) {
    return card->link;
  }
  const LinkId agent = replica->prefetch_links.link_of(link);
  return sessions.find(agent) != nullptr ? agent : kNoLink;
}

}  // namespace

Replica::Replica(ServerOptions server_options, Network& server_network)
    : options(std::move(server_options)),
      network(server_network),
      maps(network, options.controllers, options.timing.retry_ns),
      watch(maps, options.timing, options.id,
            [this](ServerId server, Nanos now) {
              network.send(peer(server, now), Lane::kDemand, Ping{});
            }),
      store(
          options.entry.capacity_blocks, options.block_bytes, [this] { network.recall(); },
          std::bind_front(&Sessions::add_sharers, &sessions)),
      sessions(network, maps, options.entry.incarnation),
      scheduler(make_link_scheduler(
          options.link, {&wire, SharedWire::Side::kRest, std::bind_front(witness_for, this)})),
      demand_reads(std::make_unique<DemandReads>(reads, network, wire, counters.tenants, false)) {}

bool Replica::is_member() const {
  if (options.id >= map().servers.size()) return false;
  const ServerEntry& named = map().servers[options.id];
  return named.incarnation == options.entry.incarnation && !named.forgotten;
}

const ShardConfig* Replica::config(ShardId shard, Epoch epoch) const {
  if (shard >= map().shards.size() || !is_member()) return nullptr;
  return map().shards[shard].epoch == epoch ? &map().shards[shard] : nullptr;
}

bool Replica::is_fenced(ShardId shard, Nanos now) const {
  return sessions.fenced_epoch() >= map().shards[shard].epoch && held_until(shard) <= now;
}

Nanos Replica::held_until(ShardId shard) const {
  if (map().awaits_nodes(map().shards[shard])) return kNever;
  const auto held = held_until_.find(shard);
  return held == held_until_.end() ? 0 : held->second;
}

bool Replica::leads(ShardId shard, Epoch epoch, Nanos now) const {
  const ShardConfig* current = config(shard, epoch);
  return current != nullptr && current->primary == options.id && !current->merging &&
         is_fenced(shard, now);
}

void Replica::hold(ShardId shard, Nanos now) {
  held_until_[shard] = now + std::max(options.timing.lease_ns, map().longest_lease_ns);
}

void Replica::publish_map() {
  if (!std::exchange(is_view_outdated, false) && reads.view().map->epoch == map().epoch) {
    return reads.publish({maps.shared(), reads.view().shards, reads.view().withheld});
  }
  auto shards =
      std::make_shared<std::vector<ReadView::Shard>>(is_member() ? map().shards.size() : 0);
  for (std::size_t index = 0; index < shards->size(); ++index) {
    const auto id = static_cast<ShardId>(index);
    const ShardConfig& current = map().shards[id];
    if (stood_in_for.contains(id)) {
      (*shards)[id] = {.extents = store.index_of(kStandInShard),
                       .epoch = current.epoch,
                       .is_full_copy = true,
                       .is_partial = true};
      continue;
    }
    if (!current.has_role(options.id)) continue;
    ReadView::Shard& shard = (*shards)[id] = {
        .extents = store.index_of(id), .epoch = current.epoch, .has_bases = !current.bases.empty()};
    if (current.primary == options.id && !current.merging) shard.leads_from = held_until(id);
    shard.is_full_copy = current.is_full_copy(options.id);
    shard.is_partial = omissions.contains(id);
  }
  reads.publish({maps.shared(), std::move(shards), reads.view().withheld});
}

bool Replica::is_intact(BlockKey key, std::uint32_t crc, Bytes data) {
  const bool intact =
      data.size() == options.block_bytes_of(key.region) && checksum(key, data) == crc;
  if (!intact) ++counters.corrupt_blocks;
  return intact;
}

WriteLog::Record& Replica::open_record(const WriteId& write, RegionId region,
                                       Epoch writer_map_epoch) {
  if (maps.epoch() >= writer_map_epoch) store.log().retire_before(write);
  return store.log().open(write, region);
}

BlockCopy Replica::blank(BlockKey key, Epoch epoch) const {
  const Bytes zeros = store.frames().zeros().first(options.block_bytes_of(key.region));
  return {.key = key, .version = {epoch, 0}, .crc = checksum(key, zeros), .data = zeros};
}

bool Replica::receive(ShardId shard, const BlockCopy& copy) {
  if (map().is_deleted(copy.key.region)) return true;
  return copy.data.size() == options.block_bytes_of(copy.key.region) && store.apply(shard, copy);
}

std::optional<Reason> Replica::refusal_of_new_block(ShardId shard) const {
  if (store.room() == 0) return store.is_sweeping() ? Reason::kRetry : Reason::kFull;
  const ServerId backup = map().shards[shard].backup;
  if (backup != kNoServer && nearly_full_peers.contains(peers[backup])) return Reason::kFull;
  return std::nullopt;
}

void Replica::reply(Asker asker, const Message& message) {
  if (!asker.is_apart) return network.send(asker.link, asker.lane, message);
  DemandReads::Reply reply{asker, message};
  if (const Payload* payload = payload_of(reply.message)) {
    reply.payload.assign(payload->begin(), payload->end());
  }
  demand_reads->replies().post(std::move(reply));
}

LinkId Replica::peer(ServerId server, Nanos now) {
  watch.asked(server, now);
  return link_to(server);
}

LinkId Replica::link_to(ServerId server) {
  if (peers[server] == kNoLink) peers[server] = network.connect_to(map().servers[server]);
  return peers[server];
}

void Replica::note_answer(LinkId link) {
  const auto found = std::ranges::find(peers, link);
  if (found != peers.end()) watch.answered(static_cast<ServerId>(found - peers.begin()));
}

void Replica::forget_peer(LinkId link) {
  std::ranges::replace(peers, link, kNoLink);
  nearly_full_peers.erase(link);
}

}  // namespace ff
