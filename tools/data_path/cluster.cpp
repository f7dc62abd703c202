// Real daemons, through the client library, with no emulated link and no injected delay.
#include <deque>
#include <numeric>
#include <thread>

#include "base/clock.h"
#include "base/error.h"
#include "base/relax_cpu.h"
#include "bench/loader.h"
#include "direct_reader.h"
#include "measure.h"

namespace ff::data_path {
namespace {

constexpr std::size_t kSealed = 0;
constexpr std::size_t kShared = 1;
constexpr std::size_t kBatch = 256;
constexpr double kGigabitsPerBlock = 8e-9 * kBlockBytes;

class Rig {
 public:
  Rig(const Settings& settings, std::size_t servers, std::size_t nodes, double gbps = 25)
      : cluster_(options(settings, servers, nodes, gbps)) {
    load_regions(cluster_, {{"sealed", kRegionBlocks, true}, {"shared", kRegionBlocks}});
    credential_ = add_guest(cluster_, "reader", 1);
  }

  [[nodiscard]] fairfetch::Region open(std::size_t region, std::uint32_t node,
                                       std::uint64_t cache_blocks,
                                       ff_prefetch prefetch = FF_PREFETCH_OFF) {
    return jobs_
        .emplace_back(ff_job_options{.directory = cluster_.directory().c_str(),
                                     .node = node,
                                     .credential = credential_.c_str(),
                                     .cache_blocks = cache_blocks,
                                     .prefetch = prefetch})
        .open(loaded_region_name(region));
  }
  [[nodiscard]] fairfetch::Region create(std::uint32_t node, std::uint64_t blocks) {
    std::ignore = open(kShared, node, 1024);
    return jobs_.back().create("new", {.size_bytes = blocks * kBlockBytes});
  }
  [[nodiscard]] DirectReader open_directly() const {
    return {cluster_.config(), credential_, loaded_region_name(kSealed)};
  }
  // Later jobs belong to another tenant.
  void change_tenant() { credential_ = add_guest(cluster_, fmt::format("t{}", jobs_.size()), 1); }
  [[nodiscard]] ff_job* last_job() const { return jobs_.back().get(); }
  // Turns reads into blocks that crossed the link: a cache keeps part of a repeated scan.
  [[nodiscard]] Throughput fetched(Throughput reads) const {
    double blocks = 0;
    double calls = 0;
    for (const fairfetch::Job& job : jobs_) {
      const ff_job_stats stats = job.stats();
      blocks += static_cast<double>(stats.fetched_blocks);
      calls += static_cast<double>(stats.reads);
    }
    reads.per_second *= blocks / calls;
    return reads;
  }
  // Server 0 and agent 0.
  [[nodiscard]] std::vector<pid_t> daemons() const {
    return {cluster_.pid(Role::kServer, 0), cluster_.pid(Role::kAgent, 0)};
  }
  [[nodiscard]] std::vector<pid_t> all_daemons() const {
    std::vector<pid_t> all = daemons();
    for (std::size_t id = 1; id < cluster_.config().servers.size(); ++id) {
      all.push_back(cluster_.pid(Role::kServer, id));
    }
    return all;
  }

 private:
  static LocalOptions options(const Settings& settings, std::size_t servers, std::size_t nodes,
                              double gbps) {
    LocalOptions local{.servers = servers, .nodes = nodes, .link = {.gbps = gbps}};
    local.server_cpu = {.bulk_threads = settings.spin ? 2 : 0, .spin = settings.spin};
    local.agent_cpu = settings.spin ? settings.agent_cpu : local.server_cpu;
    return local;
  }

  LocalCluster cluster_;
  std::string credential_;
  std::deque<fairfetch::Job> jobs_;
};

// One thread's place in a region.
struct alignas(64) Reader {
  fairfetch::Region region;
  std::uint64_t position = 0;
  std::vector<std::byte> buffer = std::vector<std::byte>(kBatch * kBlockBytes);

  // Scattered, and never the same block twice in a pass, so that a small cache always misses.
  std::uint64_t scattered() { return (position++ * 40503) % kRegionBlocks; }
  std::vector<std::uint64_t> scattered_batch() {
    std::vector<std::uint64_t> blocks(kBatch);
    std::ranges::generate(blocks, [this] { return scattered(); });
    return blocks;
  }
  std::span<std::byte> block(std::size_t index = 0) {
    return std::span(buffer).subspan(index * kBlockBytes, kBlockBytes);
  }
  std::size_t scan() {
    for (std::size_t i = 0; i < kBatch; ++i) region.read(position++ % kRegionBlocks, block());
    return kBatch;
  }
};

void report_blocks(std::string_view name, const Throughput& got, std::size_t nodes) {
  report(name, got.per_second / 1000, "k blocks/s");
  report(fmt::format("{}, server", name), got.cores[0], "cores");
  report(fmt::format("{}, server CPU", name), got.cores[0] * 1e6 / got.per_second, "us/block");
  report(fmt::format("{}, agent CPU", name),
         got.cores[1] * 1e6 * static_cast<double>(nodes) / got.per_second, "us/block");
}

}  // namespace

void measure_latency(const Settings& settings) {
  Rig rig(settings, 2, 1);
  Reader sealed{rig.open(kSealed, 0, 1024)};
  report_latency("miss, sealed", time_each(settings, [&] {
                   sealed.region.read(sealed.scattered(), sealed.block());
                 }));
  DirectReader direct = rig.open_directly();
  report_latency("miss, sent by the reader",
                 time_each(settings, [&] { direct.read(sealed.scattered(), sealed.block()); }));
  Reader shared{rig.open(kShared, 0, 1024)};
  report_latency("write", time_each(settings, [&] {
                   shared.region.write(shared.scattered(), shared.block());
                 }));
  report_latency("miss, shared", time_each(settings, [&] {
                   shared.region.read(shared.scattered(), shared.block());
                 }));
}

// A reader that sleeps between its misses. The cores are those of both servers and the agent.
void measure_sparse(const Settings& settings) {
  Rig rig(settings, 2, 1);
  Reader reader{rig.open(kSealed, 0, 1024)};
  for (const Nanos rate : {1000, 5000}) {
    std::vector<Nanos> samples;
    const Throughput got = run_threads(settings, 1, rig.all_daemons(), [&](std::size_t /*i*/) {
      const Nanos gap_ns = kSecond / rate;
      std::this_thread::sleep_for(std::chrono::nanoseconds(gap_ns - clock_now() % gap_ns));
      const Nanos start = clock_now();
      reader.region.read(reader.scattered(), reader.block());
      samples.push_back(clock_now() - start);
      return 1;
    });
    const std::string name = fmt::format("{} misses a second", rate);
    report(name + ", daemons", std::reduce(got.cores.begin(), got.cores.end()), "cores");
    report_latency(name, std::move(samples));
  }
}

// Another node writes 20,000 blocks a second to memory that the servers have never used.
void measure_growth(const Settings& settings) {
  Rig rig(settings, 2, 2);
  Reader reader{rig.open(kSealed, 0, 1024)};
  Reader writer{rig.create(1, 16 * kRegionBlocks)};
  const std::jthread writing([&](const std::stop_token& stop) {
    for (Nanos due = clock_now(); !stop.stop_requested(); due += 50 * kMicrosecond) {
      while (clock_now() < due) relax_cpu();
      writer.region.write(writer.position++ % (16 * kRegionBlocks), writer.block());
    }
  });
  const auto samples =
      time_each(settings, [&] { reader.region.read(reader.scattered(), reader.block()); });
  report_latency("miss beside a growing region", samples);
  report("miss beside a growing region, over 200 us",
         static_cast<double>(
             std::ranges::count_if(samples, [](Nanos each) { return each > 200 * kMicrosecond; })),
         "reads");
}

void measure_hits(const Settings& settings) {
  constexpr std::uint64_t kWarmBlocks = 4;
  Rig rig(settings, 1, 1);
  const fairfetch::Region region = rig.open(kShared, 0, 1024, FF_PREFETCH_AUTO);
  for (const std::size_t threads : {1, 8}) {
    const Throughput got = run_threads(settings, threads, {}, [&](std::size_t /*thread*/) {
      alignas(64) std::array<std::byte, kBlockBytes> block;
      for (std::size_t i = 0; i < kBatch; ++i) region.read(i % kWarmBlocks, block);
      return kBatch;
    });
    report(fmt::format("warm hit, {} threads", threads),
           1e9 * static_cast<double>(threads) / got.per_second, "ns");
  }
}

void measure_writes(const Settings& settings) {
  Rig rig(settings, 2, 1);
  Reader writer{rig.open(kShared, 0, 1024)};
  const auto write_batch = [&](std::size_t /*thread*/) {
    writer.region.write(writer.scattered_batch(), writer.buffer);
    return kBatch;
  };
  report_blocks("batched writes", run_threads(settings, 1, rig.daemons(), write_batch), 1);
}

void measure_scan(const Settings& settings) {
  Rig rig(settings, 2, 1);
  Reader reader{rig.open(kSealed, 0, kRegionBlocks / 4, FF_PREFETCH_AUTO)};
  const Throughput got = rig.fetched(
      run_threads(settings, 1, rig.daemons(), [&](std::size_t /*i*/) { return reader.scan(); }));
  report("one scanning job", got.per_second * kGigabitsPerBlock, "Gb/s");
  report("one scanning job, agent CPU", got.cores[1] * 1e6 / got.per_second, "us/block");
}

// A hundred tenants scan on one node. A thread runs each of its jobs until that has to wait.
void measure_crowd(const Settings& settings) {
  constexpr std::size_t kThreads = 3;
  constexpr std::size_t kJobs = 100;
  Rig rig(settings, 2, 1);
  struct Scan {
    fairfetch::Region region;
    ff_job* job;
    std::uint64_t position;
    std::optional<ff_ticket> ticket;
    alignas(64) std::array<std::byte, kBlockBytes> block;
  };
  std::array<std::deque<Scan>, kThreads> thread_groups;
  for (std::size_t job = 0; job < kJobs; ++job) {
    rig.change_tenant();
    thread_groups[job % kThreads].push_back({rig.open(kSealed, 0, 2048, FF_PREFETCH_AUTO),
                                             rig.last_job(), job * kRegionBlocks / kJobs});
  }
  const auto step = [&](std::size_t thread) {
    std::size_t reads = 0;
    for (auto& [region, job, position, ticket, block] : thread_groups[thread]) {
      if (ticket && ff_poll(job, *ticket) == FF_PENDING) continue;
      ticket.reset();
      for (std::size_t left = kExtentBlocks; left > 0 && !ticket; --left, ++reads) {
        ff_ticket started = 0;
        const Status status =
            ff_read_start(region.get(), position++ % kRegionBlocks, block.data(), &started);
        status == FF_PENDING ? void(ticket = started) : fairfetch::check(status);
      }
    }
    return reads;
  };
  const Throughput reads = run_threads(settings, kThreads, rig.daemons(), step);
  const Throughput got = rig.fetched(reads);
  report("100 scanning jobs, read", reads.per_second * kGigabitsPerBlock, "Gb/s");
  report("100 scanning jobs", got.per_second * kGigabitsPerBlock, "Gb/s");
  report("100 scanning jobs, agent CPU", got.cores[1] * 1e6 / got.per_second, "us/block");
}

// One thread reads a region in order, so many blocks a call. Each figure is for a new job.
void measure_slices(const Settings& settings) {
  Rig rig(settings, 2, 1);
  for (const std::size_t blocks : {4, 16, 64, 256, 1024, 16384}) {
    std::vector<std::uint64_t> slice(blocks);
    std::vector<std::byte> out(blocks * kBlockBytes);
    for (const auto& [name, policy] : {std::pair{"off", FF_PREFETCH_OFF},
                                       {"readahead", FF_PREFETCH_READAHEAD},
                                       {"auto", FF_PREFETCH_AUTO}}) {
      const fairfetch::Region region = rig.open(kSealed, 0, 4096, policy);
      std::uint64_t position = 0;
      const Throughput got = run_threads(settings, 1, {}, [&](std::size_t /*thread*/) {
        std::iota(slice.begin(), slice.end(), std::exchange(position, position + blocks));
        position %= kRegionBlocks;
        region.read(slice, out);
        return blocks;
      });
      report(fmt::format("slices of {} KiB, {}", blocks * kBlockBytes / 1024, name),
             got.per_second * kGigabitsPerBlock, "Gb/s");
    }
  }
}

// The configured rate is set out of the way, so this is what the server's cores can do.
void measure_server(const Settings& settings) {
  constexpr std::uint32_t kNodes = 4;
  Rig rig(settings, 1, kNodes, 100);
  std::vector<Reader> readers;
  readers.reserve(kNodes);
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    readers.push_back(
        {rig.open(kSealed, node, 4096, FF_PREFETCH_AUTO), node * kRegionBlocks / kNodes});
  }
  report_blocks("one server, scans",
                rig.fetched(run_threads(settings, kNodes, rig.daemons(),
                                        [&](std::size_t i) { return readers[i].scan(); })),
                kNodes);
}

// Each read is a call of its own, and each node keeps 16 in flight.
void measure_demand(const Settings& settings) {
  constexpr std::uint32_t kNodes = 4;
  constexpr std::size_t kDepth = 16;
  Rig rig(settings, 1, kNodes);
  struct Pipeline {
    Reader reader;
    ff_job* job;
    std::array<std::optional<ff_ticket>, kDepth> tickets{};
  };
  std::vector<Pipeline> pipelines;
  pipelines.reserve(kNodes);
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    pipelines.push_back(
        {{rig.open(kSealed, node, 1024), node * kRegionBlocks / kNodes}, rig.last_job()});
  }
  const auto step = [&](std::size_t i) {
    auto& [reader, job, tickets] = pipelines[i];
    std::size_t misses = 0;
    for (std::size_t slot = 0; slot < kDepth; ++slot) {
      if (const auto ticket = std::exchange(tickets[slot], {})) {
        fairfetch::check(ff_wait(job, *ticket));
        ++misses;
      }
      ff_ticket ticket = 0;
      if (ff_read_start(reader.region.get(), reader.scattered(), reader.block(slot).data(),
                        &ticket) == FF_PENDING) {
        tickets[slot] = ticket;
      }
    }
    return misses;
  };
  report_blocks("one server, demand reads", run_threads(settings, kNodes, rig.daemons(), step),
                kNodes);
}

// With a writable region open, so that leases are being renewed.
void measure_idle(const Settings& settings) {
  Rig rig(settings, 4, 1);
  const fairfetch::Region region = rig.open(kShared, 0, 1024, FF_PREFETCH_AUTO);
  const Throughput got = run_threads(settings, 0, rig.daemons(), {});
  report("idle server", 100 * got.cores[0], "% of a core");
  report("idle agent", 100 * got.cores[1], "% of a core");
}

}  // namespace ff::data_path
