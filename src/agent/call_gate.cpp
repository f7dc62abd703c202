#include "agent/call_gate.h"

namespace ff {
namespace {

constexpr std::uint32_t kAfterLastRound = UINT32_MAX;
// An operation keeps the rest of its time for the write itself.
constexpr Nanos kPartOfTimeout = 8;

}  // namespace

bool CallGate::Closure::covers_any(std::span<const RegionId> written) const {
  return std::ranges::any_of(
      written, [&](RegionId region) { return std::ranges::binary_search(regions, region); });
}

bool CallGate::hold(const Job& job, const Operation& operation, std::vector<RegionId> regions,
                    Start start, Nanos now) {
  if (is_starting_) return false;
  const Caller caller{job.id, operation.caller};
  if (const auto queue = waiting_.find(caller); queue != waiting_.end()) {
    queue->second.starts.push_back(std::move(start));
    return true;
  }
  if (node_.calls.is_open(caller)) return false;
  Nanos until = 0;
  for (auto& [cut, closure] : closures_) {
    if (!closure.covers_any(regions)) continue;
    const bool was_awaited = closure.awaited.erase(caller) != 0;
    const bool is_late = was_awaited && now >= closure.closed_until;
    until = std::max(until, is_late ? now + kLongestHoldNs : closure.closed_until);
  }
  until = std::min(until, now + (operation.deadline - now) / kPartOfTimeout);
  if (until <= now) return false;
  waiting_[caller] = {std::move(regions), until, {std::move(start)}};
  next_due_ = std::min(next_due_, until);
  return true;
}

void CallGate::let_go(const Job& job, Nanos now) {
  for (auto& [caller, queue] : waiting_) {
    if (caller.first == job.id) queue.until = 0;
  }
  start_due(now);
}

void CallGate::on_hold(LinkId link, const Hold& hold, Nanos now) {
  Closure& closure = closures_[hold.cut];
  closure.forgotten_at = now + 2 * node_.options.timing.lease_ns;
  if (hold.regions.empty()) {
    end_cut(closure);
  } else if (hold.round.number > closure.round.number) {
    begin_round(closure, hold, now);
  }
  if (hold.wants_answer) closure.questions.try_emplace(link, node_.calls.last_id());
  next_due_ = 0;
  advance(now);
}

// One that still waits from the last round made a long call. If another does so too, the one that
// ends first waits for longer than the one that ends last, until the two end together.
void CallGate::begin_round(Closure& closure, const Hold& hold, Nanos now) {
  closure.regions = hold.regions;
  closure.round = hold.round;
  closure.closed_until = now + std::clamp<Nanos>(hold.round.lasts_ns, 0, kLongestHoldNs);
  const std::vector<Caller> callers = node_.calls.callers_of(closure.regions);
  closure.awaited = {callers.begin(), callers.end()};
  for (auto& [caller, queue] : waiting_) {
    if (!closure.covers_any(queue.regions)) continue;
    queue.until = std::min({queue.until, closure.closed_until, now + kLongestHoldNs / 4});
  }
}

// It is remembered for a while, since another server's Hold may still be on its way.
void CallGate::end_cut(Closure& closure) {
  const Closure ended =
      std::exchange(closure, {.round = {kAfterLastRound}, .forgotten_at = closure.forgotten_at});
  for (auto& [caller, queue] : waiting_) {
    if (!ended.covers_any(queue.regions)) continue;
    Nanos others_until = 0;
    for (const auto& [cut, other] : closures_) {
      if (other.covers_any(queue.regions))
        others_until = std::max(others_until, other.closed_until);
    }
    queue.until = std::min(queue.until, others_until);
  }
}

void CallGate::answer(Closure& closure) {
  if (closure.questions.empty()) return;
  const std::uint64_t below = node_.calls.ended_below(closure.regions);
  std::erase_if(closure.questions, [&](const auto& question) {
    if (question.second >= below) return false;
    node_.network.send(question.first, Lane::kDemand,
                       CallsEnded{below, node_.options.id, closure.regions});
    return true;
  });
}

void CallGate::start_due(Nanos now) {
  is_starting_ = true;
  std::erase_if(waiting_, [&](const auto& each) {
    if (each.second.until > now) return false;
    for (const Start& start : each.second.starts) start(now);
    return true;
  });
  is_starting_ = false;
}

void CallGate::advance(Nanos now) {
  if (now < next_due()) return;
  std::erase_if(closures_, [&](const auto& each) { return each.second.forgotten_at <= now; });
  ended_calls_ = node_.calls.ended_calls();
  has_questions_ = false;
  next_due_ = kNever;
  for (auto& [cut, closure] : closures_) {
    answer(closure);
    has_questions_ = has_questions_ || !closure.questions.empty();
    next_due_ = std::min(next_due_, closure.forgotten_at);
  }
  start_due(now);
  for (const auto& [caller, queue] : waiting_) next_due_ = std::min(next_due_, queue.until);
}

}  // namespace ff
