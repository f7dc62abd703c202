#include "mapping/run.h"

#include <sys/resource.h>

#include <csignal>
#include <filesystem>
#include <random>

#include "mapping/child.h"
#include "mapping/evictor.h"
#include "mapping/pager.h"
#include "mapping/pager_version.h"
#include "mapping/preloadable.h"

namespace ff::paging {
namespace {

void add_preload(const std::string& library) {
  const char* others = std::getenv("LD_PRELOAD");
  ::setenv("LD_PRELOAD", (others == nullptr ? library : library + ":" + others).c_str(), 1);
}

// The pager holds four descriptors for each process, and some more during a fork.
std::size_t most_processes() {
  constexpr std::size_t kForEach = 4;
  constexpr std::size_t kSparePart = 8;
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const std::size_t open = std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  const std::size_t usable = limit.rlim_cur - limit.rlim_cur / kSparePart;
  return (usable - std::min(usable, open)) / kForEach;
}

void check_address_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_AS, &limit);
  if (limit.rlim_cur < kLeastAddressLimit) {
    fail(FF_LIMIT, "far memory needs 1 TiB of addresses in each process: lift ulimit -v");
  }
}

// Anyone on the host can connect to an abstract socket. Others are turned away. So is a process
// that there are no descriptors for, which then keeps its memory local.
void admit(const FileDescriptor& listener, Pager& pager, std::size_t most) {
  FileDescriptor socket(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
  ucred peer{};
  socklen_t size = sizeof peer;
  check_system(socket.get(), "the pager can't take another process", FF_LIMIT);
  ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size);
  if (peer.uid != ::geteuid()) return;
  if (pager.processes() < most) return pager.add(std::move(socket));
  static bool has_said = false;
  if (std::exchange(has_said, true)) return;
  fmt::print(stderr,
             "fairfetch: processes beyond {} keep all their memory local: raise ulimit -Hn\n",
             most);
}

}  // namespace

RunResult run_in_far_memory(const std::vector<std::string>& command,
                            const ff_job_options& options) {
  const Budget budget(options.cache_blocks);
  Userfault::open(Userfault::Scope::kSystemCalls);
  check_preloadable(command.at(0));
  check_address_limit();
  const std::string library = preload_library();

  Child child;
  Pager pager(Swap(attach_for_paging(options, budget)), {budget, options.prefetch});
  const std::string name =
      fmt::format("fairfetch-{}-{:x}{}", ::getpid(), std::random_device()(), version_suffix());
  const FileDescriptor listener = pager_socket(name, ::bind);
  check_system(::listen(listener.get(), SOMAXCONN), "can't listen");

  ::setenv(kPagerVariable, name.c_str(), 1);
  add_preload(library);
  ::setenv("TCMALLOC_SKIP_SBRK", "true", 0);  // It then maps its heap, which can go far.
  child.start(command);
  const std::size_t most = most_processes();
  bool has_failed = false;
  while (true) {
    try {
      if (pager.serve_until(std::array{listener.get(), child.signals()}) == listener.get()) {
        admit(listener, pager, most);
      } else if (!child.on_signal()) {
        break;
      }
    } catch (const std::exception& error) {
      if (std::exchange(has_failed, true)) throw;
      fmt::print(stderr, "{}: {}\n", kLostMemory, error.what());
      pager.give_up();
    }
  }
  // A process that can't end itself is killed.
  const bool was_killed = has_failed && child.status() == 128 + SIGKILL;
  ff_mapping_stats stats = pager.stats();
  ff_stats(pager.job(), &stats.job);  // With the agent gone, these stay zero.
  return {was_killed ? 128 + SIGBUS : child.status(), stats, child.was_interrupted()};
}

}  // namespace ff::paging
