#include "runtime/agent/hinted_source.h"

#include "base/clock.h"

namespace ff {
namespace {

// How long the thread's other work may have to wait, beyond one message.
constexpr Nanos kTurnNs = 5 * kMicrosecond;

}  // namespace

bool HintedSource::take(LinkId link, const Message& message) {
  const auto* answer = std::get_if<PieceData>(&message);
  if (answer == nullptr || PieceFetches::hinter_of(answer->id) == 0) return false;
  Held held{link, clock_now(), *answer, {answer->data.begin(), answer->data.end()}};
  held.answer.data = {held.bytes};
  {
    const std::lock_guard lock(mutex_);
    arrived_.push_back(std::move(held));
    has_arrived_ = true;
  }
  host_.wake(thread_);
  return true;
}

void HintedSource::take_arrived() {
  if (!has_arrived_.load(std::memory_order_relaxed)) return;
  const std::lock_guard lock(mutex_);
  has_arrived_ = false;
  for (Held& held : arrived_) {
    waiting_[PieceFetches::hinter_of(held.answer.id)].push_back(std::move(held));
  }
  arrived_.clear();
}

bool HintedSource::poll(Nanos /*now*/) {
  take_arrived();
  if (waiting_.empty()) return false;
  if (others_busy_.load(std::memory_order_relaxed) != 0) return true;
  const Host::Guard guard(host_);
  do {
    auto job = waiting_.upper_bound(last_served_);
    if (job == waiting_.end()) job = waiting_.begin();
    last_served_ = job->first;
    Held& held = job->second.front();
    // Like its time in the server's queue, this says nothing about the path.
    held.answer.waited_us += std::max<Nanos>(guard.now() - held.since, 0) / kMicrosecond;
    agent_.on_message(held.link, Lane::kBulk, held.answer, guard.now());
    job->second.pop_front();
    if (job->second.empty()) waiting_.erase(job);
  } while (!waiting_.empty() && !host_.is_demand_waiting() && clock_now() - guard.now() < kTurnNs);
  return true;
}

}  // namespace ff
