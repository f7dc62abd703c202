#include "cluster/local_config.h"

#include <fstream>
#include <map>

#include "base/error.h"
#include "base/knob.h"
#include "base/parallel.h"
#include "cluster/local_etcd.h"

namespace ff {
namespace {

constexpr Nanos kMaxSlowdown = 1000;
constexpr std::uint64_t kMinBlocks = 256;

// This machine's, or its container's limit if that is lower.
std::uint64_t memory_blocks() {
  auto bytes = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  if (std::uint64_t limit = 0; std::ifstream("/sys/fs/cgroup/memory.max") >> limit) {
    bytes = std::min(bytes, limit);
  }
  return bytes / kBlockBytes;
}

// Spinning would use up a container's CPU quota, however many cores it sees.
std::size_t spare_cores() {
  std::size_t quota = 0;
  std::size_t period = 0;
  const bool limited = std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period && period > 0;
  return limited ? std::min(usable_cores(), quota / period) : usable_cores();
}

void check(const LocalOptions& options) {
  if (options.servers < 1 || options.servers > kMaxServers) {
    fail(FF_INVALID, "a cluster has 1 to {} servers", kMaxServers);
  }
  if (options.racks > options.servers) fail(FF_INVALID, "there can't be more racks than servers");
  if (options.nodes < 1 || options.nodes > kMaxNodes) {
    fail(FF_INVALID, "a cluster has 1 to {} nodes", kMaxNodes);
  }
  if (options.controllers != 1 && options.controllers != 3) {
    fail(FF_INVALID, "a local cluster has 1 or 3 controllers");
  }
  if (!(options.link.gbps >= kMinGbps && options.link.gbps <= kMaxGbps)) {
    fail(FF_INVALID, "a link carries {} to {} Gb/s", kMinGbps, kMaxGbps);
  }
  if (options.slowdown < 1 || options.slowdown > kMaxSlowdown) {
    fail(FF_INVALID, "the slowdown must be from 1 to {}", kMaxSlowdown);
  }
  for (const std::uint64_t blocks : {options.capacity_blocks, options.cache_limit_blocks}) {
    if (blocks != 0 && blocks < kMinBlocks) fail(FF_INVALID, "a daemon needs 1 MiB or more");
  }
}

}  // namespace

CpuPlan plan_cpus(std::size_t cores, const LocalOptions& options) {
  // A server keeps a core busy when it is read from, and an agent two.
  const std::size_t least = options.servers + 2 * options.nodes + options.job_threads;
  CpuPlan plan;
  if (cores < least) {
    plan.server = plan.agent = {.bulk_threads = 0, .spin = false};
  } else if (cores < least + 2 * options.servers && KNOB("LEAN", 1)) {
    plan.server.bulk_threads = 0;
  } else if (options.nodes > options.servers) {
    // One bulk thread sends about what one node takes in.
    const std::size_t spare_each = (cores - least) / options.servers;
    if (spare_each >= 2) plan.server.bulk_threads = 2;
    if (spare_each >= 3) plan.server.demand_threads = 2;
  }
  plan = {options.server_cpu.value_or(plan.server), options.agent_cpu.value_or(plan.agent)};
  if (plan.agent.partitions == 0) {
    plan.agent.partitions =
        partitions_for((cores - std::min(cores, options.servers)) / options.nodes);
  }
  return plan;
}

ClusterConfig plan_cluster(const LocalOptions& options, const std::filesystem::path& directory,
                           PortReservations& ports) {
  check(options);
  const CpuPlan cpus = plan_cpus(spare_cores(), options);
  ClusterConfig config{.directory = directory,
                       .timing = Timing{}.slowed(options.slowdown),
                       .link = options.link,
                       .emulate = options.emulate,
                       .delay_ns = options.emulate ? options.delay_ns : 0,
                       .jitter_ns = options.emulate ? options.jitter_ns : 0,
                       .server_cpu = cpus.server,
                       .agent_cpu = cpus.agent};
  const std::uint64_t capacity = options.capacity_blocks != 0
                                     ? options.capacity_blocks
                                     : memory_blocks() / 4 * 3 / options.servers;
  const std::uint64_t cache_limit =
      options.cache_limit_blocks != 0 ? options.cache_limit_blocks : memory_blocks() / 2;
  const auto front = [&](Role role, std::size_t id, const std::string& listen) {
    return options.front ? options.front(role, id, listen) : listen;
  };
  for (std::size_t id = 0; id < options.controllers; ++id) {
    const std::string listen = ports.reserve();
    config.controllers.push_back({front(Role::kController, id, listen), ports.reserve(), listen});
    config.etcd.push_back(front(Role::kEtcd, id, LocalEtcd::endpoint(directory, id)));
  }
  for (std::size_t id = 0; id < options.servers; ++id) {
    const std::string listen = ports.reserve();
    config.servers.push_back(
        {front(Role::kServer, id, listen), ports.reserve(), "", capacity, listen});
    if (const std::size_t racks = options.racks.value_or(0); racks != 0)
      config.servers.back().rack = fmt::format("rack-{}", id % racks);
  }
  for (std::size_t id = 0; id < options.nodes; ++id) {
    config.nodes.push_back({ports.reserve(), cache_limit});
  }
  return config;
}

void keep_settings(const ClusterConfig& last, const LocalOptions& options, ClusterConfig& planned) {
  planned.name = last.name;
  planned.secret_file = last.secret_file;
  planned.shards = last.shards;
  planned.reap_after_ns = last.reap_after_ns;
  if (options.slowdown == slowdown_of(last.timing)) planned.timing = last.timing;
  const bool is_resized = planned.servers[0].capacity_blocks != last.servers[0].capacity_blocks;
  for (std::size_t id = 0; id < std::min(last.servers.size(), planned.servers.size()); ++id) {
    ServerConfig& server = planned.servers[id];
    server.host = last.servers[id].host;
    if (!options.racks) server.rack = last.servers[id].rack;
    server.capacity_blocks =
        std::max(last.servers[id].capacity_blocks, is_resized ? server.capacity_blocks : 0);
  }
  for (std::size_t id = last.servers.size(); !options.racks && id < planned.servers.size(); ++id) {
    planned.servers[id].rack = smallest_rack(planned);
  }
  for (std::size_t id = 0; id < std::min(last.nodes.size(), planned.nodes.size()); ++id) {
    NodeConfig& node = planned.nodes[id];
    node.tenant_share = last.nodes[id].tenant_share;
    if (options.cache_limit_blocks == 0)
      node.cache_limit_blocks = last.nodes[id].cache_limit_blocks;
  }
}

std::string smallest_rack(const ClusterConfig& config) {
  std::map<std::string, int> sizes;
  for (const ServerConfig& server : config.servers) ++sizes[server.rack];
  sizes.erase("");
  const auto size = [](const auto& rack) { return rack.second; };
  return sizes.empty() ? "" : std::ranges::min_element(sizes, {}, size)->first;
}

Nanos slowdown_of(const Timing& timing) {
  return std::max<Nanos>(timing.lease_ns / Timing{}.lease_ns, 1);
}

}  // namespace ff
