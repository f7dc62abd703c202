// Times row updates and loads beside the floor of floor.h, in turns, and then checks every row.
// Updates can also be timed beside Redis with one replica and WAIT. Adds are compared with the
// other side's plain writes.
#include <absl/cleanup/cleanup.h>

#include <CLI/CLI.hpp>

#include "base/parallel.h"
#include "cluster/local_cluster.h"
#include "floor.h"
#include "redis.h"
#include "workload/generators/popularity.h"

namespace ff {
namespace {

struct Settings {
  std::size_t servers = 4;
  std::size_t writers = 1;
  std::uint32_t rows = 1 << 21;
  std::vector<std::size_t> row_bytes{128, 512};
  std::vector<std::size_t> batches{1, 16, 256, 4096, 65'536};
  std::vector<double> skews{0};
  std::size_t load_mib = 1024;
  bool redis = false;
  std::size_t turns = 3;
  double seconds = 0.1;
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

// The links are set faster than loopback, so that they hold back no more than the floor's do.
LocalOptions cluster_options(const Settings& settings) {
  return {.servers = settings.servers,
          .nodes = 1,
          .link = {.gbps = 200},
          .job_threads = settings.writers};
}

// The servers of both sides get one half of the cores, and the writers and the agent the other, as
// if they were two machines. Else a rate depends on which of them happen to share a cache.
enum class Side : std::uint8_t { kNode, kServers, kBoth };

void confine(pid_t thread, Side side) {
  static const cpu_set_t all = [] {
    cpu_set_t cores;
    sched_getaffinity(0, sizeof cores, &cores);
    return cores;
  }();
  cpu_set_t chosen = all;
  for (int core = 0, seen = 0; core < CPU_SETSIZE && side != Side::kBoth; ++core) {
    if (CPU_ISSET(core, &all) && (2 * seen++ < CPU_COUNT(&all)) != (side == Side::kNode)) {
      CPU_CLR(core, &chosen);
    }
  }
  sched_setaffinity(thread, sizeof chosen, &chosen);
}

// Starts the floor's servers beside the cluster's, and leaves this thread beside the agent.
Floor take_sides(const LocalCluster& cluster, std::size_t floor_bytes) {
  const auto move = [&](Role role, std::size_t id, Side side) {
    const std::string threads = fmt::format("/proc/{}/task", cluster.pid(role, id));
    for (const auto& thread : std::filesystem::directory_iterator(threads)) {
      confine(std::stoi(thread.path().filename()), side);
    }
  };
  const std::size_t servers = cluster.config().servers.size();
  for (std::size_t id = 0; id < servers; ++id) move(Role::kServer, id, Side::kServers);
  move(Role::kAgent, 0, Side::kNode);
  confine(0, Side::kServers);
  const absl::Cleanup come_back = [] { confine(0, Side::kNode); };
  return {servers, floor_bytes};
}

// The last turn's threads would keep their cores from this one's.
void let_spinning_end() { std::this_thread::sleep_for(std::chrono::milliseconds(10)); }

// Of sorted rates: the median, its ratio to the other side's, and the worst case of that.
void print_beside(const std::vector<double>& own, const std::vector<double>& other) {
  const double median = own[own.size() / 2];
  fmt::print(" {:>9.3f} {:>6.2f} {:>6.2f}", median, median / other[other.size() / 2],
             own.front() / other.back());
}

class Comparison {
 public:
  Comparison(const Settings& settings, std::size_t row_bytes)
      : settings_(settings),
        row_bytes_(row_bytes),
        words_(row_bytes / sizeof(std::uint32_t)),
        pool_rows_(std::max<std::size_t>(std::ranges::max(settings.batches), kStepRows)),
        cluster_(cluster_options(settings)),
        floor_(take_sides(cluster_, settings.rows * row_bytes)),
        job_({.directory = cluster_.directory().c_str()}),
        offsets_(settings.writers),
        random_(settings.seed) {
    for (std::size_t index = 0; index < pool_rows_; ++index) {
      const Row row = pooled(index);
      for (std::uint32_t word = 0; word < words_; ++word)
        pool_.push_back(row.first + word * row.step);
    }
    tables_ = {settings.redis ? redis_table() : floor_table(), own_table("sets", false),
               own_table("adds", true)};
    for (Table& table : tables_) load(table);
  }

  void run() {
    for (const double skew : settings_.skews) {
      draw_ids(skew);
      for (const std::size_t batch : settings_.batches) compare(skew, batch);
    }
    for (const Table& table : tables_) check(table);
    confine(0, Side::kBoth);
  }

 private:
  static constexpr std::uint32_t kStepRows = 4096;
  static constexpr std::size_t kIds = 1 << 22;

  static Row pooled(std::size_t index) { return {static_cast<std::uint32_t>(mix(index + 1)), 1}; }
  [[nodiscard]] const std::byte* pool_from(std::size_t index) const {
    return reinterpret_cast<const std::byte*>(&pool_[index * words_]);
  }

  Table floor_table() {
    while (floor_clients_.size() < settings_.writers) floor_clients_.emplace_back(floor_);
    const auto update = [this](std::size_t writer, Batch ids, const std::byte* rows) {
      floor_clients_[writer].set(ids, row_bytes_, rows);
    };
    const auto read = [this](std::uint32_t first, std::uint32_t count, std::byte* rows) {
      std::copy_n(floor_.backup_bytes() + first * row_bytes_, count * row_bytes_, rows);
    };
    return {false, update, read};
  }

  Table redis_table() {
    confine(0, Side::kServers);
    redis_.emplace(settings_.servers);
    confine(0, Side::kNode);
    while (clients_.size() < settings_.writers) clients_.emplace_back(*redis_, row_bytes_);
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

  // In millions of rows a second.
  double time_turn(Table& table, std::size_t batch, std::size_t first_call) {
    const auto ids_of = [&](std::size_t writer, std::size_t call) {
      return Batch(ids_[writer]).subspan((first_call + call) % (kIds / batch) * batch, batch);
    };
    const auto pool_index = [&](std::size_t call) { return call % (pool_rows_ / batch) * batch; };
    std::vector<std::size_t> calls(settings_.writers);
    let_spinning_end();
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
    return static_cast<double>(std::reduce(calls.begin(), calls.end()) * batch) / seconds / 1e6;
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
    fmt::print("{:>5} {:>5} {:>7} {:>9.3f}", row_bytes_, skew, batch,
               rates[0][settings_.turns / 2]);
    for (const std::vector<double>& own : {rates[1], rates[2]}) print_beside(own, rates[0]);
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
  std::optional<Redis> redis_;
  LocalCluster cluster_;
  Floor floor_;
  fairfetch::Job job_;
  std::vector<RedisClient> clients_;
  std::deque<FloorClient> floor_clients_;
  std::vector<std::vector<std::uint64_t>> offsets_;
  std::vector<Table> tables_;
  Random random_;
  std::vector<std::uint32_t> pool_;  // The rows that updates carry.
  std::vector<Ids> ids_;             // By writer.
};

// Each turn loads a new region. The first also waits for the servers' memory, as the floor never
// does, and so is the worst.
void compare_loads(const Settings& settings) {
  const MemoryMap data(settings.load_mib << 20);
  data.advise(MADV_HUGEPAGE);
  const std::span words(reinterpret_cast<std::uint32_t*>(data.data()),
                        data.size() / sizeof(std::uint32_t));
  std::iota(words.begin(), words.end(), 0U);
  std::vector<std::uint64_t> blocks(data.size() / kBlockBytes);
  std::iota(blocks.begin(), blocks.end(), 0);
  const LocalCluster cluster(cluster_options(settings));
  const Floor floor = take_sides(cluster, data.size());
  FloorClient client(floor);
  const fairfetch::Job job({.directory = cluster.directory().c_str()});
  std::array<std::vector<double>, 2> gbps;
  const auto time = [&](std::vector<double>& rates, const auto& load) {
    let_spinning_end();
    const Nanos start = clock_now();
    load();
    rates.push_back(static_cast<double>(8 * data.size()) /
                    static_cast<double>(clock_now() - start));
    std::ranges::sort(rates);
  };
  for (std::size_t turn = 0; turn < settings.turns; ++turn) {
    time(gbps[0], [&] { client.load(data.bytes()); });
    const fairfetch::Region region = job.create("loaded", {.size_bytes = data.size()});
    time(gbps[1], [&] { region.write(blocks, data.bytes()); });
    std::vector<std::byte> read(1 << 20);
    for (std::size_t at = 0; turn == 0 && at < data.size(); at += read.size()) {
      region.gather(std::array{at}, read.size(), read);
      if (std::memcmp(read.data(), data.data() + at, read.size()) != 0) {
        fail(FF_CORRUPT, "the load is wrong after byte {}", at);
      }
    }
    job.remove("loaded");
  }
  fmt::print("{:<19} {:>9.3f}", "a load, in Gb/s", gbps[0][settings.turns / 2]);
  print_beside(gbps[1], gbps[0]);
  fmt::print("\n");
}

}  // namespace
}  // namespace ff

int main(int argc, char** argv) try {
  ff::Settings settings;
  CLI::App app("Times row updates and loads beside their floor, and checks every row");
  app.option_defaults()->always_capture_default();
  app.add_option("--servers", settings.servers, "The other side has as many pairs of copies");
  app.add_option("--writers", settings.writers, "Threads")->check(CLI::Range(1, 64));
  app.add_option("--rows", settings.rows, "In the table. 0: no updates")
      ->check(CLI::Range(64, 1 << 30) | CLI::Range(0, 0));
  app.add_option("--row-bytes", settings.row_bytes, "Multiples of 4")->check(CLI::Range(4, 65536));
  app.add_option("--batches", settings.batches, "Rows in a call")->check(CLI::Range(1, 1 << 20));
  app.add_option("--skews", settings.skews, "Of Zipf's law, other than 1");
  app.add_option("--load-mib", settings.load_mib, "0: no loads");
  app.add_flag("--redis", settings.redis, "Compare the updates with Redis instead");
  app.add_option("--turns", settings.turns, "For each side")->check(CLI::PositiveNumber);
  app.add_option("--seconds", settings.seconds, "Of each turn");
  app.add_option("--seed", settings.seed);
  CLI11_PARSE(app, argc, argv);

  fmt::print(
      "Millions of rows a second, as medians. Worst: the slowest turn over the other's best.\n");
  fmt::print("bytes  skew   batch     {}      sets  ratio  worst      adds  ratio  worst\n",
             settings.redis ? "Redis" : "floor");
  for (const std::size_t row_bytes : settings.row_bytes) {
    if (settings.rows != 0) ff::Comparison(settings, row_bytes).run();
  }
  if (settings.load_mib != 0) ff::compare_loads(settings);
} catch (const std::exception& error) {
  fmt::print(stderr, "row_updates: {}\n", error.what());
  return 1;
}
