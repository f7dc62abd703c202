// Servers that answer, but late: which of them lose their work, and when they get it back.
#include <gtest/gtest.h>

#include "known_issue.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

TEST(SlowServer, ThatRunsASixthOfTheTimeLosesItsShards) {
  constexpr ServerId kSlow = 3;
  constexpr std::uint32_t kBlocks = 16 * kExtentBlocks;
  ScriptedCluster cluster({.servers = 4, .nodes = 1});
  const auto shards_led = [&] {
    return std::ranges::count(cluster.map().shards, kSlow, &ShardConfig::primary);
  };
  ASSERT_GT(shards_led(), 0);

  ScriptedJob job(cluster, 0, ScriptedJob::shared_region(cluster, kBlocks));
  std::vector<std::uint32_t> blocks;
  for (std::uint32_t block = 0; block < kBlocks; block += kExtentBlocks) blocks.push_back(block);
  Host& host = cluster.servers[kSlow].host();
  for (std::uint64_t stall = 0; stall < 100; ++stall) {
    host.set_paused(true);
    const ScriptedJob::Ticket write = job.start_write(blocks, {stall});
    cluster.wait(200 * kMillisecond);
    host.set_paused(false);
    cluster.wait(40 * kMillisecond);
    ASSERT_EQ(job.await(write).status, FF_OK);
  }
  EXPECT_EQ(shards_led(), 0);
}

constexpr ServerId kVictim = 3;
constexpr std::uint32_t kExtents = 96;
constexpr double kThrottledGbps = 0.004;

enum class Load : std::uint8_t { kReads, kSealedReads, kWrites, kBoth };
enum class Ailment : std::uint8_t { kStalls, kThrottle };

// Each node has a job, which makes one batch after another.
class Site {
 public:
  explicit Site(Load load, const ClusterOptions& options = {.servers = 6})
      : cluster(options),
        load_(load),
        region_(ScriptedJob::shared_region(cluster, std::uint64_t{kExtents} * kExtentBlocks)) {
    for (std::uint32_t index = 0; index < kExtents; ++index)
      blocks.push_back(index * kExtentBlocks);
    ScriptedJob& loader = jobs_.emplace_back(cluster, 0, region_);
    EXPECT_EQ(loader.await(loader.start_write(blocks, {kValue})).status, FF_OK);
    loader.attachment().agent().close(loader.attachment().job(), region_.id, cluster.world.now());
    if (load == Load::kSealedReads) {
      region_.kind = RegionKind::kSealed;
      region_.writable = false;
      region_.sealed_epoch = cluster.map().epoch;
    }
    for (std::size_t node = 0; node < options.nodes; ++node) {
      batches_.push_back({&jobs_.emplace_back(cluster, node, region_)});
    }
  }

  void afflict(Ailment ailment) {
    Host& host = cluster.servers[kVictim].host();
    ailment == Ailment::kStalls ? stalling.push_back(&host) : host.throttle(kThrottledGbps);
  }
  void cure() {
    for (Host* host : std::exchange(stalling, {})) host->set_paused(false);
    cluster.servers[kVictim].host().throttle(cluster.options.link.gbps);
  }
  void use_only_the_victims_blocks() {
    const auto& shards = cluster.map().shards;
    std::erase_if(blocks, [&](std::uint32_t block) {
      return shards[region_.shard_of(block, shards.size())].primary != kVictim;
    });
  }

  // Returns how many batches ended.
  int run(Nanos duration_ns) {
    int ended = 0;
    for (const Nanos end = cluster.world.now() + duration_ns; cluster.world.now() < end;) {
      for (Host* host : stalling) {
        const Nanos own_time = cluster.world.now() + 70 * kMillisecond * host->id();
        host->set_paused(own_time % (240 * kMillisecond) >= 40 * kMillisecond);
      }
      for (std::size_t node = 0; node < batches_.size(); ++node) {
        if (cluster.nodes[node].host().is_running() && renew(batches_[node], node)) ++ended;
      }
      cluster.wait(5 * kMillisecond);
      was_any_marked |= std::ranges::any_of(cluster.map().servers, &ServerEntry::slow);
    }
    return ended;
  }

  [[nodiscard]] bool is_marked() const { return cluster.map().servers[kVictim].slow; }
  [[nodiscard]] std::ptrdiff_t victims_copies() const {
    return std::ranges::count_if(cluster.map().shards, [](const ShardConfig& shard) {
      return shard.primary == kVictim || shard.backup == kVictim;
    });
  }

  ScriptedCluster cluster;
  std::vector<std::uint32_t> blocks;
  std::vector<Host*> stalling;  // They run a sixth of the time.
  bool was_any_marked = false;

 private:
  static constexpr std::uint64_t kValue = 7;
  static constexpr std::size_t kBatchBlocks = 24;
  struct Batch {
    ScriptedJob* job = nullptr;
    std::vector<ScriptedJob::Ticket> tickets;
  };

  // With both kinds of load, node 0 writes what the others read.
  bool renew(Batch& batch, std::size_t node) {
    ScriptedJob& job = *batch.job;
    const bool writes = load_ == Load::kWrites || (load_ == Load::kBoth && node == 0);
    if (!std::ranges::all_of(batch.tickets, std::bind_front(&ScriptedJob::is_done, &job)))
      return false;
    for (const ScriptedJob::Ticket ticket : std::exchange(batch.tickets, {})) {
      const ScriptedJob::Answer answer = job.await(ticket);
      EXPECT_TRUE(answer.status == FF_OK && (writes || answer.row[0] == kValue)) << answer.status;
    }
    std::vector<std::uint32_t> some;
    std::ranges::sample(blocks, std::back_inserter(some), kBatchBlocks, random_);
    if (writes) batch.tickets.push_back(job.start_write(std::exchange(some, {}), {kValue}));
    for (const std::uint32_t block : some) batch.tickets.push_back(job.start_read(block));
    return true;
  }

  Load load_;
  RegionInfo region_;
  Random random_{1};
  std::deque<ScriptedJob> jobs_;
  std::vector<Batch> batches_;
};

void expect_relief(Ailment ailment) {
  for (const Load load : {Load::kReads, Load::kSealedReads, Load::kWrites, Load::kBoth}) {
    SCOPED_TRACE(testing::Message() << "load " << static_cast<int>(load));
    Site site(load);
    const int before = site.run(kSecond);
    site.afflict(ailment);
    EXPECT_LT(site.run(kSecond), before);
    site.run(4 * kSecond);
    EXPECT_TRUE(site.is_marked());
    EXPECT_EQ(std::ranges::count(site.cluster.map().servers, true, &ServerEntry::slow), 1);
    EXPECT_EQ(site.victims_copies(), 0);
    EXPECT_GE(site.run(kSecond), before * 8 / 10);
  }
}

TEST(SlowServer, ThatStallsIsRelievedOfEachKindOfWork) { expect_relief(Ailment::kStalls); }

TEST(SlowServer, OnAThrottledLinkIsRelievedOfEachKindOfWork) { expect_relief(Ailment::kThrottle); }

TEST(SlowServer, GetsWorkBackOnlyOnceItIsSound) {
  for (const Ailment ailment : {Ailment::kStalls, Ailment::kThrottle}) {
    Site site(Load::kReads, {.servers = 6, .nodes = 1, .controllers = 2});
    site.afflict(ailment);
    site.run(5 * kSecond);
    site.blocks.clear();
    site.run(kSecond);
    const Epoch relieved = site.cluster.map().epoch;
    site.run(30 * kSecond);
    EXPECT_EQ(site.cluster.map().epoch, relieved);
    site.cure();
    site.run(5 * kSecond);
    EXPECT_EQ(site.victims_copies(), 0);
    site.run(10 * kSecond);
    EXPECT_FALSE(site.is_marked());
    EXPECT_GT(site.victims_copies(), 80);
  }
}

TEST(SlowServer, ThatRelapsesWaitsLonger) {
  Site site(Load::kReads, {.servers = 6, .nodes = 1});
  site.blocks.clear();  // The renewals of leases show stalls too.
  for (const bool has_relapsed : {false, true}) {
    site.afflict(Ailment::kStalls);
    site.run(5 * kSecond);
    ASSERT_TRUE(site.is_marked());
    site.cure();
    site.run(15 * kSecond);
    EXPECT_EQ(site.is_marked(), has_relapsed);
  }
  site.run(15 * kSecond);
  EXPECT_FALSE(site.is_marked());
}

TEST(SlowServer, IsFoundThoughItHasAllTheWork) {
  Site site(Load::kReads);
  site.use_only_the_victims_blocks();
  site.run(2 * kSecond);
  site.afflict(Ailment::kThrottle);
  site.run(5 * kSecond);
  EXPECT_TRUE(site.is_marked());
}

TEST(SlowServer, IsFoundThoughItsQueueGetsItMarkedDown) {
  Site site(Load::kReads, {.servers = 6, .nodes = 8});
  bool was_down = false;
  site.cluster.on_map = [&](const ClusterMap* /*old*/, const ClusterMap& next, Nanos /*now*/) {
    was_down |= !next.servers[kVictim].up;
  };
  site.run(kSecond);
  site.cluster.servers[kVictim].host().throttle(kThrottledGbps / 4);
  site.run(5 * kSecond);
  EXPECT_TRUE(was_down);
  EXPECT_TRUE(site.is_marked());
}

// Writes are not timed, and the renewals come at an even pace.
TEST(SlowServer, ThatStallsInStepWithALoneWritersRenewalsIsFound) {
  constexpr int kPhases = 5;
  int found = 0;
  for (int phase = 0; phase < kPhases; ++phase) {
    Site site(Load::kWrites, {.servers = 6, .nodes = 1});
    for (int step = 0; step < 40 * kPhases; ++step) {
      site.cluster.servers[kVictim].host().set_paused(step % kPhases != phase);
      site.run(Timing{}.lease_ns / 4 / kPhases);
    }
    found += site.is_marked() ? 1 : 0;
  }
  expect_known_issue([&] { EXPECT_EQ(found, kPhases); });
}

TEST(SlowServer, IsNotOneWithShortAbsences) {
  Site site(Load::kReads, {.servers = 6, .nodes = 1});
  for (int absence = 0; absence < 8; ++absence) {
    for (const bool is_paused : {true, false}) {
      site.cluster.servers[kVictim].host().set_paused(is_paused);
      site.run((is_paused ? 600 : 1100) * kMillisecond);
    }
  }
  EXPECT_FALSE(site.was_any_marked);
}

// Every link is narrower than the servers know, and only one is asked for more than it carries.
TEST(SlowServer, IsNotOneThatIsOnlyBusy) {
  Site site(Load::kReads, {.servers = 6, .nodes = 4});
  site.use_only_the_victims_blocks();
  for (const ServerHost& server : site.cluster.servers) server.host().throttle(5 * kThrottledGbps);
  site.run(10 * kSecond);
  EXPECT_GT(site.cluster.control.report(kVictim).latency.late_ns, 20 * kSecond);
  EXPECT_FALSE(site.was_any_marked);
}

// The node is slow to give up a block, so the others' reads of it wait at its primary.
TEST(SlowServer, IsNotOneThatWaitsForASlowNode) {
  Site site(Load::kBoth, {.servers = 6, .nodes = 6});
  site.use_only_the_victims_blocks();
  site.run(2 * kSecond);
  site.stalling = {&site.cluster.nodes[1].host()};
  site.run(10 * kSecond);
  EXPECT_FALSE(site.was_any_marked);
}

TEST(SlowServer, IsNotTheOneThatASlowNodeReads) {
  Site site(Load::kReads, {.world = {.delay_ns = 6 * kMillisecond}, .servers = 6, .nodes = 1});
  site.use_only_the_victims_blocks();
  site.run(2 * kSecond);
  site.stalling = {&site.cluster.nodes[0].host()};
  site.run(10 * kSecond);
  EXPECT_FALSE(site.was_any_marked);
}

TEST(SlowServer, IsNotOneThatOneNodeOfThreeReachesBadly) {
  Site site(Load::kReads, {.servers = 6, .nodes = 3});
  for (int stall = 0; stall < 20; ++stall) {
    for (const bool is_cut : {true, false}) {
      set_cut(site.cluster.nodes[0].host(), site.cluster.servers[kVictim].host(), is_cut);
      site.run((is_cut ? 200 : 40) * kMillisecond);
    }
  }
  EXPECT_FALSE(site.was_any_marked);
}

TEST(SlowServer, IsNoneOfAClusterThatIsSlowThroughout) {
  Site site(Load::kBoth);
  for (const ServerHost& server : site.cluster.servers) site.stalling.push_back(&server.host());
  site.run(20 * kSecond);
  EXPECT_FALSE(site.was_any_marked);
}

}  // namespace
}  // namespace ff::sim
