#include "agent/calls.h"

namespace ff {
namespace {

constexpr Nanos kReviewsPerLease = 4;

}  // namespace

bool Calls::Call::touches_any(std::span<const RegionId> regions) const {
  return !is_forbidden && std::ranges::any_of(touches, [&](const Touch& each) {
    return std::ranges::binary_search(regions, each.region);
  });
}

// A claim is longer than a timeout, since the agent knows only to a lease when it was last heard.
Calls::Entry::Entry(Calls& calls, Job& job, const Operation& operation, Nanos now)
    : calls_(calls), operation_(operation) {
  const Caller caller{job.id, operation.caller};
  const auto open = calls.open_.find(caller);
  const bool is_new = open == calls.open_.end();
  calls.entered_ = is_new ? ++calls.last_call_ : open->second;
  Call& call = calls.calls_[calls.entered_];
  if (is_new) {
    const Nanos unheard_ns =
        std::min(std::max(operation.unheard_ns, operation.deadline - now), kNever / 2);
    const Nanos seconds = (unheard_ns + 2 * calls.lease_ns_ + kSecond - 1) / kSecond;
    call.caller = caller;
    call.port = &job.port;
    call.first_id = calls.last_id_ + 1;
    call.claim_seconds = static_cast<std::uint16_t>(std::min<Nanos>(seconds, INT16_MAX));
  }
  if (call.touches.empty()) call.claimed_until = now + call.claim_seconds * kSecond;
  has_lapsed_ = call.is_forbidden || now >= call.claimed_until;
  operation_.deadline = std::min(operation.deadline, call.claimed_until);
  ++call.pending;
  call.has_more = operation.has_more;
  if (is_new && call.has_more) calls.open_[caller] = calls.entered_;
  if (!is_new && !call.has_more) calls.open_.erase(open);
}

WriteId Calls::begin_write(const RegionInfo& region, std::uint32_t block) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  WriteId write{++last_id_, free_slots_.back(), node_};
  free_slots_.pop_back();
  slots_[write.slot] = {entered_, block};
  Call& call = calls_.at(entered_);
  ++call.pending;
  if (region.kind == RegionKind::kSealed) return write;  // It can't be copied before its seal.
  write.claim_seconds = call.claim_seconds;
  if (std::ranges::count(call.touches, region.id, &Touch::region) == 0) {
    call.touches.push_back({region.id});
  }
  return write;
}

void Calls::end_write(const WriteId& write, const RegionInfo& region, bool has_succeeded,
                      const ClusterMap& map) {
  const auto [number, block] = slots_[write.slot];
  auto& touches = calls_.at(number).touches;
  auto* touch = std::ranges::find(touches, region.id, &Touch::region);
  if (has_succeeded && touch != touches.end() && !touch->slot && map.epoch != 0) {
    *touch = {region.id, write.slot, region.shard_of(block, map.shards.size())};
  } else {
    free_slots_.push_back(write.slot);
  }
  leave(number);
}

Nanos Calls::claimed_until(const WriteId& write, Nanos heard_at) const {
  const Call& call = calls_.at(slots_[write.slot].call);
  return std::min(call.claimed_until, heard_at + call.claim_seconds * kSecond);
}

void Calls::leave(std::uint64_t number) {
  const auto call = calls_.find(number);
  if (--call->second.pending != 0 || call->second.has_more) return;
  for (const Touch& touch : call->second.touches) {
    if (touch.slot) free_slots_.push_back(*touch.slot);
  }
  calls_.erase(call);
  ++ended_calls_;
}

Calls::Open::iterator Calls::close(Open::iterator open) {
  Call& call = calls_.at(open->second);
  call.has_more = false;
  ++call.pending;
  leave(open->second);
  return open_.erase(open);
}

void Calls::on_detached(JobId job) {
  auto open = open_.lower_bound({job, 0});
  while (open != open_.end() && open->first.first == job) {
    if (leaves_open_) ++calls_.at(open->second).pending;
    open = close(open);
  }
}

void Calls::on_forbidden(JobId job, RegionId region) {
  for (auto open = open_.lower_bound({job, 0}); open != open_.end() && open->first.first == job;
       ++open) {
    Call& call = calls_.at(open->second);
    call.is_forbidden |= call.touches_any({&region, 1});
  }
}

std::uint64_t Calls::ended_below(std::span<const RegionId> regions) const {
  for (const auto& [number, call] : calls_) {
    if (call.touches_any(regions)) return call.first_id;
  }
  return last_id_ + 1;
}

std::vector<Caller> Calls::callers_of(std::span<const RegionId> regions) const {
  std::vector<Caller> callers;
  for (const auto& [number, call] : calls_) {
    if (call.touches_any(regions)) callers.push_back(call.caller);
  }
  return callers;
}

// A lease shows that its server has heard this agent, which is what keeps a claim in force.
void Calls::advance(const ServerLinks& servers, const ClusterMap& map, Nanos now) {
  if (now < next_due()) return;
  next_review_ = now + lease_ns_ / kReviewsPerLease;
  const Nanos heard_at = last_heard_at(map, now);
  const auto is_heard = [&](const Touch& touch) {
    return !touch.slot || (touch.shard < map.shards.size() && servers.lessors(touch.shard, now));
  };
  for (auto open = open_.begin(); open != open_.end();) {
    Call& call = calls_.at(open->second);
    if (now < call.claimed_until && std::ranges::all_of(call.touches, is_heard)) {
      call.claimed_until = std::max(call.claimed_until, heard_at + call.claim_seconds * kSecond);
    }
    open = call.port->has_left(call.caller.second) ? close(open) : std::next(open);
  }
}

}  // namespace ff
