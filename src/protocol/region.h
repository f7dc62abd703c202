#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/byte_layout.h"
#include "base/fields.h"
#include "base/types.h"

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

// What an agent needs to serve a region to one tenant.
struct RegionInfo {
  RegionId id = 0;
  std::uint64_t size_bytes = 0;
  RegionKind kind = RegionKind::kShared;
  bool writable = false;
  // Nonzero once sealed: any full copy under a map at least this new has every block.
  Epoch sealed_epoch = 0;
  std::vector<ShardId> shards;  // The shards that it is pinned to. Empty: all.
  std::uint32_t key = 0;        // Random, and known only to those who have opened it.
  std::uint32_t block_bytes = kBlockBytes;
  std::uint32_t first_block_bytes = kBlockBytes;
  std::optional<GrantSeen> grant;  // Empty for its owner.

  [[nodiscard]] ByteLayout layout() const { return {block_bytes, first_block_bytes}; }
  [[nodiscard]] FullRegionId full_id() const { return FullRegionId{key} << 32 | id; }
  [[nodiscard]] std::uint64_t blocks() const { return layout().blocks_for(size_bytes); }
  [[nodiscard]] ShardId shard_of(std::uint32_t block, std::size_t shard_count) const {
    const std::uint64_t hash = mix(BlockKey{id, block / kExtentBlocks}.bits());
    return shards.empty() ? static_cast<ShardId>(hash % shard_count) : shards[hash % shards.size()];
  }
  FF_FIELDS(id, size_bytes, kind, writable, sealed_epoch, shards, key, block_bytes,
            first_block_bytes, grant)
};

// One of a tenant's published regions.
struct ListedRegion {
  std::string name;
  std::uint64_t size_bytes = 0;
  RegionKind kind = RegionKind::kShared;

  FF_FIELDS(name, size_bytes, kind)
};

}  // namespace ff
