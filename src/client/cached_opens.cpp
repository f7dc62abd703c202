#include "client/cached_opens.h"

#include "base/beacon.h"
#include "client/forks.h"

namespace ff {
namespace {

// Three quarters of what a process may have open. Later names aren't kept, so a loop over more
// keeps a part.
constexpr std::size_t kMostNames = 12288;
// A replaced version takes room until the next sweep.
constexpr Nanos kSweepGapNs = 200 * kMillisecond;
constexpr Nanos kMostIdleNs = 60 * kSecond;
constexpr Nanos kMostUnusedNs = 10 * kSecond;
// Each new name earns one opening ahead, so a process that skips about opens twice its names at
// most.
constexpr std::size_t kLeastAhead = 16;
constexpr std::size_t kCreditForUse = 2;

// A grant can end and begin again with no change of the name.
bool may_keep(const RegionHandle& handle) {
  return handle.info().sealed_epoch != 0 && !handle.info().grant;
}

}  // namespace

bool CachedOpens::Glance::confirms(const Opened& opened) const {
  return opened.agent.lock() == agent && agent->leases().has_permit(now) &&
         agent->leases().names.is_unchanged(opened.handle->info().id, opened.since, now);
}

// A successor confirms changes that this agent's memory never shows.
CachedOpens::Glance CachedOpens::glance() const {
  const std::shared_ptr<Attachment> agent = link_.attachment();
  const bool has_gone = agent->is_lost() || agent->socket().has_successor();
  return {agent, has_gone ? kNever : read_beacon(agent->beacon())};
}

std::shared_ptr<RegionHandle> CachedOpens::open(const std::string& name) {
  const Glance seen = glance();
  Names outdated;
  {
    const ForkGuard guard;
    if (const auto known = names_.find(name); known != names_.end()) {
      if (Opened& opened = known->second; seen.confirms(opened)) {
        opened.used_at = seen.now;
        credit_ += std::exchange(opened.is_unused, false) ? kCreditForUse : 0;
        ++opened.handle->users;
        return opened.handle;
      }
      outdated.insert(names_.extract(known));
    }
  }
  let_go(outdated);
  const NameChanges::Mark since = seen.agent->leases().names.mark();
  std::shared_ptr<RegionHandle> handle = link_.open({.verb = JobVerb::kOpen, .name = name});
  if (!may_keep(*handle)) return handle;
  const Opened opened{handle, seen.agent, since, seen.now};
  keep(name, opened);
  if (const std::size_t count = take_credit(); count != 0 && seen.confirms(opened)) {
    open_ahead(name, count);
  }
  return handle;
}

std::size_t CachedOpens::take_credit() {
  const ForkGuard guard;
  if (++credit_ < kLeastAhead) return 0;
  return std::min({std::exchange(credit_, 0), kMaxParts, kMostNames - names_.size()});
}

// It stays within the name's top folder, since a dataset may have a folder for each file.
void CachedOpens::open_ahead(const std::string& name, std::size_t count) noexcept try {
  const std::string root = name.starts_with('/') ? "/" : "";
  const std::string path = name.substr(root.size());
  const JobCall listing{.verb = JobVerb::kList,
                        .query = {path.substr(0, path.find('/') + 1), path}};
  std::vector<JobCall> calls;
  for (std::size_t name_bytes = 0;
       const ListedName& next : link_.call(listing, link_.call_deadline()).listed.names) {
    const ForkGuard guard;
    name_bytes += next.name.size();
    if (calls.size() == count || name_bytes > LocalSocket::kMaxMessageBytes / 2) break;
    if (names_.contains(root + next.name)) continue;
    if (next.kind == RegionKind::kSealed)
      calls.push_back({.verb = JobVerb::kOpen, .name = root + next.name});
  }
  if (calls.empty()) return;
  const Glance seen = glance();
  const NameChanges::Mark since = seen.agent->leases().names.mark();
  for (const auto& [handle, reply] : link_.open_each(std::move(calls))) {
    if (!handle) continue;
    if (may_keep(*handle)) keep(handle->name, {handle, seen.agent, since, seen.now, true});
    if (--handle->users == 0) link_.close(*handle, link_.call_deadline());
  }
} catch (const std::exception&) {
  return;  // Whoever wants one of them will meet the cause.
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
      if (!seen.confirms(each->second) ||
          seen.now - each->second.used_at >
              (each->second.is_unused ? kMostUnusedNs : kMostIdleNs)) {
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
