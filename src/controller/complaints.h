// Chooses a server to keep out of the map because agents or its peers can't reach it, although this
// controller can. It is one at most, so that no bad network card can empty the cluster.
#pragma once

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

  // kNoServer if nobody should be kept out. `is_candidate` tells whether a server would be up, but
  // for complaints. It is `otherwise` if nobody has any.
  ServerId culprit(const ClusterMap& map, const std::function<bool(ServerId)>& is_candidate,
                   ServerId otherwise, Nanos now);

 private:
  struct Standing {
    Complaint complaint;
    Nanos until = 0;
  };
  struct Grace {
    Nanos until = 0;
    int doublings = 0;
  };

  [[nodiscard]] std::vector<std::size_t> blame(const std::vector<bool>& candidates) const;

  Timing timing_;
  std::map<LinkId, Standing> standing_;
  std::vector<Grace> graces_{kMaxServers};
  ServerId culprit_ = kNoServer;
};

}  // namespace ff
