#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/byte_layout.h"
#include "base/fields.h"
#include "base/types.h"
#include "protocol/bands.h"
#include "protocol/extents.h"
#include "protocol/inline_states.h"

namespace ff {

enum class RegionKind : std::uint8_t { kShared, kSealed, kPrivate };

// A private region goes once its creator has closed it, or all that have it open, or once its job
// has no process left.
enum class Lifetime : std::uint8_t { kCreator, kHolders, kJob };

inline constexpr std::uint64_t kMaxRegionBlocks = (std::uint64_t{1} << 32) - kExtentBlocks;

// Names one region for all time: its key above its id. An id alone can be guessed, and is given out
// again by a cluster that is restored from a backup.
using FullRegionId = std::uint64_t;

// What a tenant was allowed on another's region, and when.
struct GrantSeen {
  std::uint64_t lost_grants = 0;  // As in its TenantLosses then.
  bool may_write = false;

  FF_FIELDS(lost_grants, may_write)
};

// Asks that each extent of a new region be in the shard that has that extent of another.
struct Likeness {
  FullRegionId region = 0;  // 0: it is placed by itself.
  // For an optimizer's state: its table, with which it grows and is deleted.
  FullRegionId state_of = 0;
  std::optional<Extents> extents;  // Empty: those of `region`.

  FF_FIELDS(region, state_of, extents)
};

// What an agent needs to serve a region to one tenant.
struct RegionInfo {
  RegionId id = 0;
  std::uint64_t size_bytes = 0;
  RegionKind kind = RegionKind::kShared;
  bool writable = false;
  // Nonzero once sealed: any full copy under a map at least this new has every block.
  Epoch sealed_epoch = 0;
  std::vector<ShardId> shards;  // The shards that it is pinned to, if any.
  std::uint32_t key = 0;        // Random, and known only to those who have opened it.
  std::uint32_t block_bytes = kBlockBytes;
  std::uint32_t first_block_bytes = kBlockBytes;
  std::optional<GrantSeen> grant;  // Empty for its owner.
  std::vector<Stretch> stretches;
  // What is neither pinned nor in a slice is hashed over this many shards: all that the cluster had
  // when it was one group. 0: all that it has.
  std::uint32_t hashed_shards = 0;
  std::uint32_t min_servers = 0;  // What its creator asked for, which holds as it grows.
  RegionId hashed_as = 0;         // Nonzero: the id that its extents are hashed with.
  RegionId state_of = 0;          // As in Likeness.
  Extents extents;
  // The first of the versions that it has replaced in turn, or 0. Renamings leave it as it is.
  FullRegionId first_version = 0;
  Nanos published_at = 0;  // By a controller's wall clock. 0 if an earlier release published it.
  InlineStates inline_states;
  std::optional<Nanos> modified_at;  // What a program has set since. Shared: see restore_mark.h.
  // Another tenant that may write it has an optimizer's state for it. Never set in a record.
  bool has_others_states = false;

  [[nodiscard]] ByteLayout layout() const { return {block_bytes, first_block_bytes}; }
  [[nodiscard]] FullRegionId full_id() const { return FullRegionId{key} << 32 | id; }
  // The same for all versions of one file, under whatever names.
  [[nodiscard]] FullRegionId file_id() const {
    return first_version != 0 ? first_version : full_id();
  }
  [[nodiscard]] std::uint64_t blocks() const { return layout().blocks_for(size_bytes); }
  [[nodiscard]] ShardId shard_of(std::uint32_t block, std::size_t shard_count) const {
    return shard_of_extent(extents.of(block), shard_count);
  }
  [[nodiscard]] RegionId hashed_id() const { return hashed_as != 0 ? hashed_as : id; }
  [[nodiscard]] ShardId shard_of_extent(std::uint32_t extent, std::size_t shard_count) const {
    const std::uint64_t hash = mix(BlockKey{hashed_id(), extent}.bits());
    if (!shards.empty()) return shards[hash % shards.size()];
    if (!stretches.empty()) {
      // The last one has half of the blocks or more.
      const Stretch* stretch = &stretches.back();
      const std::uint32_t first = extent * kExtentBlocks;
      while (stretch != stretches.data() && first < stretch[-1].end) --stretch;
      if (!stretch->slices.empty()) return stretch->shard_for(hash);
    }
    return static_cast<ShardId>(hash % (hashed_shards != 0 ? hashed_shards : shard_count));
  }
  // Of where its first bytes are. Growth leaves it as it is, unless a restore has undone some.
  [[nodiscard]] std::uint64_t placement_digest(std::uint64_t bytes) const {
    const std::uint64_t end = layout().blocks_for(bytes);
    std::uint64_t digest = 0;
    std::uint32_t begin = 0;
    for (const Stretch& stretch : stretches) {
      if (begin >= end) break;
      for (const Slice& slice : stretch.slices) {
        digest = mix(digest + (std::uint64_t{begin} << 32 | stretch.end));
        digest = mix(digest + (std::uint64_t{slice.band} << 32 | slice.skipped));
      }
      begin = stretch.end;
    }
    return digest;
  }
  FF_FIELDS(id, size_bytes, kind, writable, sealed_epoch, shards, key, block_bytes,
            first_block_bytes, grant, stretches, hashed_shards, min_servers, hashed_as, state_of,
            extents, first_version, published_at, inline_states, modified_at, has_others_states)
};

// What a hidden region is once it has got its name, under a map of that epoch.
inline RegionInfo as_published(RegionInfo region, Epoch epoch) {
  if (region.kind != RegionKind::kSealed) return region;
  region.writable = false;
  region.sealed_epoch = std::max<Epoch>(epoch, 1);
  return region;
}

}  // namespace ff
