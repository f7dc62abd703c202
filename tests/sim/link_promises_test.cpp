// Shares and demand's precedence, for programs that hint and read as real ones do.
#include <gtest/gtest.h>

#include "known_issue.h"
#include "sim/replay/data.h"

namespace ff::sim {
namespace {

constexpr std::uint32_t kBlocks = 1 << 17;
constexpr Nanos kPatienceNs = 50 * kMillisecond;

// Always has hints waiting, and reads a part of the blocks, each some time after it came.
class Hinter : JobPort {
 public:
  struct Habits {
    std::size_t cache_blocks = 4096;
    double accuracy = 1;
    Nanos lag_ns = 0;
    int contenders = 1;  // How often it reports each read.
    bool reports_waste_as_use = false;
    // After this long with no block it goes on from a later one that has come.
    std::optional<Nanos> patience_ns;
  };

  Hinter(NodeHost& node, TenantId tenant, const RegionInfo& region, const Habits& habits)
      : node_(node),
        habits_(habits),
        job_(node, tenant, habits.cache_blocks, FF_PREFETCH_OFF, *this) {
    job_.open(region);
  }

  void step() {
    if (!node_.host().is_running()) return;
    const Nanos now = node_.host().clock();
    if (habits_.patience_ns && now >= waits_since_ + *habits_.patience_ns) skip_dropped(now);
    for (; is_cached(next_); ++next_, ++arrived) {
      unread_.emplace_back(now, key(next_));
      waits_since_ = now;
    }
    for (; !unread_.empty() && unread_.front().first + habits_.lag_ns <= now; unread_.pop_front()) {
      Access access{.key = unread_.front().second, .outcome = Outcome::kHit};
      if ((owed_ += habits_.accuracy) >= 1) {
        owed_ -= 1;
        for (int contender = 0; contender < habits_.contenders; ++contender)
          job_.observe({&access, 1});
      } else if (habits_.reports_waste_as_use) {
        job_.observe({&access, 1});
      } else {
        job_.agent().pass(job_.job(), {&access.key, 1}, now);
      }
    }
    std::vector<BlockKey> hints;
    while (hinted_ - next_ < habits_.cache_blocks / 8) hints.push_back(key(hinted_++));
    job_.prefetch(hints, PrefetchKind::kHint);
  }

  std::size_t arrived = 0;

 private:
  bool is_cached(std::size_t count) {
    ShortBlock out;
    return job_.copy(key(count), out).has_value();
  }
  void skip_dropped(Nanos now) {
    waits_since_ = now;
    std::size_t later = next_;
    while (later < hinted_ && !is_cached(later)) ++later;
    if (later < hinted_) next_ = later;
  }
  static BlockKey key(std::size_t count) {
    return {1, static_cast<std::uint32_t>(count % kBlocks)};
  }
  void complete(std::uint64_t /*token*/, ff_status /*status*/, Bytes /*data*/) override {}

  NodeHost& node_;
  Habits habits_;
  Attachment job_;
  std::deque<std::pair<Nanos, BlockKey>> unread_;
  std::size_t next_ = 0;
  Nanos waits_since_ = 0;
  std::size_t hinted_ = 0;
  double owed_ = 0;
};

class HintedCluster : public Cluster {
 public:
  HintedCluster(double gbps, Nanos delay_ns, std::size_t server_count = 1)
      : Cluster({.world = {.delay_ns = delay_ns},
                 .servers = server_count,
                 .capacity_blocks = kBlocks,
                 .link = {gbps}}),
        region(load_regions(*this, {{"data", kBlocks, true}}).front()) {}

  Hinter& add(std::size_t node, TenantId tenant, const Hinter::Habits& habits) {
    return hinters_.emplace_back(nodes[node], tenant, region, habits);
  }
  void run_for(Nanos period) {
    for (const Nanos end = world.now() + period; world.now() < end;) {
      for (Hinter& hinter : hinters_) hinter.step();
      world.run_until(world.now() + 100 * kMicrosecond);
    }
  }
  void pause(std::size_t node, Nanos period) {
    nodes[node].host().set_paused(true);
    run_for(period);
    nodes[node].host().set_paused(false);
  }
  // The second's part of what both get in the next second.
  double part_of(const Hinter& first, const Hinter& second) {
    const std::size_t all = first.arrived + second.arrived;
    const std::size_t own = second.arrived;
    run_for(kSecond);
    return static_cast<double>(second.arrived - own) /
           static_cast<double>(first.arrived + second.arrived - all);
  }

  const RegionInfo region;

 private:
  std::deque<Hinter> hinters_;
};

// Each has about as many blocks on the way as waste leaves of its probation.
TEST(HintWindow, DoesNotCapTheShareOfAPromptReader) {
  HintedCluster cluster(2.5, 1000 * kMicrosecond);
  const Hinter& wasteful = cluster.add(0, 1, {.accuracy = 0.25});
  const Hinter& roomy = cluster.add(1, 2, {.cache_blocks = 32768, .accuracy = 0.25});
  cluster.run_for(500 * kMillisecond);
  EXPECT_NEAR(cluster.part_of(roomy, wasteful), 0.5, 0.025);
}

TEST(Newcomer, ThatReadsEachBlockLateGetsItsShareFromTheStart) {
  HintedCluster cluster(0.5, 10 * kMicrosecond);
  const Hinter& old = cluster.add(0, 1, {.cache_blocks = 65536});
  cluster.run_for(300 * kMillisecond);
  const Hinter& late = cluster.add(1, 2, {.cache_blocks = 65536, .lag_ns = 150 * kMillisecond});
  EXPECT_NEAR(cluster.part_of(old, late), 0.5, 0.05);
}

TEST(Newcomer, ThatWastesMostBlocksGetsNoMoreThanItsShareFromTheStart) {
  HintedCluster cluster(0.5, 10 * kMicrosecond);
  const Hinter& old = cluster.add(0, 1, {.cache_blocks = 65536});
  cluster.run_for(300 * kMillisecond);
  const Hinter& flooder = cluster.add(1, 2, {.cache_blocks = 65536, .accuracy = 0.15});
  EXPECT_NEAR(cluster.part_of(old, flooder), 0.15 / 1.15, 0.013);
}

// It is due about 40 blocks a second, and is trusted until its first ones have been judged.
TEST(Newcomer, ThatIsDueFewBlocksGetsNoMoreThanItsShareFromTheStart) {
  constexpr double kLightPart = 0.15 / (0.15 + 8);
  HintedCluster cluster(0.08, 200 * kMicrosecond);
  cluster.control.edit([](ClusterMap& next) { next.weights = {{1, 8}, {2, 1}}; });
  const Hinter& old = cluster.add(0, 1, {.patience_ns = kPatienceNs});
  cluster.run_for(300 * kMillisecond);
  const Hinter& light = cluster.add(1, 2, {.accuracy = 0.15, .patience_ns = kPatienceNs});
  expect_known_issue([&] { EXPECT_NEAR(cluster.part_of(old, light) / kLightPart, 1, 0.1); });
  cluster.run_for(kSecond);
  EXPECT_NEAR(cluster.part_of(old, light) / kLightPart, 1, 0.1);
}

TEST(Liar, GetsNoMoreThanItsWeightHoweverManyUsesItContenders) {
  HintedCluster cluster(0.5, 10 * kMicrosecond);
  const Hinter& honest = cluster.add(0, 1, {});
  const Hinter& liar = cluster.add(1, 2, {.contenders = 10});
  EXPECT_LE(cluster.part_of(honest, liar), 0.51);
}

// It needs a twentieth of its blocks. The daemons see the same whether it lies about the rest, or
// reads them and throws them away. See journal/bugs/tenants-report-their-own-uses.md.
TEST(Liar, GetsOnlyWhatItsTrueUsesEarn) {
  constexpr double kNeeded = 0.05;
  HintedCluster cluster(0.5, 10 * kMicrosecond);
  const Hinter& honest = cluster.add(0, 1, {});
  const Hinter& liar = cluster.add(1, 2, {.accuracy = kNeeded, .reports_waste_as_use = true});
  const double part = cluster.part_of(honest, liar);
  expect_known_issue([&] { EXPECT_LE(part, 1.1 * kNeeded / (1 + kNeeded)); });

  HintedCluster other(0.5, 10 * kMicrosecond);
  const Hinter& first = other.add(0, 1, {});
  const Hinter& reads_all = other.add(1, 2, {});
  EXPECT_EQ(other.part_of(first, reads_all), part);
}

// Judged by what the programs got and meant to use, with nothing from the daemons' counts.
class ProgramsShares : public testing::TestWithParam<Nanos> {};

INSTANTIATE_TEST_SUITE_P(Pause, ProgramsShares,
                         testing::Values(0, 30 * kMillisecond, 60 * kMillisecond));

TEST_P(ProgramsShares, HoldInEverySecondWhileTheHeavyNodePauses) {
  constexpr double kLightPart = 0.15 / (0.15 + 16);
  constexpr std::size_t kStepsASecond = 10;
  HintedCluster cluster(0.5, 20 * kMicrosecond);
  cluster.control.edit([](ClusterMap& next) { next.weights = {{1, 16}, {2, 1}}; });
  const Hinter& heavy = cluster.add(0, 1, {.cache_blocks = 16384, .patience_ns = kPatienceNs});
  const Hinter& light = cluster.add(1, 2, {.accuracy = 0.15, .patience_ns = kPatienceNs});
  cluster.run_for(kSecond);
  std::vector<std::array<double, 2>> totals;
  for (std::size_t step = 0; step < 25; ++step) {
    const Nanos pause_ns = step % 5 == 4 ? GetParam() : 0;
    cluster.pause(0, pause_ns);
    cluster.run_for(kSecond / kStepsASecond - pause_ns);
    totals.push_back(
        {static_cast<double>(light.arrived), static_cast<double>(light.arrived + heavy.arrived)});
    if (step < kStepsASecond) continue;
    const auto [light_before, all_before] = totals[step - kStepsASecond];
    const double all = totals[step][1] - all_before;
    EXPECT_NEAR((totals[step][0] - light_before) / all / kLightPart, 1, 0.1) << step;
    EXPECT_GE(all * kWireBlockBytes * 8 / 0.5e9, 0.8) << step;
  }
}

TEST(Drain, LeavesPrefetchesHalfTheirRate) {
  HintedCluster cluster(0.25, 1500 * kMicrosecond, 4);
  const Hinter& first = cluster.add(0, 1, {.patience_ns = kPatienceNs});
  const Hinter& second = cluster.add(1, 2, {.patience_ns = kPatienceNs});
  const auto arrivals = [&] {
    const std::size_t before = first.arrived + second.arrived;
    cluster.run_for(500 * kMillisecond);
    return first.arrived + second.arrived - before;
  };
  arrivals();
  const std::size_t usual = arrivals();
  cluster.control.edit([](ClusterMap& next) { next.servers[0].draining = true; });
  for (int step = 0; step < 8; ++step) EXPECT_GE(arrivals(), usual / 2) << step;
  EXPECT_FALSE(cluster.is_whole()) << "the shards had stopped moving";
}

class ManyReadsAtOnce : public testing::Test, public JobPort {
 protected:
  void complete(std::uint64_t /*token*/, ff_status status, Bytes /*data*/) override {
    EXPECT_EQ(status, FF_OK);
    ++answers_;
  }
  // How many of these reads are answered while prefetches stand still, and perhaps batches too.
  int answered_of(std::uint32_t reads, Urgency stalled = Urgency::kPrefetch) {
    cluster_.run_for(10 * kMillisecond);
    cluster_.nodes[0].machine()->stall_prefetches();
    if (stalled == Urgency::kBatch) {
      cluster_.nodes[0].host().stall(cluster_.servers[0].host().id(), Lane::kBulk);
    }
    for (std::uint32_t block = 0; block < reads; ++block) reader_.read(block, {1, block}, kSecond);
    cluster_.run_for(10 * kMillisecond);
    return answers_;
  }
  // Reads other blocks than those, 64 at once, at under half of the link's rate.
  void keep_reading(std::uint32_t reads = 640) {
    constexpr std::uint32_t kFirst = 64;
    for (std::uint32_t block = kFirst; block < kFirst + reads; ++block) {
      reader_.read(block, {1, block}, kSecond);
      if (block % 64 == 63) cluster_.run_for(2 * kMillisecond);
    }
    cluster_.run_for(10 * kMillisecond);
    ASSERT_EQ(std::exchange(answers_, 0), reads);
  }
  void prefetch_a_little(Attachment& neighbour) {
    neighbour.open(cluster_.region);
    cluster_.run_for(10 * kMillisecond);
    const std::vector<BlockKey> hints{{1, 0}, {1, 1}};
    neighbour.prefetch(hints, PrefetchKind::kHint);
    cluster_.run_for(kMillisecond);
  }
  void SetUp() override { reader_.open(cluster_.region); }

  HintedCluster cluster_{2.5, 10 * kMicrosecond};
  Attachment reader_{cluster_.nodes[0], 1, 1024, FF_PREFETCH_OFF, *this};
  int answers_ = 0;
};

TEST_F(ManyReadsAtOnce, WaitBehindNoOtherTenantsPrefetches) {
  cluster_.add(0, 2, {});
  EXPECT_EQ(answered_of(64), 64);
}

TEST_F(ManyReadsAtOnce, ThatKeepComingWaitBehindNoOtherTenantsPrefetches) {
  cluster_.add(0, 2, {});
  cluster_.run_for(10 * kMillisecond);
  keep_reading();
  EXPECT_EQ(answered_of(64), 64);
}

TEST_F(ManyReadsAtOnce, FloodNoDemandLaneBesideATrickleOfPrefetches) {
  Attachment neighbour(cluster_.nodes[0], 2, 1024, FF_PREFETCH_OFF, *this);
  prefetch_a_little(neighbour);
  keep_reading();
  EXPECT_EQ(answered_of(64, Urgency::kBatch), 8);
}

TEST_F(ManyReadsAtOnce, AreNotTakenForAFloodWhenTheyFormABacklog) {
  Attachment neighbour(cluster_.nodes[0], 2, 1024, FF_PREFETCH_OFF, *this);
  prefetch_a_little(neighbour);
  keep_reading(384);
  EXPECT_EQ(answered_of(64), 64);
}

TEST_F(ManyReadsAtOnce, LeaveTheDemandLaneToOthersWhileTheBulkLaneIsClear) {
  EXPECT_EQ(answered_of(64, Urgency::kBatch), 8);
}

}  // namespace
}  // namespace ff::sim
