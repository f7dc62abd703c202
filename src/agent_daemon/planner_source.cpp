#include "agent_daemon/planner_source.h"

#include "base/clock.h"

namespace ff {
namespace {

// What one job gets in one turn of a thread. Each is a few microseconds' work, which is how long a
// write may have to wait for the thread or the lock.
constexpr std::size_t kEventsPerTurn = 28;
constexpr std::size_t kKeysPerTurn = kExtentBlocks;
constexpr std::size_t kIndexedPerTurn = 64;
// Looking at every job's requests between turns takes time too, so many jobs get several turns.
constexpr Nanos kPlanningPerJob = 150;

// A program that is this far past an access, both in accesses and in time, has no use for guesses
// from it. They would only keep the planner behind.
constexpr std::uint32_t kStaleEvents = 256;
constexpr Nanos kStaleNs = 2 * kMillisecond;
constexpr int kStaleTurns = 16;  // Counting alone takes about that part of a turn.

// A hit makes no system call, so the planner looks for them by itself: soon after the last one, and
// less often as the quiet goes on, until the job is parked.
constexpr Nanos kShortestNap = 100 * kMicrosecond;
constexpr Nanos kNapsPerQuiet = 4;
// Guesses run several round trips ahead, so looking more often than this gains nothing.
constexpr Nanos kNapsPerRoundTrip = 2;
constexpr float kMostNappingPressure = 0.25F;  // With more, a round trip is mostly a queue.

template <typename T>
std::span<T> take_first(std::span<T>& from, std::size_t most) {
  const auto first = from.first(std::min(from.size(), most));
  from = from.subspan(first.size());
  return first;
}

}  // namespace

bool PlannerSource::poll(Nanos now) {
  const std::span<Served> all = awake(now);
  const Nanos until = now + static_cast<Nanos>(all.size()) * kPlanningPerJob;
  bool found = false;
  for (std::size_t left = all.size(); left > 0; --left) {
    if (++turn_ >= all.size()) turn_ = 0;
    if (!take_turn(*all[turn_].job, now)) continue;
    found = all[turn_].has_worked = true;
    last_event_ = now;
    if (left > 1 && clock_now() >= until) break;
  }
  return found;
}

bool PlannerSource::take_turn(AttachedJob& job, Nanos now) {
  const bool wants_pages = job.wants_pages();
  if (wants_pages) {
    const Host::Guard guard(host());
    job.lend_to_rows(agent(), guard.now());
  }
  // These come first, since later events may be hits on their blocks.
  const bool has_offers = job.intake.has_offers();
  if (has_offers) {
    const Host::Guard guard(host());
    if (job.state != nullptr) agent().take_offers(*job.state, guard.now());
  }
  const bool has_planned = !job.has_planned() && plan(job, now);
  return request_planned(job) || has_planned || has_offers || wants_pages;
}

bool PlannerSource::plan(AttachedJob& job, Nanos now) {
  for (int turn = 0; turn < kStaleTurns; ++turn) {
    if (!job.rings.take_events(kEventsPerTurn, now, events_)) return turn != 0;
    const bool is_stale = !events_.accesses.empty() &&
                          now - events_.accesses.back().time > kStaleNs &&
                          job.rings.has_backlog(kStaleEvents);
    if (!observe(job, /*guesses=*/!is_stale)) return false;
    if (!is_stale || job.has_planned()) break;
  }
  return true;
}

bool PlannerSource::observe(AttachedJob& job, bool guesses) {
  Conditions conditions;
  {
    const Host::Guard guard(host());
    if (job.state == nullptr) return false;
    conditions = agent().observe(*job.state, events_.accesses, guard.now());
    for (const Access& access : events_.accesses) {
      ++(access.write ? job.meter->writes : job.meter->reads);
      if (access.outcome == Outcome::kMiss || access.outcome == Outcome::kPrefetchLate) {
        ++job.meter->misses;
      }
    }
    agent().pass(*job.state, events_.passed, guard.now());
    agent().withdraw(*job.state, events_.withdrawn, guard.now());
    if (!events_.hints.empty()) {
      agent().prefetch(*job.state, events_.hints, PrefetchKind::kHint, guard.now());
    }
    if (job.planner.wants_due_blocks()) agent().fetch_due(*job.state, guard.now());
    links_ = job.index_links;
    round_trip_ns_ = conditions.pressure < kMostNappingPressure ? conditions.round_trip_ns : 0;
  }

  if (guesses) {
    const Nanos start = clock_now();
    job.guesses = job.planner.plan(events_.accesses, conditions);
    job.predictor_ns.fetch_add(clock_now() - start, std::memory_order_relaxed);
    job.predictor_bytes.store(job.planner.memory_bytes(), std::memory_order_relaxed);
  }
  job.indexed = job.planner.follow(links_, events_.accesses);
  if (!job.has_planned()) job.rings.release_events();
  return true;
}

bool PlannerSource::request_planned(AttachedJob& job) {
  if (!job.has_planned()) return false;
  const auto guesses = take_first(job.guesses, kKeysPerTurn);
  const auto indexed = take_first(job.indexed, guesses.empty() ? kIndexedPerTurn : 0);
  if (const Host::Guard guard(host()); job.state != nullptr) {
    if (!guesses.empty()) agent().prefetch(*job.state, guesses, PrefetchKind::kGuess, guard.now());
    if (!indexed.empty()) agent().hint(*job.state, indexed, guard.now());
    // An I/O worker that is this thread's guest then sends them in this turn.
    agent().dispatch(guard.now());
  }
  if (!job.has_planned()) job.rings.release_events();
  return true;
}

bool PlannerSource::has_work(AttachedJob& job) const {
  return job.wants_pages() || job.has_planned() || job.rings.has_event() || job.intake.has_offers();
}

Nanos PlannerSource::before_sleep(Nanos now) {
  const std::span<Served> all = fall_asleep();
  if (all.empty()) return kNever;
  if (std::ranges::any_of(all, [&](const Served& each) { return has_work(*each.job); })) return now;
  const Nanos nap_ns =
      std::max((now - last_event_) / kNapsPerQuiet, round_trip_ns_ / kNapsPerRoundTrip);
  return now + std::max(nap_ns, kShortestNap);
}

}  // namespace ff
