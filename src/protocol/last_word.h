// How a controller tells a crash from a stop with a save. A server says that it will save, and then
// hangs up only once the controllers have heard that, or have heard nothing for too long to judge.
#pragma once

#include "protocol/machine.h"

namespace ff {

// A server that hangs up after a longer silence is not known to have crashed.
inline Nanos crash_silence_ns(const Timing& timing) { return std::min(timing.suspect_ns, kSecond); }

inline Nanos last_word_wait_ns(const Timing& timing) {
  return crash_silence_ns(timing) + 2 * timing.brisk_heartbeat_ns();
}

// What a server tells the controllers while it saves or loads, and so has no links. They then go on
// awaiting it: see controller/awaited_servers.h.
struct RestartNote {
  ServerId server = 0;
  // Only in the note that says that its save is on its disk.
  std::uint64_t saved_incarnation = 0;
  Nanos wait_ns = 0;
  std::vector<ShardId> shards;  // Those of which the save has blocks, or has left some out. Sorted.
};

// As in RestartNote.
inline std::vector<ShardId> shards_with_blocks(const std::vector<Holding>& holdings) {
  std::vector<ShardId> shards;
  for (const Holding& holding : holdings) {
    if (holding.blocks != 0) shards.push_back(holding.shard);
  }
  return shards;
}

// Giving a server up copies its blocks about two and a half times, out and back. So one whose save
// is on its disk is awaited for a few times as long as its link takes to carry them, which leaves a
// large server time for a reboot. Meanwhile its older blocks have one copy in memory.
inline Nanos saved_wait_ns(std::uint64_t blocks, double link_gbps) {
  constexpr double kCrossings = 4;
  constexpr double kMostNs = 900.0 * kSecond;
  const double crossing_ns = static_cast<double>(blocks * kBlockBytes) * 8 / link_gbps;
  return static_cast<Nanos>(std::min(kCrossings * crossing_ns, kMostNs));
}

}  // namespace ff
