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

constexpr const char* kRunDetails =
    R"(Allocations of 1 KiB or more from malloc, and private anonymous mappings of 1 MiB or more,
go to far memory. It needs Linux 6.8, and root, access to /dev/userfaultfd or
vm.unprivileged_userfaultfd=1. It refuses `ulimit -v`, a hard `ulimit -f` of about 2 MiB or less,
and a program that is static, set-uid or linked with another C library.

The environment gains LD_PRELOAD, TCMALLOC_SKIP_SBRK and FAIRFETCH_PAGER. The pager has a session
of its own, keeps the caller's stderr, and ends after the last descendant. `flock FILE cat FILE`
waits for the counts of --json, which are not written if the program is a container's first process.

If the pager is killed, there is no room, or a page can't be fetched in time, every process ends.
The loss of a server, an agent's restart, or 20 s with no controller only delays the program. A
cluster that is down to one server takes no write, so the pager says so and waits for a second.

This memory stays local, beyond --local, since paging it could change the program's result:
  - what another allocator, such as jemalloc, takes from brk or maps while it starts
  - mappings that are executable, shared, stacks, or at an address of the program's choice, such
    as the heaps of Go and of Java's ZGC, and those that mremap has moved
  - pages that are locked, read-only, unreadable or executable, that have a robust or
    priority-inheritance mutex, or that are given to vmsplice, io_uring, RDMA or a userfaultfd

So does all the memory of a process that:
  - calls mlockall, shares its memory by clone, limits its addresses, opens its own /proc/self/mem
    or clear_refs, enters a namespace that needs a single thread, or changes its user or group
    from a thread whose rights it has changed, until it runs another program
  - was forked by a process that has other threads and lacks CAP_SYS_PTRACE, or that has lost its
    privilege, network namespace, /proc, spare descriptors or room for data
  - was forked by clone, _Fork or a direct system call, or with 24 fork handlers and an allocator
    in the program's own file
  - starts when the others number about a fifth of `ulimit -Hn`, or after an upgrade of the pager
  - runs under ASan, TSan or Valgrind, or is a descendant that is static, set-uid, or started
    without the privilege or the environment

A seccomp filter, which descendants inherit, refuses some system calls that are made directly
and not through the C library or its `syscall`, because they would bring old bytes back:
  - mremap from or onto far memory (ENOMEM)
  - madvise with MADV_GUARD_INSTALL, MADV_DONTFORK, MADV_DOFORK or unknown advice, and shmat with
    SHM_REMAP, on far memory; process_madvise with such advice anywhere (EINVAL)
  - vmsplice and io_uring_setup (ENOSYS). A ring from the shared liburing works, but gives EACCES
    for IORING_OP_MADVISE, and takes no restrictions of the program's own.
Without CAP_SYS_ADMIN the filter needs no_new_privs, so sudo gains no rights under it. Without
CAP_SYS_PTRACE, the child of a direct fork may get SIGSEGV on far memory.

Other differences from a plain run:
  - Each process has one more thread and 1 TiB of addresses, and `ulimit -d` counts far memory.
  - A seccomp filter of the program's own must allow the paging's calls, and can't be strict mode.
  - A debugger can't read evicted pages, and a core dump has no far memory. To mincore, they are
    as if swapped out.
  - `open` turns O_DIRECT into ordinary I/O.
  - If every thread ends by the exit system call, the status is the first thread's.)";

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
  command->footer(kRunDetails);
  add_size_option(*command, "--local", arguments->local_bytes,
                  "How much of those allocations stays local, for all its processes together. "
                  "2M or more")
      ->required();
  command->add_option("--prefetch", arguments->prefetch,
                      "auto (the default), off, readahead, leap or leap64");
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
