#include "base/own_core.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

namespace ff {
namespace {

constexpr Nanos kLookAgainNs = 20 * kMillisecond;  // A look takes a system call for each core.
constexpr int kCoresPerSpare = 4;

FileDescriptor make_socket() {
  return FileDescriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
}

// `call` is bind or connect. The name is abstract, and nothing is sent to it.
bool use_name(int (*call)(int, const sockaddr*, socklen_t), const FileDescriptor& holder,
              int core) {
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(&name.sun_path[1], "fairfetch-core-{}", core);
  return call(holder.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0;
}

cpu_set_t unclaimed_among(cpu_set_t cores) {
  const FileDescriptor asker = make_socket();
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && use_name(connect, asker, core)) CPU_CLR(core, &cores);
  }
  return cores;
}

}  // namespace

void avoid_claimed_cores() {
  cpu_set_t allowed{};
  if (sched_getaffinity(getpid(), sizeof allowed, &allowed) != 0) return;
  const cpu_set_t unclaimed = unclaimed_among(allowed);
  sched_setaffinity(0, sizeof allowed, CPU_COUNT(&unclaimed) != 0 ? &unclaimed : &allowed);
}

void OwnCore::want_if_spare(bool wanted, Nanos now) {
  if (!wanted) return want(false);
  if (std::exchange(is_wanted_, true) && now < look_again_at_) return;
  look_again_at_ = now + kLookAgainNs;
  release();
  if (sched_getaffinity(0, sizeof allowed_, &allowed_) != 0) return;
  const cpu_set_t unclaimed = unclaimed_among(allowed_);
  if (kCoresPerSpare * CPU_COUNT(&unclaimed) > CPU_COUNT(&allowed_)) return claim(sched_getcpu());
  if (sched_setaffinity(0, sizeof unclaimed, &unclaimed) == 0) only_ = unclaimed;
}

void OwnCore::move_on() {
  if (!is_held()) return;
  const int next = claimed_core + 1;
  release();
  claim(next);
}

void OwnCore::claim(int first) {
  FileDescriptor holder = make_socket();
  if (sched_getaffinity(0, sizeof allowed_, &allowed_) != 0) return;
  for (int step = 0; step < CPU_SETSIZE; ++step) {
    const int core = (std::max(first, 0) + step) % CPU_SETSIZE;
    if (!CPU_ISSET(core, &allowed_) || !use_name(bind, holder, core)) continue;
    only_ = {};
    CPU_SET(core, &only_);
    if (sched_setaffinity(0, sizeof only_, &only_) != 0) return;
    claim_ = std::move(holder);
    claimed_core = core;
    return;
  }
}

void OwnCore::release() {
  // An operator's taskset in the meantime stands.
  if (cpu_set_t now{}; sched_getaffinity(0, sizeof now, &now) == 0 && CPU_EQUAL(&now, &only_)) {
    sched_setaffinity(0, sizeof allowed_, &allowed_);
  }
  only_ = {};
  claim_ = {};
  claimed_core = kNoCore;
}

}  // namespace ff
