#include "client/hint_driver.h"

#include <thread>

namespace ff {

std::optional<ReadSite::Pause> HintDriver::try_step(
    absl::FunctionRef<Nanos(LeaseClock)> advance) noexcept try {
  if (site_.agent()->is_retired() && site_.follow(0)) hints_.forget_sub_batches();
  return site_.step([&] {
    const Nanos due = advance([&] { return site_.now(); });
    if (!hints_.is_idle()) return due;
    site_.request_buffer().release();
    return Nanos{0};
  });
} catch (const std::exception&) {
  hints_.drop_all();
  site_.request_buffer().release();
  return std::nullopt;
}

std::optional<ReadSite::Pause> HintDriver::step(std::shared_ptr<Attachment>& agent) noexcept {
  if (arriving_readers_ != 0) {
    std::this_thread::yield();
    return std::nullopt;
  }
  const std::scoped_lock lock(mutex_);
  auto pause = try_step([&](LeaseClock clock) { return hints_.advance(clock); });
  agent = site_.agent();
  return pause;
}

void HintDriver::overtake(const Overtaking& read) noexcept {
  ++arriving_readers_;
  std::unique_lock lock(mutex_);
  --arriving_readers_;
  hints_.overtake(read);
  const Nanos until = clock_now() + kMostOvertakingNs;
  while (hints_.is_bringing(read)) {
    const auto pause =
        try_step([&](LeaseClock clock) { return hints_.advance_sub_batches(clock); });
    if (!pause || !hints_.is_bringing(read)) continue;
    const Nanos left_ns = until - clock_now();
    if (left_ns <= 0) return;
    const std::shared_ptr<Attachment> agent = site_.agent();
    lock.unlock();
    pause->take(Urgency::kBatch, left_ns);
    lock.lock();
  }
}

}  // namespace ff
