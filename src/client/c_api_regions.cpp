// The C ABI's calls on jobs and regions.
#include "client/c_api.h"
#include "client/forks.h"

using ff::fail;
using ff::guarded;
using ff::JobVerb;
using ff::RegionKind;
using ff::require;

namespace {

// Nothing may fail once the region has been made.
ff_region* add_region(ff_job* job, const ff::JobCall& call) {
  std::list<ff_region> added{{job}};
  added.front().handle = job->client.link().open(call);
  const ff::ForkGuard guard;
  job->regions.splice(job->regions.end(), added);
  return &job->regions.back();
}

ff_status create(ff_job* job, const char* name, const ff_region_options* options, bool hidden,
                 std::size_t row_bytes, ff_region** region) {
  return guarded([&] {
    require(job, name, options, region);
    if (options->kind > FF_REGION_PRIVATE) fail(FF_INVALID, "unknown kind of region");
    if (options->kind == FF_REGION_SEALED && row_bytes != 0) {
      fail(FF_INVALID, "a region that is to be sealed takes no size of rows");
    }
    const bool pinned = options->pinned != 0;
    if (pinned && options->server >= ff::kMaxServers) {
      fail(FF_INVALID, "there is no server {}", options->server);
    }
    const auto layout = ff::ByteLayout::for_rows(row_bytes, options->size_bytes);
    *region = add_region(
        job, {.verb = JobVerb::kCreate,
              .name = name,
              .size_bytes = options->size_bytes,
              .kind = static_cast<RegionKind>(options->kind),
              .replace = options->replace != 0,
              .pinned_server = pinned ? static_cast<ff::ServerId>(options->server) : ff::kNoServer,
              .hidden = hidden,
              .block_bytes = static_cast<std::uint32_t>(layout.block_bytes()),
              .first_block_bytes = static_cast<std::uint32_t>(layout.first_block_bytes())});
  });
}

void publish(ff_region* region, RegionKind kind, std::string_view otherwise) {
  require(region);
  ff::RegionHandle& handle = *region->handle;
  if (handle.kind != kind) fail(FF_INVALID, "region '{}' {}", handle.name, otherwise);
  ff::AgentLink& link = region->job->client.link();
  if (!handle.is_owner) {
    fail(FF_INVALID, "region '{}' is already published, or is another process's to publish",
         handle.name);
  }
  bool was_sealing = false;
  // An agent knows of no write that is still in a ring, or that went to the agent before it. So the
  // checks come after each reopening.
  const auto check = [&] {
    if (handle.refusal != FF_OK) fail(handle.refusal, "region '{}' was deleted", handle.name);
    if (kind != RegionKind::kSealed) return;
    region->job->client.settle_ended_threads();
    if (handle.loading_writes != 0) {
      fail(FF_INVALID, "can't seal region '{}' while writes to it are pending", handle.name);
    }
    if (handle.has_unknown_write) {
      fail(FF_WRITE_UNKNOWN, "can't seal region '{}' after a write with an unknown outcome",
           handle.name);
    }
    was_sealing = true;
  };
  try {
    const ff::JobCall call{.verb = JobVerb::kPublish, .handle = handle.number};
    handle.writable = link.call(call, link.call_deadline(), check).region.writable;
  } catch (const ff::Error& error) {
    // It may be sealed by now, so no agent must let it be written.
    if (was_sealing && error.status() == FF_UNAVAILABLE) handle.writable = false;
    throw;
  }
  handle.is_owner = false;
}

void close_by(ff_region* region, ff::Nanos deadline) {
  ff_job* job = region->job;
  job->client.close(*region->handle, deadline);
  const ff::ForkGuard guard;
  job->regions.remove_if([&](const ff_region& open) { return &open == region; });
}

}  // namespace

ff_status ff_attach(const ff_job_options* options, ff_job** job) {
  return guarded([&] {
    require(job);
    *job =
        new ff_job(ff::JobIdentity::from_options(options != nullptr ? *options : ff_job_options{}));
  });
}

const char* ff_job_token(const ff_job* job) { return job->client.token().c_str(); }

ff_status ff_join(const char* token, const char* credential, ff_job** job) {
  return guarded([&] {
    require(token, job);
    *job = new ff_job(ff::JobIdentity::from_token(token, credential));
  });
}

ff_status ff_inherit(ff_job* job) {
  return guarded([&] {
    require(job);
    job->client.inherit();
  });
}

void ff_detach(ff_job* job) {
  if (job == nullptr) return;
  const ff::NoCancellation uncancelled;
  // Closing each in turn means that their names and space are free by the time this returns.
  const ff::Nanos deadline = job->client.call_deadline();
  while (!job->regions.empty()) close_by(&job->regions.front(), deadline);
  delete job;
}

ff_status ff_stats(ff_job* job, ff_job_stats* stats) {
  return guarded([&] {
    require(job, stats);
    *stats = job->client.stats();
  });
}

ff_status ff_create(ff_job* job, const char* name, const ff_region_options* options,
                    ff_region** region) {
  return create(job, name, options, /*hidden=*/false, /*row_bytes=*/0, region);
}

ff_status ff_create_hidden(ff_job* job, const char* name, const ff_region_options* options,
                           size_t row_bytes, ff_region** region) {
  return create(job, name, options, /*hidden=*/true, row_bytes, region);
}

ff_status ff_open(ff_job* job, const char* name, ff_region** region) {
  return guarded([&] {
    require(job, name, region);
    *region = add_region(job, {.verb = JobVerb::kOpen, .name = name});
  });
}

uint64_t ff_region_id(const ff_region* region) { return region->handle->full_id; }

ff_status ff_reopen(ff_job* job, uint64_t id, const char* name, ff_region** region) {
  return guarded([&] {
    require(job, name, region);
    *region =
        add_region(job, {.verb = JobVerb::kReopen, .name = name, .region = id, .writable = true});
  });
}

ff_status ff_seal(ff_region* region) {
  return guarded([&] { publish(region, RegionKind::kSealed, "was not created to be sealed"); });
}

ff_status ff_publish(ff_region* region) {
  return guarded([&] { publish(region, RegionKind::kShared, "is not a shared region"); });
}

ff_status ff_prolong(ff_region* region, int to_end_of_job) {
  return guarded([&] {
    require(region);
    ff::RegionHandle& handle = *region->handle;
    if (handle.kind != RegionKind::kPrivate)
      fail(FF_INVALID, "region '{}' is not private", handle.name);
    const ff::JobCall call{
        .verb = JobVerb::kProlong,
        .handle = handle.number,
        .lifetime = to_end_of_job != 0 ? ff::Lifetime::kJob : ff::Lifetime::kHolders};
    region->job->client.link().call(call, region->job->client.call_deadline());
  });
}

ff_status ff_delete(ff_job* job, const char* name) {
  return guarded([&] {
    require(job, name);
    job->client.link().call({.verb = JobVerb::kDelete, .name = name}, job->client.call_deadline());
  });
}

ff_status ff_declare_index(ff_region* index, size_t id_bytes, ff_region* target, size_t row_bytes) {
  return guarded([&] {
    require(index, target);
    if (index->job != target->job) fail(FF_INVALID, "the two regions belong to different jobs");
    index->job->client.link().declare_index({.verb = JobVerb::kDeclareIndex,
                                             .handle = index->handle->number,
                                             .target = target->handle->number,
                                             .id_bytes = id_bytes,
                                             .row_bytes = row_bytes});
  });
}

void ff_close(ff_region* region) {
  const ff::NoCancellation uncancelled;
  if (region != nullptr) close_by(region, region->job->client.call_deadline());
}

void ff_describe(const ff_region* region, ff_region_info* info) {
  const ff::RegionHandle& handle = *region->handle;
  *info = {handle.size_bytes, handle.blocks, static_cast<ff_region_kind>(handle.kind),
           handle.writable ? 1 : 0};
}

size_t ff_block_bytes(const ff_region* region) { return region->handle->layout.block_bytes(); }

size_t ff_first_block_bytes(const ff_region* region) {
  return region->handle->layout.first_block_bytes();
}
