// Whether other tenants' prefetches may be on an agent's bulk lanes.
#pragma once

#include <limits>

#include "agent/job.h"
#include "link/link.h"

namespace ff {

class Prefetchers {
 public:
  void note_asked(Job& job, std::uint32_t bytes, Nanos now) {
    if (job.tenant != last_.tenant) other_ = last_;
    last_ = {job.tenant, now + kUseWindow};  // By then a server has answered or dropped them.
    asked_bytes_ += bytes;
    job.load.prefetch_bytes_seen += bytes;
  }
  [[nodiscard]] bool has_other_than(TenantId tenant, Nanos now) const {
    return now < (tenant == last_.tenant ? other_ : last_).until;
  }

  // Counts a read that is beyond its tenant's single ones. True if the tenant keeps making so many
  // that the others' prefetches are a small part of the node's traffic beside them.
  [[nodiscard]] bool is_flooding(TenantLoad& load) const {
    const std::uint64_t others_bytes =
        asked_bytes_ - std::exchange(load.prefetch_bytes_seen, asked_bytes_);
    load.lead_bytes -= std::min(load.lead_bytes, kReadsPerPrefetch * others_bytes);
    load.lead_bytes = std::min(load.lead_bytes + kWireBlockBytes, kLongestLeadBytes);
    return load.lead_bytes > kBurstBytes;
  }

 private:
  static constexpr std::uint64_t kReadsPerPrefetch = 4;
  // A stall stops the prefetches too, and a steady reader then has a backlog to work off.
  static constexpr std::uint64_t kBurstBytes = 512UL * kWireBlockBytes;
  static constexpr std::uint64_t kLongestLeadBytes = 2 * kBurstBytes;  // Outlasts one short run.

  struct Asker {
    TenantId tenant = 0;
    Nanos until = std::numeric_limits<Nanos>::min();
  };

  std::uint64_t asked_bytes_ = 0;
  Asker last_;
  Asker other_;  // The last before that one.
};

}  // namespace ff
