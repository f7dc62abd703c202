#include "client/agent_wait.h"

#include <absl/cleanup/cleanup.h>
#include <sched.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "base/clock.h"
#include "base/crowding.h"
#include "base/relax_cpu.h"

namespace ff {
namespace {

thread_local std::array<PollWindow, 4> windows_by_kind;
thread_local Nanos waited_ns = 0;
thread_local Crowding waiters_crowding;
// If more polled than there are cores, they would keep out the agent, and the threads whose answers
// have come.
std::atomic<std::uint32_t> polling_threads = 0;

// The first thread's, since the others may each be pinned to one.
std::uint32_t cores_of_process() {
  static const std::uint32_t count = [] {
    cpu_set_t allowed;
    return sched_getaffinity(getpid(), sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed)
                                                                      : CPU_SETSIZE;
  }();
  return count;
}

}  // namespace

AgentWait::AgentWait(For what, Nanos now)
    : window_(windows_by_kind[static_cast<std::size_t>(what)]), began_(now) {}

AgentWait::~AgentWait() {
  const Nanos lasted_ns = clock_now() - began_;
  window_.note_wait(lasted_ns);
  waited_ns += lasted_ns;
}

Nanos take_waited_ns() { return std::exchange(waited_ns, 0); }

// If the agent is on another core, polling holds nothing up. A crowded thread that slept would then
// wait for its core again after each miss, and not only at the end of a time slice.
bool AgentWait::poll(Whereabouts agent, Nanos& now, Nanos deadline,
                     absl::FunctionRef<bool()> is_over) const {
  if (agent == Whereabouts::kOnThisCore) return false;
  const std::uint32_t others = polling_threads.fetch_add(1, std::memory_order_relaxed);
  const absl::Cleanup leave = [] { polling_threads.fetch_sub(1, std::memory_order_relaxed); };
  if (others >= cores_of_process()) return false;
  const bool is_elsewhere = agent == Whereabouts::kElsewhere;
  const Nanos until = std::min(began_ + window_.length_ns(kIdleCoreWorthNs), deadline);
  while (now < until && (is_elsewhere || !waiters_crowding.is_crowded(now))) {
    if (is_over()) return true;
    is_elsewhere ? relax_cpu() : std::this_thread::yield();
    const Nanos before = std::exchange(now, clock_now());
    waiters_crowding.note_step(before, now);
  }
  return false;
}

}  // namespace ff
