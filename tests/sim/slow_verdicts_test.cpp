// Servers that answer late while jobs run: which of them are kept out, and when they come back.
#include <gtest/gtest.h>

#include "known_issue.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

constexpr ServerId kAiling = 3;
constexpr double kSoundGbps = 1;

enum class Load : std::uint8_t { kReads, kSealedReads, kWrites };
enum class Ailment : std::uint8_t { kStalls, kNarrowLink };

// Each node has a job, which makes one batch after another.
class Ward {
 public:
  explicit Ward(Load load, std::size_t controllers = 1, std::size_t nodes = 2)
      : cluster({.servers = 6,
                 .nodes = nodes,
                 .controllers = controllers,
                 .link = {.gbps = kSoundGbps}}),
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
    for (std::size_t node = 0; node < nodes; ++node) {
      batches_.push_back({&jobs_.emplace_back(cluster, node, region_)});
    }
  }

  void afflict(Ailment ailment) {
    Host& host = cluster.servers[kAiling].host();
    ailment == Ailment::kStalls ? stalling.push_back(&host) : host.throttle(kSoundGbps / 100);
  }
  void cure() {
    for (Host* host : std::exchange(stalling, {})) host->set_paused(false);
    cluster.servers[kAiling].host().throttle(kSoundGbps);
  }
  void use_only_the_ailing_ones_blocks() {
    const auto& shards = cluster.map().shards;
    std::erase_if(blocks, [&](std::uint32_t block) {
      return shards[region_.shard_of(block, shards.size())].primary != kAiling;
    });
  }

  // Returns how many batches ended.
  int run(Nanos duration_ns) {
    int ended = 0;
    for (const Nanos end = cluster.world.now() + duration_ns; cluster.world.now() < end;) {
      for (Host* host : stalling) {
        const Nanos own_time = cluster.world.now() + 20 * kMillisecond * host->id();
        host->set_paused(own_time % (75 * kMillisecond) >= running_ns);
      }
      for (Batch& batch : batches_) ended += renew(batch) ? 1 : 0;
      cluster.wait(5 * kMillisecond);
      for (ServerId id = 0; id < static_cast<ServerId>(cluster.servers.size()); ++id) {
        was_any_blamed |= !cluster.map().servers[id].up || cluster.control.report(id).is_slow;
      }
    }
    return ended;
  }

  [[nodiscard]] bool is_out() const { return !cluster.map().servers[kAiling].up; }

  ScriptedCluster cluster;
  std::vector<std::uint32_t> blocks;
  std::vector<Host*> stalling;
  Nanos running_ns = 15 * kMillisecond;  // In every 75 ms, for those that stall.
  bool was_any_blamed = false;

 private:
  static constexpr std::uint32_t kExtents = 96;
  static constexpr std::uint64_t kValue = 7;
  static constexpr std::size_t kBatchBlocks = 24;
  struct Batch {
    ScriptedJob* job = nullptr;
    std::vector<ScriptedJob::Ticket> tickets;
  };

  bool renew(Batch& batch) {
    ScriptedJob& job = *batch.job;
    const bool writes = load_ == Load::kWrites;
    if (!std::ranges::all_of(batch.tickets, std::bind_front(&ScriptedJob::is_done, &job)))
      return false;
    for (const ScriptedJob::Ticket ticket : std::exchange(batch.tickets, {})) {
      const ScriptedJob::Answer answer = job.await(ticket);
      EXPECT_TRUE(answer.status == FF_OK && (writes || answer.row[0] == kValue)) << answer.status;
    }
    std::vector<std::uint32_t> some;
    std::ranges::sample(blocks, std::back_inserter(some), kBatchBlocks, random_);
    if (writes && !some.empty())
      batch.tickets.push_back(job.start_write(std::exchange(some, {}), {kValue}));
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
  for (const Load load : {Load::kReads, Load::kSealedReads, Load::kWrites}) {
    SCOPED_TRACE(testing::Message() << "load " << static_cast<int>(load));
    Ward ward(load);
    const int before = ward.run(kSecond);
    ward.afflict(ailment);
    ward.run(9 * kSecond);
    EXPECT_TRUE(ward.cluster.control.report(kAiling).is_slow);
    EXPECT_TRUE(ward.is_out());
    EXPECT_GE(ward.run(kSecond), before * 8 / 10);
  }
}

TEST(SlowServer, ThatStallsIsRelievedOfEachKindOfWork) { expect_relief(Ailment::kStalls); }

TEST(SlowServer, OnANarrowLinkIsRelievedOfEachKindOfWork) { expect_relief(Ailment::kNarrowLink); }

TEST(SlowServer, ThatStallsForAThirdOfTheTimeIsNamed) {
  Ward ward(Load::kReads);
  ward.running_ns = 50 * kMillisecond;
  ward.afflict(Ailment::kStalls);
  ward.run(10 * kSecond);
  expect_known_issue([&] { EXPECT_TRUE(ward.cluster.control.report(kAiling).is_slow); });
}

TEST(SlowServer, GetsWorkBackOnlyOnceItIsSound) {
  for (const Ailment ailment : {Ailment::kStalls, Ailment::kNarrowLink}) {
    Ward ward(Load::kReads, /*controllers=*/3);
    ward.afflict(ailment);
    ward.run(10 * kSecond);
    ward.blocks.clear();
    const Epoch relieved = ward.cluster.map().epoch;
    ward.run(30 * kSecond);
    EXPECT_EQ(ward.cluster.map().epoch, relieved);
    EXPECT_TRUE(ward.is_out());
    ward.cure();
    ward.run(10 * kSecond);
    EXPECT_FALSE(ward.is_out());
  }
}

TEST(SlowServer, ThatRelapsesWaitsLonger) {
  Ward ward(Load::kReads);
  ward.blocks.clear();
  for (const bool has_relapsed : {false, true}) {
    ward.afflict(Ailment::kStalls);
    ward.run(15 * kSecond);
    ASSERT_TRUE(ward.is_out());
    ward.cure();
    ward.run(7 * kSecond);
    EXPECT_EQ(ward.is_out(), has_relapsed);
  }
  ward.run(5 * kSecond);
  EXPECT_FALSE(ward.is_out());
}

TEST(SlowServer, IsFoundThoughItHasAllTheWork) {
  Ward ward(Load::kReads);
  ward.use_only_the_ailing_ones_blocks();
  ward.run(2 * kSecond);
  ward.afflict(Ailment::kNarrowLink);
  ward.run(10 * kSecond);
  EXPECT_TRUE(ward.is_out());
}

// Every link is narrower than the servers know, and only one is asked for more than it carries.
TEST(SlowServer, IsNotOneThatIsOnlyBusy) {
  Ward ward(Load::kReads, 1, /*nodes=*/6);
  ward.use_only_the_ailing_ones_blocks();
  for (const ServerHost& server : ward.cluster.servers) server.host().throttle(kSoundGbps / 50);
  ward.run(30 * kSecond);
  EXPECT_FALSE(ward.was_any_blamed);
}

TEST(SlowServer, IsNoneOfAClusterThatIsSlowThroughout) {
  Ward ward(Load::kWrites);
  for (const ServerHost& server : ward.cluster.servers) ward.stalling.push_back(&server.host());
  ward.run(30 * kSecond);
  EXPECT_FALSE(ward.was_any_blamed);
}

TEST(SlowServer, IsNoneOfThoseThatASlowControllerExamines) {
  for (const Ailment ailment : {Ailment::kStalls, Ailment::kNarrowLink}) {
    Ward ward(Load::kReads);
    Host& controller = ward.cluster.control.host(0);
    ailment == Ailment::kStalls ? ward.stalling.push_back(&controller)
                                : controller.throttle(kSoundGbps / 100);
    ward.run(20 * kSecond);
    EXPECT_FALSE(ward.was_any_blamed);
  }
}

TEST(SlowServer, IsNotOneThatPausesOnceFarFromItsController) {
  ScriptedCluster cluster({.world = {.delay_ns = 10 * kMillisecond}, .servers = 6});
  cluster.wait(kSecond);
  const Epoch before = cluster.map().epoch;
  for (const bool is_paused : {true, false}) {
    cluster.servers[kAiling].host().set_paused(is_paused);
    cluster.wait(is_paused ? 150 * kMillisecond : 20 * kSecond);
  }
  EXPECT_EQ(cluster.map().epoch, before);
}

TEST(SlowServer, IsNotLookedForWhileHeartbeatsAreOnTime) {
  Ward ward(Load::kReads);
  ward.run(5 * kSecond);
  EXPECT_EQ(ward.cluster.control.host(0).traffic().messages[Message(HealthCheck{}).index()], 0);
}

}  // namespace
}  // namespace ff::sim
