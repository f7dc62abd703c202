// One wait of a program's thread for its agent. It polls first for as long as that has lately paid
// in such waits, by the same rule as the daemons' threads.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/poll_window.h"

namespace ff {

// Of the agent's thread that will end the wait, as far as the core that it has claimed shows.
enum class Whereabouts : std::uint8_t { kRoaming, kElsewhere, kOnThisCore };

// It lasts until the thread has what it waited for, asleep or not.
class AgentWait {
 public:
  enum class For : std::uint8_t { kSingleRead, kBatch, kPrefetch, kWrite };

  AgentWait(For what, Nanos now);
  AgentWait(const AgentWait&) = delete;
  AgentWait& operator=(const AgentWait&) = delete;
  ~AgentWait();

  // True if `is_over` came to hold. Otherwise the caller sleeps. It keeps `now` current.
  bool poll(Whereabouts agent, Nanos& now, Nanos deadline, absl::FunctionRef<bool()> is_over) const;

 private:
  PollWindow& window_;
  const Nanos began_;
};

// How long this thread's waits have lasted since it last asked.
Nanos take_waited_ns();

}  // namespace ff
