// The C ABI's calls on jobs and regions.
#include "client/c_api.h"

using ff::fail;
using ff::guarded;
using ff::JobVerb;
using ff::RegionKind;
using ff::require;

namespace {

thread_local std::string last_error;

ff_region* add_region(ff_job* job, const ff::JobCall& call) {
  const ff::JobReply reply = job->client.agent().call(call);
  const ff::RegionInfo& info = reply.region;
  auto handle = std::make_shared<ff::RegionHandle>();
  handle->name = call.name;
  handle->id = info.id;
  handle->at_agent = reply.handle;
  handle->size_bytes = info.size_bytes;
  handle->blocks = info.blocks();
  handle->kind = info.kind;
  handle->writable = info.writable;
  const std::scoped_lock lock(job->mutex);
  return &job->regions.emplace_back(ff_region{job, std::move(handle)});
}

void publish(ff_region* region, RegionKind kind, std::string_view otherwise) {
  require(region);
  ff::RegionHandle& handle = *region->handle;
  if (handle.kind != kind) fail(FF_INVALID, "region '{}' {}", handle.name, otherwise);
  if (kind == RegionKind::kSealed && handle.has_unknown_write) {
    fail(FF_WRITE_UNKNOWN, "can't seal region '{}' after a write with an unknown outcome",
         handle.name);
  }
  handle.writable = region->job->client.agent()
                        .call({.verb = JobVerb::kPublish, .handle = handle.at_agent})
                        .region.writable;
}

void close_by(ff_region* region, ff::Nanos deadline) {
  ff_job* job = region->job;
  // If this fails the agent is gone, or closes the region later. The caller may be cleaning up
  // after an error, and still want its message.
  std::string earlier_error = last_error;
  region->handle->is_closed = true;
  guarded([&] {
    job->client.agent().call({.verb = JobVerb::kClose, .handle = region->handle->at_agent},
                             deadline);
  });
  last_error.swap(earlier_error);
  const std::scoped_lock lock(job->mutex);
  job->regions.remove_if([&](const ff_region& open) { return &open == region; });
}

}  // namespace

ff::Status ff::report_exception() noexcept {
  try {
    throw;
  } catch (const Error& error) {
    last_error = error.what();
    return error.status();
  } catch (const std::exception& error) {
    last_error = error.what();
    return FF_INTERNAL;
  }
}

const char* ff_last_error() { return last_error.c_str(); }

ff_status ff_attach(const ff_job_options* options, ff_job** job) {
  return guarded([&] {
    require(job);
    *job = new ff_job(options != nullptr ? *options : ff_job_options{});
  });
}

void ff_detach(ff_job* job) {
  if (job == nullptr) return;
  // Closing each in turn means that their names and space are free by the time this returns.
  const ff::Nanos deadline = job->client.agent().call_deadline();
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
  return guarded([&] {
    require(job, name, options, region);
    if (options->kind > FF_REGION_PRIVATE) fail(FF_INVALID, "unknown kind of region");
    const bool pinned = options->pinned != 0;
    if (pinned && options->server >= ff::kMaxServers) {
      fail(FF_INVALID, "there is no server {}", options->server);
    }
    *region = add_region(job, {.verb = JobVerb::kCreate,
                               .name = name,
                               .size_bytes = options->size_bytes,
                               .kind = static_cast<RegionKind>(options->kind),
                               .replace = options->replace != 0,
                               .pinned_server = pinned ? static_cast<ff::ServerId>(options->server)
                                                       : ff::kNoServer});
  });
}

ff_status ff_open(ff_job* job, const char* name, ff_region** region) {
  return guarded([&] {
    require(job, name, region);
    *region = add_region(job, {.verb = JobVerb::kOpen, .name = name});
  });
}

ff_status ff_seal(ff_region* region) {
  return guarded([&] { publish(region, RegionKind::kSealed, "was not created to be sealed"); });
}

ff_status ff_publish(ff_region* region) {
  return guarded([&] { publish(region, RegionKind::kShared, "is not a shared region"); });
}

ff_status ff_delete(ff_job* job, const char* name) {
  return guarded([&] {
    require(job, name);
    job->client.agent().call({.verb = JobVerb::kDelete, .name = name});
  });
}

ff_status ff_declare_index(ff_region* index, size_t id_bytes, ff_region* target, size_t row_bytes) {
  return guarded([&] {
    require(index, target);
    if (index->job != target->job) fail(FF_INVALID, "the two regions belong to different jobs");
    index->job->client.agent().call({.verb = JobVerb::kDeclareIndex,
                                     .handle = index->handle->at_agent,
                                     .target = target->handle->at_agent,
                                     .id_bytes = id_bytes,
                                     .row_bytes = row_bytes});
  });
}

void ff_close(ff_region* region) {
  if (region != nullptr) close_by(region, region->job->client.agent().call_deadline());
}

void ff_describe(const ff_region* region, ff_region_info* info) {
  const ff::RegionHandle& handle = *region->handle;
  *info = {handle.size_bytes, handle.blocks, static_cast<ff_region_kind>(handle.kind),
           handle.writable ? 1 : 0};
}
