// A thread that loses its core keeps whatever it holds. Here every thread of the agent and the
// servers but those for demand is stopped, again and again, in the middle of a flood of prefetches.
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <fstream>
#include <random>
#include <thread>

#include "client/cluster_fixture.h"

namespace ff {
namespace {

class StoppedThreads {
 public:
  StoppedThreads() = default;
  StoppedThreads(const StoppedThreads&) = delete;
  StoppedThreads& operator=(const StoppedThreads&) = delete;
  ~StoppedThreads() {
    for (const pid_t thread : threads_) ptrace(PTRACE_DETACH, thread, 0, 0);
  }

  void stop_all_but_demand(pid_t daemon) {
    for (const auto& task :
         std::filesystem::directory_iterator(fmt::format("/proc/{}/task", daemon))) {
      std::string name;
      std::ifstream(task.path() / "comm") >> name;
      if (name == "ff-demand" || name == "ff-batch" || name == "ff-connector") continue;
      const pid_t thread = std::stoi(task.path().filename());
      if (ptrace(PTRACE_SEIZE, thread, 0, 0) != 0) continue;
      threads_.push_back(thread);
      ptrace(PTRACE_INTERRUPT, thread, 0, 0);
      waitpid(thread, nullptr, __WALL);
    }
  }
  [[nodiscard]] bool empty() const { return threads_.empty(); }

 private:
  std::vector<pid_t> threads_;
};

class LostCoreTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kBlocks = 8192;

  static LocalOptions options() {
    const CpuOptions cpu{.bulk_threads = 1, .spin = false};
    // Nobody is taken for dead, and no lease ends, while the threads that renew them are stopped.
    return {.servers = 2, .nodes = 1, .slowdown = 20, .server_cpu = cpu, .agent_cpu = cpu};
  }
  fairfetch::Job attach() {
    return fairfetch::Job({.directory = cluster_.directory().c_str(),
                           .cache_blocks = 256,
                           .prefetch = FF_PREFETCH_OFF,
                           .timeout_ms = 3000});
  }
  static std::vector<std::uint64_t> draw(std::mt19937_64& random, std::size_t count,
                                         std::uint64_t unit) {
    std::vector<std::uint64_t> drawn(count);
    for (std::uint64_t& each : drawn) each = random() % kBlocks * unit;
    return drawn;
  }

  LocalCluster cluster_{options()};
};

TIMED_TEST_F(LostCoreTest, ReadsNeedNoThreadThatPrefetches) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "a thread that is stopped inside this sanitizer keeps the sanitizer's own locks";
#endif
  const fairfetch::Job reader = attach();
  const fairfetch::Region region = reader.create("data", {.size_bytes = kBlocks * kBlockBytes});
  load(region, 1);
  const fairfetch::Job flooder = attach();
  const std::jthread flood([flooded = flooder.open("data")](const std::stop_token& stop) {
    for (std::mt19937_64 random(1); !stop.stop_requested(); std::this_thread::yield()) {
      flooded.hint(draw(random, 32, 1));
      flooded.hint(draw(random, 256, kBlockBytes), 128);
    }
  });

  std::mt19937_64 random(2);
  for (int round = 0; round < 40; ++round) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    StoppedThreads stopped;
    // The first to be stopped is caught at work.
    for (int at = round; at < round + 3; ++at) {
      stopped.stop_all_but_demand(at % 3 == 2 ? cluster_.pid(Role::kAgent, 0)
                                              : cluster_.pid(Role::kServer, at % 3));
    }
    if (stopped.empty()) GTEST_SKIP() << "needs to trace the daemons";
    const std::uint64_t block = random() % kBlocks;
    ASSERT_EQ(read(region, block), block + 1);
    for (const std::size_t count : {1, 16, 4000}) {
      const auto offsets = draw(random, count, kBlockBytes);
      std::vector<std::uint64_t> words(count);
      region.gather(offsets, sizeof words[0], std::as_writable_bytes(std::span(words)));
      ASSERT_EQ(words.back(), offsets.back() / kBlockBytes + 1);
    }
  }
  EXPECT_GT(flooder.stats().prefetched_blocks, 0);
}

}  // namespace
}  // namespace ff
