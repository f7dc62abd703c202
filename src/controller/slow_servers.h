// Decides which server is slow, and whether to keep it out. A slow one keeps its callers waiting
// for most of the time, though never for long enough to be suspected: see health_checks.h. A batch
// waits for its slowest server, so one like that slows every tenant.
#pragma once

#include "controller/needs.h"
#include "protocol/machine.h"

namespace ff {

class SlowServers {
 public:
  struct Needs {
    std::uint64_t reserved_blocks = 0;
    bool is_segment_stranded = false;  // No server that is up has it.
  };

  explicit SlowServers(const Timing& timing) : timing_(timing) {}

  // From the process that the map names.
  void on_heartbeat(const Heartbeat& heartbeat);
  void advance(const ClusterMap& map, Nanos now);
  // The time in which it has kept a health check waiting, and the time in which it has not.
  void note_late(ServerId id, Nanos time_ns);
  void note_prompt(ServerId id, Nanos time_ns);

  // Whether nothing counts against it; whether little does.
  [[nodiscard]] bool is_clear(ServerId server) const { return servers_[server].excess_ns == 0; }
  [[nodiscard]] bool is_steady(ServerId server) const {
    return servers_[server].excess_ns <= timing_.suspect_ns;
  }
  // Whether it has lately been late for much longer than it has been prompt.
  [[nodiscard]] bool is_slow(const ClusterMap& map, ServerId server) const;
  // Whether it is slow while most are steady. Otherwise the fault is no one server's.
  [[nodiscard]] bool stands_out(const ClusterMap& map, ServerId server) const;
  // Those to keep out of the map: one of each group at most, and only one that is still up. The
  // others must be able to do without their memory and disks.
  std::vector<ServerId> culprits(const ClusterMap& map, const IsCandidate& is_candidate,
                                 const Needs& needs);

 private:
  struct Server {
    Nanos excess_ns = 0;  // Of late time over prompt time.
    // Its return may end the very need for it, so this stands until it is clear.
    bool is_disk_needed = false;
    bool is_out = false;
    bool is_chosen = false;  // The last of its group to be a culprit.
    int spells = 0;          // How often it has been kept out,
    Nanos forgiven_at = 0;   // which counts no longer from then on.
    // By its last heartbeat.
    std::uint64_t incarnation = 0;
    std::uint64_t sent_bytes = 0;
    std::uint64_t taken_blocks = 0;
    // These are halved in each round, so they settle at what two rounds bring.
    double work_bytes = 0;
    double sending_ns = 0;
    bool is_busy = false;  // Its load is an excuse for being late.
  };

  [[nodiscard]] Nanos round_ns() const { return 10 * timing_.heartbeat_ns; }
  void review_loads(const ClusterMap& map);
  bool can_do_without(const ClusterMap& map, ServerId server, const IsCandidate& is_candidate,
                      const Needs& needs);

  Timing timing_;
  std::vector<Server> servers_{kMaxServers};
  double proven_work_ = 0;  // The most that any steady server has lately done.
  Nanos next_round_ = 0;
};

}  // namespace ff
