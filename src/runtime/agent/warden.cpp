#include "runtime/agent/warden.h"

#include <spdlog/spdlog.h>

#include "base/clock.h"
#include "base/parallel.h"

namespace ff {
namespace {

constexpr Nanos kRetryPause = 500 * kMillisecond;
// Calls that wait together share one read of etcd.
constexpr std::size_t kChecksAtOnce = 8;

}  // namespace

Warden::Ward::Ward(Warden& warden, std::string credential, AttachedJob& job)
    : warden_(warden), credential_(std::move(credential)), job_(job) {
  const std::lock_guard lock(warden_.mutex_);
  warden_.wards_.insert(this);
}

Warden::Ward::~Ward() {
  const std::lock_guard lock(warden_.mutex_);
  warden_.wards_.erase(this);
}

void Warden::look() {
  if (clock_now() < next_try_) return;
  try {
    check_rights();
    if (are_servers_overdue_) ask_controllers();
  } catch (const std::exception& error) {
    spdlog::warn("can't check the jobs' rights yet: {}", error.what());
    next_try_ = clock_now() + kRetryPause;
  }
}

void Warden::seek_clearance() {
  bool is_overdue = false;
  for (Partition* partition : runtime_.partitions()) {
    is_overdue |=
        partition->locked([](Agent& agent, Nanos now) { return agent.seek_clearance(now); });
  }
  are_servers_overdue_ = is_overdue;
}

void Warden::check_rights() {
  const auto tell_partitions = [&](std::optional<std::uint64_t> checked) {
    for (Partition* partition : runtime_.partitions()) {
      partition->locked(
          [&](Agent& agent, Nanos now) { agent.on_rights_checked(checked_since_, checked, now); });
    }
  };
  const std::uint64_t revocations = runtime_.map()->revocations;
  const bool has_changed = revocations_.exchange(revocations) != revocations;
  if (is_due_.exchange(false) || has_changed) {
    const Nanos since = clock_now();
    try {
      const auto found = regions_by_credential();
      const std::vector<std::pair<std::string, std::set<RegionId>>> all(found.begin(), found.end());
      parallel_for(all.size(), kChecksAtOnce, [&](std::size_t at) {
        const auto& [credential, regions] = all[at];
        check(credential, {regions.begin(), regions.end()}, since);
      });
      checked_since_ = since;
    } catch (...) {
      is_due_ = true;
      tell_partitions(std::nullopt);
      throw;
    }
  }
  tell_partitions(revocations);
}

void Warden::ask_controllers() {
  const Nanos asked_at = clock_now();
  const Epoch epoch = catalog_.newest_epoch();
  for (Partition* partition : runtime_.partitions()) {
    partition->locked(
        [&](Agent& agent, Nanos now) { agent.on_newest_epoch(epoch, asked_at, now); });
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
