#include "server/server.h"

#include "base/invariant.h"
#include "base/overloaded.h"
#include "protocol/last_word.h"

namespace ff {

void Server::on_message(LinkId link, Lane lane, const Message& message, Nanos now) {
  std::visit(
      Overloaded{
          [&](const Read& read) { primary_.on_read(link, lane, read, now); },
          [&](const ReadPieces& read) { pieces_.on_read(link, lane, read, now); },
          [&](const PromotePieces& promotion) { pieces_.on_promote(link, promotion, now); },
          [&](const Write& write) { writes_.on_write(link, lane, write, now); },
          [&](const WritesEnded& ended) {
            replica_.store.log().end(ended, replica_.maps.epoch() >= ended.map_epoch);
          },
          [&](const Damaged& report) { mender_.on_damaged(report); },
          [&](const Renew& renew) { on_renew(link, renew, now); },
          [&](const Usage& usage) { on_usage(link, usage, now); },
          [&](const Invalidated& confirmation) {
            released_.clear();
            replica_.sessions.confirm(link, confirmation.sequence, released_);
            writes_.on_released(released_, now);
          },
          [&](const ReplicatePatches& patches) { backup_.on_patches(link, lane, patches, now); },
          [&](const Replicate& replicate) { backup_.on_replicate(link, replicate, now); },
          [&](const Replicated& reply) {
            replica_.note_answer(link);
            replica_.maps.notice(link, reply.map_epoch, now);
            writes_.on_replicated(reply, now);
          },
          [&](const RoomNotice& notice) {
            replica_.nearly_full_peers.erase(link);
            if (notice.is_nearly_full) replica_.nearly_full_peers.insert(link);
          },
          [&](const Pull& pull) { fill_source_.on_pull(link, pull, now); },
          [&](const Fill& fill) { backup_.on_fill(link, fill); },
          [&](const Pulled& reply) {
            replica_.note_answer(link);
            replica_.maps.notice(link, reply.map_epoch, now);
            if (backup_.on_pulled(link, reply, now)) report_soon(now);
          },
          [&](const Wanted& wanted) { mend_source_.on_wanted(link, wanted, now); },
          [&](const Mend& mend) { writes_.on_mend(mend, now); },
          [&](const Offer& offer) {
            replica_.note_answer(link);
            mender_.on_offer(link, offer, now);
          },
          [&](const Salvage& salvage) {
            if (!writes_.on_salvage(salvage, now)) return;
            replica_.network.send(link, Lane::kBulk, Salvaged{salvage.id});
          },
          [&](const Salvaged& answer) { salvaging_.on_salvaged(answer.id); },
          [&](const Data& data) {
            replica_.note_answer(link);
            relay_.on_data(data, now);
          },
          [&](const ReadRefused& refusal) {
            replica_.note_answer(link);
            replica_.maps.notice(link, refusal.map_epoch, now);
            relay_.on_refused(refusal);
          },
          [&](const Ping& ping) {
            if (!ping.is_answer)
              return replica_.network.send(link, Lane::kDemand, Ping{.is_answer = true});
            replica_.note_answer(link);
            replica_.maps.on_ping_answered(link);
          },
          [&](const Echo& echo) { replica_.scheduler->answered(link, echo, now); },
          [&](const MapQuery& query) { on_map_query(link, query, now); },
          [&](const CommitMark& mark) { witness(mark); },
          [&](const MapUpdate& update) { on_map(update.map, now); },
          [](const auto& /*not for a server*/) {},
      },
      message);
}

// The first server with a new map is asked for it by hundreds of peers, and their copies would hold
// up its reads. Those that get none have the controller's in a moment, or ask again.
void Server::on_map_query(LinkId link, const MapQuery& query, Nanos now) {
  constexpr double kLinkParts = 8;
  constexpr std::size_t kBurstBytes = std::size_t{32} << 10;
  const auto price_ns = [&](std::size_t bytes) {
    return static_cast<Nanos>(kLinkParts * 8 * static_cast<double>(bytes) /
                              replica_.options.link.gbps);
  };
  if (maps_paid_at_ > now + price_ns(kBurstBytes)) return;
  maps_paid_at_ = std::max(maps_paid_at_, now) + price_ns(replica_.maps.answer(link, query));
}

void Server::on_closed(LinkId link, Nanos now) {
  replica_.maps.on_closed(link);
  replica_.sessions.on_closed(link);
  replica_.forget_peer(link);
  replica_.scheduler->closed(link);
  writes_.on_closed(link, now);
  backup_.on_closed(link, now);
  mend_source_.on_closed(link);
  relay_.on_closed(link);
}

void Server::advance(Lane lane, Nanos now) {
  if (lane == Lane::kBulk) return advance_bulk(now);
  run_timers(now);
  serve_demand(now);
}

void Server::serve_demand(Nanos now) {
  picked_.clear();
  replica_.scheduler->pick(Lane::kDemand, now, replica_.network.wire(now), picked_, dropped_);
  for (const Transfer& transfer : picked_) serve(Lane::kDemand, transfer, now);
}

void Server::serve(Lane lane, const Transfer& transfer, Nanos now) {
  if (PieceServer::owns(transfer)) return pieces_.serve(lane, transfer, now);
  if (PrimaryWrites::is_write(transfer)) return writes_.serve(transfer, now);
  if (MendSource::owns(transfer)) return mend_source_.serve(transfer, now);
  if (transfer.task != 0) return fill_source_.serve(transfer, now);
  primary_.serve(lane, transfer, now);
}

// A batch takes several microseconds to look up, which a demand read does not wait for.
void Server::advance_bulk(Nanos now) {
  // No prefetch may pass reads that are in line, so if their threads are behind, this one helps.
  if (replica_.scheduler->demand_overdue_at() <= now) serve_demand(now);
  sweep(now);
  if (served_ == batch_.size()) pick_batch(now);
  while (served_ < batch_.size()) {
    serve(Lane::kBulk, batch_[served_++], now);
    if (replica_.network.is_demand_waiting()) return;
  }
  if (batch_.empty()) pieces_.work_ahead(now);
  scrubber_.advance(now);
}

void Server::pick_batch(Nanos now) {
  served_ = 0;
  batch_.clear();
  dropped_.clear();
  const auto question =
      replica_.scheduler->pick(Lane::kBulk, now, replica_.network.wire(now), batch_, dropped_);
  if (question) replica_.network.send(question->link, question->lane, question->echo);
  for (const Transfer& transfer : dropped_) {
    const bool is_outdated = replica_.is_outdated(transfer.read);
    if (!is_outdated) ++replica_.counters.tenants[transfer.read.tenant].dropped_late;
    const Reason reason = is_outdated ? Reason::kRetry : Reason::kDropped;
    PieceServer::owns(transfer) ? pieces_.refuse(Lane::kBulk, transfer, reason)
                                : replica_.refuse_read(Lane::kBulk, transfer, reason);
  }
}

Nanos Server::next_due(Lane lane) const {
  if (lane == Lane::kBulk && served_ < batch_.size()) return 0;
  const Nanos link_due = replica_.scheduler->next_due(lane);
  if (lane == Lane::kBulk)
    return std::min({link_due, replica_.scheduler->demand_overdue_at(), pieces_.next_due(),
                     replica_.store.is_sweeping() ? next_sweep_ : kNever, scrubber_.next_due()});
  if (salvaging_.has_news()) return 0;
  return std::min({link_due, next_heartbeat_, replica_.sessions.next_due(), writes_.next_due(),
                   backup_.next_due(), mender_.next_due(), relay_.next_due(),
                   replica_.watch.next_due()});
}

void Server::sweep(Nanos now) {
  constexpr Nanos kSweepGapNs = 50 * kMicrosecond;  // Leaves the lock free most of the time.
  if (now < next_sweep_ || !replica_.store.is_sweeping()) return;
  replica_.store.sweep();
  next_sweep_ = now + kSweepGapNs;
}

void Server::run_timers(Nanos now) {
  backup_.withdraw_notices();
  if (now >= replica_.sessions.next_due()) {
    replica_.sessions.raise_fence(replica_.maps.epoch(), now);
    released_.clear();
    replica_.sessions.expire(now, released_);
    writes_.on_released(released_, now);
  }
  writes_.advance(now);
  backup_.advance(now);
  mender_.advance(now);
  relay_.advance(now);
  replica_.watch.advance(now);
  if (salvaging_.take_news()) report_soon(now);
  if (now >= next_heartbeat_) send_heartbeat(now);
}

void Server::report_soon(Nanos now) {
  next_heartbeat_ = std::min(next_heartbeat_, now + replica_.options.timing.retry_ns);
}

void Server::send_heartbeat(Nanos now) {
  const Timing& timing = replica_.options.timing;
  next_heartbeat_ =
      now + (replica_.maps.epoch() == 0 ? timing.brisk_heartbeat_ns() : timing.heartbeat_ns);
  if (has_joined_ && !replica_.is_member()) return;  // Another process has taken this id.
  if (rival() != nullptr) return;
  ServerEntry entry = replica_.options.entry;
  entry.joined = joined_;
  entry.lease_ns = timing.lease_ns;
  Heartbeat heartbeat{.server = replica_.options.id,
                      .entry = std::move(entry),
                      .resumes = incarnation_to_resume(),
                      .cluster_id = replica_.map().cluster_id,
                      .map_epoch = replica_.maps.epoch(),
                      .used_blocks = replica_.store.size(),
                      .filled = backup_.finished(now),
                      .holdings = replica_.store.holdings(),
                      .last_region = replica_.store.last_region(),
                      .leaseholders = replica_.sessions.leaseholders(now),
                      .mark = mark_,
                      .goes_on = !is_saving_};
  heartbeat.scrub_age_ns = scrubber_.age(now);
  mender_.add_to(heartbeat);
  salvaging_.add_to(heartbeat);
  replica_.maps.tell_controllers(std::move(heartbeat));
}

void Server::announce_saving(bool is_saving, Nanos now) {
  is_saving_ = is_saving;
  send_heartbeat(now);
  if (!is_saving) return;
  replica_.maps.ping_controllers();
  hang_up_at_ = now + last_word_wait_ns(replica_.options.timing);
}

void Server::give_back(const Salvage& salvage, Nanos now) {
  const ServerId primary = replica_.map().shards[salvage.shard].primary;
  if (primary != replica_.options.id) {
    replica_.network.send(replica_.link_to(primary), Lane::kBulk, salvage);
  } else if (writes_.on_salvage(salvage, now)) {
    salvaging_.on_salvaged(salvage.id);
  }
}

std::uint64_t Server::incarnation_to_resume() const {
  const auto& servers = replica_.map().servers;
  if (replica_.options.id >= servers.size()) return resumes_;
  const ServerEntry& named = servers[replica_.options.id];
  const bool had_this_data = std::ranges::count(unjoined_, named.incarnation) != 0;
  return had_this_data && !named.came_empty ? named.incarnation : resumes_;
}

bool Server::is_replaced() const {
  const auto& servers = replica_.map().servers;
  return replica_.options.id < servers.size() && !replica_.is_member() &&
         (servers[replica_.options.id].forgotten ||
          servers[replica_.options.id].incarnation != incarnation_to_resume());
}

const ServerEntry* Server::rival() const {
  const auto& servers = replica_.map().servers;
  if (has_joined_ || replica_.options.id >= servers.size()) return nullptr;
  const ServerEntry& named = servers[replica_.options.id];
  const bool has_ended = named.incarnation == 0 || named.forgotten ||
                         named.incarnation == ruled_out_ ||
                         named.incarnation == incarnation_to_resume() ||
                         named.address == replica_.options.entry.address;
  return has_ended ? nullptr : &named;
}

void Server::rule_out(std::uint64_t incarnation, Nanos now) {
  ruled_out_ = incarnation;
  report_soon(now);
}

void Server::on_renew(LinkId link, const Renew& renew, Nanos now) {
  const Epoch epoch = replica_.maps.epoch();
  const bool granted = replica_.is_member() && renew.map_epoch >= epoch;
  const Nanos lease_ns = granted ? replica_.options.timing.lease_ns : 0;
  replica_.sessions.renew(link, renew, lease_ns, now);
  replica_.sessions.raise_fence(epoch, now);
  replica_.network.send(link, Lane::kDemand,
                        Grant{renew.id, replica_.options.entry.incarnation, lease_ns, epoch, now});
  replica_.maps.notice(link, renew.map_epoch, now);
}

void Server::on_usage(LinkId link, const Usage& usage, Nanos now) {
  replica_.scheduler->allow(link, usage.allowed_bytes_per_second, now);
  replica_.scheduler->settle(usage, now);
  replica_.counters.tenants[usage.tenant].usage.add(usage);
}

void Server::on_map(const MapPtr& map, Nanos now) {
  const MapPtr old = replica_.maps.adopt(map, /*follows_a_restore=*/true);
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
  // A new region waits until the servers have made room.
  if (map->region_horizon != old->region_horizon || map->live_regions != old->live_regions)
    next_heartbeat_ = now;
  replica_.store.drop_deleted_regions(*map);
  // What it has loaded may be from before a restore, and outrank what a fill brings.
  if (!has_joined_ && replica_.is_member() && map->servers[replica_.options.id].came_empty) {
    for (std::size_t shard = 0; shard < map->shards.size(); ++shard) {
      replica_.store.drop_shard(static_cast<ShardId>(shard));
    }
    mender_.set_coverage({});
  }
  mender_.on_map(*old, is_replaced());
  if (take_roles(*old, now)) {
    // Refused one by one in their turns, they would leave the link idle for as long as their
    // blocks.
    replica_.scheduler->expire_if(
        [&](const Transfer& transfer) { return replica_.is_outdated(transfer.read); });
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

std::uint64_t Server::saved_incarnation() const {
  return has_joined_ ? replica_.options.entry.incarnation : resumes_;
}

std::vector<std::uint64_t> Server::unjoined_incarnations() const {
  if (has_joined_) return {};
  std::vector<std::uint64_t> all = unjoined_;
  all.push_back(replica_.options.entry.incarnation);
  return all;
}

void Server::for_each_block(ShardId shard,
                            const std::function<void(const BlockCopy&)>& visit) const {
  const BlockStore& store = replica_.store;
  for (auto block = store.next(shard, {}); block;
       block = store.next(shard, BlockKey::from_bits(block->key.bits() + 1))) {
    visit(*block);
  }
}

void Server::resume(std::uint64_t incarnation, const MapPtr& saved_map,
                    std::vector<std::uint64_t> unjoined, std::vector<Coverage> coverage) {
  unjoined_ = std::move(unjoined);
  mender_.set_coverage(std::move(coverage));
  resumes_ = incarnation;
  for (const ServerEntry& server : saved_map->servers) {
    if (server.incarnation == incarnation) joined_ = server.joined;
  }
  replica_.maps.adopt(saved_map);
  const ServerId self = replica_.options.id;
  if (self < saved_map->servers.size() && saved_map->servers[self].incarnation == incarnation) {
    mender_.note_roles(*saved_map);
  }
  replica_.scheduler->set_weights(saved_map->weights);
}

bool Server::restore(ShardId shard, const BlockCopy& block) {
  if (!replica_.receive(shard, block)) return false;
  if (!replica_.map().is_deleted(block.key.region)) {
    mender_.is_sound(shard, block.key, replica_.store.at(shard, block.key));
  }
  return true;
}

}  // namespace ff
