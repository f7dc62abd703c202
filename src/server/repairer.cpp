#include "server/repairer.h"

#include "base/random.h"

namespace ff {
namespace {

constexpr std::size_t kBlocksPerRequest = 64;
constexpr int kRequestsPerServer = 8;
constexpr int kChecksAtOnce = 32;
constexpr int kPassedOnAtOnce = 256;
constexpr Nanos kCheckGapNs = 50 * kMicrosecond;  // Leaves the lock free most of the time.
constexpr Nanos kSuspicionsToReturn = 10;

}  // namespace

// A version is first held by its epoch's two copies, which both take every write that is
// acknowledged in it. Others get it from them, and only once the epoch has ended.
Epoch Coverage::epoch_of(BlockKey key, const Block& block) const {
  return std::max({full_epoch, key < filled ? fill_epoch : 0, block.epoch});
}

// A lost block is not zeros, though a write that replaces it whole can be applied to them.
Epoch Repairer::covered_epoch(ShardId shard, BlockKey key, const Block& block) const {
  if (!block.written() &&
      (replica_.map().is_lost(shard, key) || replica_.is_omitted(shard, key.region))) {
    return 0;
  }
  return (shard < coverage_.size() ? coverage_[shard] : Coverage{}).epoch_of(key, block);
}

bool Repairer::is_sound(ShardId shard, BlockKey key, Block& block) {
  if (block.is_damaged) return false;
  if (!block.written() ||
      replica_.is_intact(key, block.crc, replica_.store.frames().at(block.frame))) {
    return true;
  }
  block.mark_damaged();
  if (!is_repairing(shard)) next_round_ = 0;
  if (damage_[shard].blocks.empty()) note_down_servers(damage_[shard]);
  ask_again(shard, key);
  return false;
}

bool Repairer::check_next(ShardId shard, BlockKey& from) {
  const auto key = replica_.store.next_key(shard, from);
  if (!key) return false;
  is_sound(shard, *key, replica_.store.at(shard, *key));
  from = BlockKey::from_bits(key->bits() + 1);
  return true;
}

// A fill does not wait for a base that is down, and the map then forgets that it was one.
void Repairer::note_down_servers(Damage& damage) const {
  if (replica_.map().copies == 1) return;  // Lone copies never move.
  const auto& servers = replica_.map().servers;
  for (std::size_t id = 0; id < servers.size(); ++id) {
    if (!servers[id].up && servers[id].incarnation != 0 && !servers[id].disk.is_emptied)
      damage.others.insert(static_cast<ServerId>(id));
  }
}

std::optional<Reason> Repairer::objection_to(ShardId shard, BlockKey key, Block& block) {
  if (is_sound(shard, key, block)) return std::nullopt;
  if (!awaits_copy(shard) && !awaits_return(damage_[shard])) return Reason::kCorrupt;
  if (Damage& damage = damage_.at(shard); damage.urged.insert(key).second) {
    damage.urgent.push_back(key);
    next_round_ = 0;
  }
  return Reason::kRetry;
}

bool Repairer::holds(ShardId shard) const {
  if (!replica_.is_member()) return false;
  const ShardConfig& config = replica_.map().shards[shard];
  const ServerId self = replica_.options.id;
  return !config.merging && (config.primary == self || config.backup == self);
}

std::vector<ServerId> Repairer::unanswered(ShardId shard, const Damage& damage) const {
  if (damage.blocks.empty()) return {};
  const ShardConfig& config = replica_.map().shards[shard];
  std::vector<ServerId> servers = config.bases;
  const ServerId other = config.primary == replica_.options.id ? config.backup : config.primary;
  if (other != kNoServer && !config.is_base(other)) servers.push_back(other);
  std::ranges::copy_if(damage.others, std::back_inserter(servers), [&](ServerId server) {
    return replica_.map().servers[server].up && !config.has_role(server);
  });
  std::erase_if(servers, [&](ServerId server) {
    return server == replica_.options.id || has_answered(damage, server);
  });
  return servers;
}

bool Repairer::has_answered(const Damage& damage, ServerId server) {
  const auto supplied = damage.supplied.find(server);
  return supplied != damage.supplied.end() && supplied->second >= damage.blocks.rbegin()->first;
}

bool Repairer::awaits_return(const Damage& damage) const {
  return !damage.blocks.empty() && std::ranges::any_of(damage.others, [&](ServerId server) {
    return server != replica_.options.id && !replica_.map().servers[server].up &&
           !written_off_.contains(server) && !has_answered(damage, server);
  });
}

// Any other server that goes down is awaited at first, which only the very next map is sure to
// show.
void Repairer::note_departures(const ClusterMap& old) {
  const ClusterMap& map = replica_.map();
  const bool shows_waits = map.epoch == old.epoch + 1 && replica_.options.timing.absence_ns != 0;
  for (std::size_t index = 0; index < map.servers.size(); ++index) {
    const auto id = static_cast<ServerId>(index);
    const ServerEntry& server = map.servers[id];
    const bool was_listed = id < old.servers.size();
    if (server.up || (was_listed && old.servers[id].incarnation != server.incarnation)) {
      crashed_.erase(id);
      written_off_.erase(id);
    } else if (was_listed && old.servers[id].up && shows_waits && server.awaited_since == 0 &&
               !server.draining) {
      crashed_[id] = 0;
    }
  }
}

void Repairer::end_waits(Nanos now) {
  for (auto& [server, until] : crashed_) {
    if (until == 0) until = now + kSuspicionsToReturn * replica_.options.timing.suspect_ns;
    if (until <= now) written_off_.insert(server);
  }
  std::erase_if(crashed_, [&](const auto& each) { return each.second <= now; });
}

bool Repairer::may_yet_repair(ShardId shard) {
  const auto found = damage_.find(shard);
  if (found == damage_.end()) return false;
  Damage& damage = found->second;
  while (!damage.blocks.empty()) {
    const BlockKey key = damage.blocks.begin()->second;
    if (!replica_.map().is_deleted(key.region) && replica_.store.at(shard, key).is_damaged) {
      return awaits_copy(shard) || std::ranges::any_of(damage.others, [&](ServerId server) {
               return server != replica_.options.id && !has_answered(damage, server);
             });
    }
    damage.blocks.erase(damage.blocks.begin());
  }
  damage.others.clear();
  return false;
}

std::vector<ServerId> Repairer::unasked(ShardId shard, const Damage& damage) const {
  if (!holds(shard)) return {};
  std::vector<ServerId> servers = unanswered(shard, damage);
  std::erase_if(servers, [&](ServerId server) { return !replica_.map().servers[server].up; });
  return servers;
}

bool Repairer::awaits_copy(ShardId shard) const {
  const auto found = damage_.find(shard);
  return found != damage_.end() && !unanswered(shard, found->second).empty();
}

bool Repairer::is_repairing(ShardId shard) const {
  const auto found = damage_.find(shard);
  return found != damage_.end() && !unasked(shard, found->second).empty();
}

// Its own block may be older only by writes that were never acknowledged. One of the present epoch
// may be acknowledged yet, so the primary must first repair that or give it up.
bool Repairer::receive_damaged(ShardId shard, const BlockCopy& copy) {
  if (replica_.map().is_deleted(copy.key.region)) return true;
  Block& block = replica_.store.at(shard, copy.key);
  const Epoch epoch = copy.version.epoch;
  if (copy.version > block.version() && epoch == replica_.map().shards[shard].epoch) return false;
  if (epoch <= covered_epoch(shard, copy.key, block) && is_sound(shard, copy.key, block)) {
    return true;
  }
  // A block that is seeded or settled again gets a new epoch, and keeps its sequence and its bytes.
  if (block.written() && copy.version.sequence == block.sequence && copy.crc == block.crc &&
      is_sound(shard, copy.key, block)) {
    const auto own = replica_.store.frames().at(block.frame);
    const std::vector<std::byte> bytes(own.begin(), own.end());
    BlockCopy sound = copy;
    sound.data = bytes;
    return replica_.receive(shard, sound);
  }
  if (!replica_.receive(shard, copy)) return false;
  is_sound(shard, copy.key, block);
  return true;
}

// What a backup has from an earlier epoch, and its primary lacks, was never acknowledged. In a
// merge it may have been, so it must be repaired.
bool Repairer::receive_sound(ShardId shard, const BlockCopy& copy) {
  if (replica_.map().is_deleted(copy.key.region)) return true;
  const ShardConfig& config = replica_.map().shards[shard];
  Block& block = replica_.store.at(shard, copy.key);
  const bool gives_way = copy.version < block.version() && block.epoch < config.epoch &&
                         !is_sound(shard, copy.key, block) && !config.merging;
  return gives_way ? replica_.store.replace(shard, copy) : replica_.receive(shard, copy);
}

// Other servers may have unfinished writes under the next sequences of that epoch, or provisional
// versions of their own. So it leaps by a number that no other primary is likely to have drawn.
Version Repairer::provisional_version(Version damaged) const {
  constexpr std::uint64_t kLeastLeap = std::uint64_t{1} << 32;
  Random random(replica_.options.entry.incarnation + replica_.map().epoch);
  return {damaged.epoch, damaged.sequence + kLeastLeap + random.below(kLeastLeap)};
}

Wanted Repairer::next_wanted(ShardId shard, Damage& damage, ServerId server) {
  Wanted wanted{.epoch = replica_.map().shards[shard].epoch, .shard = shard};
  std::uint64_t& asked = damage.asked[server];
  auto next = damage.blocks.upper_bound(damage.supplied[server]);
  while (next != damage.blocks.end() && wanted.keys.size() < kBlocksPerRequest) {
    const auto [number, key] = *next;
    if (wanted.cursor != 0 && wanted.cursor <= asked && number > asked) break;
    if (replica_.map().is_deleted(key.region) || !replica_.store.at(shard, key).is_damaged) {
      next = damage.blocks.erase(next);
      continue;
    }
    wanted.cursor = number;
    wanted.keys.push_back(key);
    ++next;
  }
  if (!wanted.keys.empty()) wanted.cursor = asked = std::max(asked, wanted.cursor);
  return wanted;
}

std::optional<Repair> Repairer::sound_copy(ShardId shard, BlockKey key) {
  const ShardConfig& config = replica_.map().shards[shard];
  if (replica_.map().is_deleted(key.region)) return std::nullopt;
  if (replica_.store.next_key(shard, key) != key) {
    const Epoch covered = covered_epoch(shard, key, {});
    if (covered == 0 && config.backup != replica_.options.id) return std::nullopt;
    return Repair{config.epoch, covered, shard, replica_.blank(key)};
  }
  Block& block = replica_.store.at(shard, key);
  if (!is_sound(shard, key, block)) return std::nullopt;
  return Repair{config.epoch, covered_epoch(shard, key, block), shard,
                replica_.store.copy_with_writes(shard, key, block)};
}

void Repairer::add_to(Heartbeat& heartbeat,
                      const std::function<bool(ShardId, BlockKey)>& is_on_disk) {
  for (Holding& each : heartbeat.holdings) {
    each.is_damaged = may_yet_repair(each.shard);
    each.awaits_only_absent = each.is_damaged && holds(each.shard) && !is_repairing(each.shard);
    // may_yet_repair has left a block first that is still damaged, or none.
    const auto found = damage_.find(each.shard);
    each.is_corrupt = (!each.is_damaged || each.awaits_only_absent) && holds(each.shard) &&
                      found != damage_.end() && !found->second.blocks.empty() &&
                      !is_on_disk(each.shard, found->second.blocks.begin()->second);
  }
  for (const auto& [shard, epoch] : given_up_) {
    if (replica_.config(shard, epoch) != nullptr) heartbeat.given_up.push_back({shard, epoch});
  }
}

void Repairer::put_off_offer(ShardId shard, Nanos now) {
  const auto leaving = leaving_.find(shard);
  if (leaving != leaving_.end()) leaving->second = now + replica_.options.timing.heartbeat_ns;
}

void Repairer::on_released(ShardId shard) {
  if (leaving_.contains(shard) && !awaits_fill(shard)) drop(shard);
}

// A primary must be able to pass a sound copy on, since its backup may have the damage too.
bool Repairer::may_ask(ShardId shard, Nanos now) const {
  return replica_.map().shards[shard].primary != replica_.options.id ||
         replica_.is_fenced(shard, now);
}

void Repairer::on_offer(LinkId link, const Offer& offer, Nanos now) {
  replica_.maps.notice(link, offer.epoch, now);
  const ShardConfig* config = replica_.config(offer.shard, offer.epoch);
  if (config == nullptr || !holds(offer.shard) || offer.from >= replica_.map().servers.size())
    return;
  Wanted wanted{.epoch = offer.epoch, .shard = offer.shard};
  if (const auto found = damage_.find(offer.shard); found != damage_.end()) {
    if (!may_ask(offer.shard, now)) return;
    if (!config->has_role(offer.from)) found->second.others.insert(offer.from);
    std::uint64_t& supplied = found->second.supplied[offer.from];
    if (offer.cursor != 0 && offer.cursor <= supplied) return;  // It was asked twice.
    supplied = std::max(supplied, offer.cursor);
    if (offer.cursor == 0) found->second.asked.erase(offer.from);
    wanted = next_wanted(offer.shard, found->second, offer.from);
    if (wanted.keys.empty()) next_round_ = 0;  // Another shard may have its turn.
  }
  const bool releases = config->primary == replica_.options.id && !config->has_role(offer.from);
  if (!wanted.keys.empty() || (releases && may_release(offer.shard))) {
    replica_.network.send(link, Lane::kBulk, std::move(wanted));
  }
}

bool Repairer::is_passing_on(ShardId shard) {
  const auto found = passed_on_.find(shard);
  if (found == passed_on_.end()) return false;
  std::set<BlockKey>& keys = found->second;
  int unconfirmed = 0;
  for (auto key = keys.begin(); key != keys.end() && unconfirmed < kPassedOnAtOnce;) {
    const bool is_live = !replica_.map().is_deleted(key->region);
    static const Block kNone;
    const Block& block = is_live ? replica_.store.at(shard, *key) : kNone;
    const bool is_stalled =
        block.commit == kNoCommit && block.epoch != replica_.map().shards[shard].epoch;
    if (!is_live || block.is_damaged || (!is_stalled && block.commit == kNoCommit)) {
      key = keys.erase(key);
      continue;
    }
    if (is_stalled) stalled_.emplace_back(shard, *key);
    ++unconfirmed;
    ++key;
  }
  if (unconfirmed == 0) passed_on_.erase(found);
  return unconfirmed != 0;
}

bool Repairer::may_release(ShardId shard) {
  if (is_passing_on(shard)) return false;
  const ShardConfig& config = replica_.map().shards[shard];
  const bool is_alone = config.bases.empty() && (config.filling || config.backup == kNoServer);
  if (!is_alone || checked_.erase(shard) != 0) return true;
  if (checking_.try_emplace(shard).second) next_check_ = 0;
  return false;
}

void Repairer::check_blocks(Nanos now) {
  for (int count = 0; count < kChecksAtOnce && !checking_.empty(); ++count) {
    auto& [shard, from] = *checking_.begin();
    if (!check_next(shard, from)) {
      checked_.insert(shard);
      checking_.erase(checking_.begin());
    }
  }
  next_check_ = checking_.empty() ? kNever : now + kCheckGapNs;
}

Block* Repairer::target_of(const Repair& repair) {
  const BlockCopy& copy = repair.block;
  if (replica_.config(repair.shard, repair.epoch) == nullptr || !holds(repair.shard) ||
      replica_.map().is_deleted(copy.key.region) ||
      !replica_.is_intact(copy.key, copy.crc, copy.data)) {
    return nullptr;
  }
  Block& block = replica_.store.at(repair.shard, copy.key);
  return block.is_damaged ? &block : nullptr;
}

bool Repairer::take(const Repair& repair, Block& block) {
  BlockCopy copy = repair.block;
  const bool is_primary = replica_.map().shards[repair.shard].primary == replica_.options.id;
  const bool is_from_copy = repair.full_epoch == repair.epoch;
  // What a backup has from an earlier epoch, and its primary lacks, was never acknowledged.
  if (!is_primary && is_from_copy && block.epoch < repair.epoch) {
    return replica_.store.replace(repair.shard, copy);
  }
  // A block that is settled again gets a new epoch, and keeps its sequence and its bytes.
  if (copy.version.sequence == block.sequence && copy.crc == block.crc) {
    copy.version = block.version();
  }
  // Patches overtake it on the other lane, so the other copy may have this version by now.
  if (is_from_copy && copy.version < block.version()) {
    Version& last = damage_[repair.shard].outdated[copy.key];
    if (std::exchange(last, copy.version) != copy.version) ask_again(repair.shard, copy.key);
  }
  if (is_primary && copy.version != block.version()) {
    // In the present epoch, a write that the copy lacks may be acknowledged yet.
    if (block.epoch == repair.epoch || block.commit != kNoCommit) return false;
    if (block.epoch > repair.full_epoch) return false;
    // The two differ only by unfinished writes, and the copy lists those that it has.
    copy.version =
        provisional_version({block.epoch, std::max(block.sequence, copy.version.sequence)});
    copy.doubtful = true;
  }
  if (copy.version == block.version()) {
    replica_.store.repair(repair.shard, copy);
  } else if (is_primary || is_from_copy) {
    replica_.store.apply(repair.shard, copy);
  }
  return !block.is_damaged;
}

void Repairer::note_roles(const ClusterMap& map) {
  coverage_.resize(map.shards.size());
  for (std::size_t shard = 0; shard < map.shards.size(); ++shard) {
    const ShardConfig& config = map.shards[shard];
    Epoch& full = coverage_[shard].full_epoch;
    if (config.is_full_copy(replica_.options.id)) full = config.epoch;
    if (config.base_with(config.base_epoch) == replica_.options.id) {
      full = std::max(full, config.base_epoch);
    }
  }
}

// It may never see the map that records the end of its fill.
void Repairer::note_filled(const Pulled& pulled) {
  Coverage& coverage = coverage_[pulled.shard];
  coverage.fill_epoch = pulled.epoch;
  coverage.filled = pulled.cursor;
  if (pulled.outcome == PullOutcome::kDone) coverage.full_epoch = pulled.epoch;
}

void Repairer::begin_epoch(ShardId shard) {
  const ShardConfig& config = replica_.map().shards[shard];
  checking_.erase(shard);
  checked_.erase(shard);
  // A fill brings the backup every block.
  if (config.primary != replica_.options.id || config.filling || config.backup == kNoServer) {
    passed_on_.erase(shard);
  }
  if (const auto found = damage_.find(shard); found != damage_.end()) {
    Damage& damage = found->second;
    damage = {.blocks = std::move(damage.blocks), .others = std::move(damage.others)};
  }
}

void Repairer::on_map(const ClusterMap& old, bool is_replaced) {
  note_departures(old);
  stalled_.clear();
  const ClusterMap& map = replica_.map();
  const ShardConfig unknown;
  for (std::size_t index = 0; index < map.shards.size(); ++index) {
    const auto shard = static_cast<ShardId>(index);
    const ShardConfig& config = map.shards[shard];
    const ShardConfig& before = old.shards.empty() ? unknown : old.shards[shard];
    if (config.reset_epoch > before.reset_epoch && !is_replaced) drop(shard);
    if (config.epoch != before.epoch) begin_epoch(shard);
    if (!replica_.is_member() || config.has_role(replica_.options.id)) {
      leaving_.erase(shard);
    } else if (replica_.store.has_blocks(shard) ||
               (shard < coverage_.size() && coverage_[shard].full_epoch != 0)) {
      // With no blocks, it can still tell that a damaged one was never written.
      leaving_[shard] = 0;
    } else {
      drop(shard);
    }
  }
  if (replica_.is_member()) note_roles(map);
  for (auto& [shard, damage] : damage_) {
    std::erase_if(damage.others, [&](ServerId server) {
      return server >= map.servers.size() || map.servers[server].incarnation == 0;
    });
    if (!damage.blocks.empty()) note_down_servers(damage);
  }
  if (!damage_.empty() || !leaving_.empty()) next_round_ = 0;
}

void Repairer::drop(ShardId shard) {
  replica_.store.drop_shard(shard);
  damage_.erase(shard);
  passed_on_.erase(shard);
  leaving_.erase(shard);
  if (shard < coverage_.size()) coverage_[shard] = {};
}

// The primary knows of all its damage once a fill has read every block. But room comes first.
bool Repairer::awaits_fill(ShardId shard) const {
  return replica_.map().shards[shard].filling && !replica_.is_nearly_full();
}

void Repairer::offer(ShardId shard) {
  const ShardConfig& config = replica_.map().shards[shard];
  if (awaits_fill(shard) || !replica_.map().servers[config.primary].up) return;
  replica_.network.send(replica_.link_to(config.primary), Lane::kBulk,
                        Offer{0, config.epoch, shard, replica_.options.id});
}

// The rest of a damaged saved file can take minutes.
void Repairer::ask_urgently(ShardId shard, Damage& damage, Nanos now) {
  if (damage.urgent.empty()) return;
  const Wanted wanted{0, replica_.map().shards[shard].epoch, shard,
                      std::exchange(damage.urgent, {})};
  for (const ServerId server : unasked(shard, damage)) {
    replica_.network.send(replica_.peer(server, now), Lane::kBulk, wanted);
  }
}

void Repairer::advance(Nanos now) {
  if (now >= next_check_) check_blocks(now);
  if (!crashed_.empty()) end_waits(now);
  if (now < next_round_) return;
  const Nanos later = now + replica_.options.timing.heartbeat_ns;
  next_round_ = leaving_.empty() ? kNever : later;
  for (auto& [shard, not_before] : leaving_) {
    if (not_before <= now) offer(shard);
  }
  std::map<ServerId, int> requests;
  for (auto& [shard, damage] : damage_) {
    if (!may_ask(shard, now)) {
      next_round_ = later;
      continue;
    }
    ask_urgently(shard, damage, now);
    for (const ServerId server : unasked(shard, damage)) {
      if (requests[server] == kRequestsPerServer) continue;
      Wanted wanted = next_wanted(shard, damage, server);
      if (wanted.keys.empty()) continue;
      ++requests[server];
      replica_.network.send(replica_.peer(server, now), Lane::kBulk, std::move(wanted));
      next_round_ = later;
    }
  }
}

}  // namespace ff
