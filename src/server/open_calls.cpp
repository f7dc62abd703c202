#include "server/open_calls.h"

namespace ff {
namespace {

// The claim_seconds of a silent agent's write, as it is passed on.
struct Silent {
  static constexpr Nanos kMostLeft = 1023;

  std::uint16_t left : 10 = 0;       // In units.
  std::uint16_t whole_bits : 5 = 0;  // The whole claim fits in so many.
  std::uint16_t is_set : 1 = 1;

  [[nodiscard]] Nanos unit_ns() const { return (kSecond << whole_bits) / 512; }
  [[nodiscard]] std::uint16_t whole() const { return ((1U << whole_bits) - 1) & INT16_MAX; }
};

// For how long the claim lasts once its agent has been heard.
std::uint16_t whole_of(std::uint16_t seconds) {
  const auto silent = std::bit_cast<Silent>(seconds);
  return silent.is_set != 0 ? silent.whole() : seconds;
}
bool is_silent(std::uint16_t seconds) { return std::bit_cast<Silent>(seconds).is_set != 0; }

// Each of the two clocks may be 1% off.
Nanos with_margin(Nanos time_ns) { return time_ns + time_ns / 40; }

}  // namespace

Nanos OpenCalls::Claimant::time_left(const Calls& calls, Nanos now) const {
  const Nanos silent_ns = now - std::min(heard_at, now);
  const std::uint16_t seconds = is_silent(calls.last.claim_seconds) ? 0 : calls.last.claim_seconds;
  return std::max(
      {with_margin(seconds * kSecond) - silent_ns, calls.left_ns, calls.left_until - now});
}

void OpenCalls::note(const WriteId& write, RegionId region) {
  if (write.claim_seconds == 0) return;
  Claimant& claimant = claimants_[{write.node, start_of(write.id)}];
  if (write.id < claimant.ended_below) return;
  Calls& calls = claimant.regions[region];
  calls.last.node = write.node;
  const bool is_news = write.id > calls.last.id;
  if (is_news) calls.last.id = write.id;
  std::uint16_t& seconds = calls.last.claim_seconds;
  if (!is_silent(write.claim_seconds)) {
    claimant.heard_at = kNever;
    seconds = std::max(whole_of(seconds), write.claim_seconds);
    return;
  }
  const auto silent = std::bit_cast<Silent>(write.claim_seconds);
  calls.left_ns = std::max(calls.left_ns, with_margin(silent.left * silent.unit_ns()));
  // Of a write that it may know already, it takes the rounding for the only difference.
  if (silent.whole() / (is_news ? 1 : 2) < whole_of(seconds)) return;
  seconds = seconds == 0 || is_silent(seconds) ? write.claim_seconds : silent.whole();
}

WriteId OpenCalls::passed_on(WriteId write, RegionId region) const {
  const Calls* calls = find(write, region);
  write.claim_seconds = calls != nullptr ? calls->last.claim_seconds : 0;
  if (calls == nullptr) return write;
  const Claimant& claimant = claimants_.at({write.node, start_of(write.id)});
  if (is_silent(write.claim_seconds) || claimant.heard_at < reviewed_at_ - kSecond / 4) {
    Silent silent;
    silent.whole_bits = std::bit_width(whole_of(write.claim_seconds));
    const Nanos left_ns = claimant.time_left(*calls, reviewed_at_);
    silent.left = std::min((left_ns + silent.unit_ns() - 1) / silent.unit_ns(), Silent::kMostLeft);
    write.claim_seconds = std::bit_cast<std::uint16_t>(silent);
  }
  return write;
}

bool OpenCalls::on_renew(const Renew& renew, Nanos now) {
  Claimant& claimant = claimants_[{renew.node, start_of(renew.ended_below)}];
  claimant.heard_at = now;
  for (auto& [region, calls] : claimant.regions) {
    calls.last.claim_seconds = whole_of(calls.last.claim_seconds);
  }
  return renew.ended_below > claimant.ended_below;
}

void OpenCalls::end_below(NodeId node, std::uint64_t below) {
  Claimant& claimant = claimants_[{node, start_of(below)}];
  claimant.ended_below = std::max(claimant.ended_below, below);
  absl::erase_if(claimant.regions, [&](const auto& each) { return each.second.last.id < below; });
}

void OpenCalls::on_ended(const CallsEnded& ended) {
  auto& regions = claimants_[{ended.node, start_of(ended.below)}].regions;
  for (const RegionId region : ended.regions) {
    const auto found = regions.find(region);
    if (found == regions.end()) continue;
    found->second.ended_below = std::max(found->second.ended_below, ended.below);
    if (found->second.last.id < ended.below) regions.erase(found);
  }
}

// A silent agent's claims stay, since it may only be cut off from this server.
void OpenCalls::review(const ClusterMap& map, Nanos now) {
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

std::vector<OpenCalls::Claim> OpenCalls::on(std::span<const RegionId> regions, Nanos now) const {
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

bool OpenCalls::stands(const Claim& claim, Nanos now) const {
  const Calls* calls = find(claim.last, claim.region);
  if (calls == nullptr) return false;
  const Claimant& claimant = claimants_.at({claim.last.node, start_of(claim.last.id)});
  return claim.last.id >= std::max(calls->ended_below, claimant.ended_below) &&
         claimant.time_left(*calls, now) > 0;
}

const OpenCalls::Calls* OpenCalls::find(const WriteId& write, RegionId region) const {
  const auto claimant = claimants_.find({write.node, start_of(write.id)});
  if (claimant == claimants_.end()) return nullptr;
  const auto found = claimant->second.regions.find(region);
  return found == claimant->second.regions.end() ? nullptr : &found->second;
}

}  // namespace ff
