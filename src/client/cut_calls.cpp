#include "client/cut_calls.h"

#include <map>
#include <set>
#include <thread>

#include "client/forks.h"
#include "client/state_names.h"

namespace ff {
namespace {

// Copying puts the deadline off only for so many tries.
constexpr int kMostCopies = 8;

// The tenant's, and the private ones that this process has made, with their names.
std::set<std::pair<std::string, FullRegionId>> all_states(ff_job& job) {
  std::set<std::pair<std::string, FullRegionId>> states;
  JobCall call{.verb = JobVerb::kList, .query = {.prefix = std::string(kStateFolder)}};
  for (bool has_more = true; has_more;) {
    const ListPage page = job.client.link().call(call, job.client.call_deadline()).listed;
    for (const ListedName& each : page.names) {
      states.emplace(each.name, each.id);
      call.query.after = each.name;
    }
    has_more = page.has_more;
  }
  const ForkGuard guard;
  for (const ff_region& region : job.regions) {
    const RegionHandle& handle = *region.handle;
    if (handle.kind == RegionKind::kPrivate && handle.info().state_of != 0 && !handle.is_closed &&
        handle.name.starts_with('/')) {
      states.emplace(handle.name.substr(1), handle.full_id);
    }
  }
  return states;
}

}  // namespace

void require_ok(ff_status status) {
  if (status != FF_OK) fail(status, "{}", ff_last_error());
}

Regions joined(Regions regions, const OwnedRegions& more) {
  for (const auto& region : more) regions.push_back(region.get());
  return regions;
}

std::vector<HandleId> handles_of(const Regions& regions) {
  std::vector<HandleId> handles;
  for (const ff_region* region : regions) handles.push_back(region->handle->number);
  return handles;
}

std::vector<const char*> c_strings(const std::vector<std::string>& names) {
  std::vector<const char*> strings(names.size());
  std::ranges::transform(names, strings.begin(), &std::string::c_str);
  return strings;
}

std::vector<RegionInfo> describe_to_ends(ff_job& job, const Regions& regions) {
  Regions shared = regions;
  std::erase_if(shared, [](const auto* each) { return each->handle->kind != RegionKind::kShared; });
  std::vector<RegionInfo> answers;
  const ff_status status = ManyCalls(shared.size(), nullptr).run([&](ManyCalls& many) {
    many.send(
        [&](std::size_t at) {
          return JobCall{.verb = JobVerb::kRefresh,
                         .handle = shared[at]->handle->number,
                         .size_bytes = UINT64_MAX};
        },
        [&](std::span<const std::size_t> /*places*/, std::vector<JobCall> calls) {
          const JobCall call{.verb = JobVerb::kEach, .parts = std::move(calls)};
          auto replies = job.client.link().call(call, job.client.call_deadline()).parts;
          for (const JobReply& reply : replies) answers.push_back(reply.region);
          return replies;
        });
  });
  if (status != FF_INVALID) require_ok(status);
  for (ff_region* region : regions) require_ok(ff_refresh(region));
  require_ok(status);  // Unless that has told why a new agent has refused one.
  std::vector<RegionInfo> infos;
  for (auto answer = answers.begin(); const ff_region* region : regions) {
    RegionInfo& info = infos.emplace_back(region->handle->info());
    if (info.kind != RegionKind::kShared) continue;
    info.modified_at = answer->modified_at;
    info.has_others_states = (answer++)->has_others_states;
  }
  return infos;
}

OwnedRegions open_named(ff_job& job, const std::vector<std::string>& names, bool needs_all) {
  Regions regions(names.size());
  std::vector<ff_status> statuses(names.size());
  const ff_status first =
      ff_open_many(&job, c_strings(names).data(), names.size(), regions.data(), statuses.data());
  OwnedRegions owned(regions.begin(), regions.end());
  if (needs_all || first != FF_NOT_FOUND) require_ok(first);
  for (std::size_t at = 0; at < names.size(); ++at) {
    if (statuses[at] == FF_OK || statuses[at] == FF_NOT_FOUND) continue;
    fail(statuses[at], "can't open '{}'", names[at]);
  }
  return owned;
}

OwnedRegions open_all(ff_job& job, std::size_t count, const ManyCalls::Make& make) {
  OwnedRegions owned(count);
  Regions regions(count);
  if (count == 0) return owned;
  const ff_status status = open_each(&job, count, regions.data(), make);
  for (std::size_t at = 0; at < count; ++at) owned[at].reset(regions[at]);
  require_ok(status);
  return owned;
}

std::vector<ListedState> list_states(ff_job& job, const Regions& tables) {
  std::map<std::string, std::size_t, std::less<>> places;  // By their states' prefix.
  for (std::size_t at = 0; at < tables.size(); ++at) places[state_prefix(*tables[at])] = at;
  std::vector<ListedState> states;
  for (const auto& [name, id] : all_states(job)) {
    const std::size_t rule = name.find('.', kStateFolder.size()) + 1;
    const auto table = places.find(name.substr(0, rule));
    if (table == places.end()) continue;
    const ListedState state{table->second, name.substr(rule), id};
    if (!states.empty() && states.back().table == state.table && states.back().rule == state.rule) {
      fail(FF_INVALID, "private region '{}' has two states for {}, and its copy can have only one",
           tables[state.table]->handle->name, state.rule);
    }
    states.push_back(state);
  }
  return states;
}

OwnedRegions open_states(ff_job& job, std::span<const ListedState> states, bool writable) {
  return open_all(job, states.size(), [&](std::size_t at) {
    return JobCall{.verb = JobVerb::kReopen,
                   .name = states[at].rule,
                   .region = states[at].id,
                   .writable = writable};
  });
}

ff_status CutCalls::ask(SnapshotCall step) {
  if (step.step != CutStep::kAsk) blocks_ = 0;
  if (step.step == CutStep::kCopy || step.step == CutStep::kRestore) ++copyings_;
  step.cut = cut_;
  const JobCall call{.verb = JobVerb::kSnapshot, .snapshot = std::move(step)};
  SnapshotProgress progress = job_.client.link().call(call, job_.client.call_deadline()).snapshot;
  const auto status = static_cast<ff_status>(progress.status);
  cut_ = progress.cut;
  obstacle_ = std::move(progress.reason);
  if (status == FF_OK) {
    pause_ns_ = 0;
  } else if (status == FF_PENDING) {
    const bool has_moved = std::exchange(blocks_, progress.blocks) != progress.blocks;
    if (has_moved && copyings_ <= kMostCopies) waited_ns_ = 0;
  } else if (status != FF_UNAVAILABLE) {
    give_up(status);
  }
  return status;
}

// Time for which the program was stopped hardly counts. It outlasts the claims of a dead node's
// writers, if all have the default timeout.
void CutCalls::pause() {
  if (waited_ns_ >= job_.client.link().identity().timeout_ns() / 4 * 5) give_up(FF_TIMEOUT);
  pause_ns_ = std::clamp(pause_ns_ + pause_ns_ / 4, 200 * kMicrosecond, 10 * kMillisecond);
  std::this_thread::sleep_for(std::chrono::nanoseconds(pause_ns_));
  const Nanos now = clock_now();
  waited_ns_ += std::min(now - std::exchange(paused_at_, now), 100 * kMillisecond);
}

void CutCalls::give_up(ff_status status) const { fail(status, "{}: {}", what_, obstacle_); }

void CutCalls::drop() noexcept try {
  if (cut_ == 0) return;
  const JobCall call{.verb = JobVerb::kSnapshot,
                     .snapshot = {CutStep::kDrop, std::exchange(cut_, 0)}};
  job_.client.link().call(call, std::min(job_.client.call_deadline(), clock_now() + kSecond));
} catch (const std::exception&) {
  return;  // It ends with the connection, or once nobody asks about it.
}

}  // namespace ff
