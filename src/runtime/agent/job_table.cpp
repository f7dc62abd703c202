#include "runtime/agent/job_table.h"

#include <sys/resource.h>

#include <thread>

#include "base/clock.h"

namespace ff {
namespace {

constexpr std::uint64_t kMaxPlaces = 2048;
// Twice what a job keeps open, which leaves the rest for links.
constexpr std::uint64_t kFilesPerPlace = 12;
constexpr Nanos kWindDownLimit = 500 * kMillisecond;

std::uint64_t count_places() {
  rlimit files{};
  check_system(getrlimit(RLIMIT_NOFILE, &files), "getrlimit");
  return std::min<std::uint64_t>(kMaxPlaces, files.rlim_cur / kFilesPerPlace);
}

void check_limits(const AttachCall& call) {
  if (call.cache_blocks == 0 || call.cache_blocks > kMaxCacheBlocks) {
    fail(FF_LIMIT, "a cache holds from 1 to {} blocks, not {}", kMaxCacheBlocks, call.cache_blocks);
  }
  if (call.timeout_ms == 0 || call.timeout_ms > kMaxTimeoutMs) {
    fail(FF_LIMIT, "a timeout is from 1 to {} ms, not {}", kMaxTimeoutMs, call.timeout_ms);
  }
  if (call.prefetch > FF_PREFETCH_LEAP64) {
    fail(FF_INVALID, "unknown prefetch policy {}", call.prefetch);
  }
}

void nap() { std::this_thread::sleep_for(std::chrono::milliseconds(1)); }

}  // namespace

JobTable::JobTable(AgentRuntime& runtime, const NodeConfig& limits)
    : runtime_(runtime),
      places_(count_places(), limits.tenant_share),
      cache_blocks_(limits.cache_limit_blocks, limits.tenant_share) {}

JobTable::Member::Member(JobTable& table, const TenantInfo& tenant, const AttachCall& call)
    : table_(table), tenant_(tenant.id) {
  check_limits(call);
  const JobRef now{table.runtime_.node(), table.runtime_.incarnation()};
  if (call.job.incarnation > now.incarnation) fail(FF_INVALID, "the node has had no such job");
  const bool is_returning = call.job.incarnation != 0 && call.job.incarnation < now.incarnation;

  const std::lock_guard lock(table.mutex_);
  if (table.is_winding_down_) fail(FF_UNAVAILABLE, "the agent is stopping");
  if (table.places_.room(tenant_, is_returning) == 0) {
    fail(FF_LIMIT,
         "tenant '{}' has {} jobs and workers attached on node {}, which is all of its share of {}",
         tenant.name, table.places_.held(tenant_), now.node, table.places());
  }
  const auto found =
      table.entries_.find({tenant_, {now.node, call.job.incarnation, call.job.number}});
  if (found != table.entries_.end()) {
    entry_ = &found->second;
    if (entry_->job->layout.capacity() != call.cache_blocks) {
      fail(FF_INVALID, "the token does not fit the job");
    }
  } else if (!table.cache_blocks_.take(tenant_, call.cache_blocks, is_returning)) {
    fail(FF_FULL,
         "tenant '{}' has room for {} more cached blocks on node {}, not {}: see the node's "
         "cache_limit and tenant_share",
         tenant.name, table.cache_blocks_.room(tenant_, is_returning), now.node, call.cache_blocks);
  } else {
    entry_ = &table.start_job(tenant, call);
  }
  table.places_.take(tenant_, 1, is_returning);
  ++entry_->members;
  id_ = ++entry_->last_member;
}

JobTable::Entry& JobTable::start_job(const TenantInfo& tenant, const AttachCall& call) {
  std::shared_ptr<AttachedJob> job = runtime_.attach(
      tenant, call, std::make_unique<MemoryCharge>(cache_blocks_, tenant.id, call.cache_blocks));
  JobRef name = runtime_.name_of(*job);
  if (call.job.incarnation != 0) name = {name.node, call.job.incarnation, call.job.number};
  const auto [entry, is_new] = entries_.try_emplace({tenant.id, name}, Entry{name, job});
  if (!is_new) {  // The tenant has made up a token with this name.
    runtime_.detach(std::move(job));
    fail(FF_EXISTS, "the job's name is taken");
  }
  return entry->second;
}

JobTable::Member::~Member() {
  std::unique_lock lock(table_.mutex_);
  if (--entry_->members == 0) {
    std::shared_ptr<AttachedJob> job = std::move(entry_->job);
    table_.entries_.erase({tenant_, entry_->name});
    lock.unlock();
    table_.runtime_.detach(std::move(job));
    lock.lock();
  }
  table_.places_.give_back(tenant_, 1);
}

bool JobTable::Member::is_needed_by_others() const {
  const std::lock_guard lock(table_.mutex_);
  return entry_->members > 1 && !table_.is_winding_down_;
}

// The process may have been killed anywhere: between a request and its announcement, or between
// taking it upon itself to ring a doorbell and ringing it, which the others count on.
void JobTable::Member::vacate_channels() const {
  AttachedJob& job = *entry_->job;
  const Nanos deadline = clock_now() + job.timeout_ns() + kSecond;
  for (bool is_done = false; !is_done && is_needed_by_others() && clock_now() < deadline;) {
    is_done = job.rings.vacate(id_);
    job.partition->rouse(entry_->job);
    if (!is_done) nap();
  }
}

void JobTable::wind_down() {
  const std::lock_guard lock(mutex_);
  is_winding_down_ = true;
  for (auto& [key, entry] : entries_) entry.job->stop_starting();
  const Nanos deadline = clock_now() + kWindDownLimit;
  for (auto& [key, entry] : entries_) {
    while (!entry.job->is_idle() && clock_now() < deadline) nap();
  }
}

}  // namespace ff
