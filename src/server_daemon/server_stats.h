// What a server tells operators and drills.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "link/tally.h"
#include "server/server.h"

namespace ff {

// Quick to copy under the machine's lock. The rendering is done outside it.
class ServerStats {
 public:
  ServerStats(const Server& server, WireLoad wire);

  [[nodiscard]] nlohmann::json json() const;

 private:
  WireLoad wire_;
  double limit_bytes_per_ns_;
  Epoch epoch_;
  bool is_member_;
  std::size_t sessions_;
  std::uint64_t used_blocks_;
  std::size_t bookkeeping_bytes_;
  ServerCounters counters_;
  std::vector<std::pair<TenantId, double>> accuracies_;
};

// Taken often, under the lock, so it copies no more than it must. Tenants are in no order.
Tally take_tally(const Server& server, WireLoad wire, Nanos now);

}  // namespace ff
