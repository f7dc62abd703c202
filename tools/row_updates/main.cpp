// Times row updates beside Redis with one replica and WAIT, in turns, and then checks every row.
// Redis can't add to a row, so adds are compared with its plain writes too.
#include <CLI/CLI.hpp>

#include "base/parallel.h"
#include "redis.h"
#include "runtime/local/local_cluster.h"
#include "workload/generators/popularity.h"

namespace ff {
namespace {

struct Settings {
  std::size_t servers = 4;
  std::size_t writers = 1;
  std::uint32_t rows = 1 << 20;
  std::vector<std::size_t> row_bytes{64, 256, 1024};
  std::vector<std::size_t> batches{1, 16, 256, 4096, 100'000};
  std::vector<double> skews{0, 0.9};
  std::size_t turns = 3;
  double seconds = 0.2;
  std::uint64_t seed = 1;
};

// Word w of a row is `first + w * step`, which stays so when rows are added.
struct Row {
  std::uint32_t first = 0;
  std::uint32_t step = 0;
};

using Batch = std::span<const std::uint32_t>;

// A table in one store, and what it should hold.
struct Table {
  bool adds = false;
  std::function<void(std::size_t writer, Batch ids, const std::byte* rows)> update;
  std::function<void(std::uint32_t first, std::uint32_t count, std::byte* rows)> read;
  std::vector<Row> expected;
};

class Comparison {
 public:
  Comparison(const Settings& settings, std::size_t row_bytes)
      : settings_(settings),
        row_bytes_(row_bytes),
        words_(row_bytes / sizeof(std::uint32_t)),
        pool_rows_(std::max<std::size_t>(std::ranges::max(settings.batches), kStepRows)),
        redis_(settings.servers),
        cluster_({.servers = settings.servers, .nodes = 1, .job_threads = settings.writers}),
        job_({.directory = cluster_.directory().c_str()}),
        offsets_(settings.writers),
        random_(settings.seed) {
    for (std::size_t index = 0; index < pool_rows_; ++index) {
      const Row row = pooled(index);
      for (std::uint32_t word = 0; word < words_; ++word)
        pool_.push_back(row.first + word * row.step);
    }
    while (clients_.size() < settings.writers) clients_.emplace_back(redis_, row_bytes);
    tables_ = {redis_table(), own_table("sets", false), own_table("adds", true)};
    for (Table& table : tables_) load(table);
  }

  void run() {
    for (const double skew : settings_.skews) {
      draw_ids(skew);
      for (const std::size_t batch : settings_.batches) compare(skew, batch);
    }
    for (const Table& table : tables_) check(table);
  }

 private:
  static constexpr std::uint32_t kStepRows = 4096;
  static constexpr std::size_t kIds = 1 << 22;

  static Row pooled(std::size_t index) { return {static_cast<std::uint32_t>(mix(index + 1)), 1}; }
  [[nodiscard]] const std::byte* pool_from(std::size_t index) const {
    return reinterpret_cast<const std::byte*>(&pool_[index * words_]);
  }

  Table redis_table() {
    return {false, [this](auto writer, Batch ids, auto* rows) { clients_[writer].set(ids, rows); },
            std::bind_front(&RedisClient::get, clients_.data())};
  }

  Table own_table(const std::string& name, bool adds) {
    const auto region = std::make_shared<fairfetch::Region>(
        job_.create(name, {.size_bytes = settings_.rows * row_bytes_}));
    const auto update = [=, this](std::size_t writer, Batch ids, const std::byte* rows) {
      std::vector<std::uint64_t>& offsets = offsets_[writer];
      offsets.clear();
      for (const std::uint32_t id : ids) offsets.push_back(id * row_bytes_);
      const Bytes data(rows, ids.size() * row_bytes_);
      adds ? region->scatter_add(offsets, row_bytes_, data, FF_UINT32)
           : region->scatter(offsets, row_bytes_, data);
    };
    const auto read = [=, this](std::uint32_t first, std::uint32_t count, std::byte* rows) {
      region->gather(std::array{first * row_bytes_}, count * row_bytes_,
                     {rows, count * row_bytes_});
    };
    return {adds, update, read};
  }

  static void note(Table& table, Batch ids, std::size_t pool_index) {
    for (const std::uint32_t id : ids) {
      const Row row = pooled(pool_index++);
      const Row old = table.adds ? table.expected[id] : Row{};
      table.expected[id] = {old.first + row.first, old.step + row.step};
    }
  }

  void load(Table& table) {
    table.expected.resize(settings_.rows);
    for (std::uint32_t first = 0; first < settings_.rows; first += kStepRows) {
      Ids ids(std::min(kStepRows, settings_.rows - first));
      std::iota(ids.begin(), ids.end(), first);
      table.update(0, ids, pool_from(0));
      note(table, ids, 0);
    }
  }

  // Writers share blocks but not rows, so that the outcome is known.
  void draw_ids(double skew) {
    const auto writers = static_cast<std::uint32_t>(settings_.writers);
    const Popularity popularity(settings_.rows / writers, skew, random_);
    ids_.clear();
    for (std::uint32_t writer = 0; writer < writers; ++writer) {
      for (std::uint32_t& id : ids_.emplace_back(popularity.draw(kIds, random_))) {
        id = id * writers + writer;
      }
    }
  }

  // In rows a second.
  double time_turn(Table& table, std::size_t batch, std::size_t first_call) {
    const auto ids_of = [&](std::size_t writer, std::size_t call) {
      return Batch(ids_[writer]).subspan((first_call + call) % (kIds / batch) * batch, batch);
    };
    const auto pool_index = [&](std::size_t call) { return call % (pool_rows_ / batch) * batch; };
    std::vector<std::size_t> calls(settings_.writers);
    const Nanos start = clock_now();
    parallel_for(settings_.writers, settings_.writers, [&](std::size_t writer) {
      std::size_t call = 0;
      for (; clock_now() < start + static_cast<Nanos>(settings_.seconds * kSecond); ++call) {
        table.update(writer, ids_of(writer, call), pool_from(pool_index(call)));
      }
      calls[writer] = call;
    });
    const double seconds = static_cast<double>(clock_now() - start) / kSecond;
    for (std::size_t writer = 0; writer < settings_.writers; ++writer) {
      for (std::size_t call = 0; call < calls[writer]; ++call) {
        note(table, ids_of(writer, call), pool_index(call));
      }
    }
    return static_cast<double>(std::reduce(calls.begin(), calls.end()) * batch) / seconds;
  }

  void compare(double skew, std::size_t batch) {
    std::array<std::vector<double>, 3> rates;
    for (std::size_t turn = 0; turn < settings_.turns; ++turn) {
      const std::size_t first_call = random_.below(kIds);
      for (std::size_t side = 0; side < rates.size(); ++side) {
        rates[side].push_back(time_turn(tables_[side], batch, first_call));
      }
    }
    for (std::vector<double>& each : rates) std::ranges::sort(each);
    const double redis = rates[0][settings_.turns / 2];
    fmt::print("{:>5} {:>5} {:>7} {:>9.0f}", row_bytes_, skew, batch, redis / 1000);
    for (const std::vector<double>& own : {rates[1], rates[2]}) {
      const double median = own[settings_.turns / 2];
      fmt::print(" {:>9.0f} {:>6.2f} {:>6.2f}", median / 1000, median / redis,
                 own.front() / rates[0].back());
    }
    fmt::print("\n");
    std::fflush(stdout);
  }

  void check(const Table& table) const {
    std::vector<std::uint32_t> words(kStepRows * words_);
    for (std::uint32_t first = 0; first < settings_.rows; first += kStepRows) {
      const std::uint32_t count = std::min(kStepRows, settings_.rows - first);
      table.read(first, count, reinterpret_cast<std::byte*>(words.data()));
      for (std::uint32_t at = 0; at < count * words_; ++at) {
        const Row row = table.expected[first + at / words_];
        if (words[at] != row.first + at % words_ * row.step) {
          fail(FF_CORRUPT, "row {} is wrong", first + at / words_);
        }
      }
    }
  }

  const Settings& settings_;
  const std::size_t row_bytes_;
  const std::uint32_t words_;
  const std::size_t pool_rows_;
  Redis redis_;
  LocalCluster cluster_;
  fairfetch::Job job_;
  std::vector<RedisClient> clients_;
  std::vector<std::vector<std::uint64_t>> offsets_;
  std::vector<Table> tables_;
  Random random_;
  std::vector<std::uint32_t> pool_;  // The rows that updates carry.
  std::vector<Ids> ids_;             // By writer.
};

}  // namespace
}  // namespace ff

int main(int argc, char** argv) try {
  ff::Settings settings;
  CLI::App app("Times row updates beside Redis, and checks every row");
  app.option_defaults()->always_capture_default();
  app.add_option("--servers", settings.servers, "Redis gets as many primaries, and replicas");
  app.add_option("--writers", settings.writers, "Threads")->check(CLI::Range(1, 64));
  app.add_option("--rows", settings.rows, "In the table")->check(CLI::Range(64, 1 << 30));
  app.add_option("--row-bytes", settings.row_bytes, "Multiples of 4")->check(CLI::Range(4, 65536));
  app.add_option("--batches", settings.batches, "Rows in a call")->check(CLI::Range(1, 1 << 20));
  app.add_option("--skews", settings.skews, "Of Zipf's law, other than 1");
  app.add_option("--turns", settings.turns, "For each side")->check(CLI::PositiveNumber);
  app.add_option("--seconds", settings.seconds, "Of each turn");
  app.add_option("--seed", settings.seed);
  CLI11_PARSE(app, argc, argv);

  fmt::print(
      "Thousands of rows a second, as medians. Worst: the slowest turn over Redis's best.\n");
  fmt::print("bytes  skew   batch     Redis      sets  ratio  worst      adds  ratio  worst\n");
  for (const std::size_t row_bytes : settings.row_bytes) ff::Comparison(settings, row_bytes).run();
} catch (const std::exception& error) {
  fmt::print(stderr, "row_updates: {}\n", error.what());
  return 1;
}
