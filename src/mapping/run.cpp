#include "mapping/run.h"

#include <sys/prctl.h>
#include <sys/resource.h>

#include <climits>
#include <filesystem>
#include <random>

#include "mapping/arrival_watch.h"
#include "mapping/evictor.h"
#include "mapping/launch.h"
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
  return (usable - std::min(usable, open + ArrivalWatch::kDescriptors)) / kForEach;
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
  if (pager.links() < most) return pager.add(std::move(socket));
  static bool has_said = false;
  if (std::exchange(has_said, true)) return;
  ::dprintf(STDERR_FILENO,
            "fairfetch: processes beyond %zu keep all their memory local: raise ulimit -Hn\n",
            most);
}

// `awaited` watches the program, and later some process that it has left behind.
void serve(Pager& pager, const FileDescriptor& listener, FileDescriptor awaited,
           const std::string& name) {
  const std::size_t most = most_processes();
  for (bool has_failed = false; awaited.get() >= 0 || pager.has_process();) {
    try {
      const int ready = pager.serve_until(std::array{listener.get(), awaited.get()});
      if (ready == listener.get()) admit(listener, pager, most);
      if (ready == awaited.get()) awaited = {};
    } catch (const std::exception& error) {
      if (std::exchange(has_failed, true)) throw;
      ::dprintf(STDERR_FILENO, "%s: %s\n", std::string(kLostMemory).c_str(), error.what());
      pager.give_up();
    }
    if (awaited.get() < 0 && !pager.has_process()) {
      awaited = watch_any_process_with(fmt::format("{}={}", kPagerVariable, name));
    }
  }
}

// The pager sends the library's path once it is ready. If it ends first, it has said why.
[[noreturn]] void start_program(const FileDescriptor& pager, const std::string& name,
                                const std::vector<std::string>& command) {
  std::array<char, PATH_MAX + 1> library{};
  if (TEMP_FAILURE_RETRY(::read(pager.get(), library.data(), PATH_MAX)) <= 0) ::_exit(1);
  ::setenv(kPagerVariable, name.c_str(), 1);
  add_preload(library.data());
  ::setenv("TCMALLOC_SKIP_SBRK", "true", 0);  // It then maps its heap, which can go far.
  fence(kArenaZone);
  become(command);
}

}  // namespace

ff_mapping_stats run_in_far_memory(const std::vector<std::string>& command,
                                   const ff_job_options& options) {
  const Budget budget(options.cache_blocks);
  Userfault::open(Userfault::Scope::kSystemCalls);
  check_preloadable(command.at(0));
  check_address_limit();
  const std::string name =
      fmt::format("fairfetch-{}-{:x}{}", ::getpid(), std::random_device()(), version_suffix());
  FileDescriptor program = watch_process(::getpid());
  check_system(program.get(), "the pager can't watch the program", FF_LIMIT);
  std::array<int, 2> ready{};  // The pager's end stays open until it ends.
  check_system(::pipe2(ready.data(), O_CLOEXEC), "can't open a pipe", FF_LIMIT);
  const FileDescriptor from_pager(ready[0]);
  if (!detach()) {
    ::close(ready[1]);
    start_program(from_pager, name, command);
  }

  const std::string library = preload_library();
  Pager pager(Swap(attach_for_paging(options, budget)), {budget, options.prefetch});
  const FileDescriptor listener = pager_socket(name, ::bind);
  check_system(::listen(listener.get(), SOMAXCONN), "can't listen");
  check_system(::write(ready[1], library.data(), library.size()), "can't start the program");
  serve(pager, listener, std::move(program), name);
  ff_mapping_stats stats = pager.stats();
  ff_stats(pager.job(), &stats.job);  // With the agent gone, these stay zero.
  return stats;
}

}  // namespace ff::paging
