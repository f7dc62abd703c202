// A whole cluster in a simulated world.
#pragma once

#include <set>

#include "sim/control_plane.h"
#include "sim/daemons.h"

namespace ff::sim {

struct ClusterOptions {
  WorldOptions world;
  std::size_t servers = 3;
  std::size_t spare_servers = 0;  // They have hosts, and are not started.
  std::size_t nodes = 2;
  std::size_t controllers = 1;
  std::size_t shards = 0;                // 0: as the controller chooses.
  std::uint64_t capacity_blocks = 4096;  // Of each server.
  std::size_t racks = 0;                 // Servers take them in turn. 0: none is named.
  std::size_t hosts = 0;                 // The same.
  std::uint16_t group_size = ClusterMap::kGroupSize;
  Timing timing;
  LinkOptions link;
  RelayOptions relay;
  std::optional<DaemonCosts> server_costs;
  std::optional<DaemonCosts> agent_costs;
  WorkerCounts worker_counts;  // It must fit the thread groups in `agent_costs`, if that has any
                               // for I/O workers.
  std::size_t single_reads = AgentOptions().single_reads;
  Nanos reclaim_gap_ns = AgentOptions().reclaim_gap_ns;
  Nanos store_delay_ns = kMillisecond;
  double controller_gbps = 0;      // 0: no limit.
  std::int64_t max_drift_ppm = 0;  // Clocks that drift also start far apart.
  Nanos longest_task_ns = HostOptions{}.longest_task_ns;
  // Their blocks are not shortened. If there are any, every other block must be loaded before it is
  // read or written.
  std::set<RegionId> whole_regions;
  bool has_disks = false;
};

class Cluster {
 public:
  // Runs the world until the cluster is founded and every daemon has its map.
  explicit Cluster(ClusterOptions options);

  // Runs until the condition holds, looking every `step_ns`. False if `limit_ns` passes first.
  bool run_until(const std::function<bool()>& condition, Nanos step_ns, Nanos limit_ns);
  // Whether every shard has its full copies, and the map takes no stopped server to be up.
  [[nodiscard]] bool is_whole() const;
  // The same, but shards may be moving: docs/reference/guarantees.md then allows another loss.
  [[nodiscard]] bool can_take_a_loss() const;
  [[nodiscard]] bool has_died_unnoticed(std::size_t id) const;
  [[nodiscard]] const ClusterMap& map() const { return *control.map(); }

  // Gives the id a new host, which takes the old one's address or has another. Returns the old
  // process, which runs on with the links that it has.
  ServerHost move_server(ServerId id, bool takes_address = false);

  // ---- The catalog ----

  RegionId create_region();
  // Its segments have so many blocks in their ranges.
  void seal_region(const RegionInfo& region, std::uint32_t span = 4 * kExtentBlocks);
  void delete_region(RegionId region);
  // The two steps by which a running node gives its leases to a running controller. Unless it
  // `collects_by_itself`, a node takes neither.
  std::uint64_t begin_collection(NodeId node, std::size_t controller);
  void end_collection(NodeId node, std::size_t controller, std::uint64_t token);
  bool collects_by_itself = true;

  const ClusterOptions options;
  World world;
  ControlPlane control;
  std::deque<ServerHost> servers;
  std::deque<NodeHost> nodes;
  // Sees each map as it is committed, after the one before it, which may be null.
  std::function<void(const ClusterMap* old, const ClusterMap& next, Nanos now)> on_map;

 private:
  Host& add_host(HostOptions host, Random& random);
  void lease(NodeId node, RegionId region);
  void collect_due_leases();

  RegionId next_region_ = 1;
};

}  // namespace ff::sim
