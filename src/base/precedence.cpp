#include "base/precedence.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/types.h"

namespace ff {
namespace {

constexpr Nanos kShortSliceNs = 100 * kMicrosecond;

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
Precedence::Precedence(bool keeps_short_slices)
    : keeps_short_slices_(keeps_short_slices), usual_nice_(getpriority(PRIO_PROCESS, 0)) {
  if (keeps_short_slices) give_back();
}

void Precedence::take() {
  usual_nice_ = getpriority(PRIO_PROCESS, 0);
  schedule({.nice = usual_nice_, .slice_ns = kShortSliceNs});
  setpriority(PRIO_PROCESS, 0, PRIO_MIN);
}

void Precedence::give_back() const {
  schedule({.nice = usual_nice_, .slice_ns = keeps_short_slices_ ? kShortSliceNs : 0});
}

}  // namespace ff
