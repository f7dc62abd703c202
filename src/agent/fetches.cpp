#include "agent/fetches.h"

#include "agent/routing.h"
#include "base/checksum.h"
#include "base/invariant.h"

namespace ff {
namespace {

using State = Fetches::Fetch::State;

// A request's id is a rising count above its index in the table.
constexpr int kIndexBits = 22;
// A promotion that finds a prefetch this many misses old still at its server shows a queue there.
constexpr Nanos kMissesToQueueing = 6;
constexpr Nanos kMissesToAnswer = 10;
constexpr Nanos kSmoothing = 16;

}  // namespace

void Fetches::read(Job& job, const Operation& operation, Nanos now) {
  EntryId entry = job.cache.reader().find(operation.key);
  if (entry != kNoEntry && job.cache.is_filled(entry)) {
    if (node_.servers.leases().covers(job.cache.lessors(entry), now) &&
        node_.may_serve(*job.region_of(operation.key), now)) {
      return groups_.answer(job, operation, FF_OK, job.cache.data(entry));
    }
    caches_.drop(job, std::exchange(entry, kNoEntry), now);
  }
  if (entry == kNoEntry && !has_room(job, operation.is_grouped ? 0 : kMaxJobOperations)) {
    return groups_.answer(job, operation, FF_LIMIT, {});
  }

  const FetchIndex index =
      entry == kNoEntry ? create(job, operation.key, now) : job.slots[entry].fetch;
  Fetch& fetch = table_[index];
  FF_ASSERT(fetch.job == &job && fetch.key == operation.key && fetch.state != State::kFree);
  fetch.readers.push_back(operation);
  job.slots[fetch.entry].kept |= operation.is_grouped;
  if (fetch.readers.size() > 1) return;
  fetch.awaited_at = static_cast<std::uint32_t>(awaited_.size());
  awaited_.push_back(index);
  ++job.load.awaited;
  fetch.lane = operation.is_grouped ? Lane::kBulk : node_.choose_lane(job, now);
  next_check_ = std::min(next_check_, now + node_.options.timing.retry_ns);
  if (fetch.state == State::kPrefetch) {
    hurry(fetch, now);
    // Else a scan would wait for a check at each of the prefetches that hang there.
    if (fetch.is_sealed() && node_.servers[fetch.server].silent) {
      reroute_if_overdue(index, now);
    } else if (fetch.is_sealed() && is_quiet(node_, fetch.server, fetch.since, 0, now)) {
      // One that is only busy has answered the promotion by then.
      next_check_ = std::min(next_check_, now + kMissesToAnswer * miss_ns());
    }
  } else {
    if (fetch.state == State::kQueued && fetch.hint != 0) note_overtaken(fetch, now);
    if (fetch.lane == Lane::kDemand) return demand(index, now);
    fetch.state = State::kBatched;
    job.batched.push_back({index, fetch.generation});
    if (job.batched.size() == 1) node_.admission->offer(job.id, now, TrafficClass::kBatch);
    has_new_batch_ |= !operation.is_grouped;  // Groups go out with the bulk lane's other work.
  }
}

void Fetches::read_group(Job& job, const Operation& operation,
                         std::span<const std::uint32_t> blocks, Nanos now) {
  const RegionId region = operation.key.region;
  if (!groups_.has_room(job, blocks.size())) return job.port.complete(operation.token, FF_OK, {});
  const std::uint64_t token = groups_.begin(job, operation.token, blocks.size());
  for (const std::uint32_t block : blocks) job.cache.reader().expect({region, block});
  for (const std::uint32_t block : blocks) {
    read(job, {token, {region, block}, operation.deadline, true}, now);
  }
}

std::uint32_t Fetches::ask_batched(Job& job, std::uint32_t most_bytes, Nanos now) {
  std::uint32_t bytes = 0;
  for (; bytes < most_bytes && !job.batched.empty(); job.batched.pop_front()) {
    const auto [index, generation] = job.batched.front();
    Fetch& fetch = table_[index];
    if (fetch.generation != generation) continue;  // It timed out, or its region was closed.
    demand(index, now);
    fetch.had_turn = fetch.id != 0;
    if (fetch.had_turn) bytes += kWireBlockBytes;
  }
  return bytes;
}

void Fetches::hurry(const Fetch& fetch, Nanos now) {
  const bool is_single = fetch.lane == Lane::kDemand;
  // One that is much older than a miss takes is stuck, unless it is waiting in its server's queue.
  // A copy may have held it for a turn, and a relay has no such excuse.
  const Nanos usual_ns = miss_ns_ * (fetch.place == kRootPlace ? 2 : 1);
  const bool is_stuck = now >= fetch.job->queueing_until && now - fetch.since > usual_ns;
  // A promotion does nothing for a block that has left the server, which a second copy may pass.
  const bool is_bulk_slow = fetch.job->transit_ns > miss_ns_ + miss_ns_ / 2;
  Read read = request_for(fetch, ReadKind::kPromote, fetch.place);
  read.insists = is_single && (is_stuck || is_bulk_slow);
  send(fetch, read, now);
}

void Fetches::note_reply(const Fetch& fetch, Lane lane, const Data& data, Nanos now) {
  Job& job = *fetch.job;
  const Nanos age = now - fetch.since;
  note_wait(node_, fetch.server, lane, data.waited_us, now);
  ++job.stats.fetched_blocks;
  if (fetch.state != State::kPrefetch) {
    if (lane != Lane::kDemand) return;
    miss_ns_ += (std::min(age, 2 * miss_ns_) - miss_ns_) / kSmoothing;
    least_miss_ns_ = least_miss_ns_ == 0 ? age : std::min(least_miss_ns_, age);
    return;
  }
  ++job.stats.prefetched_blocks;
  job.round_trip_ns += (age - job.round_trip_ns) / kSmoothing;
  if (lane == Lane::kBulk) {
    const Nanos path_ns = age - data.waited_us * kMicrosecond;
    job.transit_ns += (path_ns - job.transit_ns) / kSmoothing;
  }
  const bool is_only_copy = lane == Lane::kDemand && !data.repeat;
  if (is_only_copy && age > kMissesToQueueing * miss_ns_) {
    job.queueing_until = queue_forgotten_at(node_, now);
  }
}

bool Fetches::has_room(const Job& job, std::size_t beyond_prefetches) const {
  const std::size_t node_limit = std::size_t{1} << (kIndexBits - (beyond_prefetches == 0 ? 1 : 0));
  return job.fetches < job.cache.layout().max_prefetches() + beyond_prefetches &&
         table_.size() - free_.size() < node_limit;
}

FetchIndex Fetches::create(Job& job, BlockKey key, Nanos now) {
  if (free_.empty()) {
    free_.push_back(static_cast<FetchIndex>(table_.size()));
    table_.emplace_back();
  }
  const FetchIndex index = free_.back();
  free_.pop_back();
  Fetch& fetch = table_[index];
  fetch.state = State::kQueued;
  fetch.reroutes = fetch.requeues = fetch.relays_left = 0;
  fetch.shuns_relays = false;
  fetch.damaged_at = kNoServer;
  fetch.hint = 0;
  fetch.job = &job;
  fetch.key = key;
  fetch.since = now;
  fetch.entry = job.reserve(key, {.fetch = index});
  ++job.fetches;
  return index;
}

void Fetches::retire(FetchIndex index) {
  Fetch& fetch = table_[index];
  FF_ASSERT(fetch.state != State::kFree && fetch.id == 0 && fetch.readers.empty());
  --fetch.job->fetches;
  fetch.state = State::kFree;
  ++fetch.generation;
  free_.push_back(index);
}

void Fetches::discard(FetchIndex index, Nanos now) {
  Fetch& fetch = table_[index];
  land(fetch, now);
  caches_.pass_hint(*fetch.job, fetch.job->slots[fetch.entry], now);
  fetch.job->cache.erase(fetch.entry);
  retire(index);
}

void Fetches::answer(FetchIndex index, ff_status status, Bytes data) {
  table_[index].early_readers = table_[index].readers.size();
  answer_early_readers(index, status, data);
}

void Fetches::answer_early_readers(FetchIndex index, ff_status status, Bytes data) {
  Fetch& fetch = table_[index];
  const auto early = std::span(fetch.readers).first(std::exchange(fetch.early_readers, 0));
  if (early.empty()) return;
  for (const Operation& reader : early) groups_.answer(*fetch.job, reader, status, data);
  fetch.readers.erase(early.data(), early.data() + early.size());
  if (fetch.readers.empty()) stop_awaiting(fetch);
}

void Fetches::stop_awaiting(const Fetch& fetch) {
  FF_ASSERT(&table_[awaited_[fetch.awaited_at]] == &fetch && fetch.job->load.awaited != 0);
  --fetch.job->load.awaited;
  table_[awaited_.back()].awaited_at = fetch.awaited_at;
  awaited_[fetch.awaited_at] = awaited_.back();
  awaited_.pop_back();
}

std::optional<FetchIndex> Fetches::in_flight(std::uint64_t id) const {
  const auto index = static_cast<FetchIndex>(id % (1U << kIndexBits));
  if (id == 0 || index >= table_.size() || table_[index].id != id) return std::nullopt;
  return index;
}

bool Fetches::ask(FetchIndex index, ReadKind kind, Nanos now) {
  Fetch& fetch = table_[index];
  const OpenRegion& region = *fetch.job->region_of(fetch.key);
  if (node_.maps.epoch() < std::max<Epoch>(region.info.sealed_epoch, 1)) return false;
  if (!node_.may_serve(region, now)) return false;
  fetch.sealed_epoch = region.info.sealed_epoch;
  fetch.shard = region.info.shard_of(fetch.key.block, node_.map().shards.size());
  auto server = choose_relay(fetch, kind == ReadKind::kPrefetch ? Lane::kBulk : fetch.lane, now);
  if (!server) server = choose_server(fetch, now);
  if (!server || node_.servers.link(*server, now) == kNoLink) return false;

  fetch.state = kind == ReadKind::kPrefetch ? State::kPrefetch : State::kDemand;
  fetch.server = *server;
  fetch.id = ++requests_ << kIndexBits | index;
  fetch.voided = false;
  fetch.early_readers = fetch.readers.size();
  fetch.since = now;
  ++node_.servers[*server].fetches;
  send(fetch, request_for(fetch, kind, fetch.place), now);
  fetch.job->cache.expect(fetch.key);
  return true;
}

Read Fetches::request_for(const Fetch& fetch, ReadKind kind, Place place) const {
  return {.id = fetch.id,
          .key = fetch.key,
          .epoch = node_.map().shards[fetch.shard].epoch,
          .tenant = fetch.job->tenant,
          .patience_us = kUseWindow / kMicrosecond,
          .sealed_epoch = fetch.sealed_epoch,
          .shard = fetch.shard,
          .kind = kind,
          .job = fetch.job->id,
          .place = place,
          .takes_relay = fetch.is_sealed() && !is_below_root(place) && !fetch.shuns_relays};
}

void Fetches::send(const Fetch& fetch, const Read& read, Nanos now) {
  if (read.kind == ReadKind::kPrefetch) {
    node_.batcher.add(fetch.server, read, fetch.job->prefetches_in_flight++, now);
  } else {
    node_.servers[fetch.server].demanded_at = now;
    node_.network.send(node_.servers[fetch.server].link, fetch.lane, read);
  }
}

void Fetches::demand(FetchIndex index, Nanos now) {
  if (!ask(index, ReadKind::kDemand, now)) table_[index].state = State::kBlocked;
}

// Ends the request in flight, if there is one. A reply that comes later is ignored.
void Fetches::land(Fetch& fetch, Nanos now, std::optional<Arrival> arrival) {
  if (std::exchange(fetch.id, 0) == 0) return;
  --node_.servers[fetch.server].fetches;
  const bool is_prefetch = fetch.state == State::kPrefetch;
  if (is_prefetch) --fetch.job->prefetches_in_flight;
  const bool is_batched = std::exchange(fetch.had_turn, false);
  const auto traffic = is_prefetch  ? TrafficClass::kPrefetch
                       : is_batched ? TrafficClass::kBatch
                                    : TrafficClass::kDemand;
  // The times of a promoted block, or of one that a relay had to fetch, are not those of one path.
  const bool is_timed =
      arrival && fetch.place == kRootPlace &&
      arrival->lane == (traffic == TrafficClass::kDemand ? Lane::kDemand : Lane::kBulk);
  node_.admission->answered({.job = fetch.job->id,
                             .traffic = traffic,
                             .dropped = !arrival,
                             .round_trip_ns = now - fetch.since,
                             .waited_ns = arrival ? arrival->waited_ns : 0,
                             .server = is_timed ? fetch.server : kNoServer},
                            now);
  fetch.state = State::kBlocked;
}

void Fetches::restart(FetchIndex index, Nanos now) {
  Fetch& fetch = table_[index];
  if (fetch.readers.empty()) return discard(index, now);
  land(fetch, now);
  caches_.pass_hint(*fetch.job, fetch.job->slots[fetch.entry], now);
  fetch.lane = Lane::kDemand;  // On the other, a stream of writes could void it for ever.
  demand(index, now);
}

void Fetches::on_data(Lane lane, const Data& data, Page* spare, Nanos now) {
  const auto index = in_flight(data.id);
  if (!index) {  // A second copy is traffic all the same.
    const auto asker = node_.jobs.find(data.job);
    if (asker != node_.jobs.end()) ++asker->second.stats.fetched_blocks;
    // It came too late, so misses may take longer than a few of them have shown.
    if (data.repeat && miss_ns_ < least_miss_ns_) miss_ns_ += miss_ns_ / kSmoothing;
    return;
  }
  Fetch& fetch = table_[*index];
  Job& job = *fetch.job;
  Slot& slot = job.slots[fetch.entry];
  const bool is_prefetch = fetch.state == State::kPrefetch;
  const bool is_awaited = !fetch.readers.empty() || slot.wanted;
  const bool is_intact = data.key == fetch.key && data.job == job.id &&
                         data.data.size() == job.cache.layout().block_bytes() &&
                         (spare != nullptr || checksum(fetch.key, data.data) == data.crc);
  // On the demand lane, a reply that follows an invalidation was read after the write.
  const bool is_void = fetch.voided && lane == Lane::kBulk;
  const auto lessors = lessors_of(node_, fetch.shard, fetch.sealed_epoch, now);
  const bool is_good =
      is_intact && !is_void && lessors && node_.may_take_answer(job, fetch.key.region, now);

  // A group looks for the block in the cache, so it is answered once that is filled.
  if (is_good && !slot.kept) answer(*index, FF_OK, data.data);
  note_reply(fetch, lane, data, now);
  if (is_prefetch && is_awaited) {
    ++job.stats.used_prefetches;
    ++job.stats.late_prefetches;
  }
  if (is_prefetch && (is_awaited || !is_good)) caches_.settle(job, slot, is_awaited, now);
  land(fetch, now, Arrival{lane, data.waited_us * kMicrosecond});
  if (is_good) {
    const Origin origin = is_prefetch && !is_awaited ? Origin::kPrefetch : Origin::kDemand;
    caches_.fill(job, fetch.entry, {data.data, spare}, *lessors, origin, now);
    answer(*index, FF_OK, data.data);
    return retire(*index);
  }
  if (is_void) ++node_.counters.voided_prefetches;
  if (!is_intact) on_damaged(*index);
  restart(*index, now);
}

void Fetches::on_refused(Lane lane, const ReadRefused& refusal, Nanos now) {
  const auto index = in_flight(refusal.id);
  if (!index) return;
  Fetch& fetch = table_[*index];
  if (refusal.reason == Reason::kCrowded) return on_crowded(*index, lane, refusal, now);
  if (refusal.reason == Reason::kRetry && fetch.place != kRootPlace)
    return leave_relay(*index, now);
  if (refusal.reason == Reason::kRetry) {
    const bool is_requeued = requeue_hint(*index, now);
    // It may have restarted: try the other copy.
    if (is_requeued || fetch.is_sealed()) node_.servers[fetch.server].silent = true;
    if (is_requeued) return;
    // Or it is mending this block, and goes on answering for others.
    if (fetch.is_sealed() && std::exchange(fetch.damaged_at, fetch.server) == kNoServer)
      fetch.damaged_answers = 0;
  }
  if (refusal.reason == Reason::kDeleted) answer(*index, FF_NOT_FOUND, {});
  if (refusal.reason == Reason::kLost) answer_early_readers(*index, FF_DATA_LOST);
  if (refusal.reason == Reason::kCorrupt) answer_early_readers(*index, FF_CORRUPT);
  if (refusal.reason == Reason::kUnwritten) {
    static constexpr std::array<std::byte, kBlockBytes> kZeros{};
    answer_early_readers(*index, FF_OK,
                         Bytes(kZeros).first(fetch.job->cache.layout().block_bytes()));
  }
  if (fetch.state == State::kPrefetch) {
    ++fetch.job->stats.dropped_prefetches;
    ++node_.counters.skips[fetch.job->tenant].dropped_by_server;
  } else if (!fetch.readers.empty() && fetch.lane == Lane::kDemand) {
    return land(fetch, now);  // The next check asks again.
  }
  restart(*index, now);
}

void Fetches::invalidate(BlockKey key, Nanos now) {
  const auto readers = node_.readers.find(key.region);
  if (readers == node_.readers.end()) return;
  for (Job* job : readers->second) {
    if (job->cache.reader().is_empty()) continue;
    const EntryId entry = job->cache.reader().find(key);
    if (entry == kNoEntry) continue;
    if (job->cache.is_filled(entry)) {
      caches_.drop(*job, entry, now);
    } else {
      table_[job->slots[entry].fetch].voided = true;
    }
  }
}

void Fetches::restart_if(const std::function<bool(const Fetch&)>& matches, Nanos now) {
  for (FetchIndex index = 0; index < table_.size(); ++index) {
    if (table_[index].id == 0 || !matches(table_[index])) continue;
    if (!requeue_hint(index, now)) restart(index, now);
  }
}

void Fetches::cancel(Job& job, RegionId region, Nanos now) {
  for (FetchIndex index = 0; index < table_.size() && job.fetches != 0; ++index) {
    const Fetch& fetch = table_[index];
    if (fetch.state == State::kFree || fetch.job != &job || fetch.key.region != region) continue;
    // The link carries it all the same, so leaving is no way to hide waste.
    if (fetch.state == State::kPrefetch) caches_.settle(job, job.slots[fetch.entry], false, now);
    answer(index, Node::why_cancelled(job, region), {});
    discard(index, now);
  }
}

void Fetches::retry_blocked(Nanos now) {
  for (const FetchIndex index : awaited_) {
    if (table_[index].state == State::kBlocked) demand(index, now);
  }
}

void Fetches::advance(Nanos now) {
  if (now < next_check_) return;
  // Backwards, since a check may move the last one into its own place.
  for (std::size_t at = awaited_.size(); at-- > 0;) check(awaited_[at], now);
  retry_blocked(now);
  next_check_ = awaited_.empty() ? kNever : now + node_.options.timing.retry_ns;
}

// Times readers out, and looks for a quicker way for those that remain.
void Fetches::check(FetchIndex index, Nanos now) {
  Fetch& fetch = table_[index];
  for (auto* reader = fetch.readers.begin(); reader != fetch.readers.end();) {
    if (reader->deadline > now) {
      ++reader;
    } else {
      groups_.answer(*fetch.job, *reader, FF_TIMEOUT, {});
      if (reader < fetch.readers.begin() + fetch.early_readers) --fetch.early_readers;
      reader = fetch.readers.erase(reader);
    }
  }
  if (fetch.readers.empty()) {
    stop_awaiting(fetch);
    return discard(index, now);
  }
  if (fetch.id != 0 && fetch.is_sealed()) reroute_if_overdue(index, now);
}

}  // namespace ff
