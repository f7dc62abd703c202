#include "server/sessions.h"

#include <algorithm>

#include "base/error.h"
#include "base/invariant.h"

namespace ff {

SessionSlot Sessions::open(LinkId link, Nanos now) {
  if (const SessionSlot* slot = find(link)) return *slot;
  // A reused slot inherits sharer marks, which cost at most a needless invalidation.
  const auto spare = std::ranges::find_if(sessions_, [&](const Session& session) {
    return session.link == kNoLink && session.lease_until <= now && session.waits.empty();
  });
  const auto slot = static_cast<std::size_t>(spare - sessions_.begin());
  if (slot == Sharers::kMaxSlots) fail(FF_LIMIT, "more than {} agent sessions", slot);
  if (slot == sessions_.size()) sessions_.emplace_back();
  sessions_[slot] = {.link = link};
  SessionCard& card = cards_[slot];
  card.forget_uses();
  card.link = link;
  card.name = ++opened_ * (Sharers::kMaxSlots + 1) + slot;
  return slots_[link] = static_cast<SessionSlot>(slot);
}

const SessionSlot* Sessions::find(LinkId link) const {
  const auto found = slots_.find(link);
  return found == slots_.end() ? nullptr : &found->second;
}

void Sessions::on_closed(LinkId link) {
  const auto closed = slots_.extract(link);
  if (!closed) return;
  cards_[closed.mapped()].name = 0;
  sessions_[closed.mapped()].link = kNoLink;
}

void Sessions::renew(LinkId link, const Renew& request, Nanos lease_ns, Nanos now) {
  Session& session = sessions_[open(link, now)];
  session.node = request.node;
  session.map_epoch = request.map_epoch;
  session.vouched_until = std::max(session.vouched_until, request.vouched_until);
  links_[request.node] = link;
  FF_ASSERT(lease_ns == 0 || session.lease_until <= now + lease_ns);
  if (lease_ns != 0) session.lease_until = now + lease_ns;
}

bool Sessions::vouches_for(LinkId link, const Write& write, Nanos now) const {
  const SessionSlot* slot = find(link);
  return slot != nullptr && now < write.term.expires_at &&
         now < std::max(write.term.vouched_until, sessions_[*slot].vouched_until);
}

LinkId Sessions::link_of(NodeId node) const {
  const auto found = links_.find(node);
  return found == links_.end() ? kNoLink : found->second;
}

void Sessions::tell_leaseholders(const Message& message, Nanos now) {
  for (const Session& session : sessions_) {
    if (session.link != kNoLink && session.lease_until > now) {
      network_.send(session.link, Lane::kDemand, message);
    }
  }
}

std::vector<NodeId> Sessions::leaseholders(Nanos now) const {
  std::vector<NodeId> nodes;
  for (const Session& session : sessions_) {
    if (session.lease_until > now) nodes.push_back(session.node);
  }
  return nodes;
}

void Sessions::raise_fence(Epoch map_epoch, Nanos now) {
  if (fenced_epoch_ == map_epoch) return;
  FF_ASSERT(fenced_epoch_ < map_epoch);
  Epoch fenced = map_epoch;
  next_fence_ = kNever;
  for (const Session& session : sessions_) {
    if (session.lease_until > now && session.map_epoch < map_epoch) {
      fenced = std::min(fenced, session.map_epoch);
      next_fence_ = std::min(next_fence_, session.lease_until);
    }
  }
  fenced_epoch_ = fenced;
}

void Sessions::add_sharers(Sharers readers, RegionId region, Extent& extent) {
  readers.for_each(sessions_.size(), [&](SessionSlot slot) {
    if (!cards_[slot].may_have_used(region)) return;
    for (Block& block : extent) ff::add_sharer(block.sharers, slot);
  });
}

void Sessions::note_changed(Block& block, BlockKey key) {
  note_untold(block.sharers.exchange({}), key);
}

void Sessions::note_untold(Sharers sharers, BlockKey key) {
  sharers.for_each(sessions_.size(), [&](SessionSlot slot) {
    Session& session = sessions_[slot];
    if (!cards_[slot].may_have_used(key.region)) return;
    if (session.changed.empty()) untold_.push_back(slot);
    session.changed.push_back(key.block);
  });
}

void Sessions::recall(const Block& block, BlockKey key) {
  block.sharers.load().for_each(sessions_.size(), [&](SessionSlot slot) {
    Session& session = sessions_[slot];
    if (session.link == kNoLink || !cards_[slot].may_have_used(key.region)) return;
    network_.send(session.link, Lane::kDemand,
                  Invalidate{++session.invalidations, key.region, {key.block}});
  });
}

bool Sessions::would_wait_for_others(SessionSlot slot, Nanos now) const {
  return std::ranges::any_of(untold_, [&](SessionSlot other) {
    return other != slot && sessions_[other].lease_until > now;
  });
}

std::uint32_t Sessions::invalidate(RegionId region, CommitId commit, Nanos now) {
  std::uint32_t waits = 0;
  for (const SessionSlot slot : untold_) {
    Session& session = sessions_[slot];
    Invalidate message{++session.invalidations, region, std::exchange(session.changed, {})};
    if (session.link != kNoLink) network_.send(session.link, Lane::kDemand, std::move(message));
    // Later grants follow this invalidation down the same lane, so only today's lease counts.
    if (session.lease_until <= now) continue;
    FF_ASSERT(session.waits.empty() || session.waits.back().deadline <= session.lease_until);
    session.waits.push_back({session.invalidations, session.lease_until, commit});
    next_expiry_ = std::min(next_expiry_, session.lease_until);
    ++waits;
  }
  untold_.clear();
  return waits;
}

void Sessions::confirm(LinkId link, std::uint64_t sequence, std::vector<CommitId>& released) {
  const SessionSlot* slot = find(link);
  if (slot == nullptr) return;
  auto& waits = sessions_[*slot].waits;
  for (; !waits.empty() && waits.front().sequence <= sequence; waits.pop_front()) {
    released.push_back(waits.front().commit);
  }
}

void Sessions::expire(Nanos now, std::vector<CommitId>& released) {
  if (now < next_expiry_) return;
  next_expiry_ = kNever;
  for (Session& session : sessions_) {
    auto& waits = session.waits;
    for (; !waits.empty() && waits.front().deadline <= now; waits.pop_front()) {
      released.push_back(waits.front().commit);
    }
    if (!waits.empty()) next_expiry_ = std::min(next_expiry_, waits.front().deadline);
  }
}

bool Sessions::note_prefetch(LinkId link, std::uint64_t id, Nanos now) {
  Session& session = sessions_[open(link, now)];
  session.last_prefetch = id;
  return session.promoted_early.erase(id) == 0;
}

bool Sessions::note_promotion(LinkId link, std::uint64_t id, Nanos now) {
  Session& session = sessions_[open(link, now)];
  if (id <= session.last_prefetch) return false;
  session.promoted_early.insert(id);
  return true;
}

}  // namespace ff
