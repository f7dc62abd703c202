// What a job pays to attach, to hit, and to have many threads. It uses the cluster in
// $FAIRFETCH_DIR and only the public library, so it times any release.
//
//   job_costs attach CACHE_MIB   attaching, then a first and a second pass over up to 2 GiB
//   job_costs hit                a hit on a shared region, which checks a lease
//   job_costs write CACHE_MIB    batches of 256 random blocks, and how many of them are then cached
//   job_costs threads COUNT      random misses from that many threads, for three seconds
#include <algorithm>
#include <array>
#include <barrier>
#include <chrono>
#include <cstdio>
#include <fairfetch/fairfetch.hpp>
#include <optional>
#include <random>
#include <thread>
#include <vector>

namespace {

using Block = std::array<std::byte, fairfetch::kBlockSize>;
using Clock = std::chrono::steady_clock;

double milliseconds(const auto& body) {
  const auto start = Clock::now();
  body();
  return std::chrono::duration<double, std::milli>(Clock::now() - start).count();
}

fairfetch::Region scratch(const fairfetch::Job& job, std::uint64_t blocks) {
  return job.create("", {.size_bytes = blocks * sizeof(Block), .kind = FF_REGION_PRIVATE});
}

void time_attach(std::uint64_t cache_mib) {
  const std::uint64_t cache_blocks = (cache_mib << 20) / sizeof(Block);
  const std::uint64_t blocks = std::min<std::uint64_t>(cache_blocks * 7 / 8, 1 << 19);
  std::optional<fairfetch::Job> job;
  const double attach =
      milliseconds([&] { job.emplace(ff_job_options{.cache_blocks = cache_blocks}); });
  const fairfetch::Region region = scratch(*job, blocks);
  const auto pass = [&] {
    Block out;
    for (std::uint64_t block = 0; block < blocks; ++block) region.read(block, out);
  };
  const double first = milliseconds(pass);
  std::printf("attach %.1f ms, first pass %.1f ms, second %.1f ms\n", attach, first,
              milliseconds(pass));
}

void time_hit() {
  constexpr int kReads = 1'000'000;
  const fairfetch::Region region = scratch(fairfetch::Job({.prefetch = FF_PREFETCH_OFF}), 4);
  std::array<double, 15> times{};
  for (double& time : times) {
    time = milliseconds([&] {
      Block out;
      for (int read = 0; read < kReads; ++read) region.read(read % 4, out);
    });
  }
  std::ranges::sort(times);
  std::printf("hit %.1f ns\n", times[times.size() / 2] * 1e6 / kReads);
}

void time_write(std::uint64_t cache_mib) {
  constexpr std::uint64_t kBlocks = 1 << 15;
  constexpr int kBatches = 1000;
  const fairfetch::Job job(
      {.cache_blocks = (cache_mib << 20) / sizeof(Block), .prefetch = FF_PREFETCH_OFF});
  const fairfetch::Region region = scratch(job, kBlocks);
  std::minstd_rand random(1);
  std::vector<std::uint64_t> blocks(256);
  std::vector<std::byte> data(blocks.size() * sizeof(Block));
  const auto write = [&] {
    for (int batch = 0; batch < kBatches; ++batch) {
      std::ranges::generate(blocks, [&] { return random() % kBlocks; });
      region.write(blocks, data);
    }
  };
  write();
  const double time = milliseconds(write);
  region.read(blocks, data);
  std::printf("%.0fk blocks/s; reading the last batch back missed %zu\n",
              static_cast<double>(kBatches * blocks.size()) / time, job.stats().demand_reads);
}

void time_threads(std::size_t count) {
  constexpr std::uint64_t kBlocks = 1 << 18;
  constexpr std::chrono::seconds kRun(3);
  const auto region =
      scratch(fairfetch::Job({.cache_blocks = 256, .prefetch = FF_PREFETCH_OFF}), kBlocks);
  std::vector<std::vector<double>> waits(count);
  Clock::time_point end;
  std::barrier start(static_cast<std::ptrdiff_t>(count),
                     [&]() noexcept { end = Clock::now() + kRun; });
  const auto read = [&](std::size_t thread) {
    std::minstd_rand random(thread + 1);
    Block out;
    for (start.arrive_and_wait(); Clock::now() < end;) {
      waits[thread].push_back(milliseconds([&] { region.read(random() % kBlocks, out); }));
    }
  };
  std::vector<std::jthread> threads;
  threads.reserve(count);
  for (std::size_t thread = 0; thread < count; ++thread) threads.emplace_back(read, thread);
  threads.clear();

  std::vector<double> all;
  for (const auto& each : waits) all.insert(all.end(), each.begin(), each.end());
  std::ranges::sort(all);
  const auto [fewest, most] = std::ranges::minmax(waits, {}, &std::vector<double>::size);
  std::printf("%zu reads/s, %zu to %zu for each thread; p50 %.3f, p99 %.3f, longest %.1f ms\n",
              all.size() / kRun.count(), fewest.size(), most.size(), all[all.size() / 2],
              all[all.size() * 99 / 100], all.back());
}

}  // namespace

int main(int count, char** arguments) try {
  const std::string what = count > 1 ? arguments[1] : "";
  if (what == "attach" && count == 3) {
    time_attach(std::stoull(arguments[2]));
  } else if (what == "threads" && count == 3) {
    time_threads(std::stoull(arguments[2]));
  } else if (what == "hit") {
    time_hit();
  } else if (what == "write" && count == 3) {
    time_write(std::stoull(arguments[2]));
  } else {
    throw std::invalid_argument(
        "usage: job_costs attach CACHE_MIB | hit | write CACHE_MIB | threads COUNT");
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
