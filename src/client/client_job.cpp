#include "client/client_job.h"

#include <list>

#include "base/clock.h"
#include "base/zeroed_array.h"
#include "client/cached_opens.h"
#include "client/forks.h"
#include "client/thread_state.h"

namespace ff {
namespace {

thread_local std::optional<std::uint32_t> chosen_stream;

// The agent's part of ff_job_stats, but for the predictor's size.
constexpr std::array kAgentCounts{
    &ff_job_stats::fetched_blocks,     &ff_job_stats::prefetched_blocks,
    &ff_job_stats::used_prefetches,    &ff_job_stats::late_prefetches,
    &ff_job_stats::dropped_prefetches, &ff_job_stats::predictor_ns};

void add_counts(Cursor::Counts& sum, const Cursor::Counts& more) {
  sum.reads += more.reads;
  sum.writes += more.writes;
  sum.misses += more.misses;
  sum.dropped_hint_bytes += more.dropped_hint_bytes;
}

}  // namespace

struct ClientJob::Local {
  explicit Local(std::unique_ptr<AgentLink> agent_link, const IndexHints& declared = {})
      : link(std::move(agent_link)), indexes(declared) {}

  Cursor& add_cursor(std::uint32_t thread) {
    auto agent = link->attachment();
    const std::scoped_lock lock(mutex);
    start_trace();
    const ForkGuard guard;
    settle_orphans();
    return *(by_thread[thread] =
                 &cursors.emplace_back(*link, prefetcher, indexes, std::move(agent), trace.get()));
  }
  // These two need a ForkGuard.
  void end_thread(std::uint32_t thread) {
    if (by_thread[thread] == nullptr) return;
    Cursor* cursor = std::exchange(by_thread[thread], nullptr);
    add_counts(ended, cursor->counts());
    const auto is_it = [&](const Cursor& each) { return &each == cursor; };
    orphans.splice(orphans.end(), cursors, std::ranges::find_if(cursors, is_it));
    settle_orphans();
  }
  void settle_orphans() {
    orphans.remove_if([](Cursor& cursor) { return cursor.wind_up(); });
  }
  void start_trace() {
    if (!std::exchange(has_looked_for_trace, true)) trace = TraceRecorder::from_environment();
  }

  const std::unique_ptr<AgentLink> link;
  RowPrefetcher prefetcher{*link};
  CachedOpens cached_opens{*link};
  IndexHints indexes;
  ColumnReadahead columns{link->identity().attach.cache_blocks};
  ZeroedArray<Cursor*> by_thread{kMaxThreads};

  std::mutex mutex;
  bool has_looked_for_trace = false;
  std::unique_ptr<TraceRecorder> trace;
  // Each start of the agent counts from zero. What was last seen of the earlier ones is added.
  std::uint32_t counting_start = 0;
  ff_job_stats earlier{};
  ff_job_stats last{};
  std::weak_ptr<Attachment> waits_counted_at;
  std::uint64_t earlier_wait_ns = 0;
  std::uint64_t last_wait_ns = 0;

  // A ForkGuard guards these.
  std::list<Cursor> cursors;
  std::list<Cursor> orphans;  // Of threads that ended with writes pending.
  Cursor::Counts ended;       // What the threads that have ended had counted.

  const ThreadEndWatch watch{[this](std::uint32_t thread) { end_thread(thread); }};
};

void set_thread_stream(std::uint32_t stream) { chosen_stream = stream; }

ClientJob::ClientJob(JobIdentity identity)
    : forks_(fork_count()),
      local_(std::make_unique<Local>(std::make_unique<AgentLink>(std::move(identity)))),
      token_(local_->link->identity().token()) {
  local_->start_trace();
}

// A child leaves its copy of the parent's state alone. See forks.h.
ClientJob::~ClientJob() {
  if (forks_ != fork_count()) std::ignore = local_.release();
}

void ClientJob::inherit() {
  if (forks_ == fork_count()) return;
  local_->cached_opens.disown();
  auto own = std::make_unique<Local>(AgentLink::inherit(*local_->link), local_->indexes);
  const ForkGuard guard;
  std::ignore = std::exchange(local_, std::move(own)).release();
  forks_ = fork_count();
}

ClientJob::Local& ClientJob::local() {
  if (forks_ != fork_count()) {
    fail(FF_INVALID, "this job was attached before a fork: call ff_inherit, or attach again");
  }
  return *local_;
}

Nanos ClientJob::call_deadline() const { return local_->link->call_deadline(); }

AgentLink& ClientJob::link() { return *local().link; }

IndexHints& ClientJob::indexes() { return local().indexes; }

ColumnReadahead& ClientJob::columns() { return local().columns; }

std::shared_ptr<RegionHandle> ClientJob::open_cached(const std::string& name) {
  return local().cached_opens.open(name);
}

Cursor& ClientJob::cursor() {
  Local& own = local();
  const std::uint32_t thread = ThreadState::current().number();
  Cursor* found = own.by_thread[thread];
  // A worker's first call waits for the agent to take it in.
  const Nanos deadline =
      found != nullptr ? kNever : clock_now() + own.link->identity().timeout_ns();
  Cursor& cursor = found != nullptr ? *found : own.add_cursor(thread);
  cursor.prepare(chosen_stream, deadline);
  return cursor;
}

void ClientJob::settle_ended_threads() {
  Local& own = local();
  const ForkGuard guard;
  own.settle_orphans();
}

void ClientJob::close(RegionHandle& handle, Nanos deadline) {
  if (--handle.users != 0) return;
  handle.is_closed = true;
  if (forks_ == fork_count()) local_->link->close(handle, deadline);
}

void ClientJob::end_many_closes(Nanos deadline) {
  if (AgentLink::end_many_closes() && forks_ == fork_count()) local_->link->await_room(deadline);
}

std::uint64_t ClientJob::demand_reads() {
  Local& own = local();
  const std::scoped_lock lock(own.mutex);
  const ForkGuard guard;
  std::uint64_t misses = own.ended.misses + own.prefetcher.tally().misses;
  for (const Cursor& cursor : own.cursors) misses += cursor.counts().misses;
  return misses;
}

std::uint64_t ClientJob::wait_ns() {
  Local& own = local();
  const auto agent = own.link->attachment();
  const std::scoped_lock lock(own.mutex);
  if (own.waits_counted_at.lock() != agent) own.earlier_wait_ns = own.last_wait_ns;
  own.waits_counted_at = agent;
  return own.last_wait_ns = own.earlier_wait_ns + agent->request_buffers().counters().wait_ns();
}

JobReply ClientJob::ask_after_events(JobVerb verb) {
  Local& own = local();
  const Nanos deadline = clock_now() + own.link->identity().timeout_ns();
  const Nanos whole_deadline = call_deadline();
  own.link->attachment()->await_events(deadline);
  return own.link->call({.verb = verb}, whole_deadline);
}

ff_job_stats ClientJob::stats() {
  Local& own = local();
  const JobReply reply = ask_after_events(JobVerb::kStats);
  ff_job_stats stats{.fetched_blocks = reply.stats.fetched_blocks,
                     .prefetched_blocks = reply.stats.prefetched_blocks,
                     .used_prefetches = reply.stats.used_prefetches,
                     .late_prefetches = reply.stats.late_prefetches,
                     .dropped_prefetches = reply.stats.dropped_prefetches,
                     .predictor_ns = reply.predictor_ns,
                     .predictor_bytes = reply.predictor_bytes};

  const std::scoped_lock lock(own.mutex);
  if (std::exchange(own.counting_start, reply.start) != reply.start) own.earlier = own.last;
  for (const auto count : kAgentCounts) stats.*count += own.earlier.*count;
  own.last = stats;

  const ForkGuard guard;
  Cursor::Counts sum;
  add_counts(sum, own.ended);
  for (const Cursor& cursor : own.cursors) add_counts(sum, cursor.counts());
  stats.reads = sum.reads;
  stats.writes = sum.writes;
  stats.demand_reads = sum.misses + own.prefetcher.tally().misses;
  stats.dropped_prefetches += sum.dropped_hint_bytes / kBlockBytes;
  return stats;
}

}  // namespace ff
