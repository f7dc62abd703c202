#include "client/absences.h"

#include <map>

#include "client/forks.h"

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

}  // namespace ff
