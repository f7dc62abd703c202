#include "sim/replay/watch.h"

#include "protocol/codec.h"

namespace ff::sim {
namespace {

std::uint64_t carried_by(Host& host) { return host.wire(host.clock()).offered_bytes; }

}  // namespace

ClusterWatch::ClusterWatch(Cluster& cluster)
    : cluster_(cluster), started_(cluster.world.now()), last_whole_(started_) {
  for (const ServerHost& server : cluster.servers)
    carried_bytes_.push_back(carried_by(server.host()));
  for (const auto& host : cluster.world.hosts()) traffic_before_.push_back(host->traffic());
  cluster.on_map = [this](const ClusterMap* /*old*/, const ClusterMap& next, Nanos now) {
    ++figures_.maps;
    spreading_.emplace_back(next.epoch, now);
  };
}

void ClusterWatch::sample(std::uint64_t fetched_blocks) {
  const Nanos now = cluster_.world.now();
  for (; !spreading_.empty() && spreading_.front().first <= oldest_map(); spreading_.pop_front()) {
    figures_.slowest_map_spread_ns =
        std::max(figures_.slowest_map_spread_ns, now - spreading_.front().second);
  }
  if (cluster_.is_whole()) last_whole_ = now;
  figures_.longest_degraded_ns = std::max(figures_.longest_degraded_ns, now - last_whole_);
  if ((now - started_) % ClusterFigures::kBinNs == 0) close_bin(fetched_blocks);
}

void ClusterWatch::close_bin(std::uint64_t fetched_blocks) {
  const std::uint64_t blocks = fetched_blocks - std::exchange(fetched_blocks_, fetched_blocks);
  figures_.blocks_per_second.push_back(static_cast<double>(blocks) /
                                       to_seconds(ClusterFigures::kBinNs));
  for (std::size_t id = 0; id < carried_bytes_.size(); ++id) {
    const std::uint64_t carried = carried_by(cluster_.servers[id].host());
    const auto bytes = static_cast<double>(carried - std::exchange(carried_bytes_[id], carried));
    figures_.peak_link_use =
        std::max(figures_.peak_link_use, link_use(bytes, ClusterFigures::kBinNs));
  }
}

Epoch ClusterWatch::oldest_map() const {
  Epoch oldest = cluster_.map().epoch;
  for (const ServerHost& server : cluster_.servers) {
    if (server.host().is_running()) oldest = std::min(oldest, server.server()->map()->epoch);
  }
  for (const NodeHost& node : cluster_.nodes) oldest = std::min(oldest, node.agent()->map()->epoch);
  return oldest;
}

double ClusterWatch::link_use(double bytes, Nanos over_ns) const {
  return 8 * bytes / (cluster_.options.link.gbps * static_cast<double>(over_ns));
}

void ClusterWatch::add_upkeep(ClusterFigures& figures, const Host& host) const {
  const Nanos elapsed_ns = cluster_.world.now() - started_;
  const Traffic& before = traffic_before_[host.id()];
  double messages = 0;
  double bytes = 0;
  for (const Message& kind :
       std::initializer_list<Message>{Renew{}, Grant{}, Heartbeat{}, MapQuery{}}) {
    messages +=
        static_cast<double>(host.traffic().messages[kind.index()] - before.messages[kind.index()]);
    bytes += static_cast<double>(host.traffic().bytes[kind.index()] - before.bytes[kind.index()]);
  }
  figures.upkeep_messages_per_second =
      std::max(figures.upkeep_messages_per_second, messages / to_seconds(elapsed_ns));
  figures.upkeep_link_use = std::max(figures.upkeep_link_use, link_use(bytes, elapsed_ns));
  figures.most_links = std::max(figures.most_links, host.open_links());
}

void ClusterWatch::add_thread_use(std::array<double, 2>& most, Host& host) const {
  for (const Lane lane : {Lane::kDemand, Lane::kBulk}) {
    double& use = most[static_cast<std::size_t>(lane)];
    use = std::max(use, to_seconds(host.processors()->busy_ns(lane)) /
                            to_seconds(cluster_.world.now() - started_));
  }
}

ClusterFigures ClusterWatch::figures() const {
  ClusterFigures figures = figures_;
  figures.map_bytes = wire_bytes(MapUpdate{cluster_.control.map()});
  for (const NodeHost& node : cluster_.nodes) {
    add_upkeep(figures, node.host());
    add_thread_use(figures.agent_thread_use, node.host());
  }
  double carried_bytes = 0;
  double bookkeeping_bytes = 0;
  double stored_blocks = 0;
  for (const ServerHost& server : cluster_.servers) {
    add_upkeep(figures, server.host());
    add_thread_use(figures.server_thread_use, server.host());
    carried_bytes += static_cast<double>(carried_by(server.host()));
    if (server.server() == nullptr) continue;
    figures.blocks_restored += server.server()->counters().fills_received;
    bookkeeping_bytes += static_cast<double>(server.server()->store().bookkeeping_bytes());
    stored_blocks += static_cast<double>(server.server()->store().frames().used());
  }
  figures.mean_link_use = link_use(carried_bytes / static_cast<double>(cluster_.servers.size()),
                                   cluster_.world.now() - started_);
  figures.bookkeeping_bytes_per_block = bookkeeping_bytes / std::max(stored_blocks, 1.0);
  return figures;
}

void ShareWatch::sample() {
  const Server* server = cluster_.servers[server_].server();
  if (server == nullptr) return;
  Tally& sent = sent_.emplace_back(Tally{.at = cluster_.world.now()});
  Tally& settled = settled_.emplace_back(sent);
  for (const Contender& contender : contenders_) {
    const auto& tenants = server->counters().tenants;
    if (const auto found = tenants.find(contender.tenant); found != tenants.end()) {
      sent.tenants.push_back(
          {.tenant = contender.tenant, .prefetch_bytes = found->second.prefetch_bytes});
    }
    for (const NodeHost& node : cluster_.nodes) {
      const auto& use = node.agent()->counters().use;
      if (const auto found = use.find({contender.tenant, server_}); found != use.end()) {
        settled.tenants.push_back({.tenant = contender.tenant,
                                   .arrived_bytes = found->second.arrived_bytes,
                                   .used_bytes = found->second.used_bytes});
      }
    }
  }
}

}  // namespace ff::sim
