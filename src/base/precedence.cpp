#include "base/precedence.h"

#include <cstdlib>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/clock.h"

namespace ff {
namespace {

thread_local Nanos next_slice_check = kNever;

// The kernel's sched_attr, whose header clashes with the C library's.
struct Attributes {
  std::uint32_t size = sizeof(Attributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  Nanos slice_ns = 0;  // Zero for the default.
  Nanos deadline_ns = 0;
  Nanos period_ns = 0;
};

void schedule(const Attributes& attributes) {
  if (sched_getscheduler(0) == SCHED_OTHER) syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

// On Linux, process 0 is the calling thread.
Precedence::Precedence(Nanos usual_slice_ns)
    : usual_slice_ns_(usual_slice_ns), usual_nice_(getpriority(PRIO_PROCESS, 0)) {
  if (usual_slice_ns != 0) give_back();
}

void Precedence::take() {
  usual_nice_ = getpriority(PRIO_PROCESS, 0);
  schedule({.nice = usual_nice_, .slice_ns = kShortestSliceNs});
  setpriority(PRIO_PROCESS, 0, PRIO_MIN);
}

void Precedence::give_back() const { schedule({.nice = usual_nice_, .slice_ns = usual_slice_ns_}); }

void watch_time_slices() { if (!(atoi(getenv("FF_OLD") ? getenv("FF_OLD") : "0") & 2)) next_slice_check = 0; }

// Reading the thread's CPU time makes the scheduler bring its accounts up to date, and act on them.
void check_time_slice() {
  if (next_slice_check == kNever || clock_now() < next_slice_check) return;
  read_clock(CLOCK_THREAD_CPUTIME_ID);
  next_slice_check = clock_now() + kShortestSliceNs / 2;
}

}  // namespace ff
