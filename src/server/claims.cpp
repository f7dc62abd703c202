#include "server/claims.h"

namespace ff {

// Each of the two clocks may be 1% off.
bool Claims::Claimant::is_heard(Nanos within_ns, Nanos now) const {
  return heard_at >= now - within_ns - within_ns / 40;
}

void Claims::note(const WriteId& write, RegionId region) {
  if (write.claim_seconds == 0) return;
  Claimant& claimant = claimants_[{write.node, start_of(write.id)}];
  if (write.id < claimant.ended_below) return;
  claimant.heard_at = kNever;
  WriteId& last = claimant.regions.try_emplace(region, Calls{write}).first->second.last;
  last.id = std::max(last.id, write.id);
  last.claim_seconds = std::max(last.claim_seconds, write.claim_seconds);
}

bool Claims::on_renew(const Renew& renew, Nanos now) {
  Claimant& claimant = claimants_[{renew.node, start_of(renew.ended_below)}];
  claimant.heard_at = now;
  if (renew.ended_below <= claimant.ended_below) return false;
  claimant.ended_below = renew.ended_below;
  absl::erase_if(claimant.regions,
                 [&](const auto& each) { return each.second.last.id < renew.ended_below; });
  return true;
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
  for (auto entry = claimants_.begin(); entry != claimants_.end();) {
    Claimant& claimant = entry->second;
    claimant.heard_at = std::min(claimant.heard_at, now);
    const auto next = std::next(entry);
    const bool is_replaced = next != claimants_.end() && next->first.first == entry->first.first;
    absl::erase_if(claimant.regions, [&](const auto& each) {
      return map.is_deleted(each.first) ||
             (is_replaced && !claimant.is_heard(each.second.last.claim_seconds * kSecond, now));
    });
    const bool is_over = claimant.regions.empty() && !claimant.is_heard(kSecond, now);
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
         claimant.is_heard(calls->last.claim_seconds * kSecond, now);
}

const Claims::Calls* Claims::find(const WriteId& write, RegionId region) const {
  const auto claimant = claimants_.find({write.node, start_of(write.id)});
  if (claimant == claimants_.end()) return nullptr;
  const auto found = claimant->second.regions.find(region);
  return found == claimant->second.regions.end() ? nullptr : &found->second;
}

}  // namespace ff
