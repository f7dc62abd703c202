// Finds a server that stalls for most of the time, though never for long enough to be suspected.
// A batch waits for its slowest server, so one like that slows every tenant.
#pragma once

#include <functional>

#include "protocol/machine.h"

namespace ff {

class Stalls {
 public:
  struct Needs {
    std::uint64_t reserved_blocks = 0;
    bool is_segment_stranded = false;  // No server that is up has it.
  };

  explicit Stalls(const Timing& timing) : timing_(timing) {}

  // `silence_ns` has passed since its last heartbeat, while this controller ran.
  void heard(ServerId server, Nanos silence_ns);
  // Whether it has lately stalled for much longer than it has run.
  [[nodiscard]] bool stalls(const ClusterMap& map, ServerId server) const;
  // The one to keep out of the map, or kNoServer. The others must be able to do without its memory
  // and its disk. `is_candidate` is as in Complaints.
  ServerId culprit(const ClusterMap& map, const std::function<bool(ServerId)>& is_candidate,
                   const Needs& needs);

 private:
  Timing timing_;
  std::vector<Nanos> excess_ns_ = std::vector<Nanos>(kMaxServers);  // Of stalls over running.
  // Its return may end the very need for it, so this stands until it has stopped stalling.
  std::vector<bool> is_disk_needed_ = std::vector<bool>(kMaxServers);
};

}  // namespace ff
