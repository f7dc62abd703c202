// What this process has learned of agents that stay away. It can't know whether one is coming back,
// so a call waits until its deadline. But each later call, of each job, need not wait as long
// again. Thread-safe. See journal/reattaching.md.
#pragma once

#include <filesystem>

#include "base/types.h"

namespace ff {

// A call has waited in vain for the agent at this socket.
void give_up_on_agent(const std::filesystem::path& socket, Nanos now);
// For a call that finds it missing. That holds until none has for `memory_ns`.
bool has_given_up_on_agent(const std::filesystem::path& socket, Nanos now, Nanos memory_ns);

// For how long, at least, the node's pulse has stood still. 0 if it has none.
Nanos time_without_pulse(const std::filesystem::path& directory, unsigned node);

}  // namespace ff
