// Snapshots beside writers, under the fault simulator's faults.
#include <gtest/gtest.h>

#include "sim/faults/faults.h"
#include "sim/scripted_cluster.h"
#include "sim/scripted_job.h"
#include "sim/snapshot_programs.h"

namespace ff::sim {
namespace {

class Studio {
 public:
  explicit Studio(const ClusterOptions& options, Nanos think_ns = kMillisecond)
      : stage(options, nullptr), random_(options.world.seed) {
    stage.habits = {.keys = 4, .stride = kExtentBlocks, .think_ns = think_ns};
    stage.regions.push_back(stage.create_region(RegionKind::kShared));  // For faults to replace.
    for (RegionInfo& source : sources) source = stage.create_region(RegionKind::kShared);
  }

  // Each rank has about one in `odds` of the blocks that the earlier ones have left.
  void add_team(const std::vector<std::size_t>& nodes, std::uint64_t odds, Nanos longest_stop_ns) {
    Team& team = teams.emplace_back(Team{teams.size(), nodes.size()});
    std::vector<BlockKey> left;
    left.reserve(std::size_t{2} * stage.habits.keys);
    for (std::uint32_t index = 0; index < 2 * stage.habits.keys; ++index) {
      left.push_back(stage.key(sources[index % 2], index / 2));
    }
    for (const std::size_t node : nodes) {
      Rank& rank = ranks.emplace_back(stage, stage.cluster.nodes[node], sources, random_());
      rank.team = &team;
      rank.longest_stop_ns = longest_stop_ns;
      for (auto count = std::max<std::size_t>(left.size() / odds, 1); count > 0; --count) {
        std::swap(left[random_.below(left.size())], left.back());
        rank.blocks.push_back(team.blocks.emplace_back(left.back()));
        left.pop_back();
      }
    }
  }
  Photographer& add_photographer(std::size_t node) {
    return photographers.emplace_back(stage, stage.cluster.nodes[node], sources, random_());
  }
  void wait(Nanos duration_ns) {
    stage.cluster.world.run_until(stage.cluster.world.now() + duration_ns);
  }
  bool await_picture(const Photographer& photographer, Nanos limit_ns = 60 * kSecond) {
    const std::size_t before = photographer.pictures.size();
    return stage.cluster.run_until([&] { return photographer.pictures.size() > before; },
                                   10 * kMillisecond, limit_ns);
  }

  // Empty if every picture keeps every promise.
  [[nodiscard]] std::string flaw() const {
    for (const Photographer& photographer : photographers) {
      for (const Picture& picture : photographer.pictures) {
        if (std::string found = flaw_of(picture); !found.empty()) return found;
      }
    }
    return {};
  }

  Stage stage;
  std::array<RegionInfo, 2> sources;
  std::deque<Team> teams;
  std::deque<Rank> ranks;
  std::deque<Photographer> photographers;

 private:
  static std::ranges::minmax_result<std::uint32_t> steps_in(const Picture& picture,
                                                            const Team& team) {
    std::vector<std::uint32_t> numbers;
    numbers.reserve(team.blocks.size());
    for (const BlockKey key : team.blocks) numbers.push_back(picture.blocks.at(key)[team.word]);
    return std::ranges::minmax(numbers);
  }

  [[nodiscard]] std::string flaw_of(const Picture& picture) const {
    Nanos moment = picture.began_at;  // At the earliest.
    for (const Team& team : teams) {
      const std::uint32_t last = steps_in(picture, team).max;
      if (last != 0) moment = std::max(moment, team.steps.at(last).began_at);
    }
    for (const Team& team : teams) {
      const auto [whole, last] = steps_in(picture, team);
      for (auto each = team.steps.upper_bound(whole); each != team.steps.end(); ++each) {
        const auto& [number, step] = *each;
        if (!team.has_succeeded(step)) continue;
        if (number <= last) return fmt::format("step {} of team {} is divided", number, team.word);
        if (step.ended_at >= moment) break;
        return fmt::format("step {} of team {} is missing", number, team.word);
      }
    }
    return {};
  }

  Random random_;
};

void run_snapshot_trial(std::uint64_t seed, Marks& marks) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  Random random(seed);
  const ClusterOptions options = draw_cluster(random);
  Studio studio(options, one_of<Nanos>(random, {10, 100}) * kMillisecond);
  for (int team = 0; team < 3; ++team) {
    std::vector<std::size_t> nodes(random.between(1, 2));
    for (std::size_t& node : nodes) node = random.below(options.nodes);
    const auto odds = one_of<std::uint64_t>(random, {2, 8});
    studio.add_team(nodes, odds, one_of<Nanos>(random, {1, 50, 5000}) * kMillisecond);
  }
  const Photographer& photographer = studio.add_photographer(0);
  if (one_in(random, 2)) studio.add_photographer(random.below(options.nodes));
  Faults faults(studio.stage, random());
  faults.run_for(4 * kSecond);
  marks["pictures among faults"] += photographer.pictures.size();
  faults.repair_all();
  EXPECT_TRUE(studio.await_picture(photographer));
  EXPECT_EQ(studio.flaw(), "");
  for (const auto& [name, times] : studio.stage.marks) marks[name] += times;
}

// Takes every fifth seed, since a sanitizer makes all of them too long for one test.
void run_fifth(std::uint64_t first) {
  const char* more = std::getenv("SNAPSHOT_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  const std::uint64_t seeds = more != nullptr ? std::stoull(more) : 100;
  Marks marks;
  for (std::uint64_t seed = first; seed <= seeds && !testing::Test::HasFailure(); seed += 5) {
    run_snapshot_trial(seed, marks);
  }
  for (const char* name : {"pictures among faults", "marks failed", "copies failed"}) {
    EXPECT_GT(marks[name], 0) << name;
  }
}

TEST(Snapshots, ShowOneMomentUnderRandomFaults1) { run_fifth(1); }
TEST(Snapshots, ShowOneMomentUnderRandomFaults2) { run_fifth(2); }
TEST(Snapshots, ShowOneMomentUnderRandomFaults3) { run_fifth(3); }
TEST(Snapshots, ShowOneMomentUnderRandomFaults4) { run_fifth(4); }
TEST(Snapshots, ShowOneMomentUnderRandomFaults5) { run_fifth(5); }

// A step that is half done at one turn can end while the next is on its way to one of the servers.
TEST(Snapshots, ShowOneMomentThoughLinksKeepStalling) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Studio studio({.world = {.seed = seed, .delay_ns = 100 * kMicrosecond},
                   .servers = 6,
                   .nodes = 2,
                   .shards = 8},
                  30 * kMillisecond);
    studio.add_team({0}, 4, kMillisecond);
    const Photographer& photographer = studio.add_photographer(1);
    Cluster& cluster = studio.stage.cluster;
    Random random(seed);
    const auto any_link = [&] {
      Host* node = &cluster.nodes[random.below(2)].host();
      return std::pair(node, cluster.servers[random.below(cluster.servers.size())].host().id());
    };
    // Each stall overlaps the one before it and the one after it.
    auto last = any_link();
    last.first->stall(last.second, Lane::kDemand);
    for (int stall = 0; stall < 600; ++stall) {
      const auto next = any_link();
      if (next == last) continue;
      next.first->stall(next.second, Lane::kDemand);
      studio.wait(random.between(0, 30) * kMillisecond);
      last.first->release(last.second, Lane::kDemand);
      studio.wait(random.between(0, 30) * kMillisecond);
      last = next;
    }
    EXPECT_FALSE(photographer.pictures.empty()) << "seed " << seed;
    EXPECT_EQ(studio.flaw(), "") << "seed " << seed;
  }
}

// In these, one turn without claims would divide a step. Only one seed in hundreds shows that.
TEST(Snapshots, ShowOneMomentWhereOneTurnWouldNot) {
  Marks marks;
  for (const std::uint64_t seed : {250, 288, 394, 876}) run_snapshot_trial(seed, marks);
}

TEST(Snapshots, FailNoWriteAndHoldNoneForLong) {
  Studio studio({.world = {.delay_ns = 200 * kMicrosecond}, .nodes = 3, .shards = 8});
  studio.add_team({0, 1}, 2, 20 * kMillisecond);
  studio.add_team({1}, 1, kSecond);
  studio.add_team({2}, 2, kMillisecond);
  const Photographer& photographer = studio.add_photographer(2);
  studio.wait(5 * kSecond);
  EXPECT_GT(photographer.pictures.size(), 10);
  EXPECT_EQ(studio.flaw(), "");
  for (const Rank& rank : studio.ranks) EXPECT_LT(rank.longest_write_ns, 110 * kMillisecond);
  for (const Team& team : studio.teams) {
    for (const auto& [number, step] : team.steps) EXPECT_FALSE(step.has_failed) << number;
  }
}

TEST(Snapshots, WaitForNoNodeThatHadClosedItsRegionsBeforeItDied) {
  Studio studio({.shards = 8}, 100 * kSecond);
  studio.add_team({0}, 1, kMillisecond);
  ASSERT_TRUE(studio.stage.cluster.run_until([&] { return studio.teams[0].steps[1].ended == 1; },
                                             kMillisecond, kSecond));
  studio.ranks[0].close_sources();
  studio.wait(kMillisecond);
  studio.stage.cluster.nodes[0].stop(false);
  EXPECT_TRUE(studio.await_picture(studio.add_photographer(1), kSecond));
}

// The sources have had one step, and rest until a test adds another team.
class SharedFrames : public testing::Test {
 protected:
  using Copies = std::map<BlockKey, std::vector<std::vector<std::byte>>>;

  SharedFrames() { take_a_step(); }

  void take_a_step() {
    studio_.add_team({0}, 1, kMillisecond);
    EXPECT_TRUE(cluster_.run_until([&] { return studio_.teams.back().steps[1].ended == 1; },
                                   kMillisecond, kSecond));
  }
  void take_a_picture() {
    Photographer& photographer = studio_.add_photographer(1);
    photographer.keeps_copies = true;
    EXPECT_TRUE(studio_.await_picture(photographer));
  }
  // Those that pass their checksums. It lends every block, so it must come last.
  Copies sound_copies() {
    Copies copies;
    for (ServerHost& host : cluster_.servers) {
      for (ShardId shard = 0; shard < kShards; ++shard) {
        host.server()->for_each_block(shard, [&](const BlockCopy& block) {
          auto& found = copies[block.key];
          if (checksum(block.key, block.data) != block.crc) return;
          found.emplace_back(block.data.begin(), block.data.end());
        });
      }
    }
    return copies;
  }
  std::uint64_t total(std::uint64_t ServerCounters::*counter) {
    std::uint64_t sum = 0;
    for (ServerHost& host : cluster_.servers) sum += host.server()->counters().*counter;
    return sum;
  }

  static constexpr ShardId kShards = 8;
  Studio studio_{{.shards = kShards}, 100 * kSecond};
  Cluster& cluster_ = studio_.stage.cluster;
};

TEST_F(SharedFrames, StayAsTheyWereAtBothCopiesWhenTheSourceIsWritten) {
  const std::uint64_t wholes = total(&ServerCounters::whole_blocks_replicated);
  take_a_picture();
  EXPECT_EQ(total(&ServerCounters::whole_blocks_replicated), wholes);
  take_a_step();
  const Copies all = sound_copies();
  for (const auto& [key, copies] : all) {
    EXPECT_EQ(copies.size(), 2);
    if (key.region <= studio_.sources[1].id) continue;
    EXPECT_NE(copies, all.at({key.region - 2, key.block}));
  }
  EXPECT_EQ(total(&ServerCounters::corrupt_blocks), 0);
}

TEST_F(SharedFrames, AreNotTakenFromABackupsDamagedSource) {
  const RegionInfo& source = studio_.sources[0];
  const BlockKey damaged = studio_.stage.key(source, 0);
  const ShardId shard = source.shard_of(damaged.block, kShards);
  flip_a_bit(cluster_.servers[cluster_.map().shards[shard].backup], shard, damaged, 0);
  take_a_picture();
  EXPECT_EQ(sound_copies().at({studio_.sources[1].id + 1, damaged.block}).size(), 2);
}

// The first team's step stays half done, since one of its ranks never comes.
class SnapshotsAndAStoppedStep : public testing::Test {
 protected:
  explicit SnapshotsAndAStoppedStep(std::optional<GrantSeen> grant = {}) {
    studio_.add_team({0}, 2, kMillisecond);
    studio_.ranks[0].grant = grant;
    ++studio_.teams[0].ranks;
    studio_.wait(100 * kMillisecond);
  }

  void replace_every_server() {
    for (ServerHost& server : cluster_.servers) {
      server.stop(true);
      server.start(nullptr);
      studio_.wait(kSecond);
      ASSERT_TRUE(
          cluster_.run_until([&] { return cluster_.is_whole(); }, kMillisecond, 9 * kSecond));
    }
  }

  Studio studio_{{.world = {.delay_ns = kMillisecond}, .shards = 8}, 20 * kMillisecond};
  Cluster& cluster_ = studio_.stage.cluster;
};

TEST_F(SnapshotsAndAStoppedStep, HoldsUpSnapshotsAndNoOtherWriter) {
  studio_.add_team({1}, 2, kMillisecond);
  const Photographer& photographer = studio_.add_photographer(1);
  studio_.wait(50 * kMillisecond);
  studio_.ranks[1].longest_write_ns = 0;
  EXPECT_FALSE(studio_.await_picture(photographer, 10 * kSecond));
  EXPECT_LT(studio_.ranks[1].longest_write_ns, 10 * kMillisecond);
  --studio_.teams[0].ranks;
  EXPECT_TRUE(studio_.await_picture(photographer, kSecond));
  EXPECT_TRUE(studio_.teams[0].has_succeeded(studio_.teams[0].steps[1]));
  EXPECT_EQ(studio_.flaw(), "");
}

TEST_F(SnapshotsAndAStoppedStep, IsKnownAfterEveryServerHasBeenReplaced) {
  studio_.add_team({0}, 2, kMillisecond);
  replace_every_server();
  EXPECT_FALSE(studio_.await_picture(studio_.add_photographer(1), 5 * kSecond));
}

TEST_F(SnapshotsAndAStoppedStep, OfADeadNodeIsNotAwaitedAnewByEachNewCopy) {
  cluster_.nodes[0].stop(false);
  studio_.wait(kSecond);
  replace_every_server();
  EXPECT_TRUE(studio_.await_picture(studio_.add_photographer(1), 500 * kMillisecond));
}

TEST_F(SnapshotsAndAStoppedStep, FailsOnceItsNodeHasBeenCutOffForSoLongThatASnapshotWentAhead) {
  const auto cut_off = [&](bool is_cut) {
    for (ServerHost& server : cluster_.servers) {
      set_cut(server.host(), cluster_.nodes[0].host(), is_cut);
    }
  };
  cut_off(true);
  set_cut(cluster_.control.host(0), cluster_.nodes[0].host(), true);
  const Photographer& photographer = studio_.add_photographer(1);
  EXPECT_FALSE(studio_.await_picture(photographer, Rank::kTimeoutNs));
  EXPECT_TRUE(studio_.await_picture(photographer, 2 * kSecond));
  cut_off(false);
  studio_.wait(kSecond);
  --studio_.teams[0].ranks;
  studio_.wait(kSecond);
  EXPECT_TRUE(studio_.teams[0].steps[1].has_failed);
}

class SnapshotsAndAGrantee : public SnapshotsAndAStoppedStep {
 protected:
  SnapshotsAndAGrantee() : SnapshotsAndAStoppedStep(GrantSeen{0, true}) {}

  bool step_succeeds() {
    Team& team = studio_.teams[0];
    --team.ranks;
    EXPECT_TRUE(
        cluster_.run_until([&] { return team.steps[1].ended == 1; }, kMicrosecond, kSecond));
    return team.has_succeeded(team.steps[1]);
  }

  const Photographer& photographer_ = studio_.add_photographer(1);
};

TEST_F(SnapshotsAndAGrantee, FailNoStepHoweverLongItTakes) {
  EXPECT_FALSE(studio_.await_picture(photographer_, 20 * kSecond));
  EXPECT_TRUE(step_succeeds());
  EXPECT_TRUE(studio_.await_picture(photographer_, kSecond));
  EXPECT_EQ(studio_.flaw(), "");
}

TEST_F(SnapshotsAndAGrantee, WaitForNoStepThatHasLostItsRightWhichThenFails) {
  studio_.ranks[0].lose_right_to_write();
  EXPECT_TRUE(studio_.await_picture(photographer_, 500 * kMillisecond));
  EXPECT_FALSE(step_succeeds());
}

TEST_F(SnapshotsAndAGrantee, ThatStepFailsWithTheNextAgentToo) {
  studio_.ranks[0].lose_right_to_write();
  EXPECT_TRUE(studio_.await_picture(photographer_, 500 * kMillisecond));
  cluster_.nodes[0].stop(true);
  cluster_.nodes[0].start();
  EXPECT_FALSE(step_succeeds());
}

}  // namespace
}  // namespace ff::sim
