#include "daemon/pulse.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <condition_variable>

namespace ff {
namespace {

constexpr Nanos kLeastStep = 10 * kMillisecond;

}  // namespace

// The file only adds evidence, so a full disk must not stop the agent.
Pulse::Pulse(const std::filesystem::path& directory, NodeId node)
    : file_(open(agent_pulse(directory, node).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)),
      thread_([this](const std::stop_token& stop) { beat(stop); }) {}

void Pulse::beat(const std::stop_token& stop) const {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any pause;
  const std::chrono::nanoseconds gap(kAgentPulsePeriod);
  Nanos written = 0;
  do {
    const Nanos boot = wall_time_of_boot(shift_ns_);
    // Only after a step, since a write may wait behind all others to the disk.
    if (std::abs(boot - written) > kLeastStep && pwrite(file_.get(), &boot, sizeof boot, 0) > 0) {
      written = boot;
    }
    futimens(file_.get(), nullptr);
  } while (!pause.wait_for(lock, stop, gap, [&] { return stop.stop_requested(); }));
}

}  // namespace ff
