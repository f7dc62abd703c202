#include "agent_daemon/write_source.h"

#include "base/clock.h"
#include "base/own_core.h"

namespace ff {
namespace {

// For each job, so that a busy one can't hold up the others: about 5 us.
constexpr int kWritesPerTurn = 2;
// A job that is the only one awake holds up nobody, and long turns share their sends.
constexpr int kLoneWritesPerTurn = 16;
// Nothing says when a job at its limit of operations has room again.
constexpr Nanos kFullJobNap = 100 * kMicrosecond;

// In writes of one block.
int cost_of(RequestKind kind) { return kind == RequestKind::kPatch ? kWritesPerTurn : 1; }

// The program reads that cache line at each write, so it is written only if it has changed.
void tell_core(JobRings& rings) {
  if (rings.demand_core.load(std::memory_order_relaxed) == claimed_core + 1) return;
  rings.demand_core.store(claimed_core + 1, std::memory_order_relaxed);
}

}  // namespace

bool WriteSource::poll(Nanos now) {
  std::optional<Host::Guard> guard;
  const std::span<Served> all = awake(now);
  const int budget = all.size() == 1 ? kLoneWritesPerTurn : kWritesPerTurn;
  for (auto& [job, has_worked] : all) {
    for (int spent = 0; spent < budget && job->can_start();) {
      const auto request = job->rings.take_request();
      if (!request) break;
      if (!guard) guard.emplace(host());
      if (spent == 0) started_.push_back(&job);
      spent += cost_of(request->kind);
      has_worked = true;
      tell_core(job->rings.rings());
      // The guard's time may be from before a pause, and the request from after its leases ended.
      if (job->state != nullptr) job->start(agent(), *request, clock_now());
    }
  }
  if (!guard) return false;
  guard.reset();  // Sends the requests first: waking a planner takes several microseconds.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  for (const JobPtr* job : started_) (*job)->planner_source->wake_for(*job);
  started_.clear();
  return true;
}

Nanos WriteSource::before_sleep(Nanos now) {
  Nanos until = kNever;
  for (const auto& [job, has_worked] : fall_asleep()) {
    if (!has_work(*job)) continue;
    until = std::min(until, job->can_start() ? now : now + kFullJobNap);
  }
  return until;
}

}  // namespace ff
