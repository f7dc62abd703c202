#include "agent/permit_keeper.h"

#include "protocol/permit.h"

namespace ff {
namespace {

// A little more than lies between two of a controller's answers.
constexpr Nanos kStaleAfterNs = kPermitRenewalNs + kPermitRenewalNs / 5;

}  // namespace

// A cluster that was restored from a backup numbers other maps as this agent's were.
void PermitKeeper::on_permit(const Permit& permit) {
  const ClusterMap& map = maps_.map();
  if (permit.cluster_id != map.cluster_id || permit.map_epoch > map.epoch ||
      map.disowns(permit.map_epoch, permit.term)) {
    return;
  }
  put_off(permit.asked_at + permit.lasts_ns);
}

void PermitKeeper::on_lease(std::uint64_t incarnation, Nanos asked_at, Nanos now) {
  votes_[incarnation] = asked_at;
  if (now >= stale_at()) count_votes();
}

// Servers that had this map first have refused the last requests.
void PermitKeeper::on_map() {
  const Voters& voters = maps_.map().voters;
  absl::erase_if(votes_,
                 [&](const auto& vote) { return !std::ranges::binary_search(voters, vote.first); });
  next_asking_ = 0;
}

bool PermitKeeper::needs_votes(Nanos now) {
  if (now < next_due()) return false;
  // Only a message may revive a permit, since the calls that wait are tried again then.
  if (leases_.has_permit(now)) count_votes();
  if (now < stale_at()) return false;
  next_asking_ = now + kPermitRenewalNs / 2;
  return true;
}

Nanos PermitKeeper::stale_at() const {
  return leases_.permit_end() - kPermitTermNs + kStaleAfterNs;
}

void PermitKeeper::count_votes() {
  const Voters& voters = maps_.map().voters;
  std::vector<Nanos> times;
  for (const std::uint64_t voter : voters) {
    if (const auto vote = votes_.find(voter); vote != votes_.end()) times.push_back(vote->second);
  }
  const std::size_t majority = voters.size() / 2 + 1;
  if (times.size() < majority) return;
  const auto oldest_needed = times.end() - static_cast<std::ptrdiff_t>(majority);
  std::ranges::nth_element(times, oldest_needed);
  put_off(*oldest_needed + kPermitTermNs);
}

void PermitKeeper::put_off(Nanos until) {
  if (maps_.map().is_absent(node_)) return;
  if (heard_ < maps_.map().catalog_floor) return;
  if (until > leases_.permit_end()) leases_.set_permit_end(until);
}

}  // namespace ff
