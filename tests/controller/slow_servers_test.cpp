#include "controller/slow_servers.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

TEST(SlowServers, TakeNoServerOutWhoseRoomIsNeededSinceADrain) {
  constexpr ServerId kSlow = 3;
  ClusterMap map;
  map.copies = 2;
  map.servers.assign(5, {.incarnation = 1, .capacity_blocks = 1000, .up = true});
  map.servers[4].draining = true;
  map.servers[4].up = false;
  const Timing timing;
  SlowServers slow(timing);
  for (int count = 0; count < 20; ++count) slow.note_late(kSlow, timing.suspect_ns);
  const auto is_up = [&](ServerId id) { return map.servers[id].up; };
  EXPECT_TRUE(slow.culprits(map, is_up, {.reserved_blocks = 1700}).empty());
  EXPECT_EQ(slow.culprits(map, is_up, {.reserved_blocks = 1300}), std::vector{kSlow});
}

}  // namespace
}  // namespace ff
