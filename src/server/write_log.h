// Which writes each block contains, of those that their nodes may still retry. That belongs to the
// block's version: it travels with the block, and is replaced with it.
//
// Writes are noted in lists, at the cost of an append. Only retries and whole copies ask by block,
// so the lists are indexed only then.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <vector>

#include "server/open_calls.h"

namespace ff {

class WriteLog {
  struct Noted {
    std::uint32_t block;
    ShardId shard;
    std::uint32_t drops;  // Of its shard, by then.
  };

 public:
  struct Record {
    WriteId write;
    RegionId region = 0;
    bool was_retried = false;
    std::size_t indexed = 0;
    std::vector<Noted> blocks;
  };

  // Whether its node has since finished with this write.
  [[nodiscard]] bool is_stale(const WriteId& write) const;
  // The reference lasts until the next call but `note` and `contains`.
  Record& open(const WriteId& write, RegionId region);
  // Forgets the earlier writes of its slot, before `open`. The server's map must be as new as the
  // writer's was: tries that are still under way then can't reach a copy made from this one.
  void retire_before(const WriteId& write);
  // Their node has finished with them. The same holds of the map, or else they are only stale.
  void end(const WritesEnded& ended, bool has_writers_map);
  void note(Record& record, ShardId shard, std::uint32_t block) {
    if (record.indexed == record.blocks.size()) unindexed_.insert(slot_of(record.write));
    record.blocks.push_back({block, shard, drops_of(shard)});
  }

  [[nodiscard]] bool contains(ShardId shard, BlockKey key, const WriteId& write);
  [[nodiscard]] std::vector<WriteId> writes_in(ShardId shard, BlockKey key);
  void replace(ShardId shard, BlockKey key, std::span<const WriteId> writes);
  void drop_shard(ShardId shard);

  // It notes there each write that it is told of.
  OpenCalls& claims() { return claims_; }

 private:
  using Slot = std::pair<NodeId, std::uint32_t>;
  struct SlotLog {
    std::uint64_t ended_below = 0;
    absl::InlinedVector<Record, 1> records;
  };
  struct NodeLog {
    std::uint64_t ended_below = 0;
    absl::flat_hash_map<std::uint32_t, SlotLog> slots;
  };
  struct Contents {
    std::uint32_t drops = 0;
    absl::InlinedVector<WriteId, 1> writes;
  };

  static Slot slot_of(const WriteId& write) { return {write.node, write.slot}; }
  [[nodiscard]] std::uint32_t drops_of(ShardId shard) const {
    return shard < drops_.size() ? drops_[shard] : 0;
  }
  std::span<const WriteId> look_up(ShardId shard, BlockKey key);
  void index(Record& record);
  void retire(SlotLog& slot, std::uint64_t below);

  OpenCalls claims_;
  absl::flat_hash_map<NodeId, NodeLog> nodes_;
  absl::flat_hash_map<BlockKey, Contents> index_;
  absl::flat_hash_set<Slot> unindexed_;
  std::vector<std::uint32_t> drops_;  // By shard.
};

}  // namespace ff
