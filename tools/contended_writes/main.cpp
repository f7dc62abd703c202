// Times overwrites, adds and steps by one node, by several in blocks of their own, and by several
// in the same blocks. Prints thousands of rows a second.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "base/clock.h"
#include "base/parallel.h"
#include "base/random.h"
#include "cluster/local_cluster.h"
#include "fairfetch/fairfetch.hpp"
#include "fairfetch/steps.h"

namespace ff {
namespace {

constexpr std::size_t kNodes = 4;
constexpr std::size_t kRowBytes = 256;
constexpr std::uint64_t kRows = 1 << 20;
constexpr std::size_t kBatches = 256;

enum class Kind : std::uint8_t { kSet, kAdd, kStep };
enum class Sharing : std::uint8_t { kAlone, kApart, kTogether };

struct Load {
  const char* name;
  Kind kind;
  std::size_t row_bytes;
  std::size_t batch;
  std::uint64_t rows;  // That a writer chooses from.
};

constexpr std::array<Load, 7> kLoads{{
    {"set 1 block of 1", Kind::kSet, kBlockBytes, 1, 1},
    {"set 1 block of 4096", Kind::kSet, kBlockBytes, 1, 4096},
    {"set 1 row of 16", Kind::kSet, kRowBytes, 1, 16},
    {"add 1 row of 16", Kind::kAdd, kRowBytes, 1, 16},
    {"set 4096 rows of 262144", Kind::kSet, kRowBytes, 4096, kRows / kNodes},
    {"add 4096 rows of 262144", Kind::kAdd, kRowBytes, 4096, kRows / kNodes},
    {"step 4096 rows of 262144", Kind::kStep, kRowBytes, 4096, kRows / kNodes},
}};

class Writer {
 public:
  Writer(const LocalCluster& cluster, std::uint32_t node)
      : job_({.directory = cluster.directory().c_str(), .node = node}),
        table_(node == 0 ? job_.create("table", {.size_bytes = kRows * kRowBytes})
                         : job_.open("table")),
        random_(node) {
    step_.rows = {.region = table_.get(), .row_bytes = kRowBytes};
    ff_rows state{};
    fairfetch::check(ff_open_state(&step_, &state));
    step_.state = state.region;
  }

  // Each batch has one row from each of as many equal spans.
  void draw(const Load& load, std::uint64_t first_row) {
    ids_.resize(kBatches * load.batch);
    const std::uint64_t span = load.rows / load.batch;
    for (std::size_t at = 0; at < ids_.size(); ++at) {
      ids_[at] = first_row + at % load.batch * span + random_.below(span);
    }
    data_.assign(load.batch * load.row_bytes / sizeof(float), 1);
  }

  // Returns the number of rows.
  std::uint64_t run_until(const Load& load, Nanos end) {
    ff_step step = step_;
    ff_rows& rows = step.rows;
    rows = {table_.get(), 0, load.row_bytes, nullptr, nullptr, load.batch, data_.data()};
    const ff_element element = FF_FLOAT32;
    std::uint64_t calls = 0;
    for (; clock_now() < end; ++calls) {
      rows.ids = &ids_[calls % kBatches * load.batch];
      fairfetch::check(load.kind == Kind::kSet   ? ff_write_rows(&rows, 1)
                       : load.kind == Kind::kAdd ? ff_add_rows(&rows, 1, &element)
                                                 : ff_step_rows(&step, 1));
    }
    return calls * load.batch;
  }

 private:
  fairfetch::Job job_;
  fairfetch::Region table_;
  Random random_;
  ff_step step_{.element = FF_FLOAT32, .rule = FF_ADAGRAD, .learning_rate = 0.1, .epsilon = 1e-8};
  std::vector<std::uint64_t> ids_;
  std::vector<float> data_;
};

double thousands_a_second(std::deque<Writer>& writers, const Load& load, Sharing sharing,
                          Nanos duration_ns) {
  const std::size_t count = sharing == Sharing::kAlone ? 1 : writers.size();
  for (std::size_t node = 0; node < count; ++node) {
    writers[node].draw(load, sharing == Sharing::kApart ? node * load.rows : 0);
  }
  std::atomic<std::uint64_t> rows = 0;
  const auto run_for = [&](Nanos ns) {
    rows = 0;
    const Nanos start = clock_now();
    parallel_for(count, count,
                 [&](std::size_t node) { rows += writers[node].run_until(load, start + ns); });
    return 1e6 * static_cast<double>(rows) / static_cast<double>(clock_now() - start);
  };
  run_for(duration_ns / 2);  // The servers take their memory.
  return run_for(duration_ns);
}

void measure(Nanos duration_ns) {
  const LocalCluster cluster(
      {.servers = 2, .nodes = kNodes, .link = {.gbps = 200}, .job_threads = kNodes});
  std::deque<Writer> writers;
  for (std::uint32_t node = 0; node < kNodes; ++node) writers.emplace_back(cluster, node);
  fmt::print("{:<25} {:>9} {:>9} {:>9}\n", "thousands of rows/s", "alone", "apart", "together");
  for (const Load& load : kLoads) {
    fmt::print("{:<25}", load.name);
    for (const Sharing sharing : {Sharing::kAlone, Sharing::kApart, Sharing::kTogether}) {
      fmt::print(" {:>9.1f}", thousands_a_second(writers, load, sharing, duration_ns));
    }
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace ff

int main(int argc, char** argv) try {
  double seconds = 1;
  CLI::App app("Times writes by one node and by four, apart and in the same blocks");
  app.add_option("--seconds", seconds, "Of each measurement")->check(CLI::Range(0.01, 600.0));
  CLI11_PARSE(app, argc, argv);
  ff::measure(static_cast<ff::Nanos>(seconds * ff::kSecond));
} catch (const std::exception& error) {
  fmt::print(stderr, "contended_writes: {}\n", error.what());
  return 1;
}
