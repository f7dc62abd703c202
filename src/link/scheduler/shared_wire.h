// What a server's two schedulers tell each other. One has the reads that programs wait for, and the
// other has writes, rebuilding and prefetches. They share no lock, so that a read never waits for a
// thread that has lost its core in the middle of other work.
#pragma once

#include <array>
#include <atomic>

#include "link/link.h"
#include "link/scheduler/bystander.h"
#include "link/scheduler/leeway.h"

namespace ff {

class SharedWire {
 public:
  enum class Side : std::uint8_t { kRest, kDemandReads };

  // The demand that one side has waiting.
  struct Backlog {
    std::atomic<Nanos> next_turn =
        0;  // When the link will have room for more of it. 0: it has none.
    std::array<std::atomic<double>, 2> weights{};  // Of the tenants that wait, on each lane.
  };

  // When all that has been picked will have left.
  [[nodiscard]] double idle_at() const { return idle_at_.load(std::memory_order_relaxed); }
  // Bytes that were handed to the wire no earlier than `from`, and hold it for so long.
  void hold(Nanos from, double duration_ns) {
    double old = idle_at();
    while (!idle_at_.compare_exchange_weak(
        old, std::max(old, static_cast<double>(from)) + duration_ns, std::memory_order_relaxed)) {
    }
  }
  // Takes room for what no scheduler can pick at present. False if a burst is queued already.
  bool try_take(std::uint32_t bytes, double gbps, Nanos now) {
    const double ns_per_byte = 8 / gbps;
    const double most_bytes = 2 * kWireBurstBytes + leeway.bytes(gbps / 8);
    if (idle_at() > static_cast<double>(now) + most_bytes * ns_per_byte) return false;
    hold(now, bytes * ns_per_byte);
    picked_bytes += bytes;
    return true;
  }

  Backlog& backlog_of(Side side) { return backlogs_[static_cast<std::size_t>(side)]; }
  Backlog& backlog_beside(Side side) { return backlogs_[1 - static_cast<std::size_t>(side)]; }
  // How many single reads or writes a side has sent. It wraps.
  std::atomic<std::uint32_t>& singles_of(Side side) {
    return singles_[static_cast<std::size_t>(side)];
  }
  std::uint32_t singles_beside(Side side) { return singles_[1 - static_cast<std::size_t>(side)]; }

  // By how many bytes for each weight reads are ahead of the other side's demand, on each lane.
  std::array<std::atomic<double>, 2> reads_leads{};
  std::atomic<std::uint64_t> picked_bytes = 0;
  alignas(64) Bystander bystander;  // The side of reads chooses it.
  alignas(64) Leeway leeway;

 private:
  std::atomic<double> idle_at_ = 0;
  std::array<std::atomic<std::uint32_t>, 2> singles_{};
  alignas(64) std::array<Backlog, 2> backlogs_;
};

}  // namespace ff
