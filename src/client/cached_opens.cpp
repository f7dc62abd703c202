#include "client/cached_opens.h"

#include "client/forks.h"

namespace ff {
namespace {

// Half of what a process may have open. Later names aren't kept, so a loop over more keeps a part.
constexpr std::size_t kMostNames = 2048;
// A replaced version takes room until the next sweep.
constexpr Nanos kSweepGapNs = 200 * kMillisecond;
constexpr Nanos kMostIdleNs = 60 * kSecond;

}  // namespace

bool CachedOpens::Glance::confirms(const Opened& opened) const {
  return opened.agent.lock() == agent && agent->leases().has_permit(now) &&
         agent->leases().names.is_unchanged(opened.handle->info().id, opened.since, now);
}

// A successor confirms changes that this agent's memory never shows.
CachedOpens::Glance CachedOpens::glance() const {
  const std::shared_ptr<Attachment> agent = link_.attachment();
  const bool has_gone = agent->is_lost() || agent->socket().has_successor();
  return {agent, has_gone ? kNever : agent->agents_time()};
}

std::shared_ptr<RegionHandle> CachedOpens::open(const std::string& name) {
  const Glance seen = glance();
  Names outdated;
  {
    const ForkGuard guard;
    if (const auto known = names_.find(name); known != names_.end()) {
      if (Opened& opened = known->second; seen.confirms(opened)) {
        opened.used_at = seen.now;
        ++opened.handle->users;
        return opened.handle;
      }
      outdated.insert(names_.extract(known));
    }
  }
  let_go(outdated);
  const NameChanges::Mark since = seen.agent->leases().names.mark();
  std::shared_ptr<RegionHandle> handle = link_.open({.verb = JobVerb::kOpen, .name = name});
  // A grant can end and begin again with no change of the name.
  if (handle->info().sealed_epoch != 0 && !handle->info().grant) {
    keep(name, {handle, seen.agent, since, seen.now});
  }
  return handle;
}

void CachedOpens::keep(const std::string& name, const Opened& opened) noexcept try {
  {
    const ForkGuard guard;
    if (names_.size() == kMostNames || !names_.try_emplace(name, opened).second) return;
    ++opened.handle->users;
    if (names_.size() > 1) return;
  }
  sweeper_.wake();
} catch (const std::bad_alloc&) {
  return;
}

bool CachedOpens::sweep() noexcept {
  sweeper_.nap(kSweepGapNs);
  Names ended;
  try {
    const Glance seen = glance();
    const ForkGuard guard;
    if (names_.empty()) return false;
    for (auto next = names_.begin(); next != names_.end();) {
      const auto each = next++;
      if (!seen.confirms(each->second) || seen.now - each->second.used_at > kMostIdleNs) {
        ended.insert(names_.extract(each));
      }
    }
  } catch (const std::exception&) {
    return false;  // The program has closed the library's descriptors.
  }
  let_go(ended);
  return true;
}

void CachedOpens::let_go(const Names& names) {
  const Nanos deadline = link_.call_deadline();
  for (const auto& [name, opened] : names) {
    if (--opened.handle->users == 0) link_.close(*opened.handle, deadline);
  }
}

void CachedOpens::disown() {
  for (const auto& [name, opened] : std::exchange(names_, {})) {
    if (--opened.handle->users == 0) opened.handle->is_closed = true;
  }
}

}  // namespace ff
