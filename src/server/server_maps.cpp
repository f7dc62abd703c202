// How a server takes up the roles that a new map gives it, and passes the map on.
#include "base/invariant.h"
#include "server/disk/archive.h"
#include "server/server.h"

namespace ff {
namespace {

// Only the sender can tell if its map is the newer, and it may have gone by an old heartbeat.
bool may_be_of_another_history(const Deletions& message, const ClusterMap& own) {
  return message.follows_a_restore ||
         (message.map.epoch > own.epoch && message.map.term != own.term() &&
          message.heard_term != own.term());
}

}  // namespace

// The first server with a new map is asked for it by hundreds of peers, and their copies would hold
// up its reads. Those that get none have the controller's in a moment, or ask again.
void Server::on_map_query(LinkId link, Epoch peers_epoch, Nanos now) {
  constexpr double kLinkParts = 8;
  constexpr std::size_t kBurstBytes = std::size_t{32} << 10;
  const auto price_ns = [&](std::size_t bytes) {
    return static_cast<Nanos>(kLinkParts * 8 * static_cast<double>(bytes) /
                              replica_.options.link.gbps);
  };
  if (maps_paid_at_ > now + price_ns(kBurstBytes)) return;
  maps_paid_at_ = std::max(maps_paid_at_, now) + price_ns(replica_.maps.answer(link, peers_epoch));
}

void Server::on_deletions(const Deletions& message, Nanos now) {
  const ClusterMap& own = replica_.map();
  if (!message.map.fits(own) || message.after > own.deleted.size()) return;
  // No restore leaves a member running.
  if (has_joined_ && may_be_of_another_history(message, own)) return;
  if (message.is_awaited) next_heartbeat_ = now;
  const bool starts_anew =
      message.follows_a_restore && message.map.epoch > std::max(own.epoch, deletions_epoch_);
  DeletedRegions deleted = starts_anew ? DeletedRegions() : own.deleted;
  if (starts_anew) deletions_epoch_ = message.map.epoch;
  deleted.add(message.runs);
  if (deleted.size() == own.deleted.size() && !starts_anew) return;
  auto map = std::make_shared<ClusterMap>(own);
  map->deleted = std::move(deleted);
  const MapPtr old = replica_.maps.exchange(map);
  archive_->on_deletions(message.runs);
  replica_.publish_map();
  writes_.on_map(*old, now);
  if (message.after == 0) {
    replica_.store.drop_deleted_regions(*map);
  } else {
    replica_.store.drop_regions(ids_in(message.runs));
  }
  repairer_.on_map(*old, is_replaced());
}

void Server::on_map(const MapPtr& sent, Nanos now) {
  if (!sent || sent->epoch <= replica_.maps.epoch()) return;
  if (sent->deletions > replica_.map().deleted.size()) return;  // A controller sends those first.
  auto map = std::make_shared<ClusterMap>(*sent);
  map->deleted = replica_.map().deleted;
  const MapPtr old = replica_.maps.adopt(map, /*follows_a_restore=*/!has_joined_);
  if (!old) return;
  replica_.peers.resize(map->servers.size(), kNoLink);
  replica_.sessions.raise_fence(map->epoch, now);
  replica_.scheduler->set_weights(map->weights);
  replica_.relays.on_map(*map);
  writes_.on_map(*old, now);
  backup_.on_map(now);
  close_replaced_peers(*old, now);
  relay_.link_to_sources();
  // The controller admits and confirms a server only once it has seen the current map.
  if (!replica_.is_member() || !map->servers[replica_.options.id].takes_copies())
    next_heartbeat_ = now;
  // What it has loaded may be from before a restore, and outrank what a fill brings.
  if (!has_joined_ && replica_.is_member() && map->servers[replica_.options.id].came_empty) {
    for (std::size_t shard = 0; shard < map->shards.size(); ++shard) {
      replica_.store.drop_shard(static_cast<ShardId>(shard));
    }
    repairer_.set_coverage({});
  }
  repairer_.on_map(*old, is_replaced());
  const bool has_changed_roles = take_roles(*old, now);
  archive_->on_map(*old);
  replica_.publish_map();
  cuts_.on_map(now);
  if (has_changed_roles) {
    // Refused one by one in their turns, they would leave the link idle for as long as their
    // blocks.
    replica_.scheduler->expire_if(
        [&](const Transfer& transfer) { return reads_.is_outdated(transfer, *map); });
    replica_.sessions.tell_leaseholders(
        Grant{.incarnation = replica_.options.entry.incarnation, .map_epoch = map->epoch}, now);
  }
}

bool Server::take_roles(const ClusterMap& old, Nanos now) {
  const ServerId self = replica_.options.id;
  const bool is_member = replica_.is_member();
  const bool is_joining = is_member && !std::exchange(has_joined_, true);
  const bool is_resuming = is_joining && resumes_ != 0;
  if (is_joining) {
    joined_ = replica_.map().servers[self].joined;
    has_resumed_ = is_resuming && !replica_.map().servers[self].came_empty;
  }
  const ShardConfig unknown;
  bool changed = false;
  for (std::size_t index = 0; index < replica_.map().shards.size(); ++index) {
    const auto shard = static_cast<ShardId>(index);
    const ShardConfig& config = replica_.map().shards[shard];
    const ShardConfig& before = old.shards.empty() ? unknown : old.shards[shard];
    const bool has_role = config.has_role(self);
    FF_ASSERT(config.epoch >= before.epoch && config.reset_epoch >= before.reset_epoch);
    const bool was_reset = config.reset_epoch > before.reset_epoch;
    if (before.primary == self && config.primary != self) ++replica_.counters.shards_given_up;
    // In any other merge, each agent's leases include one from the backup or from a base.
    const bool began_solo_merge = config.merging && config.solo && config.epoch != before.epoch;
    if (has_role && (was_reset || is_resuming || began_solo_merge)) replica_.hold(shard, now);
    changed = changed || (has_role && config.epoch != before.epoch);
  }
  return changed;
}

void Server::close_replaced_peers(const ClusterMap& old, Nanos now) {
  for (std::size_t server = 0; server < old.servers.size(); ++server) {
    const LinkId link = replica_.peers[server];
    if (link != kNoLink &&
        old.servers[server].incarnation != replica_.map().servers[server].incarnation) {
      replica_.network.close(link);
      on_closed(link, now);
    }
  }
}

}  // namespace ff
