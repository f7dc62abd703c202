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

class Claims {
 public:
  struct Claim {
    RegionId region = 0;
    WriteId last;
  };

  void note(const WriteId& write, RegionId region);
  // False if the agent has ended no call since its last renewal.
  bool on_renew(const Renew& renew, Nanos now);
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
    WriteId last;
    std::uint64_t ended_below = 0;
  };
  struct Claimant {
    std::uint64_t ended_below = 0;
    Nanos heard_at = kNever;  // kNever: since the last review.
    absl::flat_hash_map<RegionId, Calls> regions;

    [[nodiscard]] bool is_heard(Nanos within_ns, Nanos now) const;
  };

  static std::uint64_t start_of(std::uint64_t write) { return write >> 40; }
  [[nodiscard]] const Calls* find(const WriteId& write, RegionId region) const;

  absl::btree_map<Start, Claimant> claimants_;
};

}  // namespace ff
