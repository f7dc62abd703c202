#include "protocol/sync.h"

#include <algorithm>
#include <thread>

#include "base/clock.h"
#include "base/error.h"

namespace ff {

void await_sync(const std::function<SyncState(std::uint64_t up_to)>& ask, Nanos patience_ns) {
  constexpr Nanos kLongestPauseNs = 50 * kMillisecond;
  SyncState state = ask(0);
  std::uint64_t failures = 0;
  Nanos moved_at = clock_now();
  for (Nanos pause_ns = 4 * kMillisecond; !state.is_done();
       pause_ns = std::min(pause_ns + pause_ns / 8, kLongestPauseNs)) {
    if (state.lost != 0) throw Error(FF_DATA_LOST, state.obstacle);
    // The first failure that it sees may have been repaired since.
    if (state.failures != 0 && failures != 0 && state.failures != failures) {
      throw DiskFailure(state.obstacle);
    }
    if (state.failures != 0) failures = state.failures;
    if (clock_now() - moved_at >= patience_ns) throw Error(FF_TIMEOUT, state.obstacle);
    std::this_thread::sleep_for(std::chrono::nanoseconds(pause_ns));
    const std::uint64_t progress = state.progress;
    state = ask(state.up_to);
    if (state.progress != progress) moved_at = clock_now();
  }
}

}  // namespace ff
