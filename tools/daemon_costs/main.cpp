// Measures the CPU time that a server and an agent spend on each kind of call, for the simulator's
// costs in src/sim/replay/costs.h.
//
// Polling would hide the work, so everything runs on one core, where daemons sleep when idle. What
// a bare thread pays for a sleep is then taken off for each of theirs.
#include <sched.h>
#include <sys/eventfd.h>

#include <fstream>
#include <numeric>
#include <thread>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/random.h"
#include "local/local_cluster.h"

namespace ff {
namespace {

constexpr std::uint64_t kBlocks = 65536;
constexpr std::size_t kRowBytes = 128;

double cpu_ns(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec * kSecond + time.tv_nsec);
}

double cost_of_a_sleep_ns() {
  constexpr int kSleeps = 5000;
  const FileDescriptor event(eventfd(0, EFD_SEMAPHORE));
  const std::jthread waker([&] {
    for (int i = 0; i < kSleeps; ++i) {
      std::this_thread::sleep_for(std::chrono::microseconds(1));
      eventfd_write(event.get(), 1);
    }
  });
  const double before = cpu_ns(CLOCK_THREAD_CPUTIME_ID);
  eventfd_t value = 0;
  for (int i = 0; i < kSleeps; ++i) eventfd_read(event.get(), &value);
  return (cpu_ns(CLOCK_THREAD_CPUTIME_ID) - before) / kSleeps;
}

struct Usage {
  explicit Usage(pid_t pid) {
    clockid_t clock = 0;
    clock_getcpuclockid(pid, &clock);
    ns = cpu_ns(clock);
    for (const auto& task :
         std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid))) {
      std::ifstream status(task.path() / "status");
      for (std::string word; status >> word;) {
        if (word == "voluntary_ctxt_switches:" && status >> word) sleeps += std::stod(word);
      }
    }
  }

  double ns = 0;
  double sleeps = 0;
};

class Study {
 public:
  void run() {
    fmt::print("a sleep costs {:.0f} ns\n", sleep_ns_);
    const fairfetch::Region region =
        attach(FF_PREFETCH_OFF, 16).create("data", {kBlocks * kBlockBytes});
    std::vector<std::uint64_t> run(256);
    const auto write = [&](std::size_t call) {
      std::iota(run.begin(), run.end(), call * run.size());
      region.write(run, buffer(run.size() * kBlockBytes));
    };
    measure("a new block written, in batches", 256, 256, write);
    measure("a block written again", 256, 256, write);
    for (const std::size_t batch : {256, 1}) {
      measure(fmt::format("a block read, in batches of {}", batch), batch == 1 ? 5000 : 200, batch,
              [&](std::size_t /*call*/) {
                region.read(draw(batch, kBlocks, 1), buffer(batch * kBlockBytes));
              });
    }
    // The first turn has the server derive its sums.
    for (const std::size_t batch : {2048, 1024, 1}) {
      measure(fmt::format("a row read, in batches of {}", batch), batch == 1 ? 5000 : 500, batch,
              [&](std::size_t /*call*/) {
                region.gather(draw(batch, kBlocks * kBlockBytes / kRowBytes, kRowBytes), kRowBytes,
                              buffer(batch * kRowBytes));
              });
    }
    const fairfetch::Region scanned = attach(FF_PREFETCH_AUTO, 4096).open("data");
    measure("a block of a scan, prefetched", 2 * kBlocks, 1,
            [&](std::size_t call) { scanned.read(call % kBlocks, buffer(kBlockBytes)); });
  }

 private:
  [[nodiscard]] fairfetch::Job attach(ff_prefetch prefetch, std::uint64_t cache_blocks) const {
    return fairfetch::Job({.directory = cluster_.directory().c_str(),
                           .cache_blocks = cache_blocks,
                           .prefetch = prefetch});
  }

  std::span<std::byte> buffer(std::size_t bytes) { return std::span(buffer_).first(bytes); }

  std::vector<std::uint64_t> draw(std::size_t count, std::uint64_t below, std::uint64_t unit) {
    std::vector<std::uint64_t> drawn(count);
    for (std::uint64_t& each : drawn) each = random_.below(below) * unit;
    return drawn;
  }

  void measure(std::string_view what, std::size_t calls, std::size_t batch,
               const std::function<void(std::size_t)>& call) const {
    constexpr std::array kRoles{Role::kServer, Role::kAgent};
    const std::array before{Usage(cluster_.pid(kRoles[0], 0)), Usage(cluster_.pid(kRoles[1], 0))};
    for (std::size_t i = 0; i < calls; ++i) call(i);
    const auto count = static_cast<double>(calls * batch);
    fmt::print("{:36}", what);
    for (std::size_t i = 0; i < kRoles.size(); ++i) {
      const Usage after(cluster_.pid(kRoles[i], 0));
      const double ns = (after.ns - before[i].ns) / count;
      fmt::print("  {} {:6.0f} ns ({:6.0f} with its sleeps)", role_name(kRoles[i]),
                 ns - sleep_ns_ * (after.sleeps - before[i].sleeps) / count, ns);
    }
    fmt::print("\n");
  }

  static constexpr CpuOptions kSleeping{.spin = false, .partitions = 1};
  const double sleep_ns_ = cost_of_a_sleep_ns();
  LocalCluster cluster_{
      {.servers = 1, .nodes = 1, .server_cpu = kSleeping, .agent_cpu = kSleeping}};
  Random random_{1};
  std::vector<std::byte> buffer_ = std::vector<std::byte>(256 * kBlockBytes);
};

}  // namespace
}  // namespace ff

int main() try {
  cpu_set_t one_core{};
  CPU_SET(sched_getcpu(), &one_core);
  sched_setaffinity(0, sizeof one_core, &one_core);
  ff::Study().run();
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
