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
              options.store_delay_ns, options.controller_gbps) {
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
                      .host = options.hosts == 0 ? "" : std::to_string(id % options.hosts),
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
    if (options.has_disks) servers.back().add_disk(options.world.seed + id);
    if (id < options.servers) servers.back().start(nullptr);
  }
  for (std::size_t id = 0; id < options.nodes; ++id) {
    AgentOptions agent{.id = static_cast<NodeId>(id),
                       .controllers = control.addresses(),
                       .timing = options.timing,
                       .link = options.link,
                       .seed = random(),
                       .single_reads = options.single_reads,
                       .reclaim_gap_ns = options.reclaim_gap_ns};
    agent.io_workers.worker_counts = options.worker_counts;
    nodes.emplace_back(add_host({.address = fmt::format("node-{}", id),
                                 .receiving_gbps = options.link.gbps,
                                 .costs = options.agent_costs},
                                random),
                       std::move(agent));
    control.register_node(static_cast<NodeId>(id));
    nodes.back().register_agent = [this] { return control.catalog.sequence(); };
    nodes.back().lease = std::bind_front(&Cluster::lease, this, static_cast<NodeId>(id));
    nodes.back().start();
  }
  control.on_poll = [this] { collect_due_leases(); };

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
  host.longest_task_ns = options.longest_task_ns;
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

bool Cluster::has_died_unnoticed(std::size_t id) const {
  const ServerEntry& entry = map().servers[id];
  return entry.up &&
         (servers[id].server() == nullptr || servers[id].incarnation() != entry.incarnation);
}

bool Cluster::can_take_a_loss() const {
  for (std::size_t id = 0; id < map().servers.size(); ++id) {
    if (has_died_unnoticed(id)) return false;
  }
  return std::ranges::none_of(map().shards,
                              [&](const ShardConfig& shard) { return is_degraded(map(), shard); });
}

ServerHost Cluster::move_server(ServerId id, bool takes_address) {
  HostOptions host = servers[id].host().options();
  if (!takes_address) host.address += "-moved";
  return servers[id].move_to(world.add_host(host));
}

RegionId Cluster::create_region() { return next_region_++; }

void Cluster::seal_region(const RegionInfo& region, std::uint32_t span) {
  if (!options.has_disks) return;
  Seal seal = make_seal(region, static_cast<std::uint32_t>(control.catalog.sequence()) + 1, map());
  seal.span = span;
  control.catalog.seal(std::move(seal));
}

void Cluster::delete_region(RegionId region) {
  control.catalog.commit({{{0, region, ChangeKind::kDeleted}}});
  for (std::size_t id = 0; id < control.size(); ++id) {
    const Concerns concerns{.subjects = {region}, .ends_handles = true};
    ControlPlane::Command(control, id, concerns).has_returned();
  }
}

// Programs here open a region without asking, so it may have been deleted.
void Cluster::lease(NodeId node, RegionId region) {
  if (control.catalog.sequence() == 0) return;
  std::optional<std::size_t> first;
  for (std::size_t id = 0; id < control.size() && !first; ++id) {
    if (control.host(id).is_running()) first = id;
  }
  control.lease(node, region, first);
  nodes[node].agent()->apply(control.catalog.states_of({&region, 1}), nodes[node].host().clock());
}

std::uint64_t Cluster::begin_collection(NodeId node, std::size_t controller) {
  const std::uint64_t token = control.catalog.sequence() + 1;
  control.take_call(controller).begin(node, token);
  control.catalog.set_lease_token(node, token);
  nodes[node].options().catalog->begin_collection();
  return token;
}

void Cluster::end_collection(NodeId node, std::size_t controller, std::uint64_t token) {
  Agent& agent = *nodes[node].agent();
  const std::vector<RegionId> regions = ids_in(runs_of(agent.open_regions()));
  if (control.catalog.lease_token(node) == token)
    std::ignore = control.take_call(controller).collect(node, token, regions, /*is_last=*/true);
  const std::vector<RegionChange> states = control.catalog.states_of(regions);
  nodes[node].options().catalog->end_collection(states, token - 1, regions.size());
  agent.catch_up(states, token - 1, nodes[node].host().clock());
}

void Cluster::collect_due_leases() {
  for (const NodeHost& node : nodes) {
    if (!collects_by_itself || !node.host().is_running()) continue;
    const auto lessor = node.options().catalog->next_lessor(node.host().clock());
    if (!lessor || !control.host(*lessor).is_running()) continue;
    end_collection(node.options().id, *lessor, begin_collection(node.options().id, *lessor));
  }
}

}  // namespace ff::sim
