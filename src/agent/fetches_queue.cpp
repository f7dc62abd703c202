// The part of Fetches that holds prefetches until admission lets them go.
#include "agent/fetches.h"

namespace ff {
namespace {

constexpr std::size_t kMaxQueuedGuesses = 512;
constexpr std::uint8_t kMaxRequeues = 8;
// Bounds one hold of the lock.
constexpr int kSkipBatch = 8;

}  // namespace

void Fetches::queue(Job& job, std::span<const BlockKey> keys, PrefetchKind kind, Nanos now) {
  std::deque<QueuedFetch>& queue = kind == PrefetchKind::kHint ? job.hints : job.guesses;
  for (const BlockKey key : keys) job.cache.reader().expect(key);
  if (kind == PrefetchKind::kHint) {
    job.hint_window.note_more(is_hint_window_full(job) && job.prefetches_in_flight == 0, now);
    drop_overtaken(queue);
    if (queue.empty()) job.hint_window.note_heeded(now);
  }
  for (const BlockKey key : keys) {
    if (is_present(job, key, now) || !job.may_cache(key)) continue;
    if (!has_room(job, 0)) skip_abandoned_hints(job, now);
    // A guess that has waited this long and not been read is the likeliest to be wrong.
    if (job.guesses.size() >= kMaxQueuedGuesses) {
      if (const auto oldest = pop(job.guesses))
        skip(*oldest, node_.counters.skips[job.tenant].stale, now);
    }
    if (queue.size() >= job.cache.layout().max_prefetches()) drop_overtaken(queue);
    if (!has_room(job, 0) || queue.size() >= job.cache.layout().max_prefetches()) {
      ++job.stats.dropped_prefetches;
      ++node_.counters.skips[job.tenant].queue_full;
      continue;
    }
    const FetchIndex index = create(job, key, now);
    if (kind == PrefetchKind::kHint) table_[index].hint = job.hint_window.note_queued();
    queue.push_back({index, table_[index].generation});
  }
  if (!queue.empty()) node_.admission->offer(job.id, now);
}

// A block whose hint was abandoned is wanted again, so it makes way for a new fetch.
bool Fetches::is_present(Job& job, BlockKey key, Nanos now) {
  const EntryId entry = job.cache.reader().find(key);
  if (entry == kNoEntry) return false;
  if (job.cache.is_filled(entry)) {
    if (node_.servers.leases().is_current(job.cache.lessors(entry))) return true;
    caches_.drop(job, entry, now);
    return false;
  }
  const FetchIndex index = job.slots[entry].fetch;
  const Fetch& fetch = table_[index];
  if (fetch.state != Fetch::State::kQueued || !job.hint_window.is_abandoned(fetch.hint))
    return true;
  discard(index, now);
  return false;
}

// Hints run only so far ahead of the reader that they can't push each other out. Those on their
// way take no frame yet, and a job needs many of them at its servers to get its share.
bool Fetches::is_hint_window_full(const Job& job) const {
  const std::size_t room = std::min(job.cache.probation_blocks() + job.prefetches_in_flight,
                                    job.cache.most_wanted_blocks());
  return node_.options.link.protect && job.hint_window.is_full(std::max<std::size_t>(room, 1));
}

void Fetches::note_overtaken(const Fetch& hint, Nanos now) {
  if (hint.requeues != 0) return caches_.pass_hint(*hint.job, hint.job->slots[hint.entry], now);
  if (!is_hint_window_full(*hint.job)) return;
  hint.job->hint_window.note_overtaken(hint.hint, now);
  node_.admission->offer(hint.job->id, now);
}

bool Fetches::skip_abandoned_hints(Job& job, Nanos now) {
  for (int left = kSkipBatch;; --left) {
    drop_overtaken(job.hints);
    if (job.hints.empty() || !job.hint_window.is_abandoned(table_[job.hints.front().fetch].hint)) {
      return false;
    }
    if (left == 0) return true;
    skip(*pop(job.hints), node_.counters.skips[job.tenant].stale, now);
  }
}

// Removes the fetches at the front that a read or a closed region has taken over.
void Fetches::drop_overtaken(std::deque<QueuedFetch>& queue) {
  for (; !queue.empty(); queue.pop_front()) {
    const Fetch& fetch = table_[queue.front().fetch];
    if (fetch.generation == queue.front().generation && fetch.state == Fetch::State::kQueued) break;
  }
}

std::optional<FetchIndex> Fetches::pop(std::deque<QueuedFetch>& queue) {
  drop_overtaken(queue);
  if (queue.empty()) return std::nullopt;
  const FetchIndex index = queue.front().fetch;
  queue.pop_front();
  return index;
}

void Fetches::skip(FetchIndex index, std::uint64_t& reason, Nanos now) {
  ++table_[index].job->stats.dropped_prefetches;
  ++reason;
  discard(index, now);
}

// Nothing tells a program that its hint was lost with a server, so the other copy is asked.
bool Fetches::requeue_hint(FetchIndex index, Nanos now) {
  Fetch& fetch = table_[index];
  Job& job = *fetch.job;
  const Slot& slot = job.slots[fetch.entry];
  if (slot.hint == 0 || !fetch.readers.empty() || fetch.requeues == kMaxRequeues) return false;
  ++fetch.requeues;
  land(fetch, now);
  fetch.state = Fetch::State::kQueued;
  job.hints.push_front({index, fetch.generation});
  node_.admission->offer(job.id, now);
  return true;
}

// One that is asked for again has its place in the window already.
bool Fetches::may_ask_for_hint(Job& job) {
  if (!is_hint_window_full(job)) return true;
  drop_overtaken(job.hints);
  return !job.hints.empty() && table_[job.hints.front().fetch].requeues != 0;
}

std::uint32_t Fetches::ask_ahead(Job& job, std::uint32_t most_bytes, Nanos now) {
  std::uint32_t bytes = 0;
  while (bytes < most_bytes && ask_next(job, now)) bytes += kWireBlockBytes;
  return bytes;
}

bool Fetches::ask_next(Job& job, Nanos now) {
  while (true) {
    auto index = may_ask_for_hint(job) ? pop(job.hints) : std::nullopt;
    const bool is_hint = index.has_value();
    if (!is_hint) index = pop(job.guesses);
    if (!index) return false;

    const Fetch& fetch = table_[*index];
    if (!is_hint && now - fetch.since > kUseWindow) {
      skip(*index, node_.counters.skips[job.tenant].stale, now);
    } else if (!ask(*index, ReadKind::kPrefetch, now)) {
      skip(*index, node_.counters.skips[job.tenant].unavailable, now);
    } else {
      Slot& slot = job.slots[fetch.entry];
      slot.server = fetch.server;
      slot.unobserved = true;
      if (now >= job.queueing_until) job.cache.mark_due(fetch.entry);
      if (is_hint && slot.hint == 0) slot.hint = job.hint_window.note_asked();
      return true;
    }
  }
}

}  // namespace ff
