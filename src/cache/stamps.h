// How an agent ends the copies that a job's programs keep, without waiting for any of them.
//
// The agent counts the events that end copies, and writes each one's number beside what it ended:
// a block, a shard or a region. A program notes the count before it asks for a row, and keeps that
// with the row, which is good for as long as no later number stands beside its block, shard or
// region. Programs can only read this memory. spec/stamps.pml is the model.
#pragma once

#include <array>
#include <atomic>
#include <bit>

#include "base/block_copy.h"
#include "protocol/cluster_map.h"

namespace ff {

using Stamp = std::uint64_t;

class Stamps {
 public:
  // The memory for a cache of so many blocks. It starts as zeros, at the start of a cache line.
  static std::size_t bytes(std::size_t capacity) {
    return sizeof(Head) + block_stamps(capacity) * sizeof(Stamp);
  }
  Stamps(std::size_t capacity, std::byte* memory)
      : head_(reinterpret_cast<Head*>(memory)),
        blocks_(reinterpret_cast<std::atomic<Stamp>*>(memory + sizeof(Head))),
        mask_(block_stamps(capacity) - 1) {}

  // One region's blocks' stamps. They lie side by side, so they share none while there are enough.
  struct OfBlocks {
    std::atomic<Stamp>* all;
    std::size_t first;
    std::size_t mask;

    std::atomic<Stamp>& operator[](std::uint32_t block) const {
      return all[(first + block) & mask];
    }
  };
  [[nodiscard]] OfBlocks of_blocks(RegionId region) const { return {blocks_, mix(region), mask_}; }

  // To be noted before a request is routed.
  [[nodiscard]] Stamp now() const { return load(head_->count); }

  // Each of these is the last such event's number, or a later one, since stamps are shared.
  [[nodiscard]] Stamp written(BlockKey key) const { return load(of(key)); }
  [[nodiscard]] Stamp any_written(RegionId region) const { return load(of(region).written); }
  [[nodiscard]] Stamp dropped(RegionId region) const { return load(of(region).dropped); }
  [[nodiscard]] Stamp term_ended(ShardId shard) const { return load(head_->shards[shard]); }
  [[nodiscard]] Stamp any_term_ended() const { return load(head_->any_shard); }

  // It leaves the shard's term to the caller.
  [[nodiscard]] bool is_unchanged_since(BlockKey key, Stamp asked) const {
    return (any_written(key.region) <= asked || written(key) <= asked) &&
           dropped(key.region) <= asked;
  }

 private:
  friend class StampWriter;

  struct RegionStamps {
    std::atomic<Stamp> dropped;
    std::atomic<Stamp> written;
  };
  struct Head {
    alignas(kCacheLine) std::atomic<Stamp> count;
    alignas(kCacheLine) std::atomic<Stamp> any_shard;
    alignas(kCacheLine) std::array<RegionStamps, 4096> regions;  // By their ids' low bits.
    std::array<std::atomic<Stamp>, ClusterMap::kMaxShards> shards;
  };

  static std::size_t block_stamps(std::size_t capacity) { return 4 * std::bit_ceil(capacity); }
  static Stamp load(const std::atomic<Stamp>& stamp) {
    return stamp.load(std::memory_order_acquire);
  }
  [[nodiscard]] RegionStamps& of(RegionId region) const {
    return head_->regions[region % head_->regions.size()];
  }
  [[nodiscard]] std::atomic<Stamp>& of(BlockKey key) const {
    return of_blocks(key.region)[key.block];
  }

  Head* head_;
  std::atomic<Stamp>* blocks_;
  std::size_t mask_;
};

// The agent's side. One thread at a time.
class StampWriter : public Stamps {
 public:
  // The count goes on from `first`.
  StampWriter(std::size_t capacity, std::byte* memory, Stamp first = 0) : Stamps(capacity, memory) {
    head_->count = first;
  }

  // The invalidation may be confirmed as soon as this returns.
  void invalidate(BlockKey key) { raise(of(key), of(key.region).written); }
  // Comes after the last moment at which a request could start under the rights that have ended.
  void drop_region(RegionId region) { raise(of(region).dropped); }
  // A shard's term changes between these two. So a row from before is dead by the time that the
  // new term's leases could vouch for it, and whoever notes the new count asks in the new term.
  void end_term(ShardId shard) { stamp(head_->shards[shard], head_->any_shard); }
  void count_event() { head_->count = now() + 1; }

 private:
  void stamp(auto&... stamps) { (stamps.store(now() + 1, std::memory_order_release), ...); }
  void raise(auto&... stamps) {
    stamp(stamps...);
    count_event();
  }
};

}  // namespace ff
