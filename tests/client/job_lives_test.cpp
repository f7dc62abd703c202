// What a job has goes only when its processes are known to have ended.
#include <fcntl.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/wait_until.h"
#include "base/files.h"
#include "client/child.h"
#include "client/cluster_fixture.h"
#include "client/patience.h"

namespace ff {
namespace {

constexpr std::uint64_t kCacheLimit = 4096;

class JobLivesTest : public testing::Test {
 protected:
  JobLivesTest() {
    ClusterConfig config = cluster.config();
    config.reap_after_ns = kMillisecond;  // For the agent's next start.
    write_private_file(cluster.directory() / "cluster.toml", config_text(config));
  }
  fairfetch::Job attach(std::uint64_t cache_blocks = 16, const char* credential = nullptr) {
    return fairfetch::Job({.directory = cluster.directory().c_str(),
                           .credential = credential,
                           .cache_blocks = cache_blocks,
                           .timeout_ms = 30'000});
  }
  static fairfetch::Region scratch(const fairfetch::Job& job) {
    auto region = job.create("", {4 * kBlockBytes, FF_REGION_PRIVATE});
    load(region, 100);
    return region;
  }
  // Returns once a worker of the job has a private region.
  static std::unique_ptr<Child> start_worker(const fairfetch::Job& job) {
    const Signpost created;
    const std::string token = job.token();
    auto worker = std::make_unique<Child>([&] {
      const auto own = scratch(fairfetch::Job::join(token));
      created.reach();
      pause();
    });
    created.await();
    return worker;
  }
  void start_agent() {
    cluster.start(Role::kAgent, 0);
    cluster.wait_ready(Role::kAgent, 0);
  }
  void restart_agent() {
    cluster.stop(Role::kAgent, 0);
    start_agent();
  }
  void lose_roll() {
    for (const char* name : {"agent-0.roll", "agent-0.roll-1"}) {
      ASSERT_TRUE(remove(cluster.directory() / name));
    }
  }
  bool comes_to_regions(int count) {
    return wait_until(kPatience, [&] { return cluster.status().at("regions") <= count; });
  }
  bool finds_room(std::uint64_t blocks, const std::string& credential) {
    return wait_until(kPatience, [&] {
      try {
        return attach(blocks, credential.c_str()).get() != nullptr;
      } catch (const Error&) {
        return false;
      }
    });
  }

  static constexpr CpuOptions kQuiet{.bulk_threads = 0, .spin = false};
  TestCluster cluster{{.servers = 1,
                       .nodes = 1,
                       .cache_limit_blocks = kCacheLimit,
                       .server_cpu = kQuiet,
                       .agent_cpu = kQuiet}};
};

TIMED_SUITE(JobLivesTest);

TEST_F(JobLivesTest, AReturnThatIsCutShortDeletesNothing) {
  const auto job = attach();
  const auto region = scratch(job);
  auto worker = start_worker(job);
  restart_agent();
  {
    const auto handle = std::make_shared<RegionHandle>();
    handle->number = 1;
    handle->full_id = region.id();
    handle->is_owner = true;
    const JobIdentity& identity = job.get()->client.link().identity();
    const std::vector<JobCall> many(100'000, {.verb = JobVerb::kDeclareIndex});
    Reattachment attempt(AgentSocket::connect(identity.socket()), identity.attach, {handle}, many);
    ASSERT_TRUE(
        wait_until(kPatience, [&] { return attempt.advance(0) || handle->reopenings != 0; }));
  }
  worker.reset();
  ASSERT_TRUE(comes_to_regions(1));
  EXPECT_EQ(read(region, 3), 103);
}

TEST_F(JobLivesTest, AWorkersRegionGoesWithItAfterARestartWhileItsJobLives) {
  const auto job = attach();
  const auto region = scratch(job);
  auto worker = start_worker(job);
  restart_agent();
  worker.reset();
  EXPECT_TRUE(comes_to_regions(1));
  EXPECT_EQ(read(region, 3), 103);
}

TEST_F(JobLivesTest, AProlongedRegionGoesWithItsLastHolderOrWithItsJob) {
  std::optional job = attach();
  std::optional member = fairfetch::Job::join(job->token());
  std::optional held = scratch(*job);
  ASSERT_EQ(ff_prolong(held->get(), 0), FF_OK);
  std::optional holder = member->reopen(held->id(), "held");
  std::uint64_t left = 0;
  {
    const auto region = scratch(fairfetch::Job::join(job->token()));
    for (const int to_end_of_job : {1, 0})
      ASSERT_EQ(ff_prolong(region.get(), to_end_of_job), FF_OK);
    left = region.id();
  }
  held.reset();
  job.reset();
  auto worker = start_worker(attach());
  restart_agent();
  worker.reset();
  ASSERT_TRUE(comes_to_regions(2));
  EXPECT_EQ(read(*holder, 3), 103);
  holder.reset();
  ASSERT_TRUE(comes_to_regions(1));
  EXPECT_EQ(read(member->reopen(left, "left"), 3), 103);
  member.reset();
  EXPECT_TRUE(comes_to_regions(0));
}

TEST_F(JobLivesTest, ARegionGoesWhenAProcessThatHasComeBackIsKilled) {
  const Signpost created;
  const Signpost restarted;
  const Signpost is_back;
  {
    const Child program([&] {
      const auto region = scratch(attach());
      created.reach();
      restarted.await();
      write(region, 0, 1);
      is_back.reach();
      pause();
    });
    created.await();
    restart_agent();
    restarted.reach();
    is_back.await();
  }
  EXPECT_TRUE(comes_to_regions(0));
}

// Twice, since the third file may get the first one's inode.
TEST_F(JobLivesTest, AMissingRollIsNoSignThatAnIdleProgramHasEnded) {
  const auto job = attach();
  const auto region = scratch(job);
  for (std::uint64_t value = 1; value <= 2; ++value) {
    auto worker = start_worker(attach());
    cluster.kill(Role::kAgent, 0);
    worker.reset();
    lose_roll();
    start_agent();
    ASSERT_TRUE(comes_to_regions(1));
    write(region, 0, value);
    EXPECT_EQ(read(region, 3), 103);
  }
}

TEST_F(JobLivesTest, ARollThatIsDeletedUnderItsAgentCostsNoJobItsRegion) {
  auto worker = start_worker(attach());
  lose_roll();
  const auto region = scratch(attach());
  cluster.kill(Role::kAgent, 0);
  worker.reset();
  start_agent();
  EXPECT_TRUE(comes_to_regions(1));
  EXPECT_EQ(read(region, 3), 103);
}

TEST_F(JobLivesTest, ACreateThatFailsAfterTheRollIsDeletedCostsItsJobNothing) {
  std::filesystem::remove(cluster.directory() / "agent-0.roll");
  std::filesystem::remove(cluster.directory() / "agent-0.roll-1");
  const auto job = attach();
  const auto region = scratch(job);
  cluster.kill(Role::kController, 0);
  EXPECT_THAT([&] { scratch(job); }, Fails(FF_UNAVAILABLE, ""));
  cluster.start(Role::kController, 0);
  cluster.wait_ready(Role::kController, 0);
  EXPECT_FALSE(wait_until(3 * kSecond, [&] { return cluster.status().at("regions") == 0; }));
  EXPECT_EQ(read(region, 3), 103);
}

// So would a token from before a restored backup, whose counters have been given out again.
TEST_F(JobLivesTest, ATokenWithAnotherJobsNumbersIsNotThatJobs) {
  const auto job = attach();
  const auto region = scratch(job);
  const JobName name = job.get()->client.link().identity().attach.job;
  JobIdentity other = attach().get()->client.link().identity();
  other.attach.job.number = name.number;
  const auto joined = fairfetch::Job::join(other.token());
  EXPECT_THAT([&] { return joined.reopen(region.id(), "x"); }, Fails(FF_DENIED, ""));
}

TEST_F(JobLivesTest, AnAbsentJobsRoomIsKeptUntilItEnds) {
  const std::string other = cluster.add_tenant("other");
  {
    const auto region = scratch(attach(kCacheLimit / 2));
    restart_agent();
    restart_agent();
    EXPECT_THAT([&] { attach(kCacheLimit * 3 / 4, other.c_str()); }, Fails(FF_FULL, "room for"));
    const auto newcomer = attach(kCacheLimit * 3 / 8, other.c_str());
    write(region, 0, 1);
    restart_agent();
  }
  EXPECT_TRUE(finds_room(kCacheLimit * 3 / 4, other));
}

TEST_F(JobLivesTest, AJobComesBackThoughItsRecordOnTheRollIsDamaged) {
  constexpr std::streamoff kCacheSizeInRecord = 40;
  const auto job = attach();
  const auto region = scratch(job);
  cluster.stop(Role::kAgent, 0);
  ASSERT_TRUE(
      std::fstream(cluster.directory() / "agent-0.roll").seekp(kCacheSizeInRecord).put(17).flush());
  start_agent();
  write(region, 0, 1);
  EXPECT_EQ(read(region, 3), 103);
}

TEST_F(JobLivesTest, ATenantsLocksKeepNothingOfAnothersAlive) {
  const std::string other = cluster.add_tenant("other");
  const auto locker = attach(1, other.c_str());
  const FileDescriptor file(open((cluster.directory() / "agent-0.roll-2").c_str(), O_RDONLY));
  const flock all{.l_type = F_RDLCK};
  ASSERT_EQ(fcntl(file.get(), F_OFD_SETLK, &all), 0);
  auto worker = start_worker(attach(kCacheLimit / 2));
  restart_agent();
  worker.reset();
  EXPECT_TRUE(comes_to_regions(0));
  EXPECT_TRUE(finds_room(kCacheLimit / 2, other));
}

TEST_F(JobLivesTest, TheTokenOfAJobThatHasEndedGetsNoMoreThanANewJob) {
  const std::string other = cluster.add_tenant("other");
  const std::string token = attach(kCacheLimit / 4, other.c_str()).token();
  restart_agent();
  const auto first = attach(kCacheLimit * 3 / 4);
  EXPECT_THAT([&] { fairfetch::Job::join(token, other.c_str()); }, Fails(FF_FULL, "room for"));
}

TEST_F(JobLivesTest, ACleanStopWaitsForAWriteThatAServerHoldsUp) {
  const auto job = attach();
  const auto region = scratch(job);
  cluster.signal(Role::kServer, 0, SIGSTOP);
  ff_ticket ticket = 0;
  ASSERT_EQ(ff_write_start(region.get(), 1, Stamped(7).words.data(), &ticket), FF_PENDING);
  const auto& requests = attachment_of(job).channel(0).requests;
  const auto is_untaken_write = [&](const RequestRecord& request) {
    return request.key != 0 && &requests[request.position % kTickets] != &request;
  };
  ASSERT_TRUE(
      wait_until(kPatience, [&] { return std::ranges::none_of(requests, is_untaken_write); }));
  cluster.signal(Role::kAgent, 0, SIGTERM);
  std::this_thread::sleep_for(std::chrono::milliseconds(1500));
  cluster.signal(Role::kServer, 0, SIGCONT);
  EXPECT_EQ(ff_wait(job.get(), ticket), FF_OK);
}

TEST_F(JobLivesTest, ACleanStopAnswersACallOrLeavesItToTheNextAgent) {
  const auto job = attach();
  std::atomic<int> rounds = 0;
  const std::jthread caller([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++rounds) {
      const std::string name = std::to_string(rounds);
      EXPECT_NO_THROW({
        std::ignore = job.create(name, {.size_bytes = 1});
        job.remove(name);
      });
    }
  });
  for (int restarts = 0; restarts < 4; ++restarts) {
    ASSERT_TRUE(wait_until(kPatience, [&, before = rounds.load()] { return rounds > before + 1; }));
    restart_agent();
  }
}

TEST_F(JobLivesTest, HandlesAreRestoredManyAtATimeEachWithItsOwnOutcome) {
  const auto job = attach();
  load(job.create("kept", {.size_bytes = kBlockBytes}), 5);
  std::vector<fairfetch::Region> handles;
  while (handles.size() < 300) handles.push_back(job.open("kept"));
  const auto doomed = job.create("doomed", {.size_bytes = kBlockBytes});
  const auto last = scratch(job);
  job.remove("doomed");
  restart_agent();
  write(last, 0, 1);
  for (const auto& handle : handles) ASSERT_EQ(read(handle, 0), 5);
  EXPECT_THAT([&] { read(doomed, 0); }, Fails(FF_NOT_FOUND, "deleted"));
}

TEST_F(JobLivesTest, WritesThatAKilledWorkerLeftInItsRingsAreNotStarted) {
  constexpr std::size_t kMembers = 8;
  const auto job = attach();
  const auto region = job.create("data", {.size_bytes = kMembers * kTickets * kBlockBytes});
  const Signpost joined;
  const Signpost paused;
  const Signpost started;
  {
    const std::string token = job.token();
    const Child worker([&] {
      std::vector<fairfetch::Region> handles;
      std::vector<fairfetch::Region>
          markers;  // Each goes once the agent has seen its member leave.
      while (handles.size() < kMembers) {
        const auto member = fairfetch::Job::join(token);
        handles.push_back(member.open("data"));
        markers.push_back(scratch(member));
      }
      joined.reach();
      paused.await();
      for (std::uint64_t block = 0; block < kMembers * kTickets; ++block) {
        ff_ticket ticket = 0;
        ff_write_start(handles[block / kTickets].get(), block, Stamped(1).words.data(), &ticket);
      }
      started.reach();
      pause();
    });
    joined.await();
    cluster.signal(Role::kServer, 0, SIGSTOP);
    paused.reach();
    started.await();
  }
  EXPECT_TRUE(comes_to_regions(1));
  cluster.signal(Role::kServer, 0, SIGCONT);
  const auto& owners = attachment_of(job).rings().owners;
  const auto is_free = [](const auto& owner) { return owner == 0; };
  ASSERT_TRUE(wait_until(kPatience, [&] { return std::ranges::all_of(owners, is_free); }));
  const auto is_written = [&](std::uint64_t block) { return read(region, block) == 1; };
  EXPECT_LE(std::ranges::count_if(first_blocks(kMembers * kTickets), is_written), 256);
}

// A sanitizer's own mappings can't live with the limit.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
TEST_F(JobLivesTest, AnAgentThatCantStartAThreadRefusesOneJobAndGoesOn) {
  const auto job = attach();
  const auto region = scratch(job);
  const pid_t agent = LocalSocket::connect(agent_socket(cluster.directory(), 0))->peer();
  rlim_t pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", agent)) >> pages;
  rlimit space{pages * kBlockBytes + (3 << 19), RLIM_INFINITY};  // Less than a stack is left.
  ASSERT_EQ(prlimit(agent, RLIMIT_AS, &space, nullptr), 0);
  std::vector<fairfetch::Job> workers;
  const auto join_all = [&] {
    while (true) workers.push_back(fairfetch::Job::join(job.token()));
  };
  EXPECT_THAT(join_all, Fails(FF_LIMIT, "short of threads"));
  space.rlim_cur = RLIM_INFINITY;
  ASSERT_EQ(prlimit(agent, RLIMIT_AS, &space, nullptr), 0);
  write(region, 0, 1);
  EXPECT_EQ(read(scratch(attach()), 3), 103);
}
#endif

}  // namespace
}  // namespace ff
