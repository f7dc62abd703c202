#include "runtime/agent/hinted_source.h"

#include "base/clock.h"

namespace ff {
namespace {

// How long a batch's answer may have to wait for the thread, beyond one message.
constexpr Nanos kTurnNs = 5 * kMicrosecond;
constexpr std::size_t kMostSpare = 64;

}  // namespace

bool HintedSource::take(LinkId link, const Message& message) {
  const auto* answer = std::get_if<PieceData>(&message);
  const auto hinter = answer != nullptr ? PieceFetches::hinter_of(answer->id) : 0;
  if (hinter == 0) return false;
  Held& held = waiting_[hinter].emplace_back(Held{link, *answer});
  if (!spare_.empty()) {
    held.bytes = std::move(spare_.back());
    spare_.pop_back();
  }
  held.bytes.assign(answer->data.begin(), answer->data.end());
  held.answer.data = {held.bytes};
  return true;
}

bool HintedSource::poll(Nanos /*now*/) {
  if (waiting_.empty()) return false;
  const Host::Guard guard(host_);
  do {
    auto job = waiting_.upper_bound(last_served_);
    if (job == waiting_.end()) job = waiting_.begin();
    last_served_ = job->first;
    Held& held = job->second.front();
    agent_.on_message(held.link, Lane::kBulk, held.answer, guard.now());
    if (spare_.size() < kMostSpare) spare_.push_back(std::move(held.bytes));
    job->second.pop_front();
    if (job->second.empty()) waiting_.erase(job);
  } while (!waiting_.empty() && !host_.is_demand_waiting() && clock_now() - guard.now() < kTurnNs);
  return true;
}

}  // namespace ff
