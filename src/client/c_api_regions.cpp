// The C ABI's calls on jobs and regions.
#include "client/c_api_regions.h"

#include "client/c_api_pins.h"
#include "client/c_api_rows.h"
#include "client/c_api_sync.h"
#include "client/c_api_versions.h"
#include "client/forks.h"

using ff::add_region;
using ff::creation;
using ff::fail;
using ff::guarded;
using ff::JobVerb;
using ff::RegionKind;
using ff::require;

namespace {

void refresh_size(const ff_region& region, std::uint64_t needed_bytes = 0) {
  ff::RegionHandle& handle = *region.handle;
  if (handle.info().sealed_epoch != 0) return;
  region.job->client.link().resize(
      handle, {.verb = JobVerb::kRefresh, .handle = handle.number, .size_bytes = needed_bytes});
}

// Nothing may fail once the region has been made, so it takes the first of the `spares`.
ff_region* enlist(std::list<ff_region>& spares, std::shared_ptr<ff::RegionHandle> handle) {
  ff_region* region = &spares.front();
  region->place = spares.begin();
  region->handle = std::move(handle);
  const ff::ForkGuard guard;
  if (region->handle->info().sealed_epoch == 0) {  // Any other may have several users.
    region->handle->refresh_size = [region](std::uint64_t needed) {
      refresh_size(*region, needed);
    };
  }
  region->job->regions.splice(region->job->regions.end(), spares, spares.begin());
  return region;
}

ff_status create(ff_job* job, const char* name, const ff_region_options* options, bool hidden,
                 std::size_t row_bytes, std::uint32_t min_servers, ff_region** region) {
  return guarded([&] {
    require(job, region);
    ff::JobCall call = creation(name, options, hidden, row_bytes);
    call.min_servers = min_servers;
    *region = add_region(job, call);
  });
}

ff::JobCall call_on(JobVerb verb, const char* name) {
  require(name);
  return {.verb = verb, .name = name};
}

// An agent knows of no write that is still in a ring, or that went to the agent before it. So these
// checks come after each reopening too.
void check_publishable(const ff_region& region) {
  const ff::RegionHandle& handle = *region.handle;
  if (!handle.is_owner) {
    fail(FF_INVALID, "region '{}' is already published, or is another process's to publish",
         handle.name);
  }
  if (handle.refusal != FF_OK) fail(handle.refusal, "region '{}' was deleted", handle.name);
  if (handle.kind != RegionKind::kSealed) return;
  region.job->client.settle_ended_threads();
  if (handle.loading_writes != 0) {
    fail(FF_INVALID, "can't seal region '{}' while writes to it are pending", handle.name);
  }
  if (handle.has_unknown_write) {
    fail(FF_WRITE_UNKNOWN, "can't seal region '{}' after a write with an unknown outcome",
         handle.name);
  }
}

ff::JobCall publication(const ff_region& region, std::optional<ff::FullRegionId> predecessor = {}) {
  std::ignore = region.job->client.link();  // It refuses a forked child.
  check_publishable(region);
  return {.verb = JobVerb::kPublish, .handle = region.handle->number, .predecessor = predecessor};
}

// It may be sealed by now, so no agent must let it be written.
void doubt_publication(const ff_region* region) {
  if (region->handle->kind == RegionKind::kSealed) region->handle->writable = false;
}

void note_publication(ff_region& region, ff::RegionInfo published) {
  ff::RegionHandle& handle = *region.handle;
  handle.writable = published.writable;
  handle.is_owner = false;
  {
    const ff::ForkGuard guard;
    handle.describe(std::move(published));
  }
  ff::refill_pin(region);
}

ff::JobReply ask_to_publish(std::span<ff_region* const> regions, const ff::JobCall& call) {
  ff::AgentLink& link = regions.front()->job->client.link();
  bool was_sealing = false;
  const auto check = [&] {
    for (const ff_region* region : regions) check_publishable(*region);
    was_sealing = true;
  };
  try {
    return link.call(call, link.call_deadline(), check);
  } catch (const ff::Error& error) {
    if (was_sealing && error.status() == FF_UNAVAILABLE)
      std::ranges::for_each(regions, doubt_publication);
    throw;
  }
}

// Its sync will seal it.
void stop_writing(const ff_region* region) {
  doubt_publication(region);
  check_publishable(*region);
}

// Takes a step for those whose replies are FF_PENDING. Those that pass it get that status.
template <typename Step>
void for_pending(std::span<ff_region* const> regions, std::vector<ff::JobReply>& replies,
                 ff::JobReply& outage, ff::Status if_passed, const Step& step) {
  std::vector<ff_region*> pending;
  for (std::size_t at = 0; at < regions.size(); ++at) {
    if (replies.at(at).status == FF_PENDING) pending.push_back(regions[at]);
  }
  if (pending.empty()) return;
  std::vector<ff::JobReply> outcomes;
  try {
    outcomes = step(pending);
  } catch (const ff::Error& error) {
    outcomes.assign(pending.size(), {static_cast<std::uint32_t>(error.status()), error.what()});
  }
  auto next = outcomes.begin();
  for (ff::JobReply& reply : replies) {
    if (reply.status != FF_PENDING || next == outcomes.end()) continue;
    reply = std::move(*next++);
    if (reply.status == FF_TIMEOUT || reply.status == FF_UNAVAILABLE) outage = reply;
    if (reply.status == FF_OK) reply.status = if_passed;
  }
}

// After an `outage`, the call's others don't wait again.
void publish_from_disk(std::span<ff_region* const> regions, std::span<const ff::JobCall> calls,
                       std::vector<ff::JobReply>& replies, ff::JobReply& outage) {
  for_pending(regions, replies, outage, FF_PENDING, [&](std::span<ff_region* const> pending) {
    if (outage.status != FF_OK) return std::vector(pending.size(), outage);
    std::ranges::for_each(pending, stop_writing);
    return ff::sync_each_successor(pending);
  });
  for_pending(regions, replies, outage, FF_OK, [&](std::span<ff_region* const> pending) {
    ff::JobCall again{.verb = JobVerb::kEach};
    for (std::size_t at = 0; at < calls.size(); ++at) {
      if (replies[at].status == FF_PENDING) again.parts.push_back(calls[at]);
    }
    return ask_to_publish(pending, again).parts;
  });
}

std::vector<ff::JobReply> publish_each(std::span<ff_region* const> regions,
                                       std::vector<ff::JobCall> calls, ff::JobReply& outage) {
  const ff::JobCall all{.verb = JobVerb::kEach, .parts = std::move(calls)};
  std::vector<ff::JobReply> replies = ask_to_publish(regions, all).parts;
  publish_from_disk(regions, all.parts, replies, outage);
  for (std::size_t at = 0; at < regions.size(); ++at) {
    if (replies[at].status == FF_UNAVAILABLE) doubt_publication(regions[at]);
    if (replies[at].status == FF_OK) note_publication(*regions[at], std::move(replies[at].region));
  }
  return replies;
}

void publish(ff_region* region, RegionKind kind, std::string_view otherwise,
             std::optional<ff::FullRegionId> predecessor = {}) {
  require(region);
  if (region->handle->kind != kind)
    fail(FF_INVALID, "region '{}' {}", region->handle->name, otherwise);
  ff::JobReply outage;
  const ff::JobReply reply =
      std::move(publish_each({&region, 1}, {publication(*region, predecessor)}, outage).front());
  if (reply.status != FF_OK)
    ff::fail_surely(static_cast<ff_status>(reply.status), [&] { return reply.message; });
}

ff_status open_many(ff_job* job, const char* const* names, std::size_t count, ff_region** regions,
                    ff_status* statuses, const ff::ManyCalls::Make& make) {
  if (regions != nullptr) std::fill_n(regions, count, nullptr);
  return ff::ManyCalls(count, statuses).run([&](ff::ManyCalls& many) {
    require(job, names, regions);
    many.send(make, [&](std::span<const std::size_t> places, std::vector<ff::JobCall> calls) {
      std::list<ff_region> spares(calls.size(), {job});
      std::vector<ff::JobReply> replies;
      replies.reserve(calls.size());
      for (auto& [handle, reply] : job->client.link().open_each(std::move(calls))) {
        if (handle) regions[places[replies.size()]] = enlist(spares, std::move(handle));
        replies.push_back(std::move(reply));
      }
      return replies;
    });
  });
}

void close_by(ff_region* region, ff::Nanos deadline) {
  ff_job* job = region->job;
  job->client.close(*region->handle, deadline);
  const ff::ForkGuard guard;
  job->regions.erase(region->place);
}

}  // namespace

ff::JobCall ff::creation(const char* name, const ff_region_options* options, bool hidden,
                         std::size_t row_bytes) {
  require(name, options);
  if (options->kind > FF_REGION_PRIVATE) fail(FF_INVALID, "unknown kind of region");
  if (options->kind == FF_REGION_SEALED && row_bytes != 0) {
    fail(FF_INVALID, "a region that is to be sealed takes no size of rows");
  }
  const bool pinned = options->pinned != 0;
  if (pinned && options->server >= ff::kMaxServers) {
    fail(FF_INVALID, "there is no server {}", options->server);
  }
  const auto layout = ff::ByteLayout::for_rows(row_bytes, options->size_bytes);
  return {.verb = JobVerb::kCreate,
          .name = name,
          .size_bytes = options->size_bytes,
          .kind = static_cast<RegionKind>(options->kind),
          .replace = options->replace != 0,
          .pinned_server = pinned ? static_cast<ff::ServerId>(options->server) : ff::kNoServer,
          .hidden = hidden,
          .block_bytes = static_cast<std::uint32_t>(layout.block_bytes()),
          .first_block_bytes = static_cast<std::uint32_t>(layout.first_block_bytes())};
}

ff_region* ff::add_region(ff_job* job, const JobCall& call) {
  std::list<ff_region> spare{{job}};
  return enlist(spare, job->client.link().open(call));
}

ff_status ff::open_each(ff_job* job, std::size_t count, ff_region** regions,
                        const ManyCalls::Make& make) {
  const char* const unnamed = "";
  return open_many(job, &unnamed, count, regions, nullptr, make);
}

ff_status ff::create_in_place_of(const ff_region& old, const char* name,
                                 const ff_region_options& options, ff_region** region) {
  return guarded([&] {
    JobCall call = creation(name, &options, /*hidden=*/true, /*row_bytes=*/0);
    call.predecessor = old.handle->full_id;
    *region = add_region(old.job, call);
  });
}

ff_status ff::seal_after(ff_region* region, std::optional<FullRegionId> predecessor) {
  return guarded(
      [&] { publish(region, RegionKind::kSealed, "was not created to be sealed", predecessor); });
}

void ff::publish_all(std::span<ff_region* const> regions) {
  JobCall call{.verb = JobVerb::kPublishAll};
  std::vector<RegionInfo> infos;  // Nothing may fail once they have their names.
  for (const ff_region* region : regions) {
    call.snapshot.targets.push_back(region->handle->number);
    infos.push_back(region->handle->info());
  }
  Epoch epoch = 0;
  try {
    epoch = ask_to_publish(regions, call).region.sealed_epoch;
  } catch (const Error& error) {
    if (error.status() != FF_PENDING) throw;
    std::ranges::for_each(regions, stop_writing);
    sync_successors(regions);
    epoch = ask_to_publish(regions, call).region.sealed_epoch;
  }
  for (std::size_t at = 0; at < regions.size(); ++at) {
    note_publication(*regions[at], as_published(std::move(infos[at]), epoch));
  }
}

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

// For the Python package, all of whose forked children inherit. See Bequest.
extern "C" FF_API void ff_expect_heir() { ff::expect_heir(); }
extern "C" FF_API void ff_drop_bequests() { ff::drop_bequests(); }

// For the Python package, which closes a job's regions one by one. See AgentLink.
extern "C" FF_API void ff_begin_many_closes() { ff::AgentLink::begin_many_closes(); }
extern "C" FF_API void ff_end_many_closes(ff_job* job) {
  const ff::CallScope scope;
  job->client.end_many_closes(job->client.call_deadline());
}

void ff_detach(ff_job* job) {
  if (job == nullptr) return;
  const ff::CallScope scope;
  // Closing each in turn means that their names and space are free by the time this returns.
  const ff::Nanos deadline = job->client.call_deadline();
  ff::AgentLink::begin_many_closes();
  while (!job->regions.empty()) close_by(&job->regions.front(), deadline);
  job->client.end_many_closes(deadline);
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
  return create(job, name, options, /*hidden=*/false, /*row_bytes=*/0, /*min_servers=*/0, region);
}

ff_status ff_create_hidden(ff_job* job, const char* name, const ff_region_options* options,
                           size_t row_bytes, ff_region** region) {
  return ff_create_wide(job, name, options, row_bytes, /*min_servers=*/0, region);
}

ff_status ff_create_wide(ff_job* job, const char* name, const ff_region_options* options,
                         size_t row_bytes, uint32_t min_servers, ff_region** region) {
  return create(job, name, options, /*hidden=*/true, row_bytes, min_servers, region);
}

ff_status ff_open(ff_job* job, const char* name, ff_region** region) {
  return guarded([&] {
    require(job, name, region);
    *region = add_region(job, {.verb = JobVerb::kOpen, .name = name});
  });
}

ff_status ff_open_cached(ff_job* job, const char* name, ff_region** region) {
  return guarded([&] {
    require(job, name, region);
    std::list<ff_region> spare{{job}};
    *region = enlist(spare, job->client.open_cached(name));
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

ff_status ff_seal(ff_region* region) { return ff::seal_after(region, {}); }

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

ff_status ff_grow(ff_region* region, uint64_t size_bytes) {
  return guarded([&] {
    require(region);
    ff::RegionHandle& handle = *region->handle;
    handle.check_writable();
    region->job->client.link().resize(
        handle, {.verb = JobVerb::kGrow, .handle = handle.number, .size_bytes = size_bytes});
  });
}

ff_status ff_refresh(ff_region* region) { return ff_refresh_to(region, 0); }

ff_status ff_refresh_to(ff_region* region, uint64_t needed_bytes) {
  return guarded([&] {
    require(region);
    refresh_size(*region, needed_bytes);
  });
}

ff_status ff_open_many(ff_job* job, const char* const* names, size_t count, ff_region** regions,
                       ff_status* statuses) {
  return open_many(job, names, count, regions, statuses,
                   [names](std::size_t at) { return call_on(JobVerb::kOpen, names[at]); });
}

ff_status ff_create_many(ff_job* job, const char* const* names, const ff_region_options* options,
                         size_t count, ff_region** regions, ff_status* statuses) {
  return open_many(job, names, count, regions, statuses, [names, options](std::size_t at) {
    require(options);
    return creation(names[at], options + at, /*hidden=*/true, /*row_bytes=*/0);
  });
}

ff_status ff_publish_many(ff_region* const* regions, size_t count, ff_status* statuses) {
  return ff::ManyCalls(count, statuses).run([&](ff::ManyCalls& many) {
    require(regions);
    const ff_job* job = nullptr;
    ff::JobReply outage;
    const auto make = [&](std::size_t at) {
      require(regions[at]);
      if (job == nullptr) job = regions[at]->job;
      if (regions[at]->job != job) fail(FF_INVALID, "the regions belong to different jobs");
      return publication(*regions[at]);
    };
    many.send(make, [&](std::span<const std::size_t> places, std::vector<ff::JobCall> calls) {
      std::vector<ff_region*> chosen;
      for (const std::size_t at : places) chosen.push_back(regions[at]);
      return publish_each(chosen, std::move(calls), outage);
    });
  });
}

ff_status ff_delete_many(ff_job* job, const char* const* names, size_t count, ff_status* statuses) {
  return ff::ManyCalls(count, statuses).run([&](ff::ManyCalls& many) {
    require(job, names);
    many.send([&](std::size_t at) { return call_on(JobVerb::kDelete, names[at]); },
              [&](std::span<const std::size_t> /*places*/, std::vector<ff::JobCall> calls) {
                const ff::JobCall call{.verb = JobVerb::kEach, .parts = std::move(calls)};
                return job->client.link().call(call, job->client.call_deadline()).parts;
              });
  });
}

ff_status ff_declare_index(ff_region* index, size_t id_bytes, ff_region* target, size_t row_bytes) {
  return guarded([&] {
    require(index, target);
    if (index->job != target->job) fail(FF_INVALID, "the two regions belong to different jobs");
    index->job->client.link().declare({.verb = JobVerb::kDeclareIndex,
                                       .handle = index->handle->number,
                                       .target = target->handle->number,
                                       .id_bytes = id_bytes,
                                       .row_bytes = row_bytes});
    index->job->client.indexes().declare({index->handle, target->handle, id_bytes, row_bytes});
  });
}

void ff_close(ff_region* region) {
  const ff::CallScope scope;
  if (region == nullptr) return;
  const ff::Nanos deadline = region->job->client.call_deadline();
  ff::end_shared_pin(*region);
  close_by(region, deadline);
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
