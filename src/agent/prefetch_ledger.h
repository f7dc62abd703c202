// Turns what a program says of its prefetch requests into the accuracy of its tenant.
//
// The program counts only bytes: those that it has used, and those that it has given up. They are
// set against the oldest answers, and what is left of one after kUseWindow is waste. A program that
// lies gains no more than it would by reading what it has prefetched.
#pragma once

#include <deque>

#include "link/link.h"
#include "protocol/read_messages.h"
#include "protocol/requests.h"

namespace ff {

class PrefetchLedger {
 public:
  void arrived(ServerId server, std::uint32_t bytes, std::uint32_t wire_bytes, Nanos now) {
    if (bytes != 0) unsettled_.push_back({now, bytes, wire_bytes, server});
  }
  [[nodiscard]] bool empty() const { return unsettled_.empty(); }

  // Calls report(server, usage) for each part that is settled now. The usage has no tenant.
  template <typename Report>
  void settle(const ReadCounts& told, Nanos now, Report report) {
    // Those that expired unused may be used after all. That must not count for later ones.
    const auto take = [&](std::uint64_t total, std::uint64_t& seen, bool is_used) {
      std::uint64_t fresh = total - std::exchange(seen, total);
      while (fresh != 0 && !empty()) fresh -= settle_oldest(fresh, is_used, report);
    };
    take(told.used_prefetch_bytes, used_, true);
    take(told.wasted_prefetch_bytes, wasted_, false);
    while (!empty() && now - unsettled_.front().time >= kUseWindow) {
      settle_oldest(unsettled_.front().bytes, false, report);
    }
  }

 private:
  struct Arrival {
    Nanos time = 0;
    std::uint32_t bytes = 0;
    std::uint32_t wire_bytes = 0;
    ServerId server = 0;
  };

  template <typename Report>
  std::uint32_t settle_oldest(std::uint64_t most, bool is_used, Report report) {
    Arrival& oldest = unsettled_.front();
    const auto bytes = static_cast<std::uint32_t>(std::min<std::uint64_t>(most, oldest.bytes));
    const std::uint64_t share = std::uint64_t{oldest.wire_bytes} * bytes / oldest.bytes;
    report(oldest.server, Usage{0, share, is_used ? share : 0, is_used ? 0 : share});
    oldest.wire_bytes -= static_cast<std::uint32_t>(share);
    if ((oldest.bytes -= bytes) == 0) unsettled_.pop_front();
    return bytes;
  }

  std::deque<Arrival> unsettled_;
  std::uint64_t used_ = 0;
  std::uint64_t wasted_ = 0;
};

}  // namespace ff
