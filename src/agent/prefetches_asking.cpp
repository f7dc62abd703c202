// The part of Prefetches that gives each block its server, and gathers them into messages. A send
// costs as much as five blocks at each of the four ends that it and its answer pass, and a job's
// scattered blocks would otherwise go singly.
#include "agent/prefetches.h"

namespace ff {
namespace {

constexpr std::size_t kEnoughBlocks = 12;
// A sealed block is asked of the other copy when the usual one has more than so many more messages.
constexpr std::uint32_t kSpillMessages = 1;
// The prefetches that a job has under way keep it busy for a while, so the more there are, the
// longer the next may wait for company.
constexpr std::size_t kLeastAhead = 32;
constexpr Nanos kWaitPerBlockAhead = 2 * kMicrosecond;
constexpr Nanos kLongestWait = 120 * kMicrosecond;

}  // namespace

bool Prefetches::board(Job& job, EntryId entry, LastRoute& last, Nanos now) {
  const BlockKey key = job.cache.key(entry);
  Slot& slot = job.slots[entry];
  const bool is_usual = slot.relays_left == 0 && slot.requeues == 0;
  if (!is_usual || last.stripe != RelayTree::stripe_of(key)) {
    // In an optimizer's state a stripe may span shards.
    const bool is_shared = is_usual && job.region_of(key)->info.extents == Extents{};
    last = {is_shared ? RelayTree::stripe_of(key) : BlockKey{}, choose_route(job, key, slot, now)};
  }
  const auto& [to, lessors] = last.route;
  if (to.server == kNoServer) return false;
  if (last.flight == kNoFlight) last.flight = flight_to(to, now);

  Flight& flight = flights_[last.flight];
  slot.flight = last.flight;
  slot.piece = static_cast<std::uint8_t>(flight.passengers.size());
  slot.server = to.server;
  slot.voided = false;
  flight.passengers.push_back({key, lessors, entry});
  ++flight.unended;
  // The job's mean says little of a server with a queue.
  job.cache.mark_due(entry,
                     now + std::max(job.round_trip_ns, node_.servers[to.server].prefetch_wait_ns));

  const std::size_t ahead = job.prefetches_in_flight++;
  const bool may_wait = ahead >= kLeastAhead && flight.passengers.size() < kEnoughBlocks;
  const Nanos wait_ns = std::min(static_cast<Nanos>(ahead) * kWaitPerBlockAhead, kLongestWait);
  flight.leaves_at = std::min(flight.leaves_at, may_wait ? now + wait_ns : now);
  next_departure_ = std::min(next_departure_, flight.leaves_at);
  if (flight.passengers.size() == kExtentBlocks) {
    open_.erase(to);
    last.flight = kNoFlight;
  }
  return true;
}

Prefetches::Route Prefetches::choose_route(Job& job, BlockKey key, const Slot& slot, Nanos now) {
  const OpenRegion& region = *job.region_of(key);
  const Epoch sealed_epoch = region.info.sealed_epoch;
  if (node_.maps.epoch() < std::max<Epoch>(sealed_epoch, 1) || !node_.may_serve(region, now)) {
    return {};
  }
  const ShardId shard = region.info.shard_of(key.block, node_.map().shards.size());
  if (shard >= node_.map().shards.size()) return {};
  if (sealed_epoch == 0) {
    const auto [server, lessors] = node_.servers.leases().route(shard, now);
    return {{&job, server}, lessors};
  }
  const Crowds::Way way =
      node_.crowds.way_to(node_.routes(), key, shard, Urgency::kPrefetch, slot.relays_left, now);
  ServerId server = way.relay;
  if (server == kNoServer) {
    const auto [best, other, are_alike] = node_.routes().sealed_copies(shard, sealed_epoch, now);
    const auto is_gathering = [&](ServerId each) {
      return open_.contains({&job, each, kRootPlace, way.takes_relay});
    };
    const bool has_failed = slot.requeues != 0 && slot.server == best && other != kNoServer &&
                            !node_.routes().servers[other].is_silent;
    // A block that joins others saves a system call at each of four ends.
    const bool joins_other =
        are_alike && slot.requeues == 0 && is_gathering(other) && !is_gathering(best);
    const bool spills = are_alike && slot.requeues == 0 && !is_gathering(best) &&
                        node_.servers[best].fetches > node_.servers[other].fetches + kSpillMessages;
    server = has_failed || joins_other || spills ? other : best;
  }
  return {{&job, server, way.place, way.takes_relay}, {.shard = shard}};
}

FlightIndex Prefetches::flight_to(const Destination& to, Nanos now) {
  const auto [open, is_new] = open_.try_emplace(to);
  if (!is_new) return open->second;
  if (free_.empty()) {
    free_.push_back(static_cast<FlightIndex>(flights_.size()));
    flights_.emplace_back();
  }
  const FlightIndex index = open->second = free_.back();
  free_.pop_back();
  unsent_.push_back(index);
  Flight& flight = flights_[index];
  flight.passengers.clear();
  flight = {.id = ++messages_ << kIndexBits | index,
            .to = to,
            .passengers = std::move(flight.passengers),
            .begun_at = now};
  return index;
}

void Prefetches::advance(Nanos now) {
  send_notice();
  if (now < next_departure_) return;
  next_departure_ = kNever;
  std::erase_if(unsent_, [&](FlightIndex index) {
    const Nanos leaves_at = flights_[index].leaves_at;
    leaves_at <= now ? send(index, now)
                     : void(next_departure_ = std::min(next_departure_, leaves_at));
    return leaves_at <= now;
  });
}

void Prefetches::send(FlightIndex index, Nanos now) {
  Flight& flight = flights_[index];
  Job& job = *flight.to.job;
  if (flight.passengers.size() < kExtentBlocks) open_.erase(flight.to);
  flight.has_left = true;
  ++node_.servers[flight.to.server].fetches;
  flight.leaves_at = now;

  const auto block_bytes = static_cast<std::uint16_t>(job.cache.layout().block_bytes());
  Gather gather{.tenant = job.tenant,
                .answer_bytes = static_cast<std::uint32_t>(flight.passengers.size() * block_bytes),
                .patience_us = kUseWindow / kMicrosecond,
                .urgency = Urgency::kPrefetch,
                .takes_relay = flight.to.takes_relay,
                .place = flight.to.place};
  auto sink = std::make_shared<BlockSink>(flight.id, landings_, job.spare_pages);
  absl::InlinedVector<RoutedPiece, kExtentBlocks> pieces;
  for (const Passenger& passenger : flight.passengers) {
    const BlockKey key = passenger.key;
    if (gather.parts.empty() || gather.parts.back().region != key.region) {
      const RegionInfo& region = job.regions.at(key.region).info;
      gather.parts.push_back(
          {key.region, region.sealed_epoch, static_cast<std::uint32_t>(region.blocks())});
    }
    ++gather.parts.back().pieces;
    pieces.push_back({key.block, 0, block_bytes, static_cast<ShardId>(passenger.lessors.shard)});
    sink->add(key);
  }
  gather.pieces = as_payload(pieces);
  flight.order = node_.io_workers.order(flight.to.server, std::move(gather), std::move(sink));
  node_.servers.report_usage_if_stale(flight.to.server, now);
}

void Prefetches::note_miss(Job& job, const Access& access, Nanos now) {
  const EntryId entry = job.cache.reader().find(access.key);
  if (entry == kNoEntry || job.cache.is_filled(entry)) return;
  const Slot& slot = job.slots[entry];
  if (slot.flight == kNoFlight) return overtake(job, entry, now);
  if (access.more_follow) return expedite(slot, /*cancels=*/false, now);
  if (Flight& flight = flights_[slot.flight]; !flight.has_left) {
    next_departure_ = flight.leaves_at = now;
  }
}

void Prefetches::withdraw(Job& job, std::span<const BlockKey> keys, Nanos now) {
  for (const BlockKey key : keys) {
    const EntryId entry = job.cache.reader().find(key);
    if (entry != kNoEntry && job.slots[entry].flight != kNoFlight) withdraw(job.slots[entry], now);
  }
}

void Prefetches::withdraw(Slot& slot, Nanos now) {
  slot.wanted = true;
  if (!std::exchange(flights_[slot.flight].passengers[slot.piece].is_withdrawn, true)) {
    expedite(slot, /*cancels=*/true, now);
  }
}

void Prefetches::expedite(const Slot& slot, bool cancels, Nanos now) {
  Flight& flight = flights_[slot.flight];
  if (!flight.has_left) {
    std::erase(unsent_, slot.flight);
    send(slot.flight, now);
  }
  flight.was_expedited |= !cancels;
  if (notice_.id != flight.order || notice_.cancels != cancels ||
      notice_.first_piece + notice_.pieces != slot.piece) {
    send_notice();
    notice_ = {flight.order, cancels, slot.piece};
    notice_to_ = flight.to.server;
  }
  ++notice_.pieces;
}

void Prefetches::send_notice() {
  if (notice_.pieces != 0) node_.io_workers.expedite(notice_to_, std::exchange(notice_, {}));
}

}  // namespace ff
