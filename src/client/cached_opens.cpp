#include "client/cached_opens.h"

#include "client/forks.h"

namespace ff {
namespace {

// Half of what a process may have open. Later names aren't kept, so a loop over more keeps a part.
constexpr std::size_t kMostNames = 2048;
// A replaced version takes room until the next sweep.
constexpr Nanos kSweepGapNs = 200 * kMillisecond;
// Opening the next names costs about as much as so many openings by themselves.
constexpr std::size_t kOpeningsForBatch = 4;
constexpr std::size_t kNextForOpening = 8;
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
  const JobCall call{.verb = JobVerb::kOpen, .name = name};
  std::shared_ptr<RegionHandle> handle;
  try {
    handle = link_.open(call);
  } catch (const Error& error) {
    if (error.status() != FF_LIMIT || !let_go_of_idle()) throw;
    handle = link_.open(call);
  }
  if (keep(name, {handle, seen.agent, since, seen.now}) && outdated.empty()) open_next(name);
  return handle;
}

bool CachedOpens::keep(const std::string& name, const Opened& opened) noexcept try {
  // A grant can end and begin again with no change of the name.
  if (opened.handle->info().sealed_epoch == 0 || opened.handle->info().grant) return false;
  {
    const ForkGuard guard;
    if (names_.size() == kMostNames || !names_.try_emplace(name, opened).second) return false;
    ++opened.handle->users;
    if (names_.size() > 1) return true;
  }
  sweeper_.wake();
  return true;
} catch (const std::bad_alloc&) {
  return false;
}

std::size_t CachedOpens::count_next(const std::string& folder) {
  const ForkGuard guard;
  if (std::exchange(last_folder_, folder) != folder) openings_in_folder_ = 0;
  if (++openings_in_folder_ % kOpeningsForBatch != 0) return 0;
  return std::min({openings_in_folder_ * kNextForOpening, kMaxParts, kMostNames - names_.size()});
}

// A name is kept just as if the program had opened it, so a listing that is old does no harm.
void CachedOpens::open_next(const std::string& name) noexcept try {
  const std::string folder = name.substr(0, name.rfind('/') + 1);
  const std::size_t count = count_next(folder);
  if (count == 0) return;
  const std::string root = name.starts_with('/') ? "/" : "";
  const ListQuery query{folder, name.substr(root.size()), /*by_folder=*/true};
  const JobReply page = link_.call({.verb = JobVerb::kList, .query = query}, link_.call_deadline());
  std::vector<JobCall> calls;
  for (const ListedName& listed : page.listed.names) {
    const ForkGuard guard;
    const bool is_new = listed.kind == RegionKind::kSealed && !names_.contains(root + listed.name);
    if (is_new && calls.size() < count)
      calls.push_back({.verb = JobVerb::kOpen, .name = root + listed.name});
  }
  if (calls.empty()) return;
  const Glance seen = glance();
  const NameChanges::Mark since = seen.agent->leases().names.mark();
  for (const auto& [handle, reply] : link_.open_each(std::move(calls))) {
    if (!handle) continue;
    keep(handle->name, {handle, seen.agent, since, seen.now});
    if (--handle->users == 0) link_.close(*handle, link_.call_deadline());
  }
} catch (const std::exception&) {
  return;  // The program's own opening has succeeded.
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

bool CachedOpens::let_go_of_idle() {
  Names idle;
  {
    const ForkGuard guard;
    for (auto next = names_.begin(); next != names_.end();) {
      if (const auto each = next++; each->second.handle->users == 1)
        idle.insert(names_.extract(each));
    }
  }
  let_go(idle);
  return !idle.empty();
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
