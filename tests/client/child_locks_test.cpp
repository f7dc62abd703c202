// A forked worker has the sealed regions that it inherits open, also before its first call.
#include <sys/resource.h>

#include <nlohmann/json.hpp>

#include "admin/wait_until.h"
#include "base/files.h"
#include "client/child.h"
#include "client/cluster_fixture.h"
#include "client/patience.h"

namespace ff {
namespace {

class ChildLocksTest : public ClusterTest {
 protected:
  ChildLocksTest() {
    publish(1000);
    job = attach(0, {.timeout_ms = 30'000});
    region = job->open("table");
  }

  void publish(std::uint64_t base) {
    const auto next = attach(1).create(
        "table", {.size_bytes = 8 * kBlockBytes, .kind = FF_REGION_SEALED, .replace = 1});
    load(next, base);
    next.seal();
  }
  bool comes_to_versions(int count) {
    return wait_until(kPatience, [&] { return cluster.status().at("regions") == count; });
  }
  bool keeps_two_regions() {
    return !wait_until(4 * kSecond, [&] { return cluster.status().at("regions") != 2; });
  }
  // Gives the next one time to let the old version go.
  void restart_agent(const std::function<void()>& between) {
    ClusterConfig config = cluster.config();
    config.reap_after_ns = kMillisecond;
    write_private_file(cluster.directory() / "cluster.toml", config_text(config));
    cluster.kill(Role::kAgent, 0);
    between();
    cluster.start(Role::kAgent, 0);
    cluster.wait_ready(Role::kAgent, 0);
    EXPECT_FALSE(wait_until(kPatience, [&] { return cluster.status().at("regions") == 1; }));
  }
  // Runs `then` in a worker, once its parent has detached and the region has been replaced.
  void outlive_parent(
      const std::function<void()>& then, const std::function<void()>& meanwhile = [] {}) {
    const Signpost inherited;
    const Signpost replaced;
    Child worker([&] {
      if (closes_descriptors) close_roll_of_heirs();
      job->inherit();
      inherited.reach();
      replaced.await();
      then();
    });
    inherited.await();
    region.reset();
    job.reset();
    publish(2000);
    meanwhile();
    replaced.reach();
    EXPECT_TRUE(worker.passes());
  }

  static void close_roll_of_heirs() {
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      std::error_code gone;
      if (read_symlink(entry, gone).parent_path().filename() != "heirs") continue;
      close(std::stoi(entry.path().filename()));
    }
  }

  bool closes_descriptors = false;
  std::optional<fairfetch::Job> job;
  std::optional<fairfetch::Region> region;
};

TIMED_SUITE(ChildLocksTest);

TEST_F(ChildLocksTest, AWorkerKeepsReadingAVersionThatItsParentHasClosed) {
  outlive_parent([&] { EXPECT_EQ(read(*region, 7), 1007); });
  EXPECT_TRUE(comes_to_versions(1));
}

TEST_F(ChildLocksTest, AVersionGoesOnceAWorkerThatNeverJoinedHasClosedIt) {
  outlive_parent([&] {
    EXPECT_EQ(cluster.status().at("regions"), 2);
    region.reset();
    EXPECT_TRUE(comes_to_versions(1));
  });
}

TEST_F(ChildLocksTest, AWorkerKeepsAVersionAcrossTheAgentsRestart) {
  outlive_parent([&] { EXPECT_EQ(read(*region, 7), 1007); }, [&] { restart_agent([] {}); });
  EXPECT_TRUE(comes_to_versions(1));
}

TEST_F(ChildLocksTest, AWorkerKeepsAVersionWhenItsRollIsLost) {
  outlive_parent(
      [&] { EXPECT_EQ(read(*region, 7), 1007); },
      [&] { restart_agent([&] { EXPECT_GT(remove_all(cluster.directory() / "heirs"), 0); }); });
}

TEST_F(ChildLocksTest, AChildThatDoesNotInheritHoldsNoVersion) {
  const Child idle([] { pause(); });
  region.reset();
  publish(2000);
  EXPECT_TRUE(comes_to_versions(1));
}

TEST_F(ChildLocksTest, AWorkerThatHasClosedItsDescriptorsKeepsAVersionToo) {
  closes_descriptors = true;
  outlive_parent([&] { EXPECT_EQ(read(*region, 7), 1007); },
                 [&] { EXPECT_TRUE(keeps_two_regions()); });
}

TEST_F(ChildLocksTest, AWorkerThatNeverJoinedKeepsItsJobAlive) {
  region.reset();
  const Signpost inherited;
  const Child worker([&] {
    job->inherit();
    inherited.reach();
    pause();
  });
  inherited.await();
  ASSERT_EQ(ff_prolong(job->create("copy", {kBlockBytes, FF_REGION_PRIVATE}).get(), 1), FF_OK);
  job.reset();
  EXPECT_TRUE(keeps_two_regions());
}

TEST_F(ChildLocksTest, AWorkerThatCanHoldNothingIsToldSo) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "with no descriptor for a pipe, the sanitizer takes every exception for invalid";
#endif
  EXPECT_TRUE(Child([&] {
                const rlimit none{0, 0};
                ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &none), 0);
                EXPECT_EQ(ff_inherit(job->get()), FF_LIMIT);
              }).passes());
}

TEST_F(ChildLocksTest, AWorkerMayHaveClosedItsDescriptors) {
  EXPECT_TRUE(Child([&] {
                closefrom(3);
                job->inherit();
                EXPECT_EQ(read(*region, 7), 1007);
              }).passes());
}

}  // namespace
}  // namespace ff
