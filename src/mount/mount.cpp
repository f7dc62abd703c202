#include "mount/mount.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <malloc.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "base/error.h"
#include "daemon/daemon_log.h"
#include "daemon/stop_signal.h"
#include "mount/listeners.h"
#include "mount/requests.h"
#include "mount/unmappable.h"

namespace ff::mount {
namespace {

constexpr std::uint64_t kLeastLocalBytes = 1 << 20;
// Mapped pages get this part of the local bytes, and the job's cache the rest.
constexpr std::uint64_t kMappedShare = 8;
// How long a lookup keeps its file at least. An open that comes later looks it up again.
constexpr Nanos kKeepingNs = 500 * kMillisecond;
// Each request in flight needs a thread, even while it waits out an outage, and a job may have
// 5,120.
constexpr unsigned kMostThreads = 4096;
// Each keeps buffers for the longest read and write that it has served, of up to 2 MiB.
constexpr unsigned kMostIdleThreads = 32;
// Those of this size go back to the system when their thread ends. The heap would keep them.
constexpr int kLeastBufferBytes = 256 << 10;
// For the kernel's queue of requests to be empty for a moment.
constexpr Nanos kMostDrainingNs = 10 * kSecond;
// For the threads of a mount that has been killed to end.
constexpr int kMostDyingMs = 2000;

// One that is still dying gives ECONNABORTED.
void remove_dead_mount(const std::string& folder) {
  struct statvfs unused {};
  if (statvfs(folder.c_str(), &unused) == 0 || (errno != ENOTCONN && errno != ECONNABORTED)) return;
  std::array<const char*, 5> words{"fusermount3", "-uz", "--", folder.c_str()};
  pid_t child = 0;
  if (posix_spawnp(&child, words[0], {}, {}, const_cast<char**>(words.data()), environ) == 0) {
    waitpid(child, nullptr, 0);
  }
}

// Fails all its requests. That takes root, or the kernel's fusectl filesystem.
void abort_mount(const std::string& folder) {
  struct statx status {};
  if (statx(AT_FDCWD, folder.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0) return;
  const auto control = fmt::format("/sys/fs/fuse/connections/{}/abort", status.stx_dev_minor);
  if (!(std::ofstream(control) << 1 << std::flush)) umount2(folder.c_str(), MNT_FORCE);
}

// A thread that pushes or drops a page waits while the kernel asks for that page, and no signal
// ends its wait. So a mount that is killed may keep its device open, with nobody to answer.
void await_end(pid_t mount, const FileDescriptor& life, const std::string& folder) {
  sigset_t first_threads_end;
  sigemptyset(&first_threads_end);
  sigaddset(&first_threads_end, SIGUSR1);
  sigprocmask(SIG_BLOCK, &first_threads_end, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGUSR1);
  siginfo_t sender{};
  while (getppid() == mount && sender.si_pid != mount) sigwaitinfo(&first_threads_end, &sender);
  pollfd end{life.get(), POLLIN};
  while (TEMP_FAILURE_RETRY(poll(&end, 1, kMostDyingMs)) == 0) abort_mount(folder);
}

// Starts a process that removes the mount if it is dead once this one has ended, and closed the
// result. libfuse's auto_unmount would miss one that is still dying. Call it before any thread
// starts.
FileDescriptor watch_for_death(const std::string& folder) {
  std::array<int, 2> ends{};
  check_system(pipe2(ends.data(), O_CLOEXEC), "pipe");
  const FileDescriptor watched(ends[0]);
  FileDescriptor life(ends[1]);
  const pid_t mount = getpid();
  if (check_system(fork(), "fork") != 0) return life;
  life = {};
  setsid();
  await_end(mount, watched, folder);
  remove_dead_mount(folder);
  _exit(0);
}

void prepare_place(const std::string& folder) {
  if (access("/dev/fuse", R_OK | W_OK) != 0) {
    fail(FF_UNAVAILABLE,
         "can't use /dev/fuse: run `modprobe fuse`, or start the container with "
         "`--device /dev/fuse --cap-add SYS_ADMIN`");
  }
  remove_dead_mount(folder);
  std::error_code error;
  const std::filesystem::directory_iterator first(folder, error);
  if (error) fail(FF_INVALID, "can't mount on {}: {}", folder, error.message());
  if (first != end(first)) fail(FF_INVALID, "can't mount on {}: it is not empty", folder);
}

// Files that pass the kernel's cache by can be mapped shared only if the first reply says so, with
// FUSE_DIRECT_IO_ALLOW_MMAP. libfuse has no way to set that before 3.16, and forgets the
// flag that lets lookups in one folder overlap.
ssize_t send_to_kernel(int device, iovec* parts, int count, void* /*served*/) {
  static std::once_flag first;
  std::call_once(first, [&] {
    if (count != 2 || parts[1].iov_len != sizeof(fuse_init_out)) return;
    auto& reply = *static_cast<fuse_init_out*>(parts[1].iov_base);
    reply.flags |= FUSE_INIT_EXT | FUSE_PARALLEL_DIROPS;
    reply.flags2 |= 1U << (36 - 32);
    allow_backing_files(reply);
  });
  name_backing_file(parts[count - 1]);
  return writev(device, parts, count);
}

ssize_t receive_from_kernel(int device, void* buffer, std::size_t size, void* served) {
  static Listeners listeners(device);
  return listeners.receive(buffer, size, static_cast<Served*>(served)->tree.releases());
}

void push_pages(fuse_session* session, const ChunkCache::Range& pages, Bytes bytes) {
  fuse_bufvec all{.count = 1,
                  .buf = {{.size = bytes.size(), .mem = const_cast<std::byte*>(bytes.data())}}};
  fuse_lowlevel_notify_store(session, pages.file, static_cast<off_t>(pages.begin), &all, {});
}

// An empty range is the whole file.
void drop_pages(fuse_session* session, const ChunkCache::Range& pages) {
  fuse_lowlevel_notify_inval_inode(session, pages.file, static_cast<off_t>(pages.begin),
                                   static_cast<off_t>(pages.end - pages.begin));
}

// Programs that have ended may have left files for their releases to publish.
void finish_releases(fuse_session* session, Releases& releases) {
  pollfd queue{fuse_session_fd(session), POLLIN};
  for (const Nanos end = clock_now() + kMostDrainingNs; clock_now() < end;) {
    if (poll(&queue, 1, 0) == 0 || queue.revents != POLLIN) break;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  releases.await([&](const OpenFile* file) {
    return fuse_session_exited(session) == 0 && file->draft && file->draft->has_changes();
  });
}

// A writer may never look at what its close returns, so the mount's own status must tell of a loss.
void finish_open_files(Served& served) {
  if (!served.tree.set_drafts_aside() || served.has_lost_changes) {
    fail(FF_UNAVAILABLE, "unmounted before all that was written had been published");
  }
}

// SIGUSR1 is to interrupt a wait, and no more.
void prepare_signals() {
  struct sigaction interruption {};
  interruption.sa_handler = [](int) {};
  sigaction(SIGUSR1, &interruption, nullptr);
  for (const int number : {SIGPIPE, SIGXFSZ}) std::signal(number, SIG_IGN);
}

}  // namespace

void serve(const Options& options) {
  if (options.local_bytes < kLeastLocalBytes) fail(FF_INVALID, "--local must be 1 MiB or more");
  prepare_place(options.folder);
  const StopSignal ending;
  const FileDescriptor life = watch_for_death(options.folder);
  prepare_signals();
  const DaemonLog log(STDERR_FILENO);
  spdlog::default_logger()->set_pattern("fairfetch: %v");
  mallopt(M_MMAP_THRESHOLD, kLeastBufferBytes);
  const std::uint64_t mapped_bytes = options.local_bytes / kMappedShare;
  Tree tree({.node = options.node,
             .name = "mount",
             .cache_blocks = (options.local_bytes - mapped_bytes) / kBlockBytes,
             .prefetch = options.prefetch});

  fuse_args words{};
  fuse_opt_add_arg(&words, "fairfetch");
  fuse_opt_add_arg(&words, "-ofsname=fairfetch,subtype=fairfetch");
  if (options.allows_others) fuse_opt_add_arg(&words, "-oallow_other");
  Served served{tree};
  const fuse_lowlevel_ops handlers = operations();
  const std::unique_ptr<fuse_session, void (*)(fuse_session*)> owner(
      fuse_session_new(&words, &handlers, sizeof handlers, &served), fuse_session_destroy);
  fuse_opt_free_args(&words);
  fuse_session* session = owner.get();
  MappedPages pages(mapped_bytes, [&](const MappedPages::Range& range) {
    drop_pages(session, {range.inode, range.offset, range.offset + range.bytes});
  });
  ParquetPages parquet(
      options.local_bytes, std::bind_front(&MappedPages::spare_bytes, &pages),
      std::bind_front(&Tree::lend_cache, &tree),
      {std::bind_front(push_pages, session), std::bind_front(drop_pages, session)});
  PageWatch watch(std::bind_front(&ParquetPages::drop_all, &parquet));
  served.watch = &watch;
  served.parquet = &parquet;
  served.pages = &pages;
  served.session = session;

  if (session == nullptr || fuse_session_mount(session, options.folder.c_str()) != 0) {
    fail(FF_UNAVAILABLE, "can't mount on {}: it needs fusermount3, and the right to write there",
         options.folder);
  }
  const absl::Cleanup unmount = [&] { fuse_session_unmount(session); };
  const std::jthread keeper([&, loop = pthread_self()](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (ending.wait_for(kKeepingNs) && !served.is_ending.exchange(true)) {
        finish_releases(session, tree.releases());
        parquet.stop();
        pages.stop();
        fuse_session_exit(session);
      }
      if (fuse_session_exited(session) != 0) pthread_kill(loop, SIGUSR1);
      tree.let_go();
    }
  });
  const fuse_custom_io calls{.writev = send_to_kernel, .read = receive_from_kernel};
  check_system(fcntl(fuse_session_fd(session), F_SETFL, O_NONBLOCK), "/dev/fuse");
  fuse_session_custom_io(session, &calls, fuse_session_fd(session));
  const std::unique_ptr<fuse_loop_config, void (*)(fuse_loop_config*)> threads(
      fuse_loop_cfg_create(), fuse_loop_cfg_destroy);
  fuse_loop_cfg_set_max_threads(threads.get(), kMostThreads);
  fuse_loop_cfg_set_idle_threads(threads.get(), kMostIdleThreads);
  if (const int result = fuse_session_loop_mt(session, threads.get()); result < 0) {
    fail(FF_INTERNAL, "the mount failed: {}", std::generic_category().message(-result));
  }
  finish_open_files(served);
}

}  // namespace ff::mount
