// The messages by which a server paces its link.
#pragma once

#include "base/types.h"

namespace ff {

// ---- Agent to server ----

// What became of prefetches that this server sent, since the last report, in bytes on the link.
struct Usage {
  TenantId tenant = 0;
  std::uint64_t arrived_bytes =
      0;  // Told once they are settled, or the program has gone past them.
  // Each of those is reported as one of these, then or later.
  std::uint64_t used_bytes = 0;
  std::uint64_t wasted_bytes = 0;
  // How fast the server may now send prefetches on this link, whoever's they are. 0: no limit.
  std::uint64_t allowed_bytes_per_second = 0;

  void add(const Usage& other) {
    allowed_bytes_per_second = other.allowed_bytes_per_second;
    arrived_bytes += other.arrived_bytes;
    used_bytes += other.used_bytes;
    wasted_bytes += other.wasted_bytes;
  }
};

// ---- Server to agent ----

// From a server, ahead of some bulk traffic, to time the path. The peer's transport answers it.
struct Echo {
  std::uint64_t id = 0;
  bool is_answer = false;
  std::uint32_t answered_us = 0;  // On the answerer's own clock. It wraps.
};

}  // namespace ff
