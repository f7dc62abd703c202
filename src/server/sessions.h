// What a server owes to each agent's link: its lease, and its unconfirmed invalidations.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/machine.h"
#include "server/block_store.h"

namespace ff {

class Sessions {
 public:
  explicit Sessions(Network& network) : network_(network) {}

  // Starts a session if the link has none.
  SessionSlot open(LinkId link, Nanos now);
  // Null once the link has closed.
  [[nodiscard]] const SessionSlot* find(LinkId link) const;
  // The session keeps its slot until its lease has run out.
  void on_closed(LinkId link);

  // Notes the agent's map, and extends its lease if lease_ns is nonzero.
  void renew(LinkId link, const Renew& request, Nanos lease_ns, Nanos now);
  // Whether the link is open, and the write that came on it may be applied now.
  [[nodiscard]] bool vouches_for(LinkId link, const Write& write, Nanos now) const;
  // The last on which that agent asked for a lease, which may have closed since. Or kNoLink.
  [[nodiscard]] LinkId link_of(NodeId node) const;
  void tell_leaseholders(const Message& message, Nanos now);

  // No agent with a live lease has a map older than this.
  [[nodiscard]] Epoch fenced_epoch() const { return fenced_epoch_; }
  [[nodiscard]] std::vector<NodeId> leaseholders(Nanos now) const;
  void raise_fence(Epoch map_epoch, Nanos now);

  // The session may cache the block from now on.
  void add_sharer(SessionSlot slot, RegionId region, Block& block) {
    Session& session = sessions_[slot];
    if (std::exchange(session.last_region, region) != region) session.regions.insert(region);
    block.sharers.add(slot);
  }
  void forget_deleted_regions(const ClusterMap& map);
  void note_changed(Sharers sharers, BlockKey key);
  // Whether `invalidate` would now wait for any session but this one.
  [[nodiscard]] bool would_wait_for_others(SessionSlot slot, Nanos now) const;
  // Tells each sharer of the blocks noted since the last call, which are of this region. Returns
  // how many times the commit will be handed back by confirm or expire.
  std::uint32_t invalidate(RegionId region, CommitId commit, Nanos now);
  [[nodiscard]] std::uint64_t last_invalidation(SessionSlot slot) const {
    return sessions_[slot].invalidations;
  }
  void confirm(LinkId link, std::uint64_t sequence, std::vector<CommitId>& released);
  void expire(Nanos now, std::vector<CommitId>& released);
  [[nodiscard]] Nanos next_due() const { return std::min(next_expiry_, next_fence_); }

  // A promotion can overtake its prefetch. False for a prefetch that was served that way already.
  bool note_prefetch(LinkId link, std::uint64_t id, Nanos now);
  // True if the promotion came first, and the prefetch will be skipped.
  bool note_promotion(LinkId link, std::uint64_t id, Nanos now);

  [[nodiscard]] std::size_t count() const { return slots_.size(); }

 private:
  struct Wait {
    std::uint64_t sequence;
    Nanos deadline;
    CommitId commit;
  };
  struct Session {
    LinkId link = kNoLink;  // kNoLink once closed.
    NodeId node = 0;
    Nanos lease_until = 0;
    Nanos vouched_until = 0;
    Epoch map_epoch = 0;
    std::uint64_t invalidations = 0;
    // Where it has been a sharer. Sharers names several times too many in a large cluster, and
    // those have mostly never touched the region.
    absl::flat_hash_set<RegionId> regions;
    std::optional<RegionId> last_region;  // Saves a look-up.
    std::deque<Wait> waits;
    std::vector<std::uint32_t> changed;  // Blocks that it has yet to be told of.
    std::uint64_t last_prefetch = 0;
    absl::flat_hash_set<std::uint64_t> promoted_early;
  };

  Network& network_;
  std::vector<Session> sessions_;
  absl::flat_hash_map<LinkId, SessionSlot> slots_;
  absl::flat_hash_map<NodeId, LinkId> links_;
  std::vector<SessionSlot> untold_;
  Epoch fenced_epoch_ = 0;
  Nanos next_expiry_ = kNever;
  Nanos next_fence_ = kNever;
};

}  // namespace ff
