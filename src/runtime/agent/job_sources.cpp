#include "runtime/agent/job_sources.h"

#include "base/clock.h"

namespace ff {
namespace {

// What one job gets in one turn of a thread, so that a busy job can't hold up the others.
constexpr int kRequestsPerTurn = 16;
constexpr std::size_t kEventsPerTurn = 128;
// The same thread may serve the bulk lane, whose sockets can't wait for a hundred busy jobs.
constexpr Nanos kLongestPlanning = 20 * kMicrosecond;
constexpr std::size_t kKeysPerHold = 64;

// A hit makes no system call, so the planner looks for them by itself: soon after the last one, and
// less often as the quiet goes on.
constexpr Nanos kShortestNap = 100 * kMicrosecond;
constexpr Nanos kLongestNap = 50 * kMillisecond;
constexpr Nanos kNapsPerQuiet = 4;
// Guesses run several round trips ahead, so looking more often than this gains nothing.
constexpr Nanos kNapsPerMiss = 2;

}  // namespace

JobSource::JobSource(Host& host, Agent& agent, Host::Thread thread, Bell bell, Flag flag)
    : host_(host), agent_(agent), thread_(thread), bell_(bell), flag_(flag) {
  host.add_source(thread, *this);
}

void JobSource::add(const std::shared_ptr<AttachedJob>& job) {
  host_.watch(thread_, (*job.*bell_).get());
  const std::scoped_lock lock(mutex_);
  members_.push_back(job);
  has_changed_ = true;
  host_.wake(thread_);
}

void JobSource::remove(const std::shared_ptr<AttachedJob>& job) {
  const std::scoped_lock lock(mutex_);
  if (std::erase(members_, job) == 0) return;
  host_.unwatch(thread_, (*job.*bell_).get());
  has_changed_ = true;
  host_.wake(thread_);
}

std::size_t JobSource::size() {
  const std::scoped_lock lock(mutex_);
  return members_.size();
}

void JobSource::wake_if_asleep() {
  if (is_asleep_.load(std::memory_order_relaxed)) host_.wake(thread_);
}

const std::vector<std::shared_ptr<AttachedJob>>& JobSource::jobs() {
  if (has_changed_.load(std::memory_order_relaxed)) {
    const std::scoped_lock lock(mutex_);
    has_changed_ = false;
    served_ = members_;
  }
  return served_;
}

void JobSource::mark_asleep(bool asleep) {
  is_asleep_.store(asleep, std::memory_order_relaxed);
  for (const auto& job : jobs()) {
    (job->rings.rings().*flag_).store(asleep ? 1 : 0, std::memory_order_relaxed);
  }
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

bool DemandSource::poll(Nanos /*now*/) {
  std::optional<Host::Guard> guard;
  for (const auto& job : jobs()) {
    for (int turn = 0; turn < kRequestsPerTurn && job->can_start(); ++turn) {
      const auto request = job->rings.take_request();
      if (!request) break;
      if (!guard) guard.emplace(host());
      if (job->state != nullptr) job->start(agent(), *request, guard->now());
    }
  }
  if (!guard) return false;
  guard.reset();
  for (const auto& planner : planners_) planner->wake_if_asleep();
  return true;
}

Nanos DemandSource::before_sleep(Nanos now) {
  mark_asleep(true);
  Nanos until = kNever;
  for (const auto& job : jobs()) {
    if (job->rings.has_request())
      until = std::min(until, job->can_start() ? now : now + kShortestNap);
  }
  return until;
}

bool PlannerSource::poll(Nanos now) {
  bool found = false;
  const auto& all = jobs();
  for (std::size_t left = all.size(); left > 0; --left) {
    if (++turn_ >= all.size()) turn_ = 0;
    AttachedJob& job = *all[turn_];
    if (!job.rings.take_events(kEventsPerTurn, now, events_)) continue;
    plan(job);
    job.rings.release_events();
    found = true;
    last_event_ = now;
    if (left > 1 && clock_now() - now >= kLongestPlanning) break;
  }
  return found;
}

void PlannerSource::plan(AttachedJob& job) {
  const auto request = [&](std::span<const BlockKey> keys, PrefetchKind kind, Nanos now) {
    if (keys.empty()) return;
    agent().prefetch(*job.state, keys, kind, now);
    agent().advance(Lane::kBulk, now);
  };
  Conditions conditions;
  {
    const Host::Guard guard(host());
    if (job.state == nullptr) return;
    conditions = agent().observe(*job.state, events_.accesses, guard.now());
    for (const Access& access : events_.accesses) {
      ++(access.write ? job.meter.writes : job.meter.reads);
      if (access.outcome == Outcome::kMiss || access.outcome == Outcome::kPrefetchLate) {
        ++job.meter.misses;
      }
    }
    agent().pass(*job.state, events_.passed, guard.now());
    request(events_.hints, PrefetchKind::kHint, guard.now());
    links_ = job.index_links;
    miss_ns_ = agent().miss_ns();
  }

  const Nanos start = clock_now();
  const auto guesses = job.planner.plan(events_.accesses, conditions);
  job.predictor_ns.fetch_add(clock_now() - start, std::memory_order_relaxed);
  job.predictor_bytes.store(job.planner.memory_bytes(), std::memory_order_relaxed);
  const auto request_in_parts = [&](std::span<const BlockKey> keys, PrefetchKind kind) {
    while (!keys.empty()) {
      const auto part = keys.first(std::min(keys.size(), kKeysPerHold));
      keys = keys.subspan(part.size());
      const Host::Guard guard(host());
      if (job.state != nullptr) request(part, kind, guard.now());
    }
  };
  request_in_parts(guesses, PrefetchKind::kGuess);
  request_in_parts(job.planner.follow(links_, events_.accesses), PrefetchKind::kHint);
}

Nanos PlannerSource::before_sleep(Nanos now) {
  mark_asleep(true);
  if (jobs().empty()) return kNever;
  if (std::ranges::any_of(jobs(), [](const auto& job) { return job->rings.has_event(); })) {
    return now;
  }
  const Nanos nap_ns = std::max((now - last_event_) / kNapsPerQuiet, miss_ns_ / kNapsPerMiss);
  return now + std::clamp(nap_ns, kShortestNap, kLongestNap);
}

}  // namespace ff
