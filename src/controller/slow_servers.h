// Marks slow servers in the map, takes their work away, and clears the mark once they are sound.
#pragma once

#include "controller/outliers.h"
#include "controller/probation.h"
#include "controller/transitions.h"

namespace ff {

class SlowServers {
 public:
  SlowServers(const Timing& timing, Network& network)
      : timing_(timing), network_(network), outliers_(timing) {}

  void on_report(LinkId link, const LatencyReport& report, Nanos now) {
    outliers_.add(link, report, now);
  }
  // From the process that the map names.
  void on_heartbeat(LinkId link, const Heartbeat& heartbeat);
  void on_checkup(LinkId link, const Checkup& answer, Nanos now);
  void on_map(const ClusterMap& map, Nanos now);
  void advance(const ClusterMap& map, Nanos now);

  // With marks set or cleared, or else with copies moved. Null if nothing is to change.
  MapPtr next_map(const ClusterMap& map, const Holdings& holdings, const News& news, Nanos now);
  [[nodiscard]] const ServerLatency& latency(ServerId server) const {
    return outliers_.latency(server);
  }

 private:
  struct Server {
    LinkId link = kNoLink;
    double link_gbps = 0;
    std::uint64_t incarnation = 0;
    int spells = 0;
    Nanos forgiven_at = 0;  // Its spells no longer count from then on.
  };

  [[nodiscard]] MapPtr remark(const ClusterMap& map) const;

  Timing timing_;
  Network& network_;
  Outliers outliers_;
  std::vector<Server> servers_{kMaxServers};
  std::map<ServerId, Probation> probations_;  // For those that the map marks.
  std::uint64_t checkups_ = 0;
  Nanos relieve_at_ = 0;
};

// The map with the slow servers' copies moving to others, as in a drain: reads and writes leave at
// once, and the old copy stays until the new one is full. A copy that has no other place with room,
// and as far from its twin, stays as a backup. The epoch is one higher, unless nothing changed.
ClusterMap relieve_slow_servers(const ClusterMap& map, const Holdings& holdings = {},
                                const News& news = {});

}  // namespace ff
