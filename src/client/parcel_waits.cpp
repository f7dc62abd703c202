#include "client/parcel_waits.h"

#include <thread>

#include "base/clock.h"
#include "base/crowding.h"
#include "base/futex.h"
#include "base/relax_cpu.h"
#include "cache/write_guard.h"
#include "client/waiter.h"

namespace ff {
namespace {

constexpr Nanos kSpinLimit = 500 * kMicrosecond;

Waiter::Count waiters = 0;
thread_local Crowding crowding;

enum class Couriers : std::uint8_t { kRoaming, kElsewhere, kOnThisCore };

Couriers find_couriers(const Desks& desks) {
  const int here = sched_getcpu() + 1;
  Couriers found = Couriers::kRoaming;
  for (const int core : std::span(desks.index().cores).first(desks.staff().single)) {
    if (core == here) return Couriers::kOnThisCore;
    if (core != 0) found = Couriers::kElsewhere;
  }
  return found;
}

// If the couriers are on other cores, spinning holds nothing up. A crowded thread that slept would
// then wait for its core again after each miss, and not only at the end of a time slice.
bool poll_until(const Attachment& agent, Couriers couriers, Nanos& now, Nanos deadline,
                const auto& is_over) {
  if (couriers == Couriers::kOnThisCore) return false;
  const Waiter waiter(waiters);
  const Nanos until = waiter.may_spin() ? std::min(now + kSpinLimit, deadline) : now;
  while (now < until && (couriers == Couriers::kElsewhere || !crowding.is_crowded(now))) {
    if (is_over()) return true;
    agent.may_spin() ? relax_cpu() : std::this_thread::yield();
    const Nanos before = std::exchange(now, clock_now());
    crowding.note_step(before, now);
  }
  return false;
}

}  // namespace

void await_bell(const Attachment& agent, std::atomic<std::uint32_t>& bell, Nanos patience_ns,
                absl::FunctionRef<bool()> is_over) {
  Nanos now = clock_now();
  const Nanos deadline = now + patience_ns;
  if (poll_until(agent, find_couriers(agent.desks()), now, deadline, is_over) || now >= deadline)
    return;
  const CacheWriting writing;
  const std::uint32_t word = bell.fetch_or(1) | 1;
  if (!is_over()) futex_wait(bell, word, deadline - now);
}

void await_ending(const Attachment& agent, Desk& desk, std::uint32_t seen, Urgency urgency,
                  Nanos patience_ns) {
  const Couriers couriers = find_couriers(agent.desks());
  Nanos now = clock_now();
  const Nanos deadline = now + patience_ns;
  const auto is_over = [&] { return endings_of(desk) != seen; };
  if (urgency != Urgency::kPrefetch && poll_until(agent, couriers, now, deadline, is_over)) return;
  if (now >= deadline) return;
  const std::uint32_t flag = couriers == Couriers::kOnThisCore ? Desk::kMakingWay : Desk::kAsleep;
  const std::uint32_t word = desk.endings.fetch_or(flag) | flag;
  if (word / Desk::kEnding == seen) futex_wait(desk.endings, word, deadline - now);
}

void interrupt_waits(Desk& desk) {
  desk.endings += Desk::kEnding;
  futex_wake_all(desk.endings);
}

}  // namespace ff
