// Which server to ask for each shard. The agent writes it, and programs only read it.
#pragma once

#include <array>
#include <atomic>

#include "protocol/cluster_map.h"
#include "protocol/gather.h"

namespace ff {

// One table serves all of an agent's jobs. It starts as zeros.
class RouteTable {
 public:
  struct Server {
    std::atomic<bool> may_relay;        // By the map.
    std::atomic<bool> is_silent;        // It has failed to answer, and has said nothing since.
    std::atomic<Nanos> queueing_until;  // One of its answers lately waited for its link.
    std::atomic<Nanos> demand_queueing_until;  // The same for a single read.

    // 0: its link has room. 1: prefetches wait for it. 2: even demand does.
    [[nodiscard]] int fullness(Nanos now) const {
      return (queueing_until > now ? 1 : 0) + (demand_queueing_until > now ? 1 : 0);
    }
  };

  // The servers that have a sealed region's blocks of one shard.
  struct Copies {
    ServerId best = kNoServer;   // kNoServer: wait.
    ServerId other = kNoServer;  // kNoServer: there is none.
    bool are_alike = false;      // Asking `other` is as good, for example to save a message.
  };

  std::array<Server, kMaxServers> servers;

  [[nodiscard]] Epoch epoch() const { return epoch_; }
  // For RegionInfo::shard_of. 0 until the agent has a map.
  [[nodiscard]] std::uint32_t shard_count() const { return shard_count_; }
  // For RelayTree.
  [[nodiscard]] std::uint32_t server_count() const { return server_count_; }
  [[nodiscard]] ServerId primary(ShardId shard) const { return primaries_[shard]; }
  // How long to pause before a server is asked again for what it could not give.
  [[nodiscard]] Nanos retry_ns() const { return retry_ns_; }
  // How long an answer should be at most. A longer prefetch would hold up reads on a slow link.
  [[nodiscard]] std::uint32_t advised_bytes(Urgency urgency) const;
  // `now` is by the agent's clock. For a writable region, see LeaseTable::route.
  [[nodiscard]] Copies sealed_copies(ShardId shard, Epoch sealed_epoch, Nanos now) const;

  void publish(const ClusterMap& map, NodeId node, Nanos retry_ns);
  // Programs read these at each miss, so they are written only if they change.
  void set_silent(ServerId server, bool is_silent) {
    if (servers[server].is_silent != is_silent) servers[server].is_silent = is_silent;
  }
  void advise_prefetch_bytes(std::uint32_t bytes) {
    if (prefetch_bytes_ != bytes) prefetch_bytes_ = bytes;
  }

 private:
  struct alignas(8) Shard {
    ServerId first;
    ServerId second;
    Epoch second_has_up_to;  // It has the regions that were sealed by this epoch.
  };

  [[nodiscard]] Copies in_memory(ShardId shard, Epoch sealed_epoch, Nanos now) const;

  alignas(64) std::atomic<Epoch> epoch_;
  std::atomic<bool> has_stand_ins_;
  std::atomic<std::uint32_t> shard_count_;
  std::atomic<std::uint32_t> prefetch_bytes_;
  std::atomic<std::uint32_t> server_count_;
  std::atomic<NodeId> node_;
  std::atomic<Nanos> retry_ns_;
  std::array<std::atomic<Shard>, ClusterMap::kMaxShards> shards_;
  std::array<std::atomic<ServerId>, ClusterMap::kMaxShards> primaries_;
  std::array<std::atomic<ServerId>, ClusterMap::kMaxShards> stand_ins_;  // See Keepers.
};

}  // namespace ff
