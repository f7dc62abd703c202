// How long each server keeps this node waiting, for the controllers, which compare the servers.
//
// A server says how long it held each read on purpose: for its turn on a full link, or for a write
// to commit. That time is left out, since it shows a busy server or a slow partner.
#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "protocol/machine.h"

namespace ff {

class LatencyMeter {
 public:
  // Any thread may call it. The answer was due from `since`.
  void note(ServerId server, Nanos since, Nanos now, const Timing& timing);
  // For the Agent: what was noted since the last report. Empty if that is nothing, or too recent.
  std::optional<LatencyReport> take(const ClusterMap& map, const Timing& timing, Nanos now);

 private:
  struct Counts {
    std::atomic<std::uint64_t> answers;
    std::atomic<Nanos> total_ns;
    std::atomic<Nanos> longest_ns;
    std::atomic<Nanos> late_ns;
    std::atomic<Nanos> late_until;  // So that requests that wait together count once.
  };

  std::vector<Counts> counts_ = std::vector<Counts>(kMaxServers);
  Nanos taken_at_ = 0;
};

// A courier's part: it times the fragments of its reads.
class ReadTimer {
 public:
  ReadTimer(LatencyMeter& meter, const Timing& timing) : meter_(meter), timing_(timing) {}

  // The courier meant to run at `due`. If it is late itself, the wait so far counts against nobody.
  void note_running(Nanos due, Nanos now);
  // The read has gone to the other copy, and its answer may still come.
  void note_abandoned(std::uint64_t id, Nanos sent_at);
  // `sent_at` is empty if the courier no longer has the read.
  void note(ServerId server, const Fragment& fragment, std::optional<Nanos> sent_at, Nanos now);

 private:
  struct Abandoned {
    std::uint64_t id = 0;
    Nanos sent_at = 0;
  };

  LatencyMeter& meter_;
  Timing timing_;
  Nanos running_since_ = 0;
  std::array<Abandoned, 61> abandoned_{};  // By id. It need not keep them all.
};

}  // namespace ff
