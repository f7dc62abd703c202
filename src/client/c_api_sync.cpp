// The C ABI's calls that wait for the servers' disks.
#include "client/c_api_sync.h"

#include "base/clock.h"
#include "client/c_api_versions.h"

namespace {

void await_disks(ff::ClientJob& job, ff::HandleId handle) {
  const auto ask = [&](std::uint64_t up_to) {
    const ff::JobCall call{.verb = ff::JobVerb::kSync, .handle = handle, .sync_up_to = up_to};
    return job.link().call(call, job.call_deadline()).sync;
  };
  ff::await_sync(ask, job.call_deadline() - ff::clock_now());
}

thread_local bool is_disk_failure_met = false;

std::string why_not_replaced(const ff_region& region, std::string_view cause) {
  return fmt::format(
      "'{}' must be on disk before it replaces a synced region, so nothing was replaced: {}",
      region.handle->name, cause);
}

// Asks about those whose outcome is still FF_PENDING, and returns the state of the first that stays
// so. They share their calls and their commits.
ff::SyncState ask_about_each(std::span<ff_region* const> regions,
                             std::vector<ff::JobReply>& outcomes) {
  ff::JobCall call{.verb = ff::JobVerb::kEach};
  std::vector<std::size_t> places;
  for (std::size_t at = 0; at < regions.size(); ++at) {
    if (outcomes[at].status != FF_PENDING) continue;
    call.parts.push_back({.verb = ff::JobVerb::kSync, .handle = regions[at]->handle->number});
    places.push_back(at);
  }
  ff::ClientJob& job = regions.front()->job->client;
  const std::vector<ff::JobReply> replies = job.link().call(call, job.call_deadline()).parts;
  ff::SyncState first;
  for (std::size_t next = 0; const std::size_t at : places) {
    const ff::JobReply& reply = replies.at(next++);
    if (reply.status != FF_OK) {
      outcomes[at] = {reply.status, reply.message};
    } else if (reply.sync.lost != 0) {
      outcomes[at] = {FF_DATA_LOST, reply.sync.obstacle};
    } else if (reply.sync.is_done()) {
      outcomes[at] = {};
    } else if (first.is_done()) {
      first = reply.sync;
    }
  }
  return first;
}

std::vector<ff::JobReply> sync_each(std::span<ff_region* const> regions) {
  std::vector<ff::JobReply> outcomes(regions.size(), {FF_PENDING});
  if (regions.empty()) return outcomes;
  try {
    ff::await_sync([&](std::uint64_t /*up_to*/) { return ask_about_each(regions, outcomes); },
                   regions.front()->job->client.call_deadline() - ff::clock_now());
  } catch (const ff::Error& error) {
    is_disk_failure_met = dynamic_cast<const ff::DiskFailure*>(&error) != nullptr;
    for (ff::JobReply& outcome : outcomes) {
      if (outcome.status != FF_PENDING) continue;
      outcome = {static_cast<std::uint32_t>(error.status()), error.what()};
    }
  }
  return outcomes;
}

void sync_in_batches(std::span<ff_region* const> regions, decltype(sync_each)* sync) {
  for (std::size_t at = 0; at < regions.size(); at += ff::kMaxParts) {
    const auto batch = regions.subspan(at, std::min(ff::kMaxParts, regions.size() - at));
    for (const ff::JobReply& outcome : sync(batch)) {
      if (outcome.status != FF_OK)
        throw ff::Error(static_cast<ff::Status>(outcome.status), outcome.message);
    }
  }
}

}  // namespace

std::vector<ff::JobReply> ff::sync_each_successor(std::span<ff_region* const> regions) {
  std::vector<JobReply> outcomes = sync_each(regions);
  for (std::size_t at = 0; at < regions.size(); ++at) {
    if (outcomes[at].status == FF_OK) continue;
    outcomes[at].message = why_not_replaced(*regions[at], outcomes[at].message);
  }
  return outcomes;
}

void ff::sync_successors(std::span<ff_region* const> regions) {
  std::vector<ff_region*> sealed(regions.begin(), regions.end());
  std::erase_if(sealed, [](ff_region* one) { return one->handle->kind != RegionKind::kSealed; });
  sync_in_batches(sealed, sync_each_successor);
}

void ff::sync_regions(std::span<ff_region* const> regions) { sync_in_batches(regions, sync_each); }

bool ff::has_met_disk_failure() { return std::exchange(is_disk_failure_met, false); }

ff_status ff_sync(ff_job* job) {
  return ff::guarded([&] {
    ff::require(job);
    await_disks(job->client, 0);
  });
}

ff_status ff_sync_region(ff_region* region) {
  return ff::guarded([&] {
    ff::require(region);
    if (region->handle->info().sealed_epoch == 0) {
      ff::fail(FF_INVALID, "only a region that has been sealed is kept on disk");
    }
    await_disks(region->job->client, region->handle->number);
  });
}
