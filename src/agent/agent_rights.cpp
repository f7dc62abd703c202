// How an agent ends its jobs' rights. It needs no answer from anybody to do so.
//
// Each right comes from the catalog with the tenant's count of losses at that moment, and holds for
// as long as the map shows no higher one. So it does not matter whether the map or the right
// arrives first. A job whose credential is out of date is expelled. A handle on another tenant's
// region is only suspended, since the grant that has ended may be a different one: its calls wait
// until the catalog has been asked again.
#include "agent/agent.h"

namespace ff {

void Agent::note_credential(Job& job, std::uint64_t lost_credentials, Nanos now) {
  job.lost_credentials = std::min(job.lost_credentials, lost_credentials);
  apply_losses(job, now);
}

void Agent::apply_losses(Job& job, Nanos now) {
  // Like a new folder, it makes the tenant's programs ask before they open a name again.
  if (is_expelled(job)) node_.catalog->on_changes({{{1, job.tenant, ChangeKind::kNewFolder}}}, 0);
  for (auto& [id, open] : job.regions) apply_losses(job, open, now);
}

bool Agent::is_expelled(const Job& job) const {
  return job.lost_credentials < node_.map().losses_of(job.tenant).credentials;
}

void Agent::apply_losses(Job& job, OpenRegion& open, Nanos now) {
  const RegionId region = open.info.id;
  if (is_expelled(job)) cut_off(job, region, FF_DENIED, now);
  const std::optional<GrantSeen>& grant = open.info.grant;
  const bool may_be_revoked =
      grant && grant->lost_grants < node_.map().losses_of(job.tenant).grants;
  const bool is_in_doubt = open.refusal == FF_OK && (may_be_revoked || open.doubts != 0);
  if (std::exchange(open.is_suspended, is_in_doubt) == is_in_doubt) return;
  entitle(job, region);
  if (!is_in_doubt) return retry_blocked(now);
  may_have_suspended_ = true;
  snapshots_.end_using(job, region);
  job.cache.bar(region);
  restart_reads(job, region, now);
}

void Agent::take_grant(Job& job, OpenRegion& open, const GrantSeen& grant) {
  GrantSeen& known = open.info.grant.value();
  if (grant.lost_grants >= known.lost_grants) {
    // Between two losses a tenant only gains.
    const bool had_it = grant.lost_grants == known.lost_grants && known.may_write;
    known = {grant.lost_grants, grant.may_write || had_it};
    open.refusal = FF_OK;
  }
  if (known.may_write) return;
  open.info.writable = false;
  writes_.forbid(job, open.info.id, FF_READ_ONLY);
}

void Agent::doubt(std::span<const RegionId> regions, Nanos now) {
  for (auto& [id, job] : node_.jobs) {
    for (const RegionId region : regions) {
      const auto open = job.regions.find(region);
      if (open == job.regions.end() || open->second.is_sealed()) continue;
      ++open->second.doubts;
      apply_losses(job, open->second, now);
    }
  }
}

std::vector<Suspension> Agent::suspensions() {
  std::vector<Suspension> found;
  if (!may_have_suspended_) return found;
  for (const auto& [id, job] : node_.jobs) {
    for (const auto& [region, open] : job.regions) {
      if (!open.is_suspended) continue;
      found.push_back({id, job.tenant, open.info.full_id(),
                       open.info.grant.value_or(GrantSeen{}).lost_grants, open.doubts});
    }
  }
  may_have_suspended_ = !found.empty();
  return found;
}

void Agent::end_suspension(const Suspension& asked, Status status, const RegionInfo& region,
                           Nanos now) {
  const auto job = node_.jobs.find(asked.job);
  if (job == node_.jobs.end()) return;
  const auto found = job->second.regions.find(static_cast<RegionId>(asked.region));
  if (found == job->second.regions.end()) return;
  OpenRegion& open = found->second;
  // A program may have opened it meanwhile, under a grant that this answer does not know.
  if (!open.is_suspended || open.doubts != asked.doubts ||
      open.info.grant.value_or(GrantSeen{}).lost_grants != asked.lost_grants) {
    return;
  }
  if (status != FF_OK) return cut_off(job->second, open.info.id, status, now);
  open.doubts = 0;
  if (region.grant) take_grant(job->second, open, *region.grant);
  apply_losses(job->second, open, now);
}

// A write that a server may yet apply would outlast the right under which it was sent.
void Agent::confirm_rights(Nanos now) {
  if (enforced_ == node_.maps.epoch() || writes_.has_forbidden()) return;
  if (now < strays_end_) return void(next_heartbeat_ = std::min(next_heartbeat_, strays_end_));
  if (heard_ < node_.map().catalog_floor) return;
  enforced_ = node_.maps.epoch();
  next_heartbeat_ = now;
}

}  // namespace ff
