// Samples a running cluster from outside.
#pragma once

#include "sim/cluster.h"
#include "sim/replay/simulation.h"

namespace ff::sim {

class ClusterWatch {
 public:
  explicit ClusterWatch(Cluster& cluster);

  // Call every millisecond, with the blocks that jobs have fetched so far.
  void sample(std::uint64_t fetched_blocks);
  [[nodiscard]] ClusterFigures figures() const;

 private:
  void close_bin(std::uint64_t fetched_blocks);
  [[nodiscard]] Epoch oldest_map() const;
  [[nodiscard]] double link_use(double bytes, Nanos over_ns) const;
  void add_upkeep(ClusterFigures& figures, const Host& host) const;
  void add_thread_use(std::array<double, 2>& most, Host& host) const;

  Cluster& cluster_;
  Nanos started_;
  ClusterFigures figures_;
  std::uint64_t fetched_blocks_ = 0;
  std::vector<std::uint64_t> carried_bytes_;  // By server, at the start of the bin.
  std::vector<Traffic> traffic_before_;       // By host.
  std::deque<std::pair<Epoch, Nanos>> spreading_;
  Nanos last_whole_;
};

// Records what the share checker needs about the flooders that are pinned to one server.
class ShareWatch {
 public:
  ShareWatch(Cluster& cluster, ServerId server, std::vector<Contender> contenders)
      : cluster_(cluster), server_(server), contenders_(std::move(contenders)) {}

  // Call every 10 ms or sooner.
  void sample();
  [[nodiscard]] ShareErrors errors(Nanos from) const {
    return ShareLedger(sent_, {settled_}, contenders_).errors(from);
  }

 private:
  Cluster& cluster_;
  ServerId server_;
  std::vector<Contender> contenders_;
  Timeline sent_;
  Timeline settled_;  // Over all agents.
};

}  // namespace ff::sim
