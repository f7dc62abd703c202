// Running totals by tenant, kept apart from the scheduler so that they can be used to check it.
#pragma once

#include <vector>

#include "base/fields.h"
#include "base/types.h"

namespace ff {

// Since the daemon started. Bytes are those on the link, headers included.
struct TenantTally {
  TenantId tenant = 0;
  // A server counts these as it hands them to the wire.
  std::uint64_t demand_bytes = 0;
  std::uint64_t prefetch_bytes = 0;
  std::uint64_t dropped = 0;  // In blocks' worth.
  // Of prefetches. An agent counts these as they happen, and a server as they are reported.
  std::uint64_t arrived_bytes = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t wasted_bytes = 0;
  ServerId source = 0;  // An agent has an entry for each server that a tenant's blocks came from.

  FF_FIELDS(tenant, demand_bytes, prefetch_bytes, dropped, arrived_bytes, used_bytes, wasted_bytes,
            source)
};

// One daemon's totals at one moment.
struct Tally {
  Nanos at = 0;
  std::uint64_t wire_bytes = 0;     // All that its wire has carried.
  std::uint64_t rebuild_bytes = 0;  // What a server has sent to fill other copies.
  std::vector<TenantTally> tenants;
  std::uint64_t shards_given_up = 0;  // Those of which a server has stopped being the primary.

  FF_FIELDS(at, wire_bytes, rebuild_bytes, tenants, shards_given_up)
};

}  // namespace ff
