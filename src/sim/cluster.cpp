#include "sim/cluster.h"

#include "controller/transitions.h"

namespace ff::sim {

Cluster::Cluster(ClusterOptions cluster_options)
    : options(std::move(cluster_options)),
      world(options.world),
      control(world, options.controllers,
              {.timing = options.timing,
               .founding_servers = options.servers,
               .shards = options.shards,
               .group_size = options.group_size},
              options.store_delay_ns) {
  control.before_commit = [this](ClusterMap& next, Nanos now) {
    for (ShardConfig& shard : next.shards)
      shard.lost_below = std::min(shard.lost_below, next_region_);
    if (on_map) on_map(control.map().get(), next, now);
  };

  Random random(options.world.seed);
  for (ServerId id = 0; id < options.servers + options.spare_servers; ++id) {
    const std::string address = fmt::format("server-{}", id);
    servers.emplace_back(
        add_host(
            {.address = address, .sending_gbps = options.link.gbps, .costs = options.server_costs},
            random),
        ServerOptions{
            .id = id,
            .entry = {.address = address,
                      .capacity_blocks = options.capacity_blocks,
                      .up = true,
                      .rack = options.racks == 0 ? "" : std::to_string(id % options.racks)},
            .controllers = control.addresses(),
            .timing = options.timing,
            .link = options.link,
            .block_bytes = options.whole_regions.empty() ? kShortBlockBytes : kBlockBytes,
            .relay = options.relay,
            .region_block_bytes = [this](RegionId region) {
              return options.whole_regions.contains(region) ? kBlockBytes : kShortBlockBytes;
            }});
    if (id < options.servers) servers.back().start(nullptr);
  }
  for (std::size_t id = 0; id < options.nodes; ++id) {
    nodes.emplace_back(add_host({.address = fmt::format("node-{}", id),
                                 .receiving_gbps = options.link.gbps,
                                 .costs = options.agent_costs},
                                random),
                       AgentOptions{.id = static_cast<NodeId>(id),
                                    .controllers = control.addresses(),
                                    .timing = options.timing,
                                    .link = options.link,
                                    .seed = random(),
                                    .single_reads = options.single_reads,
                                    .reclaim_gap_ns = options.reclaim_gap_ns});
    control.register_node(static_cast<NodeId>(id));
    nodes.back().start();
  }

  const auto is_founded = [&] {
    return control.map() &&
           std::ranges::all_of(nodes,
                               [](const NodeHost& node) {
                                 return node.agent()->has_permit(node.host().clock());
                               }) &&
           std::ranges::all_of(servers, [](const ServerHost& host) {
             return host.server() == nullptr || host.server()->is_member();
           });
  };
  if (!run_until(is_founded, options.timing.retry_ns, 20 * options.timing.lease_ns)) {
    fail(FF_INTERNAL, "the simulated cluster was never founded");
  }
}

Host& Cluster::add_host(HostOptions host, Random& random) {
  if (const std::int64_t most = options.max_drift_ppm; most != 0) {
    host.clock_offset_ns = random.below(1000 * kSecond);
    host.clock_drift_ppm = one_of<std::int64_t>(random, {-most, -most / 3, 0, most / 7, most});
  }
  return world.add_host(host);
}

bool Cluster::run_until(const std::function<bool()>& condition, Nanos step_ns, Nanos limit_ns) {
  const Nanos limit = world.now() + limit_ns;
  while (!condition()) {
    if (world.now() >= limit) return false;
    world.run_until(world.now() + step_ns);
  }
  return true;
}

bool Cluster::is_whole() const {
  return can_take_a_loss() && std::ranges::none_of(map().shards, &ShardConfig::filling);
}

bool Cluster::can_take_a_loss() const {
  for (std::size_t id = 0; id < map().servers.size(); ++id) {
    const ServerEntry& entry = map().servers[id];
    const bool runs =
        servers[id].server() != nullptr && servers[id].incarnation() == entry.incarnation;
    if (entry.up && !runs) return false;
  }
  return std::ranges::none_of(map().shards,
                              [&](const ShardConfig& shard) { return is_degraded(map(), shard); });
}

ServerHost Cluster::move_server(ServerId id) {
  HostOptions host = servers[id].host().options();
  host.address += "-moved";
  return servers[id].move_to(world.add_host(host));
}

RegionId Cluster::create_region() { return next_region_++; }

void Cluster::delete_region(RegionId region) {
  control.edit([&](ClusterMap& next) {
    for (RegionId id = std::max<RegionId>(next.region_horizon, 1); id < next_region_; ++id) {
      next.live_regions.push_back(id);
    }
    next.region_horizon = next_region_;
    std::erase(next.live_regions, region);
  });
}

}  // namespace ff::sim
