// fairfetch run: an unmodified program, with its large allocations in far memory.
#include "mapping/run.h"

#include <fcntl.h>
#include <sys/file.h>

#include <filesystem>

#include "base/file_descriptor.h"
#include "base/types.h"
#include "cli/command.h"
#include "cli/operator_options.h"
#include "workload/policy.h"

namespace ff {
namespace {

struct RunArguments {
  std::optional<std::uint64_t> local_bytes;
  std::string prefetch = "auto";
  std::uint32_t node = 0;
  std::string json;
  std::string program;
};

// It shows in `fairfetch top`.
std::string job_name(const std::string& program) {
  std::string name = "run-" + std::filesystem::path(program).filename().string().substr(0, 32);
  std::ranges::replace_if(
      name, [](unsigned char c) { return std::isalnum(c) == 0; }, '-');
  return name;
}

std::string to_json(const ff_mapping_stats& stats) {
  return fmt::format(
      R"({{"faults": {}, "mapped_ahead": {}, "evicted_pages": {}, "written_pages": {}, )"
      R"("fetched_blocks": {}, "prefetched_blocks": {}, "used_prefetches": {}}})",
      stats.faults, stats.mapped_ahead, stats.evicted_pages, stats.written_pages,
      stats.job.fetched_blocks, stats.job.prefetched_blocks, stats.job.used_prefetches);
}

// The pager writes it a moment after the last process has ended. Until then it is locked, so that a
// script can wait for it.
FileDescriptor open_counts(const std::string& path) {
  FileDescriptor file(
      check_system(::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666),
                   "can't write " + path, FF_INVALID));
  ::flock(file.get(), LOCK_SH | LOCK_NB);
  return file;
}

// `words` are those that no option took: "--", and the program's arguments.
void run(const RunArguments& arguments, std::vector<std::string> words) {
  if (words.empty()) words.emplace_back("--");
  if (words[0] != "--") fail(FF_INVALID, "'{}' is unexpected: put -- before the program", words[0]);
  words[0] = arguments.program;
  const PrefetchPolicy policy = find_policy(arguments.prefetch);
  if (policy.oracle) fail(FF_INVALID, "the oracle needs a trace: use `fairfetch bench`");
  const FileDescriptor json =
      arguments.json.empty() ? FileDescriptor() : open_counts(arguments.json);
  const std::string name = job_name(arguments.program);
  const ff_mapping_stats stats =
      paging::run_in_far_memory(words, {.node = arguments.node,
                                        .name = name.c_str(),
                                        .cache_blocks = *arguments.local_bytes / kBlockBytes,
                                        .prefetch = policy.prefetch});
  if (json.get() < 0) return;
  check_system(::dprintf(json.get(), "%s\n", to_json(stats).c_str()),
               "can't write " + arguments.json);
}

void add_run(CLI::App& app) {
  auto arguments = std::make_shared<RunArguments>();
  CLI::App* command =
      app.add_subcommand("run", "Run a program with its large allocations in far memory");
  add_size_option(*command, "--local", arguments->local_bytes,
                  "How much of those allocations stays local, for all its processes together")
      ->required();
  command->add_option("--prefetch", arguments->prefetch, "auto, off, readahead, leap or leap64");
  command->add_option("--node", arguments->node, "The agent to go through. Default: 0");
  command->add_option("--json", arguments->json,
                      "Write the paging counts to this file, which is locked until then");
  // The arguments are not an option of their own, which would split one such as [a,b].
  command->add_option("PROGRAM", arguments->program, "The program and its arguments, after --")
      ->required();
  command->prefix_command();
  command->callback([arguments, command] { run(*arguments, command->remaining()); });
}

const Command kRun(add_run);

}  // namespace
}  // namespace ff
