// Which of a shard's copies an agent asks, for blocks and pieces alike.
#pragma once

#include "agent/node.h"

namespace ff {

// Each move of a read between the copies doubles its patience, up to so many times.
inline constexpr int kMaxReroutes = 8;

// `sealed_epoch` is the region's, and 0 if it is writable.

// Empty while a writable shard lacks a lease. Reads with the same `group` choose alike.
std::optional<ServerId> choose_copy(Node& node, ShardId shard, Epoch sealed_epoch,
                                    std::uint32_t group, Nanos now);
// The server that has a sealed block beside the primary, or kNoServer.
ServerId second_copy(const Node& node, ShardId shard, Epoch sealed_epoch);
// What vouches for an answer that arrives now. Empty if nothing does.
inline std::optional<Lessors> lessors_of(const Node& node, ShardId shard, Epoch sealed_epoch,
                                         Nanos now) {
  return sealed_epoch != 0 ? Lessors{} : node.servers.lessors(shard, now);
}

// An answer waited this long for its server's link.
void note_wait(Node& node, ServerId server, Lane lane, std::uint32_t waited_us, Nanos now);
// Until when a queue that has just been seen is taken to last.
Nanos queue_forgotten_at(const Node& node, Nanos now);
// Whether a server that was asked at `since` has said nothing for too long.
bool is_quiet(Node& node, ServerId server, Nanos since, int reroutes, Nanos now);
// How long a read that has been moved so often waits.
Nanos patience_ns(const Node& node, int reroutes);

}  // namespace ff
