// A client that uses only the public C ABI, and records every call. See README.md.
#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <iostream>
#include <optional>
#include <thread>

#include "jobs.h"
#include "restoring.h"
#include "training.h"

namespace promise {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr std::uint64_t kSmallCacheBlocks = 256;

struct Options {
  std::string record;
  ff_job_options job{.cache_blocks = 2048, .timeout_ms = 2000};
  bool no_prefetch = false;
  bool readahead = false;
  std::string shared = "shared";
  std::string sealed = "sealed";
  std::optional<std::uint32_t> pin;
  bool unsealed = false;
  double accuracy = 1;
  std::pair<std::int64_t, std::int64_t> slices_ms;
  std::int64_t from_s = 0;
  std::uint64_t create_shared = 0;
  std::uint64_t create_sealed = 0;
  bool audit = false;
  std::vector<std::string> threads;
  std::vector<std::string> small_jobs;
};

std::atomic<bool> stopping = false;  // NOLINT: a signal handler sets it.

// Detaches when it ends.
class Attached : public Session {
 public:
  Attached(Record& to, Options options) : Session{to, options.job.node, options.shared} {
    if (options.no_prefetch) options.job.prefetch = FF_PREFETCH_OFF;
    if (options.readahead) options.job.prefetch = FF_PREFETCH_READAHEAD;
    require(call([&] { return ff_attach(&options.job, &job); }));
  }
  ~Attached() { detach(); }
  Attached(const Attached&) = delete;
  Attached& operator=(const Attached&) = delete;

  void open_regions(const Options& options) {
    sealed = open_region(options.sealed, kSealed);
    if (options.shared.empty()) return;
    shared = open_region(options.shared, kShared);
    rows = open_region(options.shared + "-rows", kRows);
    counters = open_region(options.shared + "-counters", kCounters);
  }

 private:
  Region open_region(const std::string& name, std::uint32_t space) {
    ff_region* handle = nullptr;
    require(call([&] { return ff_open(job, name.c_str(), &handle); }));
    ff_region_info info{};
    ff_describe(handle, &info);
    return {handle, space, info.blocks, ff_region_id(handle)};
  }
};

void create_or_audit(Record& record, const Options& options) {
  Attached session(record, options);
  Worker worker(session);
  if (options.create_shared != 0) {
    for (const auto& [suffix, blocks] : {std::pair("", options.create_shared),
                                         {"-rows", kRowTables.back().end_block},
                                         {"-counters", kCounterTables.back().end_block}}) {
      const ff_region_options shared{blocks * FF_BLOCK_SIZE};
      ff_region* handle = nullptr;
      require(ff_create(session.job, (options.shared + suffix).c_str(), &shared, &handle));
    }
    Trainer::create_tables(session);
    Restorer::create_tables(session);
  }
  if (options.create_sealed != 0) {
    require(worker.publish(options.sealed, {nullptr, kSealed, options.create_sealed}, kSealedValue,
                           {.kind = options.unsealed ? FF_REGION_SHARED : FF_REGION_SEALED,
                            .pinned = options.pin.has_value(),
                            .server = options.pin.value_or(0)}));
  }
  if (!options.audit) return;
  session.open_regions(options);
  worker.audit(session.shared);
  worker.audit(session.sealed);
  for (const Region& region : {session.rows, session.counters}) RowWorker(session).audit(region);
  Trainer(session).audit();
  Restorer(session).audit();
}

void record_stats(Session& session) {
  for (ff_job_stats last{}, next{}; !stopping && !session.over;) {
    const std::int64_t start_ns = now_ns();
    std::this_thread::sleep_for(milliseconds(session.cycle_ms != 0 ? 10 : 500));
    if (ff_stats(session.job, &next) != FF_OK) continue;
    session.record.add({start_ns, now_ns(), next.fetched_blocks - last.fetched_blocks, 0, 0,
                        static_cast<std::uint32_t>(next.prefetched_blocks - last.prefetched_blocks),
                        Kind::kStats, FF_OK});
    last = next;
  }
}

// Its handles must outlive every fault. It returns when a step or a signal says so.
void run_session(Record& record, const Options& options) {
  Attached session(record, options);
  session.open_regions(options);
  session.accuracy = options.accuracy;
  std::tie(session.flood_ms, session.cycle_ms) = options.slices_ms;
  std::this_thread::sleep_until(std::chrono::sys_seconds(std::chrono::seconds(options.from_s)));
  // A step may fail to open its regions, so all are made before any thread runs.
  std::vector<std::pair<std::function<void()>, int>> steps;
  for (const std::string& thread : options.threads) {
    const std::size_t colon = thread.find(':');
    steps.emplace_back(make_step(thread.substr(0, colon), session),
                       std::stoi(thread.substr(colon + 1)));
  }
  std::vector<std::jthread> threads;
  threads.reserve(steps.size());
  for (auto& [each, pause_us] : steps) {
    threads.emplace_back([&session, step = std::move(each), us = pause_us] {
      while (!stopping && !session.over) {
        step();
        std::this_thread::sleep_for(microseconds(us));
      }
    });
  }
  record_stats(session);
  session.over = true;
}

void keep_attached(Record& record, const Options& options) {
  while (!stopping) {
    try {
      run_session(record, options);
    } catch (const std::runtime_error& error) {
      std::cerr << error.what() << '\n';
      std::this_thread::sleep_for(milliseconds(100));
    }
  }
}

void run(const Options& options) {
  Record record(options.record);
  const std::jthread ticker(record_ticks, std::ref(record));
  if (options.threads.empty()) return create_or_audit(record, options);
  std::ignore = std::signal(SIGTERM, [](int) { stopping = true; });
  // A worker that was forked while another thread made these tables would wait for it for ever.
  Worker::steps();
  RowWorker::steps();
  JobWorker::steps();
  Trainer::steps();
  Restorer::steps();
  std::vector<std::jthread> small_jobs;
  small_jobs.reserve(options.small_jobs.size());
  for (const std::string& thread : options.small_jobs) {
    Options small = options;
    const std::size_t at = thread.find('@');
    small.job.cache_blocks =
        at == std::string::npos ? kSmallCacheBlocks : std::stoull(thread.substr(at + 1));
    small.threads = {thread};
    small_jobs.emplace_back(keep_attached, std::ref(record), small);
  }
  keep_attached(record, options);
}

int parse_and_run(int argc, char** argv) {
  CLI::App app("Use a cluster, and record every call");
  Options options;
  app.add_option("RECORD", options.record, "A new file")->required();
  app.add_option("--node", options.job.node, "The agent");
  app.add_option("--timeout-ms", options.job.timeout_ms, "The deadline of each call");
  app.add_option("--cache-blocks", options.job.cache_blocks);
  app.add_flag("--no-prefetch", options.no_prefetch);
  app.add_flag("--readahead", options.readahead, "The baseline policy");
  app.add_option("--sealed", options.sealed, "The name of the sealed region");
  app.add_option("--shared", options.shared, "The name of the shared region. Empty: none");
  app.add_option("--pin", options.pin, "Load the sealed region with its primary on this server");
  app.add_flag("--unsealed", options.unsealed, "Publish it writable, so that one link serves it");
  app.add_option("--accuracy", options.accuracy, "The part of its hints that a flood reads");
  app.add_option("--slices", options.slices_ms, "A flood hints for so many ms in every so many");
  app.add_option("--from", options.from_s, "Start the threads at this Unix time");
  app.add_option("--create-shared", options.create_shared,
                 "Create it with so many blocks, and the regions of rows");
  app.add_option("--create-sealed", options.create_sealed, "Load it with so many blocks");
  app.add_flag("--audit", options.audit, "Read every block of the regions once");
  app.add_option("--thread", options.threads, "STEP:PAUSE_US, repeated until SIGTERM");
  app.add_option("--small-job", options.small_jobs,
                 "The same, in a job of its own. Add @BLOCKS for a cache other than 256");
  std::string credential;
  app.add_option_function<std::string>("--credential-file", [&](const std::string& path) {
    std::ifstream(path) >> credential;
    options.job.credential = credential.c_str();
  });
  CLI11_PARSE(app, argc, argv);
  run(options);
  return 0;
}

template <typename Steps>
std::function<void()> bind(const std::string& name, Session& session) {
  return std::bind_front(Steps::steps().at(name), std::make_shared<Steps>(session));
}

}  // namespace

std::function<void()> make_step(const std::string& name, Session& session) {
  if (name == "forks") return [&session] { use_workers(session); };
  if (JobWorker::steps().contains(name)) return bind<JobWorker>(name, session);
  if (Trainer::steps().contains(name)) return bind<Trainer>(name, session);
  if (Restorer::steps().contains(name)) return bind<Restorer>(name, session);
  return Worker::steps().contains(name) ? bind<Worker>(name, session)
                                        : bind<RowWorker>(name, session);
}

}  // namespace promise

int main(int argc, char** argv) {
  try {
    return promise::parse_and_run(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "promise_client: " << error.what() << '\n';
    return 1;
  }
}
