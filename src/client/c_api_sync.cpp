// The C ABI's calls that wait for the servers' disks.
#include "client/c_api_sync.h"

#include "base/clock.h"

namespace {

ff::SyncState ask_about_disks(ff::ClientJob& job, ff::HandleId handle, std::uint64_t up_to) {
  const ff::JobCall call{.verb = ff::JobVerb::kSync, .handle = handle, .sync_up_to = up_to};
  return job.link().call(call, job.call_deadline()).sync;
}

void await_disks(ff::ClientJob& job, ff::HandleId handle) {
  const auto ask = [&](std::uint64_t up_to) { return ask_about_disks(job, handle, up_to); };
  ff::await_sync(ask, job.call_deadline() - ff::clock_now());
}

}  // namespace

void ff::seal_successor(const ff_region& region) {
  ask_about_disks(region.job->client, region.handle->number, 0);
}

void ff::sync_successor(const ff_region& region) {
  try {
    await_disks(region.job->client, region.handle->number);
  } catch (const Error& error) {
    fail(error.status(),
         "'{}' must be on disk before it replaces a synced region, so nothing was replaced: {}",
         region.handle->name, error.what());
  }
}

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
