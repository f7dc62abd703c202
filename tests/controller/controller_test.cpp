#include "controller/controller.h"

#include <gtest/gtest.h>

#include <set>

#include "controller/maps.h"
#include "protocol/last_word.h"

namespace ff {
namespace {

constexpr Timing kTiming;

// One controller, a store that commits within a step, and servers that answer at once. Server n
// uses link n + 1.
class ControllerTest : public testing::Test, Network, MapStore {
 protected:
  void SetUp() override { boot(0); }

  void boot(std::size_t rank, const Timing& timing = kTiming) {
    controller =
        make_controller({.timing = timing, .founding_servers = 3, .rank = rank}, *this, *this);
    controller->on_stored(stored, now);
    run(kSecond);
  }

  void heartbeat(ServerId id, const ServerEntry& entry, Epoch epoch) {
    controller->on_message(id + 1, Lane::kDemand,
                           Heartbeat{id, entry, 0, epoch == 0 ? 0U : 1U, epoch, 0, filled[id]},
                           now);
  }

  void say_that_it_goes_on(ServerId id) {
    Heartbeat word{id, servers[id], 0, 1, stored->epoch};
    word.goes_on = true;
    controller->on_message(id + 1, Lane::kDemand, word, now);
  }

  void run(Nanos duration_ns) {
    for (const Nanos end = now + duration_ns; now < end; now += kMillisecond) {
      for (ServerId id = 0; id < 3 && now % kTiming.heartbeat_ns == 0; ++id) {
        if (!silent.contains(id)) heartbeat(id, servers[id], sent[id + 1]);
      }
      for (const LinkId link : std::exchange(pinged_, {}))
        controller->on_message(link, Lane::kDemand, Ping{.is_answer = true}, now);
      if (now >= controller->next_due(Lane::kDemand)) controller->advance(Lane::kDemand, now);
      controller->on_stored(stored, now);
    }
  }

  Nanos now = 0;
  MapPtr stored;
  std::vector<ServerEntry> servers = entries(3);
  std::set<ServerId> silent;
  std::map<ServerId, std::vector<ShardEpoch>> filled;
  std::map<LinkId, Epoch> sent;
  std::map<LinkId, HealthCheck> checks;  // The last on each.
  std::unique_ptr<Controller> controller;

 private:
  void propose(MapPtr next) override {
    if (next->epoch == (stored ? stored->epoch : 0) + 1) stored = next;
  }
  void send(LinkId link, Lane /*lane*/, const Message& message) override {
    if (const auto* whole = std::get_if<MapUpdate>(&message)) {
      sent[link] = std::max(sent[link], whole->map->epoch);
    } else if (const auto* delta = std::get_if<MapDelta>(&message)) {
      sent[link] = std::max(sent[link], delta->epoch);
    } else if (std::holds_alternative<Ping>(message)) {
      pinged_.insert(link);
    } else if (const auto* check = std::get_if<HealthCheck>(&message)) {
      checks[link] = *check;
    }
  }
  LinkId connect(const std::string& /*address*/) override { return kNoLink; }
  void close(LinkId /*link*/) override {}
  WireLoad wire(Nanos /*now*/) override { return {}; }

  std::set<LinkId> pinged_;
};

TEST_F(ControllerTest, ASilentServerIsSuspectedInTimeAndEveryoneIsTold) {
  controller->on_message(9, Lane::kDemand, MapQuery{0, 4}, now);
  EXPECT_EQ(sent[9], 1);
  silent = {1};
  run(kTiming.suspect_ns - 2 * kTiming.heartbeat_ns);
  EXPECT_EQ(stored->epoch, 1);
  run(3 * kTiming.heartbeat_ns);
  EXPECT_FALSE(stored->servers[1].up);
  EXPECT_EQ(sent[9], 2);
  silent = {};
  run(2 * kTiming.heartbeat_ns);
  EXPECT_TRUE(stored->servers[1].up);
}

TEST_F(ControllerTest, AServerHasCrashedIfItHangsUpWithNoWordOfASave) {
  silent = {2};
  say_that_it_goes_on(2);
  run(2 * kTiming.suspect_ns);
  for (const ServerId id : {0, 1}) say_that_it_goes_on(id);
  heartbeat(1, servers[1], stored->epoch);
  for (const LinkId link : {1, 2, 3}) controller->on_closed(link, now);
  EXPECT_TRUE(controller->report(0).has_crashed);
  EXPECT_FALSE(controller->report(1).has_crashed);
  EXPECT_FALSE(controller->report(2).has_crashed) << "it may have been cut off";
  run(kTiming.heartbeat_ns);
  EXPECT_FALSE(controller->report(0).has_crashed);
}

// The server then waits before it hangs up: see last_word_test.cpp.
TEST_F(ControllerTest, AServerThatWaitsBeforeItHangsUpHasNotCrashed) {
  silent = {0};
  say_that_it_goes_on(0);
  run(last_word_wait_ns(kTiming));
  controller->on_closed(1, now);
  EXPECT_FALSE(controller->report(0).has_crashed);
}

TEST_F(ControllerTest, AServerThatWaitsAndHangsUpBeforeItIsSuspectedHasNotCrashed) {
  constexpr Timing kPatient{.suspect_ns = 10 * kSecond};
  boot(0, kPatient);
  silent = {0, 1};
  for (const ServerId id : {0, 1}) say_that_it_goes_on(id);
  run(last_word_wait_ns(kPatient) / 2);
  controller->on_closed(2, now);
  EXPECT_TRUE(controller->report(1).has_crashed) << "it did not wait";
  run(last_word_wait_ns(kPatient) / 2);
  ASSERT_TRUE(controller->report(0).heard);
  controller->on_closed(1, now);
  EXPECT_FALSE(controller->report(0).has_crashed);
}

TEST_F(ControllerTest, AServerThatHangsUpBeforeItIsAdmittedHasNotCrashed) {
  Heartbeat word{0, servers[0], servers[0].incarnation, 1, stored->epoch};
  ++word.entry.incarnation;
  word.goes_on = true;
  controller->on_message(1, Lane::kDemand, word, now);
  controller->on_closed(1, now);
  EXPECT_FALSE(controller->report(0).has_crashed);
}

TEST_F(ControllerTest, AClosedLinkIsActedOnAtOnce) {
  silent = {1};
  controller->on_closed(2, now);
  run(4 * kTiming.retry_ns);
  EXPECT_FALSE(stored->servers[1].up);
}

TEST_F(ControllerTest, ItsOwnPauseCountsAgainstNobody) {
  now += 10 * kSecond;
  silent = {0};
  controller->on_closed(1, now);
  run(2 * kTiming.heartbeat_ns);
  silent = {};
  run(kSecond);
  EXPECT_EQ(stored->epoch, 1);
}

// Its heartbeats have waited through the pause.
TEST_F(ControllerTest, AfterItsOwnPauseOnlyAnAnswerShowsThatAServerLives) {
  const Nanos woke_at = now += 10 * kSecond;
  for (const ServerId id : {0, 1, 2}) heartbeat(id, servers[id], stored->epoch);
  ASSERT_EQ(controller->woke_at(now), woke_at);
  EXPECT_FALSE(controller->confirm_lives(woke_at, now));
  for (const LinkId link : {2, 3}) controller->on_message(link, Lane::kDemand, checks[link], now);
  EXPECT_FALSE(controller->confirm_lives(woke_at, now));
  controller->on_closed(1, now);
  EXPECT_TRUE(controller->confirm_lives(woke_at, now));
  EXPECT_LT(controller->report(0).alive_at, woke_at);
  EXPECT_GE(controller->report(1).alive_at, woke_at);
}

TEST_F(ControllerTest, ItDoubtsItselfWhenMostServersFallSilentButNotForEver) {
  silent = {0, 1};
  run(kSecond);
  EXPECT_EQ(stored->epoch, 1);
  run(3 * kSecond);
  EXPECT_FALSE(stored->servers[0].up);
}

TEST_F(ControllerTest, BeingCutOffFromEveryServerAndHealingByDegreesDeposesNone) {
  for (const Nanos cut_ns : {kSecond, 20 * kSecond}) {
    silent = {0, 1, 2};
    run(cut_ns);
    for (const ServerId id : {0, 1, 2}) {
      silent.erase(id);
      run(700 * kMillisecond);
    }
    EXPECT_EQ(stored->epoch, 1);
  }
  silent = {2};
  run(4 * kSecond);
  EXPECT_FALSE(stored->servers[2].up);
}

TEST_F(ControllerTest, ALateHeartbeatOfADeadIncarnationChangesNothing) {
  const ServerEntry dead = servers[0];
  servers[0].incarnation = 555;
  run(kSecond);
  ASSERT_EQ(stored->servers[0].incarnation, 555);
  const Epoch before = stored->epoch;
  heartbeat(0, dead, 1);
  run(kSecond);
  EXPECT_EQ(stored->epoch, before);
}

TEST_F(ControllerTest, AProcessElsewhereTakesAnIdOnlyOnceItsHolderIsSilent) {
  const auto run_with_stray = [&] {
    for (int beat = 0; beat < 20; ++beat) {
      controller->on_message(
          9, Lane::kDemand,
          Heartbeat{.entry = {.incarnation = 555, .address = "elsewhere"}, .map_epoch = sent[9]},
          now);
      run(kTiming.heartbeat_ns);
    }
  };
  run(kMillisecond);  // So that the stray's heartbeats come last.
  run_with_stray();
  EXPECT_EQ(stored->epoch, 1);
  silent = {0};
  run_with_stray();
  EXPECT_EQ(stored->servers[0].incarnation, 555);
}

TEST_F(ControllerTest, ItDoesNotFightAControllerThatHearsMore) {
  silent = {1};
  run(kSecond);
  stored = std::make_shared<ClusterMap>(repair(*stored, {.up = {{1, true}}}));
  run(2 * kSecond);
  EXPECT_TRUE(stored->servers[1].up);
}

TEST_F(ControllerTest, ItYieldsEverLongerToAControllerThatHearsNoComplaint) {
  int flips = 0;
  for (int second = 0; second < 60; ++second) {
    controller->on_message(9, Lane::kDemand, Complaint{.unreachable = {1}}, now);
    run(kSecond);
    if (stored->servers[1].up) continue;
    ++flips;
    stored = std::make_shared<ClusterMap>(repair(*stored, {.up = {{1, true}}}));
    controller->on_stored(stored, now);
  }
  EXPECT_GE(flips, 2);
  EXPECT_LE(flips, 6);
}

TEST_F(ControllerTest, AComplaintThatIsNotRepeatedLapses) {
  controller->on_message(9, Lane::kDemand, Complaint{.unreachable = {1, 999, kNoServer}}, now);
  run(kSecond);
  EXPECT_FALSE(stored->servers[1].up);
  run(kSecond);
  EXPECT_TRUE(stored->servers[1].up);
}

TEST_F(ControllerTest, AnotherClustersAgentGetsNoServerSuspected) {
  controller->on_message(9, Lane::kDemand, Complaint{.unreachable = {1}, .cluster_id = 7}, now);
  run(kSecond);
  EXPECT_TRUE(stored->servers[1].up);
}

TEST_F(ControllerTest, TheMapKeepsALongerLeaseUntilItHasRunOut) {
  const auto restart_with = [&](Nanos lease_ns) {
    for (ServerEntry& server : servers) {
      server.incarnation += 10;
      server.lease_ns = lease_ns;
    }
    run(kSecond);
  };
  restart_with(20 * kSecond);
  restart_with(kSecond);
  run(18 * kSecond);
  EXPECT_EQ(stored->longest_lease_ns, 20 * kSecond);
  run(2 * kSecond);
  EXPECT_EQ(stored->longest_lease_ns, kSecond);
}

TEST_F(ControllerTest, ALaterRankWaitsItsTurnHoweverOftenRegionsAreDeleted) {
  boot(2);
  silent = {1};
  controller->on_closed(2, now);
  for (int step = 0; step < 20; ++step) {
    EXPECT_TRUE(step > 8 || stored->servers[1].up);
    auto next = std::make_shared<ClusterMap>(*stored);
    ++next->epoch;
    stored = next;
    controller->on_stored(stored, now);
    run(20 * kMillisecond);
  }
  EXPECT_FALSE(stored->servers[1].up);
}

class LargeClustersRebuild : public ControllerTest {
 protected:
  void SetUp() override {
    boot(0);
    for (NodeId node = 0; node < 400; ++node)
      controller->on_message(100 + node, Lane::kDemand, MapQuery{0, node}, now);
    silent = {1};
    controller->on_closed(2, now);
    run(kTiming.heartbeat_ns);
    for (ShardId id = 0; id < static_cast<ShardId>(stored->shards.size()); ++id) {
      if (stored->shards[id].filling) filling.push_back(id);
    }
  }
  void finish(ShardId id) {
    filled[stored->shards[id].backup].push_back({id, stored->shards[id].epoch});
  }

  std::vector<ShardId> filling;
};

TEST_F(LargeClustersRebuild, SharesMapsBetweenFillsAndEndsAtOnce) {
  run(kTiming.absence_ns + kSecond);
  const Epoch before = stored->epoch;
  for (const ShardId id : filling) {
    finish(id);
    run(20 * kMillisecond);
  }
  run(kTiming.heartbeat_ns + kTiming.retry_ns);
  EXPECT_EQ(std::ranges::count(stored->shards, true, &ShardConfig::filling), 0);
  EXPECT_LE(stored->epoch - before, 7);
}

TEST_F(LargeClustersRebuild, LosesNoShardWhoseFillAwaitsAMap) {
  run(kTiming.absence_ns + kSecond);
  finish(filling[0]);
  run(2 * kTiming.heartbeat_ns);
  const ShardId id = filling[1];
  const ShardConfig shard = stored->shards[id];
  finish(id);
  run(2 * kTiming.heartbeat_ns);
  ASSERT_TRUE(stored->shards[id].filling);
  silent.insert(shard.backup);
  controller->on_closed(shard.backup + 1, now);
  servers[shard.primary].incarnation = 555;
  servers[1].incarnation = 556;
  silent.erase(1);
  run(4 * kTiming.heartbeat_ns);
  EXPECT_EQ(stored->shards[id].primary, shard.backup);
  EXPECT_EQ(stored->shards[id].reset_epoch, 0);
}

TEST_F(ControllerTest, AnEmptyOrOlderStoreIsNotBuiltOn) {
  const MapPtr first = stored;
  silent = {1};
  run(kSecond);
  stored = first;
  boot(0);
  run(5 * kSecond);
  EXPECT_EQ(stored, first);
  stored = nullptr;
  silent = {};
  boot(0);
  EXPECT_EQ(stored, nullptr);
  EXPECT_TRUE(controller->store_is_wiped());
}

}  // namespace
}  // namespace ff
