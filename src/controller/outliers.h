// Finds the servers that are slow, from what the agents report. Such a server has, for three
// seconds, answered most of its nodes far later than the other servers did, and its load is no
// excuse. A slow node sees no outlier, and neither does a cluster that is slow throughout.
// journal/slow-servers.md has the reasons for each limit.
#pragma once

#include <map>

#include "protocol/machine.h"

namespace ff {

// If more of them seem slow, the rest could not do their work.
constexpr std::ptrdiff_t most_slow_of(std::ptrdiff_t servers) {
  return std::max<std::ptrdiff_t>(servers / 4, 1);
}

class Outliers {
 public:
  explicit Outliers(const Timing& timing) : timing_(timing) {}

  // Replaces the last one from this link.
  void add(LinkId link, const LatencyReport& report, Nanos now);
  void add(const Heartbeat& heartbeat);
  // Judges a round, if one has passed.
  void advance(const ClusterMap& map, Nanos now);
  // What is known of the server no longer counts against it.
  void acquit(ServerId server);

  [[nodiscard]] bool is_slow(ServerId server) const { return servers_[server].is_slow; }
  [[nodiscard]] const ServerLatency& latency(ServerId server) const {
    return servers_[server].latency;
  }

 private:
  enum class Vote : std::uint8_t { kUsual, kOutlier, kHarmful };
  struct Ballot {
    std::vector<std::pair<ServerId, Vote>> votes;
    Nanos until = 0;
    // What the other servers have lately given this node.
    Nanos longest_ns = 0;
    Nanos mean_ns = 0;
  };
  struct Count {
    int usual = 0;
    int outlier = 0;
    bool is_harmful = false;

    [[nodiscard]] bool accuses() const { return is_harmful && outlier > usual; }
  };
  struct Server {
    ServerLatency latency;
    int blame = 0;
    bool is_slow = false;
    bool was_accused = false;  // In the last round with votes.
    Nanos recovered_at = 0;    // It has been down, and may have no work before this.
    // By its last heartbeat.
    std::uint64_t sent_bytes = 0;
    std::uint64_t taken_blocks = 0;
    // These are halved in each round, so they settle at what two rounds bring.
    double work_bytes = 0;
    double sending_ns = 0;
  };

  [[nodiscard]] std::vector<Count> count_votes(std::size_t servers) const;
  [[nodiscard]] static int blame_for(const Server& server, const Count& count, Nanos now);
  [[nodiscard]] bool is_busy(const Server& server, double most_prompt_work) const;

  Timing timing_;
  std::map<LinkId, Ballot> ballots_;
  std::vector<Server> servers_{kMaxServers};
  double proven_work_ = 0;  // The most that any server has lately done without being accused.
  Nanos next_round_ = 0;
};

}  // namespace ff
