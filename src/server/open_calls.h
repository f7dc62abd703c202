// Which agents may have a call half done in each region. Any write that a server learns of makes
// such a claim, and only the word of the agent that sent it ends that.
//
// A call's agent leaves one of its writes on its block's list for as long as the call lasts, so a
// claim reaches every new copy together with the data. A claim counts only until its agent has been
// silent for the time that the write names: by then the agent has failed the call.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "protocol/messages.h"

namespace ff {

class OpenCalls {
 public:
  struct Claim {
    RegionId region = 0;
    WriteId last;
  };

  void note(const WriteId& write, RegionId region);
  // The write as another copy is to be told of it. A silent agent's claim goes with only the time
  // that it has left, or each new copy would begin the wait again.
  [[nodiscard]] WriteId passed_on(WriteId write, RegionId region) const;
  // The agent has been heard. True if it has ended calls that `end_below` has not been told of.
  bool on_renew(const Renew& renew, Nanos now);
  void end_below(NodeId node, std::uint64_t below);
  void on_ended(const CallsEnded& ended);
  // Begins the silence of agents that it has only heard of, and forgets what is over.
  void review(const ClusterMap& map, Nanos now);

  // Those that count.
  [[nodiscard]] std::vector<Claim> on(std::span<const RegionId> regions, Nanos now) const;
  // Whether a call that was under way when `on` gave this claim may still be.
  [[nodiscard]] bool stands(const Claim& claim, Nanos now) const;
  // Whether the write has a claim, and `later` is from a later start of its agent, which can't know
  // if the call has ended.
  [[nodiscard]] bool outlives_agent(const WriteId& write, RegionId region,
                                    std::uint64_t later) const {
    return start_of(write.id) != start_of(later) && find(write, region) != nullptr;
  }

 private:
  using Start = std::pair<NodeId, std::uint64_t>;
  struct Calls {
    WriteId last;  // It has no claim_seconds if it has only been passed on with its time left.
    std::uint64_t ended_below = 0;
    Nanos left_ns = 0;     // Counted from the next review,
    Nanos left_until = 0;  // which moves it here.
  };
  struct Claimant {
    std::uint64_t ended_below = 0;
    Nanos heard_at = kNever;  // kNever: since the last review.
    absl::flat_hash_map<RegionId, Calls> regions;

    [[nodiscard]] Nanos time_left(const Calls& calls, Nanos now) const;
  };

  static std::uint64_t start_of(std::uint64_t write) { return write >> 40; }
  [[nodiscard]] const Calls* find(const WriteId& write, RegionId region) const;

  absl::btree_map<Start, Claimant> claimants_;
  Nanos reviewed_at_ = 0;
};

}  // namespace ff
