// The part of Prefetches that holds them until admission lets them go.
#include "agent/prefetches.h"

namespace ff {
namespace {

constexpr std::size_t kMaxQueuedGuesses = 1280;  // More than a scan runs ahead.
constexpr std::uint8_t kMaxRequeues = 8;
// Bounds one hold of the lock.
constexpr int kSkipBatch = 8;

}  // namespace

void Prefetches::queue(Job& job, std::span<const BlockKey> keys, PrefetchKind kind, Nanos now) {
  std::deque<QueuedBlock>& queue = kind == PrefetchKind::kHint ? job.hints : job.guesses;
  const std::size_t most = job.cache.layout().max_prefetches();
  for (const BlockKey key : keys) job.cache.reader().expect(key);
  if (kind == PrefetchKind::kHint) {
    job.hint_window.note_more(is_hint_window_full(job) && job.prefetches_in_flight == 0, now);
    drop_overtaken(job, queue);
    if (queue.empty()) job.hint_window.note_heeded(now);
  }
  for (const BlockKey key : keys) {
    if (is_present(job, key, now) || !job.may_cache(key)) continue;
    if (job.prefetches >= most) skip_abandoned_hints(job, now);
    // A guess that has waited this long and not been read is the likeliest to be wrong.
    if (job.guesses.size() >= std::min(most / 2, kMaxQueuedGuesses)) {
      const EntryId oldest = pop(job, job.guesses);
      if (oldest != kNoEntry) skip(job, oldest, node_.counters.skips[job.tenant].stale, now);
    }
    if (queue.size() >= most) drop_overtaken(job, queue);
    if (job.prefetches >= most || queue.size() >= most) {
      ++job.stats.dropped_prefetches;
      ++node_.counters.skips[job.tenant].queue_full;
      continue;
    }
    const Slot slot{.turn = ++job.turns,
                    .queued_hint = kind == PrefetchKind::kHint ? job.hint_window.note_queued() : 0,
                    .since = now};
    queue.push_back({job.reserve(key, slot), slot.turn});
    ++job.prefetches;
  }
  if (!queue.empty()) node_.admission->offer(job.id, now);
}

// A block whose hint was abandoned is wanted again, so it makes way for a new fetch.
bool Prefetches::is_present(Job& job, BlockKey key, Nanos now) {
  const EntryId entry = job.cache.reader().find(key);
  if (entry == kNoEntry) return false;
  if (job.cache.is_filled(entry)) {
    if (node_.servers.leases().is_current(job.cache.lessors(entry))) return true;
    caches_.drop(job, entry, now);
    return false;
  }
  const Slot& slot = job.slots[entry];
  if (slot.flight != kNoFlight || !job.hint_window.is_abandoned(slot.queued_hint)) return true;
  discard(job, entry, now);
  return false;
}

// Hints run only so far ahead of the reader that they can't push each other out. Those on their
// way take no frame yet, and a job needs many of them at its servers to get its share.
bool Prefetches::is_hint_window_full(const Job& job) const {
  const std::size_t room = std::min(job.cache.probation_blocks() + job.prefetches_in_flight,
                                    job.cache.most_wanted_blocks());
  return node_.options.link.protect && job.hint_window.is_full(std::max<std::size_t>(room, 1));
}

void Prefetches::overtake(Job& job, EntryId entry, Nanos now) {
  const Slot& slot = job.slots[entry];
  if (slot.queued_hint != 0 && slot.requeues == 0 && is_hint_window_full(job)) {
    job.hint_window.note_overtaken(slot.queued_hint, now);
    node_.admission->offer(job.id, now);
  }
  discard(job, entry, now);
}

bool Prefetches::skip_abandoned_hints(Job& job, Nanos now) {
  for (int left = kSkipBatch;; --left) {
    drop_overtaken(job, job.hints);
    if (job.hints.empty() ||
        !job.hint_window.is_abandoned(job.slots[job.hints.front().entry].queued_hint)) {
      return false;
    }
    if (left == 0) return true;
    skip(job, pop(job, job.hints), node_.counters.skips[job.tenant].stale, now);
  }
}

bool Prefetches::is_queued(const Job& job, QueuedBlock block) {
  return job.slots[block.entry].turn == block.turn;
}

// Removes the blocks at the front that a read or a closed region has taken over.
void Prefetches::drop_overtaken(const Job& job, std::deque<QueuedBlock>& queue) {
  while (!queue.empty() && !is_queued(job, queue.front())) queue.pop_front();
}

EntryId Prefetches::pop(const Job& job, std::deque<QueuedBlock>& queue) {
  drop_overtaken(job, queue);
  if (queue.empty()) return kNoEntry;
  const EntryId entry = queue.front().entry;
  queue.pop_front();
  return entry;
}

void Prefetches::discard(Job& job, EntryId entry, Nanos now) {
  Slot& slot = job.slots[entry];
  slot.turn = 0;
  --job.prefetches;
  caches_.pass_hint(job, slot, now);
  job.cache.erase(entry);
}

void Prefetches::skip(Job& job, EntryId entry, std::uint64_t& reason, Nanos now) {
  ++job.stats.dropped_prefetches;
  ++reason;
  discard(job, entry, now);
}

// Nothing tells a program that its hint was lost with a server, so the other copy is asked.
bool Prefetches::requeue_hint(Job& job, EntryId entry, Nanos now) const {
  Slot& slot = job.slots[entry];
  if (slot.hint == 0 || slot.wanted || slot.requeues == kMaxRequeues) return false;
  ++slot.requeues;
  job.hints.push_front({entry, slot.turn = ++job.turns});
  node_.admission->offer(job.id, now);
  return true;
}

// One that is asked for again has its place in the window already.
bool Prefetches::may_ask_for_hint(Job& job) {
  drop_overtaken(job, job.hints);
  if (job.hints.empty()) return false;
  return !is_hint_window_full(job) || job.slots[job.hints.front().entry].requeues != 0;
}

std::uint32_t Prefetches::ask_ahead(Job& job, std::uint32_t most_bytes, Nanos now) {
  std::uint32_t bytes = 0;
  LastRoute last;
  while (bytes < most_bytes && ask_next(job, last, now)) bytes += kWireBlockBytes;
  return bytes;
}

bool Prefetches::ask_next(Job& job, LastRoute& last, Nanos now) {
  while (true) {
    const bool is_hint = may_ask_for_hint(job);
    const EntryId entry = pop(job, is_hint ? job.hints : job.guesses);
    if (entry == kNoEntry) return false;

    Slot& slot = job.slots[entry];
    if (job.intake.is_marked(job.cache.key(entry))) {
      discard(job, entry, now);
    } else if (!is_hint && now - slot.since > kUseWindow) {
      skip(job, entry, node_.counters.skips[job.tenant].stale, now);
    } else if (!board(job, entry, last, now)) {
      skip(job, entry, node_.counters.skips[job.tenant].unavailable, now);
    } else {
      slot.turn = 0;
      slot.unobserved = true;
      if (is_hint && slot.hint == 0) slot.hint = job.hint_window.note_asked();
      return true;
    }
  }
}

}  // namespace ff
