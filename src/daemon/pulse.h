// Keeps the time of the agent's pulse file current. See protocol/agent_pulse.h.
#pragma once

#include <thread>

#include "base/file_descriptor.h"
#include "protocol/agent_pulse.h"

namespace ff {

// It has a thread of its own, since the disk may stall.
class Pulse {
 public:
  Pulse(const std::filesystem::path& directory, NodeId node);

 private:
  void beat(const std::stop_token& stop) const;

  const FileDescriptor file_;
  const Nanos shift_ns_ = clock_shift();  // Read once, so that a beat takes no descriptor.
  std::jthread thread_;
};

}  // namespace ff
