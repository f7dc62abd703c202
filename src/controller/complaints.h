// Chooses a server to keep out of the map because agents or its peers can't reach it, although this
// controller can. It is one at most, so that no bad network card can empty the cluster, and only
// one that the others can do without.
#pragma once

#include <array>
#include <map>

#include "controller/needs.h"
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

  struct Demand {
    std::uint64_t reserved_blocks = 0;
    std::size_t nodes = 0;  // That this controller hears.
  };
  // Who should be kept out: the one with the most complaints, and the `slow` ones of other groups.
  const std::vector<ServerId>& culprits(const ClusterMap& map, const IsCandidate& is_candidate,
                                        const std::vector<ServerId>& slow, const Demand& demand,
                                        Nanos now);
  // A sentence for each server that was blamed in the last round, unless that may pass in a moment.
  [[nodiscard]] std::vector<std::string> describe(const ClusterMap& map, Nanos now) const;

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

  struct Blame {
    std::size_t points = 0;
    std::size_t nodes = 0;        // That can't reach it,
    std::vector<ServerId> peers;  // and the servers that can't.
    bool misses_a_peer = false;
    Nanos since = kNever;
    std::string need;  // Why it is not kept out, if that was weighed.
  };

  [[nodiscard]] std::vector<Blame> blame(const std::vector<bool>& candidates, Nanos now);
  // The server to keep out so that the complaints about `worst` end, or kNoServer.
  ServerId choose(const ClusterMap& map, const IsCandidate& is_candidate, ServerId worst,
                  const Demand& demand, Nanos now);

  Timing timing_;
  std::map<LinkId, Standing> standing_;
  std::vector<Grace> graces_{kMaxServers};
  std::vector<bool> candidates_;  // These three are of the last round.
  std::vector<Blame> blames_;
  std::vector<ServerId> culprits_;
  std::array<Nanos, 2> false_alarms_end_at_{};  // When the last two are forgotten.
};

}  // namespace ff
