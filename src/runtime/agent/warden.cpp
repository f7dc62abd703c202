#include "runtime/agent/warden.h"

#include <spdlog/spdlog.h>

#include "base/clock.h"

namespace ff {

Warden::Ward::Ward(Warden& warden, std::string credential, AttachedJob& job)
    : warden_(warden), credential_(std::move(credential)), job_(job) {
  const std::lock_guard lock(warden_.mutex_);
  warden_.wards_.insert(this);
}

Warden::Ward::~Ward() {
  const std::lock_guard lock(warden_.mutex_);
  warden_.wards_.erase(this);
}

void Warden::look(std::uint64_t revocations) {
  if (clock_now() < next_check_) return;
  const bool has_changed = revocations_.exchange(revocations) != revocations;
  if (!is_due_.exchange(false) && !has_changed) return;
  const Nanos since = clock_now();
  next_check_ = since + kSecond;
  try {
    for (const auto& [credential, regions] : regions_by_credential()) {
      check(credential, {regions.begin(), regions.end()}, since);
    }
    enforced_ = revocations;
  } catch (const Error& error) {
    spdlog::warn("can't check the jobs' rights yet: {}", error.what());
    is_due_ = true;
  }
}

std::map<std::string, std::set<RegionId>> Warden::regions_by_credential() {
  std::map<std::string, std::set<RegionId>> found;
  const std::lock_guard lock(mutex_);
  for (const Ward* ward : wards_) {
    std::set<RegionId>& regions = found[ward->credential_];
    ward->job_.partition->locked([&](Agent& /*agent*/, Nanos /*now*/) {
      for (const auto& [id, open] : ward->job_.state->regions) {
        if (open.refusal == FF_OK) regions.insert(id);
      }
    });
  }
  return found;
}

// A job's processes share its memory, so one credential that has ended expels them all.
void Warden::check(const std::string& credential, const std::vector<RegionId>& regions,
                   Nanos since) {
  const auto rights = catalog_.rights(credential, regions);
  const std::lock_guard lock(mutex_);
  for (const Ward* ward : wards_) {
    if (ward->credential_ != credential) continue;
    ward->job_.partition->locked([&](Agent& agent, Nanos now) {
      Job& job = *ward->job_.state;
      if (!rights) return agent.expel(job, now);
      for (std::size_t at = 0; at < regions.size(); ++at) {
        const Permission allowed = rights->at(at);
        if (allowed == Permission::kWrite) continue;
        agent.revoke(job, regions[at], allowed == Permission::kNone, since, now);
      }
    });
  }
}

}  // namespace ff
