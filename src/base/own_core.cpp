#include "base/own_core.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

namespace ff {
namespace {

constexpr Nanos kLookAgainNs = 20 * kMillisecond;  // A look takes a system call for each core.
constexpr Nanos kIdleLookNs = 100 * kMillisecond;
constexpr int kCoresPerSpare = 4;
// A daemon has more threads than this, and on so few cores they must be able to move.
constexpr int kLeastSpare = 4;
// Confined to a smaller part of the cores than this, the threads that have none would starve.
constexpr int kCoresPerShared = 8;

FileDescriptor make_socket() {
  return FileDescriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
}

// A claim binds the first name of its core, and one for single reads binds both.
enum class Name : std::uint8_t { kClaimed, kForSingleReads };

// `call` is bind or connect. The name is abstract, and nothing is sent to it.
bool use_name(int (*call)(int, const sockaddr*, socklen_t), const FileDescriptor& holder, int core,
              Name which) {
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(&name.sun_path[1], "fairfetch-core-{}{}", core,
                 which == Name::kClaimed ? "" : "-reads");
  return call(holder.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0;
}

cpu_set_t without(Name which, cpu_set_t cores) {
  const FileDescriptor asker = make_socket();
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && use_name(::connect, asker, core, which)) CPU_CLR(core, &cores);
  }
  return cores;
}

int count(const cpu_set_t& cores) { return CPU_COUNT(&cores); }

}  // namespace

void avoid_claimed_cores() {
  cpu_set_t allowed{};
  if (sched_getaffinity(getpid(), sizeof allowed, &allowed) != 0) return;
  const cpu_set_t unclaimed = without(Name::kClaimed, allowed);
  sched_setaffinity(0, sizeof allowed, count(unclaimed) != 0 ? &unclaimed : &allowed);
}

void OwnCore::want(bool wanted, Nanos now) {
  // A look would delay a read.
  if (rank_ == Rank::kSingleReads && (!wanted || !is_wanted_ || is_held())) return want(wanted);
  if (std::exchange(is_wanted_, wanted) == wanted && now < look_again_at_) return;
  look_again_at_ = now + (wanted ? kLookAgainNs : kIdleLookNs);
  if (wanted && is_held() && may_claim_one_of(count(without(Name::kClaimed, allowed_)) + 1)) return;
  release();
  if (sched_getaffinity(0, sizeof allowed_, &allowed_) != 0) return;
  if (wanted) {
    const cpu_set_t unclaimed = without(Name::kClaimed, allowed_);
    if (may_claim_one_of(count(unclaimed))) claim(sched_getcpu());
    if (is_held() || share(unclaimed)) return;
  }
  share(without(Name::kForSingleReads, allowed_));
}

bool OwnCore::may_claim_one_of(int unclaimed) const {
  if (rank_ == Rank::kSingleReads) return unclaimed > 0;
  return unclaimed > kLeastSpare && kCoresPerSpare * unclaimed > count(allowed_);
}

bool OwnCore::share(const cpu_set_t& cores) {
  if (kCoresPerShared * count(cores) < count(allowed_)) return false;
  if (!CPU_EQUAL(&cores, &allowed_) && sched_setaffinity(0, sizeof cores, &cores) == 0) {
    only_ = cores;
  }
  return true;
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
    if (!CPU_ISSET(core, &allowed_) || !use_name(::bind, holder, core, Name::kClaimed)) continue;
    only_ = {};
    CPU_SET(core, &only_);
    if (sched_setaffinity(0, sizeof only_, &only_) != 0) return;
    claim_ = std::move(holder);
    claimed_core = core;
    if (rank_ == Rank::kSingleReads) {
      sign_ = make_socket();
      use_name(::bind, sign_, core, Name::kForSingleReads);
    }
    return;
  }
}

void OwnCore::release() {
  // An operator's taskset in the meantime stands.
  if (cpu_set_t now{}; sched_getaffinity(0, sizeof now, &now) == 0 && CPU_EQUAL(&now, &only_)) {
    sched_setaffinity(0, sizeof allowed_, &allowed_);
  }
  only_ = {};
  sign_ = {};
  claim_ = {};
  claimed_core = kNoCore;
}

}  // namespace ff
