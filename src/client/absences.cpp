#include "client/absences.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <map>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "client/forks.h"
#include "protocol/agent_pulse.h"

namespace ff {
namespace {

// A ForkGuard guards it. It is never destroyed, since threads may make calls during an exit.
auto& last_missed() {
  static auto* const times = new std::map<std::filesystem::path, Nanos>;
  return *times;
}

}  // namespace

void give_up_on_agent(const std::filesystem::path& socket, Nanos now) {
  const ForkGuard guard;
  last_missed()[socket] = now;
}

bool has_given_up_on_agent(const std::filesystem::path& socket, Nanos now, Nanos memory_ns) {
  const ForkGuard guard;
  const auto found = last_missed().find(socket);
  if (found == last_missed().end() || now - found->second > memory_ns) return false;
  found->second = now;
  return true;
}

// The wall clock is the one that all time namespaces share.
Nanos time_without_pulse(const std::filesystem::path& directory, unsigned node) {
  const Nanos now = read_clock(CLOCK_REALTIME);
  const FileDescriptor pulse(open(agent_pulse(directory, node).c_str(), O_RDONLY | O_CLOEXEC));
  Nanos boot = 0;
  struct stat file {};
  if (read(pulse.get(), &boot, sizeof boot) != sizeof boot || fstat(pulse.get(), &file) != 0)
    return 0;
  const Nanos step_ns = std::max<Nanos>(wall_time_of_boot() - boot, 0);
  const Nanos last = file.st_mtim.tv_sec * kSecond + file.st_mtim.tv_nsec;
  // Some file systems keep only whole seconds.
  const Nanos slack_ns = kAgentPulsePeriod + (file.st_mtim.tv_nsec == 0 ? kSecond : 0);
  return std::max<Nanos>(now - last - step_ns - slack_ns, 0);
}

}  // namespace ff
