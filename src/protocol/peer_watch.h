// Finds the servers that leave this process's requests unanswered, and tells the controllers, which
// may still hear them well. It counts rounds and not time, so its own pause counts against nobody.
#pragma once

#include <functional>

#include "protocol/map_follower.h"

namespace ff {

class PeerWatch {
 public:
  // `probe` sends a server something that it answers at once. `self` is kNoServer for an agent.
  // `is_in_use` tells the servers that it asks all the time anyway.
  PeerWatch(MapFollower& maps, const Timing& timing, ServerId self,
            std::function<void(ServerId, Nanos now)> probe,
            std::function<bool(ServerId)> is_in_use = nullptr);

  void asked(ServerId server, Nanos now);
  void answered(ServerId server) { rounds_[server] = 0; }

  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const { return next_round_; }

 private:
  void ask_all(Nanos now);
  [[nodiscard]] bool reaches_most_in_use() const;
  [[nodiscard]] std::vector<ServerId> unreachable() const;

  MapFollower& maps_;
  Nanos round_ns_;
  std::uint8_t overdue_rounds_;
  std::uint8_t unreachable_rounds_;
  std::function<void(ServerId, Nanos)> probe_;
  std::function<bool(ServerId)> is_in_use_;
  // For each server, 0 if it owes no answer, and else one more than the rounds that it has owed it.
  std::vector<std::uint8_t> rounds_ = std::vector<std::uint8_t>(kMaxServers);
  std::uint64_t round_ = 0;
  Nanos next_round_ = kNever;
  Complaint told_;
};

}  // namespace ff
