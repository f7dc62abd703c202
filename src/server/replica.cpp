#include "server/replica.h"

#include "base/checksum.h"

namespace ff {

Replica::Replica(ServerOptions server_options, Network& server_network)
    : options(std::move(server_options)),
      network(server_network),
      maps(network, options.controllers, options.timing.retry_ns),
      watch(maps, options.timing, options.id,
            [this](ServerId server, Nanos now) {
              network.send(peer(server, now), Lane::kDemand, Ping{});
            }),
      store(options.entry.capacity_blocks, options.block_bytes, [this] { network.recall(); }),
      sums(store.frames().capacity(), options.block_bytes),
      sessions(network),
      scheduler(make_link_scheduler(options.link)) {}

bool Replica::is_member() const {
  if (options.id >= map().servers.size()) return false;
  const ServerEntry& named = map().servers[options.id];
  return named.incarnation == options.entry.incarnation && !named.forgotten;
}

const ShardConfig* Replica::config(ShardId shard, Epoch epoch) const {
  if (shard >= map().shards.size() || !is_member()) return nullptr;
  return map().shards[shard].epoch == epoch ? &map().shards[shard] : nullptr;
}

bool Replica::has_sealed_copy(ShardId shard, Epoch epoch, Epoch sealed_epoch) const {
  const ShardConfig* current = config(shard, epoch);
  return current != nullptr &&
         (current->is_full_copy(options.id) || current->base_with(sealed_epoch) == options.id);
}

bool Replica::is_fenced(ShardId shard, Nanos now) const {
  const auto held = held_until_.find(shard);
  return sessions.fenced_epoch() >= map().shards[shard].epoch &&
         (held == held_until_.end() || held->second <= now);
}

bool Replica::leads(ShardId shard, Epoch epoch, Nanos now) const {
  const ShardConfig* current = config(shard, epoch);
  return current != nullptr && current->primary == options.id && !current->merging &&
         is_fenced(shard, now);
}

void Replica::hold(ShardId shard, Nanos now) {
  held_until_[shard] = now + std::max(options.timing.lease_ns, map().longest_lease_ns);
}

bool Replica::is_intact(BlockKey key, std::uint32_t crc, Bytes data) {
  const bool intact =
      data.size() == options.block_bytes_of(key.region) && checksum(key, data) == crc;
  if (!intact) ++counters.corrupt_blocks;
  return intact;
}

bool Replica::is_intact(RegionId region, PatchOp op, const BlockPatches& patches) {
  const bool intact = patches.is_intact(region, op, options.block_bytes_of(region));
  if (!intact) ++counters.corrupt_blocks;
  return intact;
}

WriteLog::Record& Replica::open_record(const WriteId& write, RegionId region,
                                       Epoch writer_map_epoch) {
  if (maps.epoch() >= writer_map_epoch) store.log().retire_before(write);
  return store.log().open(write, region);
}

// A row that is updated is soon read again, which would otherwise check and sum its whole block.
bool Replica::patch(Block& block, const BlockPatches& patches, PatchOp op,
                    WriteLog::Record& record) {
  if (!block.has_sums || block.is_lent || patches.replaces_block(op, options.block_bytes)) {
    return store.patch(block, patches, op, record);
  }
  SectorSums::Sectors touched = 0;
  patches.for_each([&](const PatchHead& patch, Bytes /*bytes*/) {
    touched |= SectorSums::covering(patch.offset, patch.length);
  });
  const BlockKey key{record.region, patches.head.block};
  const Bytes bytes = store.frames().at(block.frame);
  const bool were_sound = sums.match(block.frame, key, bytes, touched);
  store.patch(block, patches, op, record);  // In place, so it needs no room.
  if (were_sound) sums.derive(block.frame, key, bytes, touched);
  block.has_sums = were_sound;
  return true;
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

std::optional<Reason> Replica::queue(Lane lane, const Transfer& transfer, Nanos now) {
  const bool is_prefetch = transfer.read.kind == ReadKind::kPrefetch;
  const auto demand = lane == Lane::kDemand ? TrafficClass::kDemand : TrafficClass::kBatch;
  if (scheduler->push(is_prefetch ? TrafficClass::kPrefetch : demand, transfer, now))
    return std::nullopt;
  if (!is_prefetch) return Reason::kRetry;
  ++counters.tenants[transfer.read.tenant].dropped_queue_full;
  return Reason::kDropped;
}

void Replica::queue_read(Lane lane, const Transfer& transfer, Nanos now) {
  const auto reason = queue(lane, transfer, now);
  if (reason) refuse_read(reason == Reason::kDropped ? Lane::kBulk : lane, transfer, *reason);
}

void Replica::refuse_read(Lane lane, const Transfer& transfer, Reason reason) {
  network.send(transfer.link, lane, ReadRefused{transfer.read.id, maps.epoch(), reason});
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
