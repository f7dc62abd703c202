// Keeps a polling thread on a core that no other of them uses, in any process on this host.
//
// Left alone, the kernel may wake one onto another's core and leave both there for tens of
// milliseconds, while other cores idle. If the one that loses holds a lock, every read waits.
#pragma once

#include <sched.h>

#include "base/file_descriptor.h"
#include "base/types.h"

namespace ff {

inline constexpr int kNoCore = -1;
// The core that this thread has claimed.
inline thread_local int claimed_core = kNoCore;
// This thread has woken another that waits for its core, and should sleep instead of polling.
inline thread_local bool owes_its_core = false;

// Confines this thread to those of its process's cores that no thread has claimed, if there are
// any.
void avoid_claimed_cores();

// For the thread that made it.
class OwnCore {
 public:
  enum class Rank : std::uint8_t {
    kSingleReads,  // It claims any free core, and threads of the other ranks keep off that.
    kSpare,        // It leaves a quarter of the cores free, and at least four, and shares those.
  };

  explicit OwnCore(Rank rank = Rank::kSingleReads) : rank_(rank) {}
  OwnCore(const OwnCore&) = delete;
  OwnCore& operator=(const OwnCore&) = delete;
  ~OwnCore() { release(); }

  // Claims a core or gives it up. Cheap if nothing changes. With none free, the thread still roams.
  void want(bool wanted) {
    if (std::exchange(is_wanted_, wanted) != wanted) wanted ? claim(sched_getcpu()) : release();
  }
  // The same for a thread of any rank, which calls it on each turn of its loop. While it holds no
  // core, for whatever reason, it keeps off those for single reads: their threads can't leave, and
  // would wait out its time slices.
  void want(bool wanted, Nanos now);
  // Exchanges the core that it holds for the next that is free, if there is one. Programs claim no
  // cores, and the kernel may leave one beside this thread for good. See journal/leaving-a-core.md.
  void move_on();
  [[nodiscard]] bool is_held() const { return claim_.get() >= 0; }

 private:
  [[nodiscard]] bool may_claim_one_of(int unclaimed) const;
  void claim(int first);
  // Confines the thread to them. False if they are too few.
  bool share(const cpu_set_t& cores);
  void release();

  const Rank rank_;
  bool is_wanted_ = false;
  Nanos look_again_at_ = 0;
  FileDescriptor claim_;  // Bound to the core's name, which the kernel frees if the process dies.
  FileDescriptor sign_;   // Likewise to the name which says that it serves single reads.
  cpu_set_t allowed_{};
  cpu_set_t only_{};  // To which it has confined the thread. Empty if it has not.
};

}  // namespace ff
