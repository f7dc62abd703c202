#include "agent/caches.h"

namespace ff {
namespace {

// Waste is settled in small batches, to keep each hold of the lock short.
constexpr Nanos kExpiryStep = 2 * kMillisecond;
constexpr int kExpiryBatch = 32;
// More than a tenant at the floor of accuracy leaves behind for each block that it reads.
constexpr int kCountedAtOnce = 32;

void unlist(Job& job, Slot& slot) {
  slot.unsettled = slot.uncounted = false;
  if (job.oldest_uncounted != kNoEntry && &job.slots[job.oldest_uncounted] == &slot)
    job.oldest_uncounted = slot.newer;
  (slot.older == kNoEntry ? job.oldest_unsettled : job.slots[slot.older].newer) = slot.newer;
  (slot.newer == kNoEntry ? job.newest_unsettled : job.slots[slot.newer].older) = slot.older;
}

Usage outcome(const Job& job, bool used) {
  return {job.tenant, 0, used ? kWireBlockBytes : 0, used ? 0 : kWireBlockBytes};
}

}  // namespace

void Caches::make_room(Job& job, Origin incoming, Nanos now) {
  // Servers answer out of order, so the hint that came first may be the last that is needed.
  std::function<bool(EntryId)> is_ahead;
  if (job.hint_window.has_any_ahead()) {
    is_ahead = [&](EntryId other) { return job.hint_window.is_ahead(job.slots[other].hint); };
  }
  for (const EntryId victim : job.cache.make_room(incoming, is_ahead)) {
    settle_waiting(job, job.slots[victim], false, now);
    job.pages.note_block_evicted(job.cache.key(victim));
  }
}

void Caches::fill(Job& job, EntryId entry, Content content, Lessors lessors, Origin origin,
                  Nanos now) {
  job.pages.before_block(job.cache.key(entry));
  Slot& slot = job.slots[entry];
  make_room(job, origin, now);
  job.cache.fill(entry, content, lessors, origin);
  if (origin != Origin::kPrefetch) return;

  slot.unused = slot.unsettled = slot.uncounted = true;
  slot.since = now;
  if (job.oldest_uncounted == kNoEntry) job.oldest_uncounted = entry;
  slot.newer = kNoEntry;
  slot.older = std::exchange(job.newest_unsettled, entry);
  (slot.older == kNoEntry ? job.oldest_unsettled : job.slots[slot.older].newer) = entry;
  if (!std::exchange(job.is_expiring, true)) expiring_.push_back(&job);
  next_expiry_ = std::min(next_expiry_, now + kUseWindow);
}

void Caches::drop(Job& job, EntryId entry, Nanos now) {
  job.cache.erase(entry);
  settle_waiting(job, job.slots[entry], false, now);
}

bool Caches::drop_some_unsettled(Job& job, Nanos now) {
  for (int left = kExpiryBatch; left > 0 && job.oldest_unsettled != kNoEntry; --left) {
    drop(job, job.oldest_unsettled, now);
  }
  return job.oldest_unsettled != kNoEntry;
}

void Caches::drop_unsettled(Job& job, Nanos now) {
  while (drop_some_unsettled(job, now)) {
  }
  std::erase(expiring_, &job);
}

Outcome Caches::note_access(Job& job, const Access& access, Nanos now) {
  const bool hit = access.outcome == Outcome::kHit;
  const EntryId entry = job.cache.reader().find(access.key);
  if (entry == kNoEntry || access.write) return access.outcome;

  Slot& slot = job.slots[entry];
  slot.wanted = true;
  if (slot.hint != 0 && slot.unobserved) job.hint_window.note_heeded(now);
  // A miss was counted as a use when its block was admitted, unless a prefetch just beat it.
  if (job.cache.is_filled(entry) && (hit || slot.unused)) job.cache.touch(entry);
  if (std::exchange(slot.unused, false)) {
    job.count_used(access.key.region, /*is_late=*/!hit);
    settle_waiting(job, slot, true, now);
  }
  if (!std::exchange(slot.unobserved, false)) return access.outcome;
  return hit ? Outcome::kPrefetchHit : Outcome::kPrefetchLate;
}

// A block that the program has yet to come to is no waste. One that it has gone past probably is,
// and waiting to be sure would call every newcomer accurate.
void Caches::count_passed(Job& job, const Slot* last, Nanos now) {
  for (int left = kCountedAtOnce; left > 0 && job.oldest_uncounted != kNoEntry; --left) {
    if (last != nullptr && !last->uncounted) return;
    Slot& slot = job.slots[job.oldest_uncounted];
    slot.uncounted = false;
    job.oldest_uncounted = slot.newer;
    report(slot.server, {.tenant = job.tenant, .arrived_bytes = kWireBlockBytes}, now);
  }
}

void Caches::conclude(Job& job, Slot& slot, bool used, Nanos now) {
  if (used && slot.uncounted && slot.older != kNoEntry)
    count_passed(job, &job.slots[slot.older], now);
  Usage usage = outcome(job, used);
  if (slot.uncounted) usage.arrived_bytes = kWireBlockBytes;
  unlist(job, slot);
  report(slot.server, usage, now);
}

void Caches::settle_waiting(Job& job, Slot& slot, bool used, Nanos now) {
  if (slot.unsettled) conclude(job, slot, used, now);
  pass_hint(job, slot, now);
}

void Caches::pass(Job& job, EntryId entry, Nanos now) {
  Slot& slot = job.slots[entry];
  job.hint_window.note_heeded(now);
  count_passed(job, &slot, now);
  pass_hint(job, slot, now);
}

void Caches::settle(Job& job, ServerId source, bool used, Nanos now) {
  if (used) count_passed(job, nullptr, now);
  Usage usage = outcome(job, used);
  usage.arrived_bytes = kWireBlockBytes;
  report(source, usage, now);
}

void Caches::report(ServerId source, const Usage& usage, Nanos now) {
  if (source != untold_source_ || usage.tenant != untold_.tenant) tell_usage(now);
  untold_source_ = source;
  untold_.tenant = usage.tenant;
  untold_.add(usage);
}

void Caches::tell_usage(Nanos now) {
  const ServerId source = std::exchange(untold_source_, kNoServer);
  if (source == kNoServer) return;
  Usage usage = std::exchange(untold_, {});
  node_.admission->settle(usage, now);
  node_.counters.use[{usage.tenant, source}].add(usage);
  usage.allowed_bytes_per_second = node_.admission->allowed_bytes_per_second(source);
  node_.servers.note_usage(source, usage, now);
}

void Caches::pass_hint(Job& job, Slot& slot, Nanos now) const {
  if (job.hint_window.pass(slot.hint) && !job.hints.empty()) node_.admission->offer(job.id, now);
}

void Caches::advance(Nanos now) {
  expire(now);
  tell_usage(now);
}

void Caches::expire(Nanos now) {
  if (now < next_expiry_) return;
  next_expiry_ = kNever;
  int budget = kExpiryBatch;
  std::erase_if(expiring_, [](Job* job) {
    job->is_expiring = job->oldest_unsettled != kNoEntry;
    return !job->is_expiring;
  });
  for (Job* expiring : expiring_) {
    Job& job = *expiring;
    while (job.oldest_unsettled != kNoEntry) {
      Slot& slot = job.slots[job.oldest_unsettled];
      if (slot.since + kUseWindow > now) {
        next_expiry_ = std::min(next_expiry_, std::max(slot.since + kUseWindow, now + kExpiryStep));
        break;
      }
      if (budget-- == 0) {
        next_expiry_ = now;
        return;
      }
      conclude(job, slot, false, now);
      // A slow reader will get to it, unless later hints push it out. So will one that is waiting
      // for an earlier hint.
      if (!job.hint_window.is_heeded(now) && job.prefetches_in_flight == 0)
        pass_hint(job, slot, now);
    }
  }
}

}  // namespace ff
