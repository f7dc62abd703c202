#include "link/admission/job_window.h"

#include <algorithm>
#include "/tmp/link/trace.h"

namespace ff {
namespace {

constexpr float kLeastBlocks = 16;
// A job with a tiny share keeps fewer, or they would wait at the server until they were dropped.
constexpr float kFewestBlocks = 2;
constexpr Nanos kLongestQueueNs = 60 * kMillisecond;
constexpr float kMostBlocks = 16384;
constexpr std::uint32_t kBatchBlocks = 16;
constexpr Nanos kQueueTargetNs = 10 * kMillisecond;
constexpr Nanos kQueueTargetTrips = 16;  // Longer paths stall for longer.
constexpr Nanos kFirstPauseNs = 100 * kMicrosecond;
constexpr Nanos kLongestPauseNs = 2 * kMillisecond;
// A wait this long is full pressure. It is many round trips, so guesses would come too late.
constexpr Nanos kFullPressureNs = kMillisecond;
constexpr float kPressureGain = 1.0F / 32;
// Old pressure fades, or a job that it silenced would never find out that the link is free.
constexpr Nanos kPressureLifeNs = 50 * kMillisecond;

}  // namespace

std::uint32_t JobWindow::room() const {
  const auto limit = static_cast<std::uint32_t>(limit_);
  const std::uint32_t bytes = limit * kWireBlockBytes;
  const std::uint32_t batch_bytes = std::min(kBatchBlocks, limit / 2) * kWireBlockBytes;
  return in_flight_bytes_ + batch_bytes > bytes ? 0 : bytes - in_flight_bytes_;
}

void JobWindow::asked(std::uint32_t bytes, Nanos held_ns) {
  in_flight_bytes_ += bytes;
  held_ns_ = held_ns;
}

void JobWindow::arrived(const Answer& answer, Nanos now, bool has_neighbours) {
  const float blocks = static_cast<float>(answer.bytes) / kWireBlockBytes;
  least_round_trip_ns_ = std::min(least_round_trip_ns_, answer.round_trip_ns);
  const Nanos queued_ns = answer.round_trip_ns - least_round_trip_ns_;
  const Nanos target_ns =
      std::min(kQueueTargetNs + kQueueTargetTrips * least_round_trip_ns_, kLongestQueueNs);
  const bool is_used = 2 * static_cast<float>(in_flight_bytes_) >= limit_ * kWireBlockBytes ||
                       limit_ < JobWindow().limit_;
  // What has been asked for can't be called back from a path that turns out to be slow.
  const bool is_path_slow = queued_ns - answer.waited_ns > least_round_trip_ns_ + kMillisecond;
  // Requests that no server holds wait at this node's link or thread, ahead of its neighbours'. A
  // short window slows a job whose threads are busy or asleep, so one that is alone keeps its own.
  // See journal/tarnwell-rules.md.
  const bool delays_others = KNOB("R3",1) && has_neighbours &&
                             queued_ns - answer.waited_ns > least_round_trip_ns_ &&
                             4 * answer.waited_ns < queued_ns;
  if (answer.waited_ns > target_ns || queued_ns > kLongestQueueNs) {
    limit_ = std::max(least_limit(queued_ns), limit_ - blocks / 4);
  } else if (delays_others) {
    limit_ = std::max(std::min(limit_, 2 * kLeastBlocks), limit_ - blocks);
  } else if (is_used && !is_path_slow) {
    limit_ = std::min(kMostBlocks, limit_ + blocks);
  }
  in_flight_bytes_ -= std::min(in_flight_bytes_, answer.bytes);
  pause_ns_ = 0;
  note_wait(queued_ns + held_ns_, now);
}

Nanos JobWindow::dropped(const Answer& answer, Nanos now) {
  in_flight_bytes_ -= std::min(in_flight_bytes_, answer.bytes);
  note_wait(kFullPressureNs, now);
  if (now - answer.round_trip_ns < paused_at_) return 0;
  paused_at_ = now;
  limit_ = std::max(least_limit(answer.round_trip_ns), limit_ / 2);
  pause_ns_ = std::clamp(2 * pause_ns_, kFirstPauseNs, kLongestPauseNs);
  return pause_ns_;
}

float JobWindow::least_limit(Nanos wait_ns) const {
  const float fitting = limit_ * kLongestQueueNs / static_cast<float>(wait_ns + 1);
  return std::clamp(fitting, kFewestBlocks, kLeastBlocks);
}

float JobWindow::pressure(Nanos now) const {
  const float age = static_cast<float>(now - pressure_at_) * (1.0F / kPressureLifeNs);
  return pressure_ * std::clamp(1 - age, 0.0F, 1.0F);
}

void JobWindow::note_wait(Nanos wait_ns, Nanos now) {
  const float sample = std::min(1.0F, static_cast<float>(wait_ns) * (1.0F / kFullPressureNs));
  const float before = pressure(now);
  pressure_ = before + (sample - before) * kPressureGain;
  if (pressure_ < 1e-6F) pressure_ = 0;  // Denormal numbers are slow.
  pressure_at_ = now;
}

}  // namespace ff
