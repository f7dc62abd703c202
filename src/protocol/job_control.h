// The calls that a program makes on its agent's socket, one at a time, in MessagePack.
#pragma once

#include <filesystem>
#include <string>

#include "protocol/region.h"

namespace ff {

// Covers these messages and the layout of all shared memory.
inline constexpr std::uint32_t kJobProtocolVersion = 2;
inline constexpr std::size_t kMaxTextBytes = 1024;  // Of a name or a credential.
inline constexpr std::uint32_t kMaxTimeoutMs = 600'000;

inline std::filesystem::path agent_socket(const std::filesystem::path& directory, unsigned node) {
  return directory / ("agent-" + std::to_string(node) + ".sock");
}

// The first message.
struct AttachCall {
  std::uint32_t version = kJobProtocolVersion;
  std::string credential;
  std::string name;
  std::uint64_t cache_blocks = 0;
  std::uint32_t prefetch = 0;
  std::uint32_t timeout_ms = 0;

  FF_FIELDS(version, credential, name, cache_blocks, prefetch, timeout_ms)
};

// The descriptors that come with its reply, in order.
enum JobFile : std::uint8_t {
  kLeasesFile,
  kCacheFile,
  kRingsFile,
  kDemandBell,
  kPlannerBell,
  kBeaconFile,
  kJobFiles
};

enum class JobVerb : std::uint8_t {
  kCreate,
  kOpen,
  kPublish,
  kClose,
  kDelete,
  kStats,
  kList,  // The next regions after `name`.
  kDeclareIndex
};

// Names one opening of a region, with the rights that it was given then. 0: none.
using HandleId = std::uint64_t;

struct JobCall {
  JobVerb verb = JobVerb::kStats;
  std::string name;
  HandleId handle = 0;
  std::uint64_t size_bytes = 0;
  RegionKind kind = RegionKind::kShared;
  bool replace = false;
  ServerId pinned_server = kNoServer;
  HandleId target = 0;
  std::uint64_t id_bytes = 0;
  std::uint64_t row_bytes = 0;

  FF_FIELDS(verb, name, handle, size_bytes, kind, replace, pinned_server, target, id_bytes,
            row_bytes)
};

// The part of ff_job_stats that the agent counts.
struct FetchStats {
  std::uint64_t fetched_blocks = 0;
  std::uint64_t prefetched_blocks = 0;
  std::uint64_t used_prefetches = 0;
  std::uint64_t late_prefetches = 0;
  std::uint64_t dropped_prefetches = 0;

  FF_FIELDS(fetched_blocks, prefetched_blocks, used_prefetches, late_prefetches, dropped_prefetches)
};

struct JobReply {
  std::uint32_t status = FF_OK;
  std::string message;
  bool spin = false;  // The node has cores enough for a waiting thread to keep one.
  HandleId handle = 0;
  RegionInfo region;  // Without its shards.
  FetchStats stats;
  std::uint64_t predictor_ns = 0;
  std::uint64_t predictor_bytes = 0;
  std::vector<ListedRegion> listed;

  FF_FIELDS(status, message, spin, handle, region, stats, predictor_ns, predictor_bytes, listed)
};

}  // namespace ff
