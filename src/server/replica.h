// The state that the parts of a server share, and what its map lets it do with each shard.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "link/scheduler/link_scheduler.h"
#include "protocol/peer_watch.h"
#include "server/block_store.h"
#include "server/counters.h"
#include "server/demand_reads.h"
#include "server/prefetch_links.h"
#include "server/spare_buffers.h"
#include "server/write_tasks.h"

namespace ff {

class Replica {
 public:
  Replica(ServerOptions server_options, Network& server_network);

  [[nodiscard]] const ClusterMap& map() const { return maps.map(); }
  // Whether the map names this incarnation, and no operator has forgotten it.
  [[nodiscard]] bool is_member() const;
  // The shard's configuration, if this is a member and that is the shard's epoch.
  [[nodiscard]] const ShardConfig* config(ShardId shard, Epoch epoch) const;
  // Whether no agent can still use the shard's blocks under an earlier configuration.
  [[nodiscard]] bool is_fenced(ShardId shard, Nanos now) const;
  // Whether it may serve leased reads and writes of the shard.
  [[nodiscard]] bool leads(ShardId shard, Epoch epoch, Nanos now) const;
  // Waits out leases that some other incarnation may have granted.
  void hold(ShardId shard, Nanos now);
  // Lets readers go by the present map. No block of a region that it deletes may be swept before.
  void publish_map();

  [[nodiscard]] bool is_intact(BlockKey key, std::uint32_t crc, Bytes data);
  // For a write that was sent under this map. See WriteLog::open.
  WriteLog::Record& open_record(const WriteId& write, RegionId region, Epoch writer_map_epoch);
  // The zeros that stand for an unwritten block, under a version that no write makes.
  [[nodiscard]] BlockCopy blank(BlockKey key, Epoch epoch = 1) const;
  // Takes a block from another copy. False if it has the wrong size or finds no room.
  bool receive(ShardId shard, const BlockCopy& copy);
  // What is left is for the writes that the primaries have taken before they hear of it.
  [[nodiscard]] bool is_nearly_full() const {
    constexpr std::uint64_t kMostSpareBlocks = 1 << 14;
    const auto spare = std::min(options.entry.capacity_blocks / 32, kMostSpareBlocks);
    return store.room() <= spare && !store.is_sweeping();
  }
  // Empty if both copies have room for a block that has never been written.
  [[nodiscard]] std::optional<Reason> refusal_of_new_block(ShardId shard) const;

  [[nodiscard]] bool is_omitted(ShardId shard, RegionId region) const {
    const auto found = omissions.find(shard);
    return found != omissions.end() && found->second.contains(region);
  }

  // For what has had its turn on the link, or needs none.
  void reply(Asker asker, const Message& message);

  // The link on which this server asks things of a peer. Connects if there is none.
  LinkId peer(ServerId server, Nanos now);
  // The same, with no answer expected.
  LinkId link_to(ServerId server);
  void note_answer(LinkId link);
  void forget_peer(LinkId link);

  ServerOptions options;
  Network& network;
  MapFollower maps;
  PeerWatch watch;
  RelayTree relays;
  BlockStore store;
  SectorSums& sums = store.sums();
  Sessions sessions;
  ReadAccess reads{options, store, sessions};
  Heat& heat = reads.heat;
  WriteTasks tasks{reads};
  SpareBuffers buffers;
  SharedWire wire;
  PrefetchLinks prefetch_links;
  std::unique_ptr<LinkScheduler> scheduler;
  ServerCounters counters;
  std::unique_ptr<DemandReads> demand_reads;
  std::vector<LinkId> peers;  // By ServerId.
  absl::flat_hash_set<LinkId> nearly_full_peers;
  bool awaits_pages = false;  // See Server::pause_fills.

  // ---- Kept by the Archive ----

  std::function<Reason(ShardId, BlockKey, bool is_sealed, Nanos)> why_missing;
  // Counts the segments that a save left out, and that are still to be loaded. It has no zeros.
  absl::flat_hash_map<ShardId, absl::flat_hash_map<RegionId, std::size_t>> omissions;
  absl::flat_hash_set<ShardId> stood_in_for;  // See Keepers::stand_in.
  bool is_view_outdated = false;              // Though the map is the same.

 private:
  [[nodiscard]] Nanos held_until(ShardId shard) const;

  absl::flat_hash_map<ShardId, Nanos> held_until_;
};

}  // namespace ff
