// A damaged block can be repaired only from a server that is known to have all that was
// acknowledged in its version's epoch. So a primary gives a block its first version of an epoch
// only once the backup is such a server. If that is in doubt, the backup is first sent the block as
// it stands, under the present epoch: a seed. No cache or reader need know of that.
#include "server/bare_seed.h"
#include "server/commits.h"

namespace ff {
namespace {

constexpr Epoch kFirstEpoch = 1;
// Each is checked at both ends, under the lock.
constexpr std::size_t kBareSeedsAtOnce = 256;

}  // namespace

// A full backup knows itself to be one only once it has seen the map. No server joins without the
// first. A doubtful block's version may be provisional, and its backup's copy damaged.
bool Commits::needs_seed(ShardId shard, BlockKey key, const Block& block) const {
  const ShardConfig& config = replica_.map().shards[shard];
  const Epoch seeded = shard < seeded_.size() ? seeded_[shard] : kFirstEpoch;
  if (block.epoch == config.epoch || block.commit != kNoCommit) return false;
  if (seeded == config.epoch && !config.filling && !block.doubtful) return false;
  if (config.backup == kNoServer || block.is_damaged) return false;
  return block.written() || (!replica_.map().is_lost(shard, key) && config.may_write(key.region) &&
                             !replica_.refusal_of_new_block(shard));
}

void Commits::seed(ShardId shard, BlockKey key, SeedFor purpose, Nanos now) {
  const ShardConfig& config = replica_.map().shards[shard];
  const Seed seed{shard, key, config.epoch};
  const auto [entry, is_new] = seeds_.try_emplace(seed, false);
  if (purpose == SeedFor::kItself) entry->second = true;
  if (!is_new) return;
  if (config.backup >= outlets_.size()) outlets_.resize(config.backup + 1);
  queue_seed(config.backup, {.seed = seed, .is_urgent = purpose == SeedFor::kSmallWrite});
  resend_at_ = std::min(resend_at_, now);
}

void Commits::queue_seed(ServerId backup, const Sowing& sowing) {
  std::deque<Shipment>& queue = outlets_[backup].wholes;
  queue.insert(sowing.is_urgent ? queue.begin() : queue.end(), {.seeds = {sowing}});
}

const Block* Commits::to_be_seeded(const Seed& seed) {
  if (!seeds_.contains(seed)) return nullptr;
  Block& block = replica_.store.at(seed.shard, seed.key);
  const bool is_due = seeds_.at(seed) ? block.epoch != seed.epoch && block.commit == kNoCommit
                                      : needs_seed(seed.shard, seed.key, block);
  if (is_due && repairer_.is_sound(seed.shard, seed.key, block)) return &block;
  end_seed(seed);
  return nullptr;
}

void Commits::send_seeds(ServerId backup, Nanos now) {
  Shipment shipment{.backup = backup, .is_whole = true};
  std::vector<Version> bases;
  std::vector<BareSeed> bare;
  std::deque<Shipment>& queue = outlets_[backup].wholes;
  while (!queue.empty() && !queue.front().seeds.empty() && bare.size() < kBareSeedsAtOnce) {
    Sowing sowing = queue.front().seeds.front();
    const Seed seed = sowing.seed;
    const Block* block = to_be_seeded(seed);
    if (block == nullptr) {
      queue.pop_front();
      continue;
    }
    sowing.sequence = block->sequence;
    sowing.is_bare &= !block->doubtful;
    const bool can_share = sowing.is_bare && block->written();
    if (!bare.empty() && (!can_share || seed.key.region != shipment.seeds[0].seed.key.region))
      break;
    queue.pop_front();
    shipment.seeds.push_back(sowing);
    const BlockHead head{seed.key.block, seed.epoch, seed.shard};
    if (can_share) {
      bases.push_back(block->version());
      bare.push_back({head, block->crc});
      continue;
    }
    if (sowing.is_bare)
      return send_bare(std::move(shipment), {Version{}}, std::as_bytes(std::span(&head, 1)), now);
    BlockCopy copy = block->written()
                         ? replica_.store.copy_with_writes(seed.shard, seed.key, *block)
                         : replica_.blank(seed.key);
    copy.version.epoch = seed.epoch;
    return send_whole(shipment,
                      {.epoch = seed.epoch, .shard = seed.shard, .block = std::move(copy)}, now);
  }
  if (bare.empty()) return;
  send_bare(std::move(shipment), std::move(bases), std::as_bytes(std::span(bare)), now);
}

void Commits::send_bare(Shipment shipment, std::vector<Version> bases, Bytes patches, Nanos now) {
  const Seed first = shipment.seeds.front().seed;
  const LinkId link = replica_.peer(shipment.backup, now);
  outlets_[shipment.backup].wholes_in_flight += shipment.seeds.size();
  replica_.network.send(link, Lane::kDemand,
                        ReplicatePatches{.id = dispatch(std::move(shipment), link),
                                         .writer_map_epoch = first.epoch,
                                         .region = first.key.region,
                                         .bases = std::move(bases),
                                         .patches = Payload{patches}});
}

void Commits::on_seeded(ServerId backup, Sowing sowing, bool is_taken, bool is_unseen) {
  const Seed seed = sowing.seed;
  if (!seeds_.contains(seed)) return;
  Block& block = replica_.store.at(seed.shard, seed.key);
  // It has been repaired or written whole meanwhile, or a commit is seeding it.
  if (block.sequence != sowing.sequence || block.commit != kNoCommit) {
    return queue_seed(backup, sowing);
  }
  if (is_taken) {
    seeded_.resize(replica_.map().shards.size(), kFirstEpoch);
    seeded_[seed.shard] = seed.epoch;
    if (block.written()) {
      block.epoch = seed.epoch;
    } else {
      replica_.receive(seed.shard, replica_.blank(seed.key, seed.epoch));
    }
    return end_seed(seed);
  }
  // After a bare one, the backup may only lack the bytes.
  if (!std::exchange(sowing.is_bare, false) && block.epoch != seed.epoch) {
    block.is_refused = true;
    sowing.is_urgent = false;
    if (is_unseen && block.doubtful) unseen_.insert({seed.shard, seed.key});
  }
  queue_seed(backup, sowing);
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
