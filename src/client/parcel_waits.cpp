#include "client/parcel_waits.h"

#include <sched.h>

#include "base/clock.h"
#include "base/futex.h"
#include "cache/write_guard.h"
#include "client/agent_wait.h"

namespace ff {
namespace {

Whereabouts find_couriers(const Desks& desks) {
  const int here = sched_getcpu() + 1;
  Whereabouts found = Whereabouts::kRoaming;
  for (const int core : std::span(desks.index().cores).first(desks.staff().single)) {
    if (core == here) return Whereabouts::kOnThisCore;
    if (core != 0) found = Whereabouts::kElsewhere;
  }
  return found;
}

}  // namespace

void await_bell(const Attachment& agent, std::atomic<std::uint32_t>& bell, Nanos patience_ns,
                absl::FunctionRef<bool()> is_over) {
  Nanos now = clock_now();
  const Nanos deadline = now + patience_ns;
  const AgentWait wait(AgentWait::For::kPrefetch, now);
  if (wait.poll(find_couriers(agent.desks()), now, deadline, is_over) || now >= deadline) return;
  const CacheWriting writing;
  const std::uint32_t word = bell.fetch_or(1) | 1;
  if (!is_over()) futex_wait(bell, word, deadline - now);
}

void await_ending(const Attachment& agent, Desk& desk, std::uint32_t seen, Urgency urgency,
                  Nanos patience_ns) {
  const Whereabouts couriers = find_couriers(agent.desks());
  Nanos now = clock_now();
  const Nanos deadline = now + patience_ns;
  const auto is_over = [&] { return endings_of(desk) != seen; };
  std::optional<AgentWait> wait;
  if (urgency != Urgency::kPrefetch) {
    const bool is_single = urgency == Urgency::kSingle;
    wait.emplace(is_single ? AgentWait::For::kSingleRead : AgentWait::For::kBatch, now);
    if (wait->poll(couriers, now, deadline, is_over)) return;
  }
  if (now >= deadline) return;
  const std::uint32_t flag =
      couriers == Whereabouts::kOnThisCore ? Desk::kMakingWay : Desk::kAsleep;
  const std::uint32_t word = desk.endings.fetch_or(flag) | flag;
  if (word / Desk::kEnding == seen) futex_wait(desk.endings, word, deadline - now);
}

void interrupt_waits(Desk& desk) {
  desk.endings += Desk::kEnding;
  futex_wake_all(desk.endings);
}

}  // namespace ff
