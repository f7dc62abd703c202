// Measures how much of the time a server keeps its callers waiting, by timing health checks that it
// sends back. Short ones at random times show stalls, and long ones show a narrow link.
//
// A late heartbeat starts an examination, so a quiet cluster pays nothing. Each health check also
// goes to a steady peer, and counts only if that answers far sooner. So nobody is blamed for this
// controller's pauses or distance, or for what slows the whole cluster.
// journal/slow-servers.md has the reasons for each limit.
#pragma once

#include <map>

#include "controller/slow_servers.h"

namespace ff {

class HealthChecks {
 public:
  // It tells `slow` what it finds.
  HealthChecks(const Timing& timing, Network& network, SlowServers& slow)
      : timing_(timing), network_(network), slow_(slow) {}

  // From the process that the map names. `silence_ns` has passed since its last one.
  void on_heartbeat(LinkId link, const Heartbeat& heartbeat, Nanos silence_ns, Nanos now);
  void on_answer(LinkId link, const HealthCheck& answer, Nanos now);
  void on_closed(LinkId link);
  void advance(const ClusterMap& map, Nanos now);
  [[nodiscard]] Nanos next_due() const;

 private:
  struct Server {
    LinkId link = kNoLink;
    double link_gbps = 0;
    Nanos rests_until = 0;  // Slight lateness starts no examination before this.
    Nanos long_ones_at = 0;
  };
  struct Examination {
    Nanos until = 0;  // And beyond, for as long as anything counts against the server.
    Nanos next_at = 0;
    std::size_t bytes = 0;
    int unclear = 0;       // Long ones in a row that the peer too was slow to answer.
    std::uint64_t id = 0;  // Of the health check under way, or 0.
    Nanos gap_ns = 0;      // Before it.
    Nanos sent_at = 0;
    Nanos peer_took_ns = kNever;
  };

  [[nodiscard]] Nanos late_ns() const { return 2 * timing_.retry_ns; }
  // Each in turn, since choosing one that has just answered would favour the lucky. kNoServer if
  // none is steady.
  ServerId steady_peer(const ClusterMap& map, ServerId of);
  void judge(ServerId id, Examination& examination, Nanos now);
  // The length of the next health check, after one that took so long.
  std::size_t next_bytes(ServerId id, Examination& last, Nanos took_ns, Nanos now);

  Timing timing_;
  Network& network_;
  SlowServers& slow_;
  std::vector<Server> servers_{kMaxServers};
  std::map<ServerId, Examination> examinations_;
  std::uint64_t last_id_ = 0;
  std::size_t last_peer_ = 0;
  Nanos long_ones_paid_at_ = 0;
};

}  // namespace ff
