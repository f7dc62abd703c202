// The part of Prefetches that ends them: their blocks arrive, are refused, or are fetched by the
// program itself.
#include "agent/prefetches.h"
#include "base/invariant.h"

namespace ff {
namespace {

constexpr std::size_t kBlocksAtOnce = kExtentBlocks;  // Bounds one hold of the lock.
constexpr Nanos kSmoothing = 16;
constexpr Nanos kMostWeight = 4;  // Of the blocks that arrive together, in the mean round trip.

// On a long path the mean would take many answers to climb, but one slow answer may be chance.
void note_round_trip(Job& job, Nanos sample_ns, std::uint32_t blocks) {
  const bool is_first = job.least_round_trip_ns == kNever;
  job.least_round_trip_ns = std::min(job.least_round_trip_ns, sample_ns);
  if (is_first) return;
  job.round_trip_ns +=
      (sample_ns - job.round_trip_ns) * std::min<Nanos>(blocks, kMostWeight) / kSmoothing;
  job.round_trip_ns = std::max(job.round_trip_ns, job.least_round_trip_ns);
}

void wake_readers(Job& job) {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (job.intake.bell().load(std::memory_order_relaxed) % 2 == 0) return;
  ++job.intake.bell();
  job.port.wake(job.intake.bell());
}

}  // namespace

Prefetches::Flight* Prefetches::find(std::uint64_t id) {
  Flight& flight = flights_[id % (1U << kIndexBits)];
  return flight.id == id ? &flight : nullptr;
}

void Prefetches::take_landings(Nanos now) {
  for (std::size_t blocks = 0; blocks < kBlocksAtOnce;) {
    std::optional<Landing> landing = landings_->pop();
    if (!landing) return;
    blocks += landing->gap.range.pieces;
    if (Flight* flight = find(landing->gap.id)) {
      landing->kind == Landing::Kind::kGap ? meet_gap(*flight, landing->gap, now)
                                           : land(*flight, *landing, now);
    }
    if (!landing->pages.empty()) landing->spares->give_back(landing->pages);
  }
}

void Prefetches::land(Flight& flight, Landing& landing, Nanos now) {
  Job& job = *flight.to.job;
  const AnswerRange range = landing.gap.range;
  const auto passengers = std::span(flight.passengers).subspan(range.first_piece, range.pieces);
  const bool is_intact = landing.kind == Landing::Kind::kBlocks;
  if (!is_intact) ++node_.counters.corrupt_blocks;
  job.stats.fetched_blocks += range.pieces;
  for (const Passenger& passenger : passengers) job.cache.expect(passenger.key);
  std::uint32_t ended = 0;
  for (Passenger& passenger : passengers) {
    if (passenger.has_ended) continue;
    ++ended;
    end(flight, passenger);
    const EntryId entry = passenger.entry;
    const bool is_awaited = entry == kNoEntry || job.slots[entry].wanted;
    is_awaited ? count_late(flight, passenger, now)
               : job.count_prefetched(passenger.key.region, flight.to.server);
    if (entry == kNoEntry) continue;
    // An invalidation may overtake the answer that it ends.
    const bool is_void = job.slots[entry].voided;
    if (is_void) ++node_.counters.voided_prefetches;
    if (!is_intact || is_void || !node_.servers.leases().covers(passenger.lessors, now) ||
        !node_.servers.leases().has_permit(now)) {
      if (!is_awaited) caches_.settle(job, flight.to.server, false, now);
      discard(job, entry, now);
      continue;
    }
    --job.prefetches;
    caches_.fill(job, entry, landing.content(&passenger - passengers.data()), passenger.lessors,
                 is_awaited ? Origin::kDemand : Origin::kPrefetch, now);
  }
  wake_readers(job);
  note_round_trip(job, now - flight.begun_at, ended);
  node_.servers[flight.to.server].prefetch_wait_ns = landing.waited_us * kMicrosecond;
  tell_admission(flight, ended, Ending::kArrived, now, landing);
  free_if_ended(flight);
}

void Prefetches::meet_gap(Flight& flight, const Gap& gap, Nanos now) {
  Job& job = *flight.to.job;
  std::uint32_t withdrawn = 0;
  std::uint32_t dropped = 0;
  LastRoute last;
  for (Passenger& passenger :
       std::span(flight.passengers).subspan(gap.range.first_piece, gap.range.pieces)) {
    if (passenger.has_ended) continue;
    end(flight, passenger);
    const EntryId entry = passenger.entry;
    if (passenger.is_withdrawn || entry == kNoEntry) {
      ++withdrawn;
      count_late(flight, passenger, now);
      if (entry != kNoEntry) discard(job, entry, now);
    } else if (!redirect(flight, entry, gap, last, now)) {
      ++dropped;
      if (gap.reason == Reason::kRetry && requeue_hint(job, entry, now)) continue;
      skip(job, entry, node_.counters.skips[job.tenant].dropped_by_server, now);
    }
  }
  wake_readers(job);
  tell_admission(flight, withdrawn, Ending::kWithdrawn, now);
  tell_admission(flight, dropped, Ending::kDropped, now);
  free_if_ended(flight);
}

bool Prefetches::redirect(const Flight& flight, EntryId entry, const Gap& gap, LastRoute& last,
                          Nanos now) {
  Job& job = *flight.to.job;
  const BlockKey key = job.cache.key(entry);
  if (gap.reason == Reason::kCrowded) {
    node_.crowds.on_crowded(key, flight.to.place, {gap.place, gap.offers_spot}, Urgency::kPrefetch,
                            now);
  } else if (gap.reason == Reason::kRetry && flight.to.place != kRootPlace) {
    ++node_.counters.relays_given_up;
    node_.crowds.leave(key);
    ++job.slots[entry].relays_left;
  } else {
    return false;
  }
  return board(job, entry, last, now);
}

void Prefetches::count_late(const Flight& flight, const Passenger& passenger, Nanos now) {
  Job& job = *flight.to.job;
  const EntryId entry = passenger.entry;
  job.count_prefetched(passenger.key.region, flight.to.server);
  job.count_used(passenger.key.region, /*is_late=*/true);
  caches_.settle(job, flight.to.server, true, now);
  if (entry != kNoEntry) caches_.pass_hint(job, job.slots[entry], now);
}

void Prefetches::end(Flight& flight, Passenger& passenger) {
  FF_ASSERT(!passenger.has_ended && flight.unended != 0);
  passenger.has_ended = true;
  --flight.unended;
  --flight.to.job->prefetches_in_flight;
  if (passenger.entry != kNoEntry) flight.to.job->slots[passenger.entry].flight = kNoFlight;
}

void Prefetches::tell_admission(const Flight& flight, std::uint32_t blocks, Ending ending,
                                Nanos now, const Landing& landing) const {
  if (blocks == 0) return;
  // The times of a promoted block, or of one that a relay had to fetch, are not those of one path.
  const bool is_timed =
      ending == Ending::kArrived && flight.to.place == kRootPlace && !flight.was_expedited;
  node_.admission->answered({.job = flight.to.job->id,
                             .bytes = blocks * kWireBlockBytes,
                             .dropped = ending == Ending::kDropped,
                             .round_trip_ns = now - flight.leaves_at,
                             .waited_ns = landing.waited_us * kMicrosecond,
                             .server = is_timed ? flight.to.server : kNoServer,
                             .path_lag_ns = landing.path_lag_ns},
                            now);
}

void Prefetches::free_if_ended(Flight& flight) {
  if (flight.unended != 0) return;
  FF_ASSERT(flight.has_left);
  --node_.servers[flight.to.server].fetches;
  free_.push_back(std::exchange(flight.id, 0) % (1U << kIndexBits));
}

void Prefetches::take_offers(Job& job, Nanos now) {
  job.intake.take(kBlocksAtOnce, [&](const Intake::Offer& offer, Page& page) {
    take_offer(job, offer, page, now);
  });
}

void Prefetches::take_offer(Job& job, const Intake::Offer& offer, Page& page, Nanos now) {
  const OpenRegion* region = job.region_of(offer.key);
  if (region == nullptr || !region->is_in_use() || offer.lessors.any() == region->is_sealed() ||
      offer.lessors.shard >= node_.map().shards.size() ||
      !node_.servers.leases().is_current(offer.lessors)) {
    return;
  }
  if (!job.stamps.is_unchanged_since(offer.key, offer.asked)) return;

  EntryId entry = job.cache.reader().find(offer.key);
  if (entry != kNoEntry && job.cache.is_filled(entry)) {
    if (job.cache.lessors(entry).term == offer.lessors.term) return;
    caches_.drop(job, std::exchange(entry, kNoEntry), now);
  } else if (entry != kNoEntry && job.slots[entry].flight == kNoFlight) {
    overtake(job, std::exchange(entry, kNoEntry), now);
  } else if (entry != kNoEntry) {
    Slot& slot = job.slots[entry];
    withdraw(slot, now);
    flights_[std::exchange(slot.flight, kNoFlight)].passengers[slot.piece].entry = kNoEntry;
    --job.prefetches;
    caches_.pass_hint(job, slot, now);
  }
  if (entry == kNoEntry) entry = job.reserve(offer.key, {});
  caches_.fill(job, entry, {.spare = &page}, offer.lessors, Origin::kDemand, now);
}

void Prefetches::invalidate(BlockKey key, Nanos now) {
  const auto readers = node_.readers.find(key.region);
  if (readers == node_.readers.end()) return;
  for (Job* job : readers->second) {
    if (job->cache.reader().is_empty()) continue;
    const EntryId entry = job->cache.reader().find(key);
    if (entry == kNoEntry) continue;
    if (job->cache.is_filled(entry)) {
      caches_.drop(*job, entry, now);
    } else {
      job->slots[entry].voided = true;
    }
  }
}

void Prefetches::cancel(Job& job, RegionId region, Nanos now) {
  for (std::deque<QueuedBlock>* queue : {&job.hints, &job.guesses}) {
    for (const QueuedBlock block : *queue) {
      if (is_queued(job, block) && job.cache.key(block.entry).region == region) {
        discard(job, block.entry, now);
      }
    }
  }
  for (FlightIndex index = 0; index < flights_.size() && job.prefetches_in_flight != 0; ++index) {
    Flight& flight = flights_[index];
    if (flight.id == 0 || flight.to.job != &job) continue;
    // It was admitted with these blocks in it, and their region is still known.
    if (std::erase(unsent_, index) != 0) send(index, now);
    std::uint32_t ended = 0;
    for (Passenger& passenger : flight.passengers) {
      if (passenger.has_ended || passenger.key.region != region) continue;
      ++ended;
      end(flight, passenger);
      // The link carries it all the same, so leaving is no way to hide waste.
      caches_.settle(job, flight.to.server, false, now);
      if (passenger.entry != kNoEntry) discard(job, passenger.entry, now);
    }
    tell_admission(flight, ended, Ending::kDropped, now);
    free_if_ended(flight);
  }
}

}  // namespace ff
