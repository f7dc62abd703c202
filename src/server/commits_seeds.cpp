// A damaged block can be mended only from a server that is known to have all that was acknowledged
// in its version's epoch. So a primary gives a block its first version of an epoch only once the
// backup is such a server. If that is in doubt, the backup is first sent the block as it stands,
// under the present epoch: a seed. No cache or reader need know of that.
#include "server/commits.h"

namespace ff {
namespace {

constexpr Epoch kFirstEpoch = 1;

}  // namespace

// A full backup knows itself to be one only once it has seen the map. No server joins without the
// first.
bool Commits::needs_seed(ShardId shard, RegionId region, const Block& block) const {
  const ShardConfig& config = replica_.map().shards[shard];
  const Epoch seeded = shard < seeded_.size() ? seeded_[shard] : kFirstEpoch;
  if (block.epoch == config.epoch || (seeded == config.epoch && !config.filling)) return false;
  if (config.backup == kNoServer || block.is_damaged) return false;
  return block.written() || (!config.is_lost(region) && config.may_write(region) &&
                             !replica_.refusal_of_new_block(shard));
}

void Commits::seed(ShardId shard, BlockKey key, SeedFor purpose, Nanos now) {
  const ShardConfig& config = replica_.map().shards[shard];
  const Seed seed{shard, key, config.epoch};
  const auto [entry, is_new] = seeds_.try_emplace(seed, false);
  if (purpose == SeedFor::kItself) entry->second = true;
  if (!is_new) return;
  if (config.backup >= outlets_.size()) outlets_.resize(config.backup + 1);
  std::deque<Shipment>& line = outlets_[config.backup].wholes;
  line.insert(purpose == SeedFor::kSmallWrite ? line.begin() : line.end(),
              {.backup = config.backup, .is_whole = true, .seed = seed, .is_bare = true});
  resend_at_ = std::min(resend_at_, now);
}

void Commits::send_seed(Shipment shipment, const Seed& seed, Nanos now) {
  if (!seeds_.contains(seed)) return;
  Block& block = replica_.store.at(seed.shard, seed.key);
  const bool is_due =
      seeds_.at(seed) ? block.epoch != seed.epoch : needs_seed(seed.shard, seed.key.region, block);
  if (!is_due || !mender_.is_sound(seed.shard, seed.key, block)) {
    return end_seed(seed);
  }
  if (block.written()) shipment.is_bare = false;
  if (shipment.is_bare) {
    const BlockHead head{seed.key.block, seed.epoch, seed.shard};
    const LinkId link = replica_.peer(shipment.backup, now);
    ++outlets_[shipment.backup].wholes_in_flight;
    return replica_.network.send(
        link, Lane::kDemand,
        ReplicatePatches{.id = dispatch(shipment, link),
                         .writer_map_epoch = seed.epoch,
                         .region = seed.key.region,
                         .bases = {Version{}},
                         .patches = Payload{std::as_bytes(std::span(&head, 1))}});
  }
  BlockCopy copy = block.written() ? replica_.store.copy_with_writes(seed.shard, seed.key, block)
                                   : replica_.blank(seed.key);
  copy.version.epoch = seed.epoch;
  send_whole(shipment, {.epoch = seed.epoch, .shard = seed.shard, .block = std::move(copy)}, now);
}

void Commits::on_seeded(Shipment shipment, const Seed& seed, const Replicated& reply) {
  if (!seeds_.contains(seed)) return;
  Block& block = replica_.store.at(seed.shard, seed.key);
  if (reply.missed.empty()) {
    seeded_.resize(replica_.map().shards.size(), kFirstEpoch);
    seeded_[seed.shard] = seed.epoch;
    if (block.written()) {
      block.epoch = seed.epoch;
    } else {
      replica_.receive(seed.shard, replica_.blank(seed.key, seed.epoch));
    }
    return end_seed(seed);
  }
  // A backup of 0.2.0 takes a seed only with its bytes.
  if (!std::exchange(shipment.is_bare, false) && block.epoch != seed.epoch) {
    block.is_refused = true;
    if (reply.is_unseen && block.doubtful) unseen_.insert({seed.shard, seed.key});
  }
  outlets_[shipment.backup].wholes.push_back(shipment);
}

void Commits::end_seed(Seed seed) {
  seeds_.erase(seed);
  Block& block = replica_.store.at(seed.shard, seed.key);
  if (block.commit != kNoCommit) return;
  block.is_refused = false;
  if (block.is_awaited) wake_(seed.key, block);
}

void Commits::end_outdated_seeds() {
  for (const auto& [seed, is_for_itself] : std::vector(seeds_.begin(), seeds_.end())) {
    if (replica_.map().is_deleted(seed.key.region) ||
        replica_.config(seed.shard, seed.epoch) == nullptr) {
      end_seed(seed);
    }
  }
}

}  // namespace ff
