// fairfetch checkpoint and restore.
#include <unistd.h>

#include <csignal>
#include <optional>
#include <set>
#include <thread>

#include "base/clock.h"
#include "base/error.h"
#include "cli/command.h"
#include "table/checkpoint_folder.h"

namespace ff {
namespace {

// It outlasts a failover, and the claims of a dead node's writers.
constexpr std::uint32_t kCheckpointTimeoutMs = 30'000;
constexpr std::uint64_t kCheckpointCacheBlocks = 4096;

struct CheckpointArguments {
  std::string folder;
  std::vector<std::string> tables;
  double every_seconds = 0;
  std::size_t kept = 2;
  bool is_forced = false;
  std::uint32_t node = 0;
};

CheckpointFolder open_folder(const CheckpointArguments& arguments, const char* job_name) {
  return {fairfetch::Job({.node = arguments.node,
                          .name = job_name,
                          .cache_blocks = kCheckpointCacheBlocks,
                          .prefetch = FF_PREFETCH_OFF,
                          .timeout_ms = kCheckpointTimeoutMs}),
          arguments.folder};
}

// A log that nobody reads any more must not end the checkpoints.
void say(std::FILE* stream, const std::string& line) {
  std::fprintf(stream, "%s\n", line.c_str());
  std::fflush(stream);
}

void take_checkpoint(const CheckpointFolder& folder, const CheckpointArguments& arguments) {
  const Nanos began = clock_now();
  const std::string path = folder.take(arguments.tables, arguments.kept);
  const Nanos took_ns = clock_now() - began;
  say(stdout, fmt::format("{} is on disks, after {:.2f} s", path, 1.0 * took_ns / kSecond));
  folder.prune(arguments.kept);
}

// The next is to be whole before the last is an interval old, and any may take half of that.
[[noreturn]] void keep_taking(const CheckpointFolder& folder,
                              const CheckpointArguments& arguments) {
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { _exit(0); });
  std::signal(SIGPIPE, SIG_IGN);
  const auto interval_ns = static_cast<Nanos>(arguments.every_seconds * kSecond);
  for (bool is_first = true;; is_first = false) {
    Nanos next = clock_now() + interval_ns / 2;
    try {
      take_checkpoint(folder, arguments);
    } catch (const Error& error) {
      const ff_status status = error.status();
      if (status == FF_DENIED || (is_first && (status == FF_NOT_FOUND || status == FF_INVALID)))
        throw;
      say(stderr, fmt::format("fairfetch: {} (it tries again)", error.what()));
      next = clock_now() + std::min(interval_ns / 2, kSecond);
    }
    std::this_thread::sleep_for(std::chrono::nanoseconds(next - clock_now()));
  }
}

void checkpoint(const CheckpointArguments& arguments) {
  const CheckpointFolder folder = open_folder(arguments, "checkpoint");
  if (arguments.is_forced) folder.accept_as_they_are(arguments.tables);
  if (arguments.every_seconds != 0) keep_taking(folder, arguments);
  take_checkpoint(folder, arguments);
}

// Each failure rules one checkpoint out. One that has been deleted meanwhile has a successor.
void restore_latest(const CheckpointArguments& arguments) {
  const CheckpointFolder folder = open_folder(arguments, "restore");
  constexpr std::size_t kMostTries = 16;
  std::vector<std::string> tried;
  const auto next = [&] {
    std::vector<CheckpointFolder::Checkpoint> all = folder.list();
    std::erase_if(all, [&](const auto& each) {
      return !(each.is_whole() || each.has_others()) || std::ranges::count(tried, each.path) != 0;
    });
    return all.empty() ? std::nullopt : std::optional(all.front());
  };
  auto latest = next();
  if (!latest) fail(FF_NOT_FOUND, "the folder '{}' has no whole checkpoint", arguments.folder);
  std::set<std::string> passed_over;  // The tables of those.
  while (true) {
    try {
      const TableNames tables = folder.tables_of(*latest);
      passed_over.insert(tables.begin(), tables.end());
      folder.restore(*latest, tables);
      for (const std::string& table : tables) passed_over.erase(table);
      break;
    } catch (const Error& error) {
      const ff_status status = error.status();
      if (status != FF_DATA_LOST && status != FF_CORRUPT && status != FF_NOT_FOUND) throw;
      const std::uint64_t failed = latest->number;
      tried.push_back(latest->path);
      latest = next();
      const bool is_futile = !latest || (status == FF_NOT_FOUND && latest->number < failed);
      if (is_futile || tried.size() == kMostTries) throw;
      say(stderr, fmt::format("fairfetch: {} is of no use: {}", tried.back(), error.what()));
    }
  }
  say(stdout, fmt::format("restored {}", latest->path));
  folder.require_restored({passed_over.begin(), passed_over.end()});
}

constexpr const char* kCheckpointHelp = R"(
It takes a snapshot to FOLDER/checkpoint-NUMBER/. That counts only once it is on
disks, and has the list of its tables in .whole-COUNT. Only then are older ones
deleted. A folder in place of a table stands for all the writable tables below
it. With --every, it begins two in each interval until SIGTERM, and reports
failures and tries again.

It refuses tables that `restore` could not bring back: bare rows that have
optimizers' states, and tables that another tenant's optimizers train.

None is taken of a table whose restore has begun and has not succeeded, whoever
made it, since that may have rows of two moments. Repeat the restore, or give
--force once to keep the tables as they are.

It deletes only the subfolders that it has marked, so others may be called
checkpoint-500. If you put anything into one of its own, that is kept for good.)";

void add_checkpoints(CLI::App& app) {
  auto arguments = std::make_shared<CheckpointArguments>();
  const auto add = [&](const char* name, const char* description,
                       void (*run)(const CheckpointArguments&)) {
    CLI::App* command = app.add_subcommand(name, description);
    command->add_option("FOLDER", arguments->folder, "The tenant's folder of checkpoints")
        ->required();
    command->add_option("--node", arguments->node, "The agent to go through. Default: 0");
    return command->callback([arguments, run] { run(*arguments); });
  };
  CLI::App* command =
      add("checkpoint", "Take a snapshot of tables, and wait until it is on disks", checkpoint);
  command->footer(kCheckpointHelp);
  command->add_option("TABLE", arguments->tables, "Writable tables, or folders of them")
      ->required();
  command
      ->add_option("--every", arguments->every_seconds,
                   "Go on, so that the latest is never older than so many seconds")
      ->check(CLI::Validator(
          [](const std::string& word) {
            const double seconds = std::strtod(word.c_str(), nullptr);
            return seconds >= 0.001 && seconds <= 1e9 ? "" : "seconds from 0.001 to 1e9 are needed";
          },
          ""));
  command->add_option("--keep", arguments->kept, "Delete all but so many. Default: 2")
      ->check(CLI::Range(1, 1'000'000));
  command->add_flag("--force", arguments->is_forced,
                    "First give up any restore of the tables that has stopped half-way");
  add("restore", "Take tables back to the latest whole checkpoint in a folder", restore_latest);
}

const Command kCheckpoints(add_checkpoints);

}  // namespace
}  // namespace ff
