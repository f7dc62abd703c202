// What a server owes to each agent's link: its lease, and its unconfirmed invalidations.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <utility>
#include <vector>

#include "protocol/map_follower.h"
#include "server/block_store.h"
#include "server/session_cards.h"

namespace ff {

class Sessions {
 public:
  // Names count up from the incarnation, so that one which an earlier process gave means nothing.
  Sessions(Network& network, const MapFollower& maps, std::uint64_t incarnation)
      : network_(network), maps_(maps), opened_(mix(incarnation) >> 17) {}

  // Starts a session if the link has none.
  SessionSlot open(LinkId link, Nanos now);
  // Null once the link has closed.
  [[nodiscard]] const SessionSlot* find(LinkId link) const;
  // As in Grant::session.
  std::uint64_t name_of(LinkId link, Nanos now) { return cards_[open(link, now)].name; }
  [[nodiscard]] const SessionCards& cards() const { return cards_; }
  // The session keeps its slot until its lease has run out.
  void on_closed(LinkId link);

  // Notes the agent's map, and extends its lease if lease_ns is nonzero.
  void renew(LinkId link, const Renew& request, Nanos lease_ns, Nanos now);
  // Whether the link is open, and the write that came on it may be applied now.
  [[nodiscard]] bool vouches_for(LinkId link, const Write& write, Nanos now) const;
  // The last on which that agent asked for a lease, which may have closed since. Or kNoLink.
  [[nodiscard]] LinkId link_of(NodeId node) const;
  void tell_leaseholders(const Message& message, Nanos now);

  // No agent with a live lease has a map older than this. It needs no lock.
  [[nodiscard]] Epoch fenced_epoch() const { return fenced_epoch_; }
  [[nodiscard]] std::vector<NodeId> leaseholders(Nanos now) const;
  void raise_fence(Epoch map_epoch, Nanos now);

  // The session may cache the block from now on.
  void add_sharer(SessionSlot slot, RegionId region, Block& block) {
    cards_[slot].note_use(region, maps_.map());
    ff::add_sharer(block.sharers, slot);
  }
  // The extent is new, and these sessions may have read it as zeros.
  void add_sharers(Sharers readers, RegionId region, Extent& extent);
  // Takes the block's sharers, after its bytes have changed.
  void note_changed(Block& block, BlockKey key);
  // The same for one that is withheld from readers. It keeps its sharers, so that each later commit
  // waits for them too.
  void note_withheld(const Block& block, BlockKey key) { note_untold(block.sharers, key); }
  // Has its sharers drop a block that has yet to change. The change will still wait for them.
  void recall(const Block& block, BlockKey key);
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
    std::deque<Wait> waits;
    std::vector<std::uint32_t> changed;  // Blocks that it has yet to be told of.
    std::uint64_t last_prefetch = 0;
    absl::flat_hash_set<std::uint64_t> promoted_early;
  };

  void note_untold(Sharers sharers, BlockKey key);

  Network& network_;
  const MapFollower& maps_;
  std::atomic<Epoch> fenced_epoch_ = 0;
  SessionCards cards_;
  std::vector<Session> sessions_;
  absl::flat_hash_map<LinkId, SessionSlot> slots_;
  absl::flat_hash_map<NodeId, LinkId> links_;
  std::vector<SessionSlot> untold_;
  std::uint64_t opened_;
  Nanos next_expiry_ = kNever;
  Nanos next_fence_ = kNever;
};

}  // namespace ff
