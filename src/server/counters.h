// What a server counts, for its metrics and for tests.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/read_messages.h"

namespace ff {

// In blocks, unless the name says otherwise.
struct TenantTraffic {
  std::uint64_t demand = 0;
  std::uint64_t prefetch = 0;
  std::uint64_t writes = 0;
  std::uint64_t pieces = 0;
  std::uint64_t prefetches_offered = 0;
  std::uint64_t prefetches_promoted = 0;
  std::uint64_t dropped_queue_full = 0;
  std::uint64_t dropped_late = 0;
  std::uint64_t dropped_busy = 0;  // The block was being written.
  // On the link, whether as blocks or as rows.
  std::uint64_t demand_bytes = 0;
  std::uint64_t prefetch_bytes = 0;
  Usage usage;  // As reported.
};

using TrafficCounts = absl::flat_hash_map<TenantId, TenantTraffic>;

struct ServerCounters {
  TrafficCounts tenants;
  std::uint64_t fills_sent = 0;
  std::uint64_t fills_received = 0;
  std::uint64_t fills_spared = 0;  // Blocks that it did not send, since the other copy had them.
  std::uint64_t segment_bytes_sent = 0;
  std::uint64_t merges = 0;
  std::uint64_t shards_given_up = 0;
  std::uint64_t retries_recognised = 0;
  std::uint64_t doubts_settled = 0;
  std::uint64_t whole_blocks_replicated = 0;
  std::uint64_t corrupt_blocks = 0;
  std::uint64_t sent_to_relays = 0;  // Reads of its own crowded extents.
  std::uint64_t relay_fetches = 0;   // Blocks that it took in as a relay,
  std::uint64_t relay_answers = 0;   // and that it passed on.
  std::uint64_t relay_refusals = 0;  // Reads whose block it could not get.
};

}  // namespace ff
