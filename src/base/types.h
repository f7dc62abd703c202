// Identifiers and units that every part shares.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>
#include <utility>

#include "fairfetch/fairfetch.h"

namespace ff {

// A duration, or a time on one host's CLOCK_BOOTTIME. Times never cross the network.
using Nanos = std::int64_t;
inline constexpr Nanos kMicrosecond = 1'000;
inline constexpr Nanos kMillisecond = 1'000'000;
inline constexpr Nanos kSecond = 1'000'000'000;
inline constexpr Nanos kNever = std::numeric_limits<Nanos>::max();

using ServerId = std::uint16_t;
using NodeId = std::uint16_t;
using ShardId = std::uint16_t;
using TenantId = std::uint32_t;
using RegionId = std::uint32_t;  // Starts at 1, and is never reused.
using JobId = std::uint32_t;     // Local to one agent.
using Epoch = std::uint32_t;     // Numbers the cluster maps, from 1.

inline constexpr ServerId kNoServer = 0xffff;
inline constexpr std::size_t kMaxServers = 1024;
inline constexpr std::size_t kMaxNodes = 4096;
// To the servers, each partition of a node's agent is a node, whose id lies above those.
constexpr NodeId node_of(NodeId partition) { return partition % kMaxNodes; }
inline constexpr std::size_t kBlockBytes = FF_BLOCK_SIZE;
// Consecutive blocks that share a shard.
inline constexpr std::uint32_t kExtentBlocks = 32;

// A block's content. It is kBlockBytes long, except in the simulator, which shortens blocks.
using Bytes = std::span<const std::byte>;
// A message's bytes of any length, where it has no block. Only its last member may be one.
struct Payload : Bytes {};

// Scrambles 64 bits one to one (the SplitMix64 finaliser). Placement depends on it: never change
// it.
constexpr std::uint64_t mix(std::uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

struct BlockKey {
  RegionId region = 0;
  std::uint32_t block = 0;

  [[nodiscard]] constexpr std::uint64_t bits() const { return std::uint64_t{region} << 32 | block; }
  static constexpr BlockKey from_bits(std::uint64_t bits) {
    return {static_cast<RegionId>(bits >> 32), static_cast<std::uint32_t>(bits)};
  }
  auto operator<=>(const BlockKey&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, BlockKey key) {
    return Hash::combine(std::move(hash), key.bits());
  }
};

}  // namespace ff
