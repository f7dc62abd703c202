#include "protocol/map_deltas.h"

#include <gtest/gtest.h>

#include <random>

#include "controller/maps.h"
#include "protocol/codec.h"

namespace ff {
namespace {

MapPtr successor(ClusterMap map, std::mt19937_64& random) {
  ++map.epoch;
  const auto id = static_cast<ServerId>(random() % map.servers.size());
  switch (random() % 5) {
    case 0:
      --map.epoch;
      map = repair(map, {.up = {{id, !map.servers[id].up}}});
      break;
    case 1:
      map.weights.resize(random() % 8, {1, static_cast<double>(1 + random() % 2)});
      break;
    case 2:
      map.past_voters.assign(random() % 3, Voters(random() % 3, id));
      break;
    case 3:
      map.deletions = random() % 3;
      break;
    default:
      map.shards.push_back(map.shards[random() % map.shards.size()]);
  }
  return std::make_shared<ClusterMap>(std::move(map));
}

TEST(MapDeltas, TurnAnyEarlierMapIntoTheNewestOrAreRefused) {
  std::mt19937_64 random(1);
  std::vector<MapPtr> maps{std::make_shared<ClusterMap>(first_map(1, entries(5), 16))};
  MapDeltas seeing_all;
  MapDeltas skipping;
  for (MapDeltas* each : {&seeing_all, &skipping}) each->on_map(maps[0]);
  int refused = 0;
  while (maps.size() < 150) {
    const MapPtr newest = maps.emplace_back(successor(*maps.back(), random));
    seeing_all.on_map(newest);
    const bool is_skipped = random() % 4 != 0;
    if (!is_skipped) skipping.on_map(newest);
    for (const MapPtr& old : maps) {
      MapPtr made = apply_delta(*old, std::get<MapDelta>(seeing_all.update_from(old->epoch)));
      ASSERT_TRUE(made && *made == *newest);
      if (is_skipped) continue;
      made = apply_delta(*old, std::get<MapDelta>(skipping.update_from(old->epoch)));
      ASSERT_TRUE(!made || *made == *newest);
      refused += made ? 0 : 1;
    }
  }
  EXPECT_GT(refused, 0);
}

TEST(MapDeltas, ADeathAmong120ServersIsAFortiethOfTheMap) {
  const auto first = std::make_shared<ClusterMap>(first_map(1, entries(120), 0));
  MapDeltas deltas;
  deltas.on_map(first);
  deltas.on_map(std::make_shared<ClusterMap>(repair(*first, {.up = {{7, false}}})));
  const std::size_t whole_bytes = wire_bytes(deltas.update_from(0));
  EXPECT_LT(40 * wire_bytes(deltas.update_from(1)), whole_bytes);
}

TEST(MapDeltas, MalformedOnesAreRefused) {
  const ClusterMap map = first_map(1, entries(3), 0);
  constexpr std::uint8_t kShards = 4;
  for (const FieldDelta& change :
       {FieldDelta{kShards, ~0U, {}, "\x90"}, FieldDelta{kShards, 1, {1}, "\x91\x90"},
        FieldDelta{kShards, 1, {0}, "\x90"}, FieldDelta{0, 0, {}, ""}}) {
    EXPECT_FALSE(apply_delta(map, {.epoch = 2, .changes = {change}}));
  }
}

}  // namespace
}  // namespace ff
