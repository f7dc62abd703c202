#include "client/row_prefetcher.h"

namespace ff {
namespace {

// Later ones wait for these, unless somebody waits for them.
constexpr int kMostReadingsAtOnce = 2;
// It can sleep on only one request buffer, so it looks at the rest after an eighth of the time
// since anything last moved.
constexpr Nanos kLeastLookPeriod = 100 * kMicrosecond;
constexpr Nanos kMostLookPeriod = 20 * kMillisecond;

}  // namespace

RowPrefetcher::~RowPrefetcher() {
  thread_.stop();
  readings_.splice(readings_.end(), new_readings_);
  for (const auto& reading : readings_) reading->cancel("the reading's job was detached");
  delete hints_;
}

void RowPrefetcher::hint(const std::shared_ptr<Attachment>& agent, const RowPart& part,
                         const std::shared_ptr<RegionHandle>& region) {
  HintDriver* hints = hints_;
  if (hints == nullptr) {
    auto made = std::make_unique<HintDriver>(link_, agent);
    if (hints_.compare_exchange_strong(hints, made.get())) hints = made.release();
  }
  if (const std::uint64_t dropped_bytes = hints->inbox().add(part, region)) {
    agent->request_buffers().counts().dropped_hint_bytes += dropped_bytes;
  }
}

void RowPrefetcher::start(std::shared_ptr<StartedReading> reading) {
  Readings one{std::move(reading)};
  const std::scoped_lock lock(mutex_);
  new_readings_.splice(new_readings_.end(), one);
}

void RowPrefetcher::put_hurried_first() {
  Readings hurried;
  for (auto next = readings_.begin(); next != readings_.end();) {
    const auto reading = next++;
    if ((*reading)->has_ended() || (*reading)->is_hurried())
      hurried.splice(hurried.end(), readings_, reading);
  }
  readings_.splice(readings_.begin(), hurried);
}

bool RowPrefetcher::work() {
  const bool is_out_of_order = tally_.is_out_of_order.exchange(false);
  {
    const std::scoped_lock lock(mutex_);
    readings_.splice(readings_.end(), new_readings_);
  }
  bool has_moved = false;
  std::optional<ReadSite::Pause> first;
  std::shared_ptr<Attachment> first_agent;
  const auto step = [&](auto& driven) {
    std::shared_ptr<Attachment> agent;
    const auto pause = driven.step(agent);
    has_moved = has_moved || !pause;
    if (pause && first) first->most_ns = std::min(first->most_ns, pause->most_ns);
    if (!pause || first) return;
    first = pause;
    first_agent = std::move(agent);
  };
  if (is_out_of_order) put_hurried_first();
  int driven = 0;
  for (auto next = readings_.begin(); next != readings_.end();) {
    const auto reading = next++;
    if ((*reading)->has_ended()) {
      readings_.erase(reading);
    } else if (driven >= kMostReadingsAtOnce && !(*reading)->is_hurried()) {
      break;
    } else if (!(*reading)->has_waiters()) {
      step(**reading);
      ++driven;
    }
  }
  if (HintDriver* hints = hints_; hints != nullptr && hints->inbox().has_unfinished()) step(*hints);

  const Nanos now = clock_now();
  const Nanos period = std::clamp((now - progress_at_) / 8, kLeastLookPeriod, kMostLookPeriod);
  if (has_moved) {
    progress_at_ = now;
  } else if (first) {
    first->take(Urgency::kPrefetch, period);
  } else if (!readings_.empty()) {
    thread_.nap(period);  // A thread that awaits one may leave before it has ended.
  }
  return has_moved || first || !readings_.empty();
}

}  // namespace ff
