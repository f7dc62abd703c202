// Keeps the prefetches that a server has held back within what each node's link can take.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "link/link.h"
#include "/tmp/link/trace.h"
#include "protocol/machine.h"

namespace ff {

// The rates are those of the nodes' Allowances.
class LinkPaces {
 public:
  // 0: there is no limit.
  void allow(LinkId link, std::uint64_t bytes_per_second, Nanos now) {
    if (bytes_per_second == 0) return forget(link);
    Pace& pace = paces_[link];
    pace.bytes_per_ns = static_cast<double>(bytes_per_second) / kSecond;
    pace.until = now + kAllowanceLifeNs;
  }
  void forget(LinkId link) { paces_.erase(link); }

  // A link that has run out of room waits until it has enough for several blocks, which share a
  // send. That time is the same for all tenants, or the room would go to whoever looked first.
  [[nodiscard]] Nanos rests_until(LinkId link) const {
    const auto pace = paces_.find(link);
    return pace == paces_.end() ? 0 : std::min(pace->second.rests_until, pace->second.until);
  }
  void spend(LinkId link, std::uint32_t bytes, double late_bytes, Nanos now) {
    const auto found = paces_.find(link);
    if (found == paces_.end()) return;
    Pace& pace = found->second;
    if (now >= pace.until) return forget(link);
    pace.next_at = std::max(pace.next_at, now - pace.time_for(kBurstBytes + late_bytes)) + pace.time_for(bytes);
    if (pace.next_at > now) pace.rests_until = pace.next_at + pace.time_for(kBurstBytes / 2);
  }

 private:
  const double kBurstBytes = knob("PB",32)*1024;

  struct Pace {
    double bytes_per_ns = 0;
    Nanos next_at = 0;
    Nanos rests_until = 0;
    Nanos until = 0;

    [[nodiscard]] Nanos time_for(double bytes) const {
      return static_cast<Nanos>(bytes / bytes_per_ns);
    }
  };

  absl::flat_hash_map<LinkId, Pace> paces_;
};

}  // namespace ff
