// A client that uses only the public C ABI, and records every call. See README.md.
#include <CLI/CLI.hpp>
#include <csignal>
#include <iostream>
#include <optional>
#include <thread>

#include "workers.h"

namespace promise {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr std::uint64_t kSmallCacheBlocks = 256;

struct Options {
  std::string record;
  ff_job_options job{.cache_blocks = 2048, .timeout_ms = 2000};
  bool no_prefetch = false;
  std::string shared = "shared";
  std::string sealed = "sealed";
  std::optional<std::uint32_t> pin;
  bool unsealed = false;
  double accuracy = 1;
  std::int64_t from_s = 0;
  std::uint64_t create_shared = 0;
  std::uint64_t create_sealed = 0;
  bool audit = false;
  std::vector<std::string> threads;
  std::vector<std::string> small_jobs;
};

std::atomic<bool> stopping = false;  // NOLINT: a signal handler sets it.

void require(ff_status status) {
  if (status != FF_OK) throw std::runtime_error(ff_last_error());
}

// Detaches when it ends.
class Attached : public Session {
 public:
  Attached(Record& to, Options options) : Session{to} {
    if (options.no_prefetch) options.job.prefetch = FF_PREFETCH_OFF;
    require(call([&] { return ff_attach(&options.job, &job); }));
  }
  ~Attached() {
    call([&] {
      ff_detach(job);
      return FF_OK;
    });
  }
  Attached(const Attached&) = delete;
  Attached& operator=(const Attached&) = delete;

  void open_regions(const Options& options) {
    if (!options.shared.empty()) shared = open_region(options.shared, kShared);
    sealed = open_region(options.sealed, kSealed);
  }

 private:
  Region open_region(const std::string& name, std::uint32_t space) {
    ff_region* handle = nullptr;
    require(call([&] { return ff_open(job, name.c_str(), &handle); }));
    ff_region_info info{};
    ff_describe(handle, &info);
    return {handle, space, info.blocks};
  }
};

void create_or_audit(Record& record, const Options& options) {
  Attached session(record, options);
  Worker worker(session);
  if (options.create_shared != 0) {
    const ff_region_options shared{options.create_shared * FF_BLOCK_SIZE};
    require(ff_create(session.job, options.shared.c_str(), &shared, &session.shared.handle));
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
}

void record_stats(Session& session) {
  for (ff_job_stats last{}, next{}; !stopping && !session.over;) {
    const std::int64_t start_ns = now_ns();
    std::this_thread::sleep_for(milliseconds(500));
    if (ff_stats(session.job, &next) != FF_OK) continue;
    session.record.add({start_ns, now_ns(), next.fetched_blocks - last.fetched_blocks, 0, 0,
                        static_cast<std::uint32_t>(next.prefetched_blocks - last.prefetched_blocks),
                        Kind::kStats, FF_OK});
    last = next;
  }
}

// Returns when the agent has gone, or the process is told to stop.
void run_session(Record& record, const Options& options) {
  Attached session(record, options);
  session.open_regions(options);
  session.accuracy = options.accuracy;
  std::this_thread::sleep_until(std::chrono::sys_seconds(std::chrono::seconds(options.from_s)));
  std::vector<std::jthread> threads;
  threads.reserve(options.threads.size());
  for (const std::string& thread : options.threads) {
    const std::size_t colon = thread.find(':');
    const Worker::Step step = Worker::steps().at(thread.substr(0, colon));
    threads.emplace_back([&session, step, us = std::stoi(thread.substr(colon + 1))] {
      for (Worker worker(session); !stopping && !session.over;) {
        (worker.*step)();
        std::this_thread::sleep_for(microseconds(us));
      }
    });
  }
  record_stats(session);
  session.over = true;
}

// Lets the checker tell a call that hung from a process that was paused.
void record_ticks(const std::stop_token& stop, Record& record) {
  for (std::int64_t last_ns = now_ns(); !stop.stop_requested();) {
    std::this_thread::sleep_for(milliseconds(250));
    const std::int64_t next_ns = now_ns();
    record.add({std::exchange(last_ns, next_ns), next_ns, 0, 0, 0, 0, Kind::kTick, FF_OK});
  }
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
  std::vector<std::jthread> small_jobs;
  small_jobs.reserve(options.small_jobs.size());
  for (const std::string& thread : options.small_jobs) {
    Options small = options;
    small.job.cache_blocks = kSmallCacheBlocks;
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
  app.add_option("--sealed", options.sealed, "The name of the sealed region");
  app.add_option("--shared", options.shared, "The name of the shared region. Empty: none");
  app.add_option("--pin", options.pin, "Load the sealed region with its primary on this server");
  app.add_flag("--unsealed", options.unsealed, "Publish it writable, so that one link serves it");
  app.add_option("--accuracy", options.accuracy, "The part of its hints that a flood reads");
  app.add_option("--from", options.from_s, "Start the threads at this Unix time");
  app.add_option("--create-shared", options.create_shared, "Create it with so many blocks");
  app.add_option("--create-sealed", options.create_sealed, "Load it with so many blocks");
  app.add_flag("--audit", options.audit, "Read every block of both regions once");
  app.add_option("--thread", options.threads, "STEP:PAUSE_US, repeated until SIGTERM");
  app.add_option("--small-job", options.small_jobs,
                 "The same, in a job of its own with a small cache");
  CLI11_PARSE(app, argc, argv);
  run(options);
  return 0;
}

}  // namespace
}  // namespace promise

int main(int argc, char** argv) {
  try {
    return promise::parse_and_run(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "promise_client: " << error.what() << '\n';
    return 1;
  }
}
