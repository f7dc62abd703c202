// Times programs that read rows, on fairfetch and beside its peers, and checks every row.
#include <CLI/CLI.hpp>
#include <fstream>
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
  std::uint64_t reads = 4'000'000;
  std::size_t most_batches = 50'000;
  std::uint64_t seed = 1;
  int runs = 3;
  Nanos compute_ns = 0;
  bool hints = false;
};

struct Result {
  std::vector<Nanos> totals_ns;
  Histogram batch_ns;
  std::uint64_t wire_bytes = 0;
};

// Both ways, with TCP's headers, and with whatever else uses this network namespace.
std::uint64_t loopback_bytes() {
  std::ifstream devices("/proc/net/dev");
  std::uint64_t bytes = 0;
  for (std::string word; devices >> word;) {
    if (word == "lo:") devices >> bytes;
  }
  return bytes;
}

void check_rows(const Shape& shape, Ids ids, const std::byte* rows) {
  std::vector<std::byte> expected(shape.row_bytes);
  for (const std::uint64_t id : ids) {
    shape.fill(id, expected.data());
    if (std::memcmp(std::exchange(rows, rows + shape.row_bytes), expected.data(),
                    expected.size()) != 0) {
      fail(FF_CORRUPT, "row {} is wrong", id);
    }
  }
}

// Checking takes time in which a store could work unseen. So the rows of many batches are kept, and
// checked together. Their memory is larger than the processor's caches, for every store alike.
void run(const Settings& settings, const std::vector<RowBatch>& batches, bool hints, Reader& reader,
         Result& result) {
  constexpr std::size_t kKeptBytes = std::size_t{8} << 20;
  const std::size_t row_bytes = settings.shape.row_bytes;
  const std::size_t longest = std::ranges::max(batches, {}, &RowBatch::size).size();
  std::vector<std::byte> kept(kKeptBytes + longest * row_bytes);
  std::vector<std::uint64_t> unchecked;
  const std::uint64_t bytes_before = loopback_bytes();
  Nanos total_ns = 0;
  for (std::size_t at = 0; at < batches.size(); ++at) {
    const RowBatch& batch = batches[at];
    const Nanos start = clock_now();
    if (hints && at + 1 < batches.size()) reader.hint(batches[at + 1]);
    reader.read(batch, &kept[unchecked.size() * row_bytes]);
    Nanos end = clock_now();
    result.batch_ns.record(end - start);
    const Nanos computed_at = end + settings.compute_ns * static_cast<Nanos>(batch.size());
    while (end < computed_at) end = clock_now();
    total_ns += end - start;
    unchecked.insert(unchecked.end(), batch.begin(), batch.end());
    if (unchecked.size() * row_bytes < kKeptBytes && at + 1 < batches.size()) continue;
    check_rows(settings.shape, unchecked, kept.data());
    unchecked.clear();
  }
  result.totals_ns.push_back(total_ns);
  result.wire_bytes = loopback_bytes() - bytes_before;
}

using Stores = std::vector<std::unique_ptr<Store>>;

void compare(const Settings& settings, const Stores& stores, const RowProgram& program,
             std::size_t local_percent) {
  const std::vector<RowBatch> batches = row_batches(program);
  const std::size_t cache_bytes = program.rows * settings.shape.row_bytes * local_percent / 100;
  const bool hints = settings.hints && program.can_look_ahead();
  std::vector<Result> results(stores.size());
  for (int round = 0; round < settings.runs; ++round) {
    for (std::size_t i = 0; i < stores.size(); ++i) {
      run(settings, batches, hints, *stores[i]->open(cache_bytes), results[i]);
    }
  }
  for (std::size_t i = 0; i < stores.size(); ++i) {
    Result& result = results[i];
    std::ranges::sort(result.totals_ns);
    const auto reads = static_cast<double>(program.reads);
    const auto each = [&](Nanos total_ns) { return static_cast<double>(total_ns) / reads; };
    fmt::print("{:7} {:5} {:6} {:4} {:4}% {:9} {:8.1f} {:8.1f} {:8.1f} {:7.1f} {:8} {:8} {:8}\n",
               program.name, settings.shape.row_bytes, program.batch, program.skew, local_percent,
               settings.stores[i], each(result.totals_ns[result.totals_ns.size() / 2]),
               each(result.totals_ns.front()), each(result.totals_ns.back()),
               static_cast<double>(result.wire_bytes) / reads,
               result.batch_ns.quantile(0.5) / kMicrosecond,
               result.batch_ns.quantile(0.99) / kMicrosecond, result.batch_ns.max() / kMicrosecond);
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
      "program bytes  batch skew local store       ns/row     best    worst wire/row"
      "   p50 µs   p99 µs   max µs\n");
  for (const std::string& name : settings.programs) {
    for (const std::size_t batch : settings.batches) {
      const std::uint64_t reads = std::min(settings.reads, settings.most_batches * batch);
      for (const double skew : settings.skews) {
        for (const std::size_t percent : settings.local_percents) {
          compare(settings, stores, {name, settings.shape.rows, reads, batch, skew, settings.seed},
                  percent);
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
  app.add_option("--reads", settings.reads, "Rows that each run reads");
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
