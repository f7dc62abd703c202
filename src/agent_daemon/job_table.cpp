#include "agent_daemon/job_table.h"

#include <sys/resource.h>

#include <thread>

#include "admin/crypto.h"
#include "base/clock.h"

namespace ff {
namespace {

constexpr std::uint64_t kMaxPlaces = 2048;
// A job keeps eight open besides its I/O workers' doorbells, which leaves the rest for links.
constexpr std::uint64_t kFilesPerPlace = 12;
constexpr std::uint64_t kLeastBufferBlocks = (std::uint64_t{512} << 20) / kBlockBytes;
// For reads, which the next agent can make instead, and for writes that nothing holds up.
constexpr Nanos kQuietingLimit = 500 * kMillisecond;
// For a step, or a call of several writes. The next agent can finish it, but can't end its claim.
constexpr Nanos kOpenCallLimit = 5 * kSecond;
// Within the 90 s that the service's unit gives a stop.
constexpr Nanos kWindDownLimit = 60 * kSecond;

std::uint64_t count_places(const WorkerCounts& worker_counts) {
  rlimit files{};
  check_system(getrlimit(RLIMIT_NOFILE, &files), "getrlimit");
  return std::min<std::uint64_t>(kMaxPlaces,
                                 files.rlim_cur / (kFilesPerPlace + worker_counts.size()));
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

void check_fit(std::uint64_t cache_blocks, std::uint64_t in_token) {
  if (cache_blocks != in_token) fail(FF_INVALID, "the token does not fit the job");
}

bool is_vacant(const Allowance::Part& kept_place) { return kept_place.use_count() == 1; }

void nap() { std::this_thread::sleep_for(std::chrono::milliseconds(1)); }

}  // namespace

JobTable::JobTable(AgentRuntime& runtime, const NodeConfig& limits, const Roll& roll,
                   Bookings bookings)
    : runtime_(runtime),
      roll_(roll),
      is_in_grace_(bookings.may_lack_some()),
      places_(count_places(runtime.worker_counts()), limits.tenant_share),
      cache_blocks_(limits.cache_limit_blocks, limits.tenant_share),
      buffer_blocks_(std::max(limits.cache_limit_blocks / 4, kLeastBufferBlocks),
                     limits.tenant_share),
      bookings_(std::move(bookings)) {
  for (const auto& [number, booking] : bookings_.all()) {
    Kept& kept = kept_[{booking.tenant, booking.job}];
    kept.cache_blocks = booking.cache_blocks;
    kept.bookings.push_back(number);
  }
  drop_ended();
  // They all fitted before, unless the limits have been lowered.
  for (auto& [key, kept] : kept_) {
    kept.cache = cache_blocks_.take_part(key.first, kept.cache_blocks, true);
    while (kept.places.size() < kept.bookings.size()) {
      Allowance::Part place = places_.take_part(key.first, 1, true);
      if (!place) break;
      kept.places.push_back(std::move(place));
    }
  }
}

void JobTable::forget_ended() {
  const std::lock_guard lock(mutex_);
  drop_ended();
}

void JobTable::drop_ended() {
  for (auto& [key, kept] : kept_) {
    std::erase_if(kept.bookings, [&, tenant = key.first](std::uint32_t number) {
      if (roll_.is_absent(tenant, number)) return false;
      bookings_.remove(number);
      return true;
    });
    // The places that nobody has come back to are the last to go.
    std::ranges::partition(kept.places, is_vacant);
    kept.places.resize(std::min(kept.places.size(), kept.bookings.size()));
  }
  std::erase_if(kept_, [](const auto& each) { return each.second.bookings.empty(); });
}

std::vector<std::uint64_t> JobTable::leavers() const {
  std::vector<std::uint64_t> found;
  for (const auto& [serial, socket] : sockets_) {
    if (socket->has_hung_up()) found.push_back(serial);
  }
  return found;
}

// A token proves nothing, so it counts only while the roll can't say.
bool JobTable::may_be_returning(const JobRef& name) const {
  return is_in_grace_ && name.incarnation != 0 && name.incarnation < runtime_.incarnation();
}

Allowance::Part JobTable::take_place(const TenantInfo& tenant, const JobRef& name) {
  if (const auto kept = kept_.find({tenant.id, name}); kept != kept_.end()) {
    const auto vacant = std::ranges::find_if(kept->second.places, is_vacant);
    if (vacant != kept->second.places.end()) return *vacant;
  }
  if (places_.room(tenant.id, false) == 0) drop_ended();
  if (auto place = places_.take_part(tenant.id, 1, may_be_returning(name))) return place;
  fail(FF_LIMIT,
       "tenant '{}' has {} jobs and workers attached on node {}, which is all of its share of {}",
       tenant.name, places_.held(tenant.id), name.node, places());
}

Allowance::Part JobTable::take_cache(const TenantInfo& tenant, const JobRef& name,
                                     std::uint64_t blocks) {
  const auto kept = kept_.find({tenant.id, name});
  if (kept != kept_.end() && kept->second.cache) {
    check_fit(kept->second.cache_blocks, blocks);
    return kept->second.cache;
  }
  if (cache_blocks_.room(tenant.id, false) < blocks) drop_ended();
  const bool is_returning = may_be_returning(name);
  if (auto cache = cache_blocks_.take_part(tenant.id, blocks, is_returning)) return cache;
  fail(FF_FULL,
       "tenant '{}' has room for {} more cached blocks on node {}, not {}: see the node's "
       "cache_limit and tenant_share",
       tenant.name, cache_blocks_.room(tenant.id, is_returning), name.node, blocks);
}

JobTable::Member::Member(JobTable& table, const TenantInfo& tenant, const AttachCall& call,
                         const LocalSocket& socket)
    : table_(table), tenant_(tenant.id) {
  check_limits(call);
  const JobRef name{table.runtime_.node(), call.job.incarnation, call.job.number, call.job.key};
  if (name.incarnation > table.runtime_.incarnation()) {
    fail(FF_INVALID, "the node has had no such job");
  }

  // Half, so that the program hears why it is refused.
  const Nanos deadline = clock_now() + call.timeout_ms * kMillisecond / 2;
  std::optional<std::vector<std::uint64_t>> leavers;
  const auto is_there = [&](std::uint64_t serial) { return table.sockets_.contains(serial); };
  std::unique_lock lock(table.mutex_);
  while (true) {
    try {
      enter(tenant, name, call);
      break;
    } catch (const Error& error) {
      if (error.status() != FF_FULL && error.status() != FF_LIMIT) throw;
      if (!leavers) leavers = table.leavers();
      if (std::ranges::none_of(*leavers, is_there) || clock_now() >= deadline) throw;
    }
    lock.unlock();
    nap();
    lock.lock();
  }
  serial_ = ++table.last_serial_;
  table.sockets_[serial_] = &socket;
  entry_->job->add_member(id_, socket);
}

void JobTable::Member::enter(const TenantInfo& tenant, const JobRef& name, const AttachCall& call) {
  if (table_.is_winding_down_) fail(FF_UNAVAILABLE, "the agent is stopping");
  Allowance::Part place = table_.take_place(tenant, name);
  const auto found = table_.entries_.find({tenant_, name});
  entry_ = found != table_.entries_.end() ? &found->second : &table_.start_job(tenant, name, call);
  check_fit(entry_->job->layout.capacity(), call.cache_blocks);
  booking_ = table_.bookings_.add({tenant_, entry_->name, call.cache_blocks});
  place_ = std::move(place);
  ++entry_->members;
  id_ = ++entry_->last_member;
}

JobTable::Entry& JobTable::start_job(const TenantInfo& tenant, JobRef name,
                                     const AttachCall& call) {
  Allowance::Part cache = take_cache(tenant, name, call.cache_blocks);
  const std::uint64_t key = random_id();
  std::shared_ptr<AttachedJob> job = runtime_.attach(
      tenant, call, std::make_unique<MemoryCharge>(buffer_blocks_, cache_blocks_, tenant.id));
  if (name.incarnation == 0) {
    name = runtime_.name_of(*job);
    name.key = key;
  }
  return entries_[{tenant.id, name}] = {name, std::move(cache), std::move(job)};
}

// The channels are freed in the same hold of the lock as the member is, so nobody joins between.
JobTable::Member::~Member() {
  entry_->job->remove_member(id_);
  std::unique_lock lock(table_.mutex_);
  if (has_abandoned_channels_) vacate_channels(lock);
  if (!table_.is_winding_down_) table_.bookings_.remove(booking_);
  if (--entry_->members == 0) {
    auto last = table_.entries_.extract({tenant_, entry_->name});
    lock.unlock();
    table_.runtime_.detach(std::move(last.mapped().job));
    lock.lock();
  }
  place_.reset();
  table_.sockets_.erase(serial_);
}

void JobTable::Member::abandon_channels() {
  has_abandoned_channels_ = true;
  entry_->job->rings.abandon(id_);
  entry_->job->intake.forget(id_);
  AgentThreads::abandon_request_buffers(*entry_->job, id_);
}

// The process may have been killed anywhere: between a request and its announcement, or between
// taking it upon itself to ring a doorbell and ringing it, which the others count on.
//
// What it had under way ends within a timeout, and the others may hold up the rest for one more.
// Naps are counted, so that a pause of the agent takes none of that time.
void JobTable::Member::vacate_channels(std::unique_lock<std::mutex>& lock) const {
  AttachedJob& job = *entry_->job;
  for (Nanos left = 2 * job.timeout_ns() + kSecond;
       left > 0 && entry_->members > 1 && !table_.is_winding_down_; left -= kMillisecond) {
    lock.unlock();
    const bool is_done = job.rings.vacate(id_);
    job.threads->rouse(entry_->job);
    if (!is_done) nap();
    lock.lock();
    if (is_done) return;
  }
}

bool JobTable::quiet(const std::shared_ptr<AttachedJob>& job, bool lets_calls_end) {
  job->threads->stop_starting(job);
  const auto is_within_call = [&](Agent& agent, Nanos /*now*/) {
    return agent.has_open_call(*job->state);
  };
  if (!lets_calls_end || !job->threads->locked(is_within_call)) return job->is_idle();
  job->resume_starting();
  job->threads->rouse(job);
  return false;
}

// A write may have to wait for a server. The jobs that have no such write work on meanwhile.
bool JobTable::wind_down() {
  const Nanos deadline = clock_now() + kWindDownLimit;
  std::unique_lock lock(mutex_);
  is_winding_down_ = true;
  std::set<Key> held_up;
  const Nanos calls_deadline = clock_now() + kOpenCallLimit;
  const auto is_writing = [&](const auto& each) {
    return !quiet(each.second.job, clock_now() < calls_deadline);
  };
  const auto is_held_up = [&](const auto& each) {
    return held_up.contains(each.first) && is_writing(each);
  };
  const auto wait_while = [&](const auto& holds, Nanos until) {
    while (std::ranges::any_of(entries_, holds) && clock_now() < until) {
      lock.unlock();
      nap();
      lock.lock();
    }
  };
  while (true) {
    for (auto& [key, entry] : entries_) entry.job->threads->stop_starting(entry.job);
    wait_while(is_writing, clock_now() + kQuietingLimit);
    const bool is_quiet = std::ranges::none_of(entries_, is_writing);
    runtime_.threads().locked([](Agent& agent, Nanos now) { agent.report_ended_calls(now); });
    if (is_quiet || clock_now() >= deadline) {
      runtime_.threads().locked([](Agent& agent, Nanos /*now*/) { agent.leave_calls_open(); });
      return is_quiet;
    }
    for (const auto& each : entries_) {
      if (is_writing(each)) held_up.insert(each.first);
      if (!held_up.contains(each.first)) each.second.job->resume_starting();
    }
    wait_while(is_held_up, deadline);
  }
}

}  // namespace ff
