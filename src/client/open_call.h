// Tells the agent which of a thread's writes belong to one call, so that no snapshot divides them.
// See agent/calls.h.
#pragma once

#include "protocol/snapshot_steps.h"

namespace ff {

class OpenCall {
 public:
  // Calls nest, and the outermost counts.
  void begin() { ++depth_; }
  // True if that was the outermost. It then lasts until `forget`.
  bool end() { return --depth_ == 0; }
  void forget() { *this = {}; }
  [[nodiscard]] bool is_open() const { return depth_ != 0; }
  // This saves the request that would end the call.
  void note_next_is_last() { is_next_last_ = depth_ == 1; }

  // Returns whether more may follow this request. One that is made again is out of its order.
  bool note_request(bool is_repeat) {
    has_repeats_ = is_open() && (has_repeats_ || is_repeat);
    is_open_at_agent_ = is_open() && (has_repeats_ || !is_next_last_);
    has_parts_ = has_parts_ || is_open_at_agent_;
    return is_open_at_agent_;
  }
  // An agent may not have seen the request that failed.
  [[nodiscard]] bool owes_an_end(bool has_failed) const {
    return is_open_at_agent_ || (has_failed && has_parts_);
  }

  // `agent` counts the agents that the thread has had.
  void note_success(std::uint32_t agent, Nanos claimed_until) {
    if (!has_parts_) return;
    if (claimed_until_ == 0) first_agent_ = agent;
    if (agent == first_agent_) claimed_until_ = std::max(claimed_until_, claimed_until);
    has_changed_agents_ = has_changed_agents_ || agent != first_agent_;
  }
  // An agent fails such a call if its grant ends, and the next agent would not know.
  void note_write_by_grant() { is_grantees_ = is_grantees_ || has_parts_; }
  [[nodiscard]] bool has_written() const { return claimed_until_ != 0; }
  // A restore from a backup has taken back some of its writes, so it may make no more.
  void note_undone() { is_undone_ = true; }
  [[nodiscard]] bool is_undone() const { return is_undone_; }
  // Whether a snapshot may have stopped waiting for it, since its first agent has long been gone.
  [[nodiscard]] bool may_be_divided(Nanos now) const {
    return has_changed_agents_ && (is_grantees_ || now > claimed_until_);
  }

 private:
  std::uint32_t depth_ = 0;
  bool is_next_last_ = false;
  bool is_open_at_agent_ = false;
  bool has_parts_ = false;
  bool has_repeats_ = false;
  bool has_changed_agents_ = false;
  bool is_grantees_ = false;
  bool is_undone_ = false;
  std::uint32_t first_agent_ = 0;
  Nanos claimed_until_ = 0;
};

}  // namespace ff
