// Where a reader's demand reads spent their time, by how long they took.
#pragma once

#include <array>
#include <map>

#include "base/types.h"

namespace ff::sim {

// Of the request whose answer ended a read, in their order. The network is crossed twice.
enum class TripPart : std::uint8_t {
  kBefore,  // The library, the wait for an I/O worker or a turn, earlier requests, and late
            // prefetches.
  kNodeSend,
  kNetwork,
  kServerThread,
  kServerQueue,  // For its turn on the link and a thread to take it, or for a write to commit.
  kServerSend,   // For that thread, and the wire.
  kNodeLink,
  kNodeThread,
};
inline constexpr std::array kTripPartNames{"before",          "node's send", "network",
                                           "server's thread", "its queue",   "its send",
                                           "node's link",     "its thread"};
using TripPartTimes = std::array<Nanos, kTripPartNames.size()>;

class StagedWaits {
 public:
  struct Sum {
    Nanos reads = 0;
    TripPartTimes ns{};

    void add(const Sum& other);
  };

  void record(const TripPartTimes& read);
  void merge(const StagedWaits& other);
  // Of the reads that took longer, to within a tenth.
  [[nodiscard]] Sum above(Nanos least_ns) const;

 private:
  std::map<int, Sum> sums_;
};

}  // namespace ff::sim
