#include "server/claims.h"

namespace ff {
namespace {

// In claim_seconds: the other bits are the time left, and the whole is not known.
constexpr std::uint16_t kIsTimeLeft = 0x8000;
// Above the longest timeout that a job may have.
constexpr std::uint16_t kLongestClaimSeconds = 900;

// Each of the two clocks may be 1% off.
Nanos with_margin(std::uint16_t seconds) { return seconds * (kSecond + kSecond / 40); }

}  // namespace

Nanos Claims::Claimant::time_left(const Calls& calls, Nanos now) const {
  const Nanos silent_ns = now - std::min(heard_at, now);
  return std::max(
      {with_margin(calls.last.claim_seconds) - silent_ns, calls.left_ns, calls.left_until - now});
}

void Claims::note(const WriteId& write, RegionId region) {
  if (write.claim_seconds == 0) return;
  Claimant& claimant = claimants_[{write.node, start_of(write.id)}];
  if (write.id < claimant.ended_below) return;
  Calls& calls = claimant.regions[region];
  calls.last.node = write.node;
  calls.last.id = std::max(calls.last.id, write.id);
  if (write.claim_seconds >= kIsTimeLeft) {
    calls.left_ns = std::max(calls.left_ns, with_margin(write.claim_seconds - kIsTimeLeft));
    return;
  }
  claimant.heard_at = kNever;
  // That only stood in for the agent's own word.
  if (calls.last.claim_seconds == kLongestClaimSeconds) calls.last.claim_seconds = 0;
  calls.last.claim_seconds = std::max(calls.last.claim_seconds, write.claim_seconds);
}

WriteId Claims::passed_on(WriteId write, RegionId region) const {
  const Calls* calls = find(write, region);
  write.claim_seconds = calls != nullptr ? calls->last.claim_seconds : 0;
  if (calls == nullptr) return write;
  const Claimant& claimant = claimants_.at({write.node, start_of(write.id)});
  if (write.claim_seconds == 0 || claimant.heard_at < reviewed_at_ - kSecond / 4) {
    const Nanos seconds = (claimant.time_left(*calls, reviewed_at_) + kSecond - 1) / kSecond;
    write.claim_seconds = kIsTimeLeft + std::min<Nanos>(seconds, kIsTimeLeft - 1);
  }
  return write;
}

bool Claims::on_renew(const Renew& renew, Nanos now) {
  Claimant& claimant = claimants_[{renew.node, start_of(renew.ended_below)}];
  claimant.heard_at = now;
  for (auto& [region, calls] : claimant.regions) {
    if (calls.last.claim_seconds == 0) calls.last.claim_seconds = kLongestClaimSeconds;
  }
  return renew.ended_below > claimant.ended_below;
}

void Claims::end_below(NodeId node, std::uint64_t below) {
  Claimant& claimant = claimants_[{node, start_of(below)}];
  claimant.ended_below = std::max(claimant.ended_below, below);
  absl::erase_if(claimant.regions, [&](const auto& each) { return each.second.last.id < below; });
}

void Claims::on_ended(const CallsEnded& ended) {
  auto& regions = claimants_[{ended.node, start_of(ended.below)}].regions;
  for (const RegionId region : ended.regions) {
    const auto found = regions.find(region);
    if (found == regions.end()) continue;
    found->second.ended_below = std::max(found->second.ended_below, ended.below);
    if (found->second.last.id < ended.below) regions.erase(found);
  }
}

// A silent agent's claims stay, since it may only be cut off from this server.
void Claims::review(const ClusterMap& map, Nanos now) {
  reviewed_at_ = now;
  for (auto entry = claimants_.begin(); entry != claimants_.end();) {
    Claimant& claimant = entry->second;
    claimant.heard_at = std::min(claimant.heard_at, now);
    for (auto& [region, calls] : claimant.regions) {
      if (calls.left_ns == 0) continue;
      calls.left_until = std::max(calls.left_until, now + std::exchange(calls.left_ns, 0));
    }
    const auto next = std::next(entry);
    const bool is_replaced = next != claimants_.end() && next->first.first == entry->first.first;
    absl::erase_if(claimant.regions, [&](const auto& each) {
      return map.is_deleted(each.first) ||
             (is_replaced && claimant.time_left(each.second, now) == 0);
    });
    const bool is_over = claimant.regions.empty() && claimant.heard_at < now - kSecond;
    entry = is_over ? claimants_.erase(entry) : next;
  }
}

std::vector<Claims::Claim> Claims::on(std::span<const RegionId> regions, Nanos now) const {
  std::vector<Claim> claims;
  for (const auto& [start, claimant] : claimants_) {
    if (claimant.regions.empty()) continue;
    for (const RegionId region : regions) {
      const auto found = claimant.regions.find(region);
      if (found == claimant.regions.end()) continue;
      const Claim claim{region, found->second.last};
      if (stands(claim, now)) claims.push_back(claim);
    }
  }
  return claims;
}

bool Claims::stands(const Claim& claim, Nanos now) const {
  const Calls* calls = find(claim.last, claim.region);
  if (calls == nullptr) return false;
  const Claimant& claimant = claimants_.at({claim.last.node, start_of(claim.last.id)});
  return claim.last.id >= std::max(calls->ended_below, claimant.ended_below) &&
         claimant.time_left(*calls, now) > 0;
}

const Claims::Calls* Claims::find(const WriteId& write, RegionId region) const {
  const auto claimant = claimants_.find({write.node, start_of(write.id)});
  if (claimant == claimants_.end()) return nullptr;
  const auto found = claimant->second.regions.find(region);
  return found == claimant->second.regions.end() ? nullptr : &found->second;
}

}  // namespace ff
