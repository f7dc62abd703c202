// How a server asks the controllers for its place, and keeps it: its heartbeats, and which process
// it may take over from.
#include "server/disk/archive.h"
#include "server/server.h"

namespace ff {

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
                      .holdings = holdings(),
                      .last_region = replica_.store.last_region(),
                      .leaseholders = replica_.sessions.leaseholders(now),
                      .mark = mark_,
                      .goes_on = !is_saving_};
  heartbeat.scrub_age_ns = scrubber_.age(now);
  heartbeat.link_gbps = replica_.options.link.gbps;
  const ServerCounters& counters = replica_.counters;
  const std::uint64_t offered_bytes = replica_.network.wire(now).offered_bytes;
  heartbeat.sent_bytes = offered_bytes - std::min(offered_bytes, counters.health_check_bytes);
  heartbeat.taken_blocks = counters.fills_received;
  for (const auto& [id, traffic] : counters.tenants)
    heartbeat.taken_blocks += traffic.written_blocks;
  for (std::size_t index = 0; index < replica_.map().shards.size(); ++index) {
    const auto shard = static_cast<ShardId>(index);
    if (const auto bytes = replica_.heat.take(shard)) heartbeat.served.push_back({shard, bytes});
  }
  heartbeat.term = replica_.map().term();
  heartbeat.deletions = replica_.map().deleted.size();
  heartbeat.disk = archive_->report(now);
  if (!has_joined_ && resumes_ == 0) heartbeat.crashed_after = replica_.options.crashed_after;
  repairer_.add_to(heartbeat, [&](ShardId shard, BlockKey key) {
    return archive_->is_repairing(shard, key, now);
  });
  salvaging_.add_to(heartbeat);
  replica_.maps.tell_controllers(std::move(heartbeat));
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

}  // namespace ff
