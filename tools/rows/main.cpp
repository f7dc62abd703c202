// Times programs that read rows, on fairfetch and beside its peers, and checks each row.
#include <absl/cleanup/cleanup.h>

#include <CLI/CLI.hpp>
#include <barrier>
#include <fstream>
#include <future>
#include <map>

#include "base/clock.h"
#include "base/error.h"
#include "base/histogram.h"
#include "store.h"
#include "workload/row_programs.h"

namespace ff::rows {
namespace {

struct Settings {
  Shape shape{.rows = 4'000'000, .row_bytes = 256, .servers = 4};
  std::vector<std::string> stores{"fairfetch", "memcached", "redis", "tcp", "local"};
  std::vector<std::string> programs{"serve"};
  std::vector<std::size_t> batches{2048};
  std::vector<double> skews{0.9};
  std::vector<std::size_t> local_percents{25};
  std::vector<std::size_t> threads{1};
  std::uint64_t reads = 4'000'000;
  std::size_t most_batches = 50'000;
  std::uint64_t seed = 1;
  int runs = 3;
  Nanos compute_ns = 0;
  bool hints = false;
};

// What a thread reads: first to warm its cache, and then timed.
struct Work {
  RowBatch warming;
  std::vector<RowBatch> timed;
};

struct Run {
  Nanos total_ns = 0;
  Nanos cpu_ns = 0;
  std::int64_t wire_bytes = 0;
};

struct Result {
  std::vector<Run> runs;
  Histogram batch_ns;
};

// Both ways, with TCP's headers, and with whatever else uses this network namespace.
std::int64_t loopback_bytes() {
  std::ifstream devices("/proc/net/dev");
  std::int64_t bytes = 0;
  for (std::string word; devices >> word;) {
    if (word == "lo:") devices >> bytes;
  }
  return bytes;
}

// Of this process and the store's, spinning included.
Nanos cpu_ns(const Store& store) {
  std::vector<pid_t> processes = store.processes();
  processes.push_back(0);
  Nanos total = 0;
  for (const pid_t process : processes) {
    clockid_t clock = 0;
    timespec used{};
    if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &used) != 0) {
      fail(FF_UNAVAILABLE, "process {} has ended", process);
    }
    total += used.tv_sec * kSecond + used.tv_nsec;
  }
  return total;
}

// Compares the words that lie `step` bytes apart.
void check_rows(std::size_t row_bytes, Ids ids, const std::byte* rows, std::size_t step) {
  for (const std::uint64_t id : ids) {
    for (std::size_t at = 0; at < row_bytes; at += step) {
      const std::uint32_t word = Shape::word(id, at);
      if (std::memcmp(rows + at, &word, sizeof word) != 0) fail(FF_CORRUPT, "row {} is wrong", id);
    }
    rows += row_bytes;
  }
}

// Three times what the cache holds, or every row twice if it holds them all.
Work plan(RowProgram program, std::size_t local_percent) {
  Work work;
  const bool holds_all = local_percent >= 100;
  const std::uint64_t warming = holds_all ? 0 : 3 * program.rows * local_percent / 100;
  program.reads += warming;
  for (RowBatch& batch : row_batches(program)) {
    if (work.warming.size() < warming) {
      work.warming.insert(work.warming.end(), batch.begin(), batch.end());
    } else {
      work.timed.push_back(std::move(batch));
    }
  }
  constexpr std::uint64_t kPrime = 2'654'435'761;
  for (std::uint64_t at = 0; holds_all && at < 2 * program.rows; ++at) {
    work.warming.push_back(at * kPrime % program.rows);
  }
  return work;
}

void warm(std::size_t row_bytes, Ids ids, Reader& reader) {
  constexpr std::size_t kBatch = 4096;
  std::vector<std::byte> rows(kBatch * row_bytes);
  for (std::size_t at = 0; at < ids.size(); at += kBatch) {
    const Ids batch = ids.subspan(at, std::min(kBatch, ids.size() - at));
    reader.read(batch, rows.data());
    check_rows(row_bytes, batch, rows.data(), 4);
  }
}

// A store could work unseen while rows are checked, so only their two ends are, within the time.
Histogram read_all(const Settings& settings, const std::vector<RowBatch>& batches, bool hints,
                   Reader& reader, std::byte* rows) {
  const std::size_t row_bytes = settings.shape.row_bytes;
  Histogram batch_ns;
  for (std::size_t at = 0; at < batches.size(); ++at) {
    const RowBatch& batch = batches[at];
    const Nanos start = clock_now();
    if (hints && at + 1 < batches.size()) reader.hint(batches[at + 1]);
    reader.read(batch, rows);
    Nanos end = clock_now();
    batch_ns.record(end - start);
    check_rows(row_bytes, batch, rows, std::max<std::size_t>(row_bytes - 4, 4));
    const Nanos computed_at = end + settings.compute_ns * static_cast<Nanos>(batch.size());
    while (end < computed_at) end = clock_now();
  }
  return batch_ns;
}

void run(const Settings& settings, const std::vector<Work>& works, bool hints, Store& store,
         std::size_t cache_bytes, Result& result) {
  const std::size_t row_bytes = settings.shape.row_bytes;
  std::vector<std::unique_ptr<Reader>> readers(works.size());
  for (auto& reader : readers) reader = store.open(cache_bytes);
  Run& used = result.runs.emplace_back();
  const auto take_readings = [&] {
    used = {clock_now() - used.total_ns, cpu_ns(store) - used.cpu_ns,
            loopback_bytes() - used.wire_bytes};
  };
  std::barrier together(std::ssize(works), take_readings);
  std::vector<std::future<Histogram>> threads(works.size());
  for (std::size_t i = 0; i < works.size(); ++i) {
    threads[i] = std::async(std::launch::async, [&, &work = works[i], &reader = *readers[i]] {
      const absl::Cleanup leave = [&] { together.arrive_and_drop(); };
      const std::size_t longest = std::ranges::max(work.timed, {}, &RowBatch::size).size();
      std::vector<std::byte> rows(longest * row_bytes);
      warm(row_bytes, work.warming, reader);
      together.arrive_and_wait();
      return read_all(settings, work.timed, hints, reader, rows.data());
    });
  }
  for (auto& thread : threads) result.batch_ns.merge(thread.get());
}

using Stores = std::vector<std::unique_ptr<Store>>;

void compare(const Settings& settings, const Stores& stores, RowProgram program,
             std::size_t local_percent, std::size_t threads) {
  std::vector<Work> works(threads);
  double reads = 0;
  for (Work& work : works) {
    work = plan(program, local_percent);
    ++program.query_seed;
    for (const RowBatch& batch : work.timed) reads += static_cast<double>(batch.size());
  }
  const std::size_t cache_bytes = program.rows * settings.shape.row_bytes * local_percent / 100;
  const bool hints = settings.hints && program.can_look_ahead();
  std::vector<Result> results(stores.size());
  for (int round = 0; round < settings.runs; ++round) {
    for (std::size_t i = 0; i < stores.size(); ++i) {
      // Nobody would write a cache for a scan.
      const bool caches = program.name != "scan" || settings.stores[i] == "fairfetch";
      run(settings, works, hints, *stores[i], caches ? cache_bytes : 0, results[i]);
    }
  }
  for (std::size_t i = 0; i < stores.size(); ++i) {
    auto& [runs, batch_ns] = results[i];
    std::ranges::sort(runs, {}, &Run::total_ns);
    const Run& median = runs[runs.size() / 2];
    const auto each = [&](std::int64_t total) { return static_cast<double>(total) / reads; };
    const auto in_us = [](auto ns) { return static_cast<double>(ns) / kMicrosecond; };
    fmt::print("{:7} {:5} {:6} {:4} {:4}% {:7} {:9} ", program.name, settings.shape.row_bytes,
               program.batch, program.skew, local_percent, threads, settings.stores[i]);
    fmt::print("{:8.1f} {:8.1f} {:8.1f} {:8.0f} {:8.1f} {:8.1f} {:8.0f} {:8.0f}\n",
               each(median.total_ns), each(runs.front().total_ns), each(runs.back().total_ns),
               each(median.cpu_ns), each(median.wire_bytes), in_us(batch_ns.quantile(0.5)),
               in_us(batch_ns.quantile(0.99)), in_us(batch_ns.max()));
  }
  std::fflush(stdout);
}

void compare_all(const Settings& settings) {
  const std::map<std::string, decltype(&make_local)> makers{{"fairfetch", make_fairfetch},
                                                            {"memcached", make_memcached},
                                                            {"redis", make_redis},
                                                            {"tcp", make_bare_tcp},
                                                            {"local", make_local}};
  Stores stores;
  for (const std::string& name : settings.stores) stores.push_back(makers.at(name)(settings.shape));
  fmt::print(
      "program bytes  batch skew local threads store       ns/row     best    worst  cpu/row"
      " wire/row   p50_us   p99_us   max_us\n");
  for (const std::string& name : settings.programs) {
    for (const std::size_t batch : settings.batches) {
      const std::uint64_t reads = std::min(settings.reads, settings.most_batches * batch);
      for (const double skew : settings.skews) {
        for (const std::size_t percent : settings.local_percents) {
          const RowProgram program{name, settings.shape.rows, reads, batch, skew, settings.seed};
          for (const std::size_t threads : settings.threads) {
            compare(settings, stores, program, percent, threads);
          }
        }
      }
    }
  }
}

}  // namespace
}  // namespace ff::rows

int main(int argc, char** argv) try {
  ff::rows::Settings settings;
  CLI::App app(
      "Times reads of rows on the running cluster, beside memcached, Redis and the floors.");
  app.option_defaults()->always_capture_default()->delimiter(',');
  app.add_option("--stores", settings.stores)
      ->check(CLI::IsMember({"fairfetch", "memcached", "redis", "tcp", "local"}));
  app.add_option("--programs", settings.programs, "serve, train, sample, walk or scan");
  app.add_option("--batches", settings.batches);
  app.add_option("--skews", settings.skews, "Zipf's exponent; 0 is uniform");
  app.add_option("--local", settings.local_percents, "The cache, in percent of the table");
  app.add_option("--rows", settings.shape.rows)->check(CLI::Range(1U, 1U << 30));
  app.add_option("--row-bytes", settings.shape.row_bytes, "A multiple of 4");
  app.add_option("--servers", settings.shape.servers, "For the peers: as many as the cluster has");
  app.add_flag("--shared", settings.shape.is_shared, "Leave the table writable");
  app.add_option("--daemons", settings.shape.daemons, "Process ids whose CPU is fairfetch's");
  app.add_option("--threads", settings.threads)->check(CLI::PositiveNumber);
  app.add_option("--reads", settings.reads, "Rows that each thread reads in a run");
  app.add_option("--most-batches", settings.most_batches, "Shortens the runs of small batches");
  app.add_option("--seed", settings.seed);
  app.add_option("--runs", settings.runs)->check(CLI::PositiveNumber);
  app.add_option("--compute-ns", settings.compute_ns, "Work on each row, which is then timed too");
  app.add_flag("--hints", settings.hints, "Hint the next batch, where the program knows it");
  CLI11_PARSE(app, argc, argv);
  if (settings.shape.row_bytes % 4 != 0) ff::fail(FF_INVALID, "--row-bytes is no multiple of 4");
  ff::rows::compare_all(settings);
} catch (const std::exception& error) {
  fmt::print(stderr, "rows: {}\n", error.what());
  return 1;
}
