// Chooses a server to keep out of the map because agents or its peers can't reach it, although this
// controller can. It is one at most, so that no bad network card can empty the cluster.
#pragma once

#include <array>
#include <functional>
#include <map>

#include "protocol/machine.h"

namespace ff {

class Complaints {
 public:
  explicit Complaints(const Timing& timing) : timing_(timing) {}

  // Replaces the last one from this link.
  void add(LinkId link, const Complaint& complaint, Nanos now);
  void on_closed(LinkId link) { standing_.erase(link); }
  // The map has newly marked the server up.
  void vouched_for(ServerId server, Nanos now);
  // This controller hears it again after a silence, which the standing complaints may be about.
  void woke(ServerId server, Nanos now) {
    graces_[server].until = std::max(graces_[server].until, now + timing_.lease_ns);
  }

  [[nodiscard]] std::size_t count_against(ServerId server) const;

  // Who should be kept out: the one with the most complaints, and the `slow` ones of other groups.
  // `is_candidate` tells whether a server would be up, but for these two reasons.
  const std::vector<ServerId>& culprits(const ClusterMap& map,
                                        const std::function<bool(ServerId)>& is_candidate,
                                        const std::vector<ServerId>& slow, Nanos now);

 private:
  struct Standing {
    Complaint complaint;
    Nanos since = 0;
    Nanos until = 0;
    bool is_of_a_heard_server = false;
  };
  struct Grace {
    Nanos until = 0;
    int doublings = 0;
  };

  [[nodiscard]] std::vector<std::size_t> blame(const std::vector<bool>& candidates, Nanos now);

  Timing timing_;
  std::map<LinkId, Standing> standing_;
  std::vector<Grace> graces_{kMaxServers};
  std::vector<ServerId> culprits_;
  std::array<Nanos, 2> false_alarms_end_at_{};  // When the last two are forgotten.
};

}  // namespace ff
