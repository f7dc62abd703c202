// Holds a job's hinted pieces until they may be asked for, and settles each as used or wasted.
#pragma once

#include <set>

#include "agent/caches.h"

namespace ff {

class PieceHints {
 public:
  PieceHints(Node& node, Caches& caches) : node_(node), caches_(caches) {}

  void queue(Job& job, RegionId region, std::span<const Piece> pieces, Nanos now);
  // Puts those of a request that has ended unanswered back in front.
  void requeue(Job& job, RegionId region, const PieceList& pieces, Nanos now);
  // Hints run only so far ahead of the reader that they can't push each other out.
  [[nodiscard]] bool may_ask(const Job& job) const;
  [[nodiscard]] static std::size_t window_bytes(const Job& job);
  void drop(Job& job, std::size_t bytes, std::uint64_t& reason) const;

  // A prefetched piece has arrived. Its position is kNoPosition if it was not cached.
  void await_use(Job& job, const UnsettledPiece& piece);
  // Settles the oldest pieces, as far as their fate is known.
  void settle(Job& job, Nanos now);
  // The job is leaving, which is no way to hide waste.
  void settle_all(Job& job, Nanos now);

  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const { return unsettled_.empty() ? kNever : next_look_; }

 private:
  void drop_excess(Job& job);
  // How many of the oldest pieces the program has left behind.
  [[nodiscard]] std::size_t count_passed(const Job& job) const;
  // Reports the uses that lie beyond unread pieces, without waiting for the fate of those.
  void follow_reader(Job& job, Nanos now);
  void report(Job& job, ServerId server, const Usage& usage, Nanos now);
  void settle_oldest(Job& job, std::size_t count, Nanos now);

  Node& node_;
  Caches& caches_;
  std::set<JobId> unsettled_;  // The jobs that have such pieces.
  JobId last_looked_at_ = 0;
  Nanos next_look_ = 0;
};

}  // namespace ff
