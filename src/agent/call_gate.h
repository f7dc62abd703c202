// Makes new calls wait for a moment while a snapshot looks for its cut, and tells the servers when
// the calls under way have ended. It opens by itself, so nobody who stops can keep it closed.
#pragma once

#include <functional>
#include <set>

#include "agent/node.h"

namespace ff {

// No call waits longer at the gate.
inline constexpr Nanos kLongestHoldNs = 100 * kMillisecond;

class CallGate {
 public:
  using Start = std::function<void(Nanos now)>;

  explicit CallGate(Node& node) : node_(node) {}

  // While it is, every operation may start.
  [[nodiscard]] bool is_idle() const { return closures_.empty() && waiting_.empty(); }
  // False if the operation may start now. Otherwise the gate starts it later, and in order.
  bool hold(const Job& job, const Operation& operation, std::vector<RegionId> regions, Start start,
            Nanos now);
  // Starts all that the job has waiting.
  void let_go(const Job& job, Nanos now);

  void on_hold(LinkId link, const Hold& hold, Nanos now);
  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const {
    return has_questions_ && ended_calls_ != node_.calls.ended_calls() ? 0 : next_due_;
  }

 private:
  struct Closure {
    std::vector<RegionId> regions;  // Sorted. None once the cut is over.
    HoldRound round;
    Nanos closed_until = 0;
    Nanos forgotten_at = 0;
    // Their calls were under way when the round began. Their next ones wait even if the round is
    // over by then, so that the next round need not wait for them again.
    std::set<Caller> awaited;
    std::map<LinkId, std::uint64_t> questions;  // The last write's id, when each was first asked.

    [[nodiscard]] bool covers_any(std::span<const RegionId> written) const;
  };
  struct Queue {
    std::vector<RegionId> regions;
    Nanos until = 0;
    std::vector<Start> starts;
  };

  void begin_round(Closure& closure, const Hold& hold, Nanos now);
  void end_cut(Closure& closure);
  void answer(Closure& closure);
  void start_due(Nanos now);

  Node& node_;
  std::map<CutId, Closure> closures_;
  std::map<Caller, Queue> waiting_;
  bool is_starting_ = false;
  bool has_questions_ = false;
  std::uint64_t ended_calls_ = 0;  // When it last looked at those.
  Nanos next_due_ = kNever;
};

}  // namespace ff
