// A server that some can't reach is kept out only if the others can do without it.
#include "controller/needs.h"

#include <gmock/gmock.h>

#include "controller/complaints.h"
#include "controller/maps.h"

namespace ff {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class BrokenPath : public testing::Test {
 protected:
  // One letter for each server's rack.
  void found(std::string_view racks) {
    std::vector<ServerEntry> all = entries(racks.size());
    for (std::size_t id = 0; id < racks.size(); ++id) all[id].rack = racks[id];
    map = first_map(1, std::move(all), 0);
  }
  void complain(ServerId from, ServerId of) { complaints_.emplace_back(from, std::vector{of}); }
  // After the complaints have stood for some time.
  std::vector<ServerId> culprits(std::uint64_t reserved_blocks = 0) {
    const auto is_heard = [&](ServerId id) { return id != stopped; };
    std::vector<ServerId> found;
    for (int round = 0; round < 5; ++round) {
      now_ += Timing{}.lease_ns;
      for (LinkId link = 0; const Complaint& each : complaints_) judge_.add(++link, each, now_);
      found = judge_.culprits(map, is_heard, {}, {reserved_blocks, /*nodes=*/2}, now_);
    }
    return found;
  }
  [[nodiscard]] std::vector<std::string> problems() const { return judge_.describe(map, now_); }

  ClusterMap map;
  ServerId stopped = kNoServer;

 private:
  std::vector<Complaint> complaints_;
  Complaints judge_{Timing{}};
  Nanos now_ = 0;
};

TEST_F(BrokenPath, OfOneNodeKeepsOutAServerThatCanBeSpared) {
  found("aabb");
  complain(kNoServer, 2);
  ASSERT_THAT(culprits(), ElementsAre(2));
  map = repair(map, {.up = {{2, false}}});
  EXPECT_THAT(culprits(), ElementsAre(2)) << "while its shards are rebuilt";
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("1 node can't reach server 2, which is kept out")));
}

TEST_F(BrokenPath, OfOneNodeEmptiesNoRack) {
  found("aab");
  complain(kNoServer, 2);
  EXPECT_THAT(culprits(), IsEmpty());
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("in one rack")));
}

TEST_F(BrokenPath, OfOneNodeTakesNoRoomThatIsNeeded) {
  found("abc");
  complain(kNoServer, 2);
  EXPECT_THAT(culprits(kCapacityBlocks), IsEmpty());
  EXPECT_THAT(culprits(kCapacityBlocks / 2), ElementsAre(2));
}

TEST(Needs, TheFirstServerOfANewRackHoldsUpNoStop) {
  std::vector<ServerEntry> all = entries(5);
  for (ServerEntry& each : all) each.rack = &each == &all.back() ? "new" : "old";
  const ClusterMap map = first_map(1, std::move(all), 0);
  EXPECT_FALSE(find_need(map, {0}, Leave::kStop, kCapacityBlocks * 5 / 4));
  EXPECT_TRUE(find_need(map, {0}, Leave::kStop, kCapacityBlocks * 2));
}

TEST_F(BrokenPath, TakesNoLastCopyAway) {
  found("abcde");
  map = repair(map, {.up = {{stopped = 0, false}}, .awaited = {{0, true}}});
  complain(kNoServer, 1);
  EXPECT_THAT(culprits(), IsEmpty());
  complain(kNoServer, 1);
  EXPECT_THAT(culprits(), IsEmpty());
}

TEST_F(BrokenPath, BetweenTwoServersKeepsOutTheOneThatCanBeSpared) {
  found("aab");
  complain(0, 2);
  EXPECT_THAT(culprits(), ElementsAre(0));
}

TEST_F(BrokenPath, OfMostNodesKeepsOutEvenARacksLastServer) {
  found("aab");
  complain(kNoServer, 2);
  complain(kNoServer, 2);
  EXPECT_THAT(culprits(), ElementsAre(2));
}

}  // namespace
}  // namespace ff
