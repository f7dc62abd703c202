#include "agent/piece_fetches.h"

#include "agent/routing.h"
#include "base/bits.h"
#include "base/invariant.h"

namespace ff {
namespace {

// Beyond so many pieces, a long batch waits for them to be indexed.
constexpr std::size_t kMostUnindexed = 4096;
constexpr std::size_t kMostSpareRequests = 256;

std::uint64_t all_of(const PieceList& pieces) { return first_bits(pieces.size()); }

}  // namespace

PieceFetches::Batch* PieceFetches::find_batch(Id id) {
  const auto found = batches_.find(id);
  return found == batches_.end() ? nullptr : &found->second;
}

PieceFetches::RequestPtr PieceFetches::land(Id id, const PieceData* answer, Nanos now) {
  auto entry = requests_.extract(id);
  if (entry.empty()) return nullptr;
  const Request& request = *entry.mapped();
  Job& job = *request.job;
  --node_.servers[request.server].fetches;
  if (request.is_listed) --job.pieces.listed_requests;
  const std::uint32_t bytes = wire_piece_bytes(request.pieces.bytes());
  if (request.traffic == TrafficClass::kPrefetch) job.pieces.ahead_bytes -= bytes;
  const Nanos waited_ns = answer != nullptr ? answer->waited_us * kMicrosecond : 0;
  node_.admission->answered({job.id, request.traffic, bytes, answer == nullptr, now - request.since,
                             waited_ns, request.server},
                            now);
  return std::move(entry.mapped());
}

PieceFetches::RequestPtr PieceFetches::new_request() {
  if (spare_requests_.empty()) return std::make_unique<Request>();
  RequestPtr request = std::move(spare_requests_.back());
  spare_requests_.pop_back();
  request->pieces.clear();
  request->joined.clear();
  return request;
}

void PieceFetches::recycle(RequestPtr request) {
  if (spare_requests_.size() < kMostSpareRequests) spare_requests_.push_back(std::move(request));
}

void PieceFetches::on_data(Lane lane, const PieceData& data, Nanos now) {
  RequestPtr request = land(data.id, &data, now);
  if (!request) return;
  Job& job = *request->job;
  note_wait(node_, request->server, lane, data.waited_us, now);
  job.pieces.fetched.add(data.data.size(), job.stats.fetched_blocks);
  for (std::size_t index = 0; index < request->pieces.size(); ++index) {
    job.pieces.cache.expect_asking(request->region, request->pieces[index]);
  }
  const std::uint64_t skipped = check(*request, data, now);
  const std::uint64_t chosen = choose(*request);
  if (Batch* batch = find_batch(request->batch)) {
    deliver(*request, data.data, skipped, *batch);
    finish_if_done(*batch);
  }
  cache(*request, chosen, data.data, now);
  // Indexing takes a third of the time, so a batch's other answers don't wait for it.
  PieceCache& log = job.pieces.cache;
  while (log.unindexed() > (request->is_listed ? 0 : kMostUnindexed)) log.index_some();
  if (find_batch(request->batch) == nullptr) index_pieces();
  release_joined(*request, now);
  recycle(std::move(request));
}

std::uint64_t PieceFetches::check(Request& request, const PieceData& data, Nanos now) {
  const std::uint64_t all = all_of(request.pieces);
  std::size_t size = 0;
  for_each_bit(all & ~data.skipped, [&](int index) {
    request.starts[index] = std::exchange(size, size + request.pieces[index].length);
  });
  request.good = size == data.data.size() ? all & ~data.skipped : 0;
  std::uint32_t sum = 0;
  for_each_bit(request.good, [&](int index) {
    const Piece piece = request.pieces[index];
    sum += piece_sum({request.region, piece.block}, piece.offset,
                     data.data.subspan(request.starts[index], piece.length));
  });
  if (!node_.may_take_answer(*request.job, request.region, now)) request.good = 0;
  request.good = bits_where(request.good, [&](int index) {
    auto lessors = lessors_of(node_, request.pieces.shard(index), request.sealed_epoch, now);
    request.lessors[index] = lessors.value_or(Lessors{});
    return lessors.has_value();
  });
  if (size == data.data.size() && sum == data.sum) return all & data.skipped;
  ++node_.counters.corrupt_blocks;
  request.good = 0;
  return all;
}

// The server read these after the batch began, so an invalidation that came first takes nothing
// from them. But only leases show that the server was still the primary.
void PieceFetches::deliver(const Request& request, Bytes data, std::uint64_t skipped,
                           Batch& batch) {
  for_each_bit(request.good, [&](int index) {
    start_copy_for_other_core(&batch.read.out[batch.starts[request.places[index]]],
                              data.subspan(request.starts[index], request.pieces[index].length));
  });
  finish_copies();
  for_each_bit(skipped, [&](int index) { batch.read.skipped[request.places[index]] = 1; });
  for_each_bit(all_of(request.pieces) & ~(request.good | skipped),
               [&](int index) { batch.blocked.push_back(request.places[index]); });
  batch.left -= std::popcount(request.good | skipped);
}

// A listed request's pieces are wanted again soon, by a hint or by readers that joined it.
std::uint64_t PieceFetches::choose(const Request& request) {
  PieceCache& log = request.job->pieces.cache;
  std::uint64_t chosen = 0;
  for_each_bit(request.good, [&](int index) {
    const Piece piece = request.pieces[index];
    if (!request.is_listed && !log.wants(request.region, piece)) return;
    chosen |= std::uint64_t{1} << index;
    if (request.sealed_epoch == 0) log.reader().expect({request.region, piece.block});
  });
  return chosen;
}

void PieceFetches::cache(const Request& request, std::uint64_t chosen, Bytes data, Nanos now) {
  Job& job = *request.job;
  PieceCache& log = job.pieces.cache;
  const bool is_leased = request.sealed_epoch == 0;
  std::uint32_t arrived_bytes = 0;
  for_each_bit(chosen, [&](int index) {
    const Piece piece = request.pieces[index];
    Position position = kNoPosition;
    if (!is_leased ||
        !log.was_invalidated_after(request.invalidations, {request.region, piece.block})) {
      position = log.add({piece, request.region, request.lessors[index]},
                         data.subspan(request.starts[index], piece.length),
                         [&] { return caches_.lend_page(job, now); });
    }
    if (request.traffic != TrafficClass::kPrefetch) return;
    const std::uint32_t share = arrived_bytes == 0 ? wire_piece_bytes(piece.length) : piece.length;
    arrived_bytes += share;
    hints_.await_use(job, {position, now, static_cast<std::uint16_t>(share), request.server});
  });
  job.pieces.share.note_piece_regrets(log.take_regrets());
  job.pieces.prefetched.add(arrived_bytes, job.stats.prefetched_blocks);
  hints_.settle(job, now);
}

void PieceFetches::index_pieces() {
  while (!unindexed_.empty()) {
    PieceCache& log = unindexed_.back()->pieces.cache;
    log.index_some();
    if (log.unindexed() == 0) unindexed_.pop_back();
    if (node_.network.is_demand_waiting()) return;
  }
}

void PieceFetches::release_joined(const Request& request, Nanos now) {
  for (auto reader = request.joined.begin(); reader != request.joined.end();) {
    const Id id = reader->batch;
    Batch* batch = find_batch(id);
    for (; reader != request.joined.end() && reader->batch == id; ++reader) {
      if (batch != nullptr) batch->unasked.push_back(reader->piece);
    }
    if (batch != nullptr) resume(*batch, now);
  }
}

void PieceFetches::finish_if_done(Batch& batch) {
  if (batch.left != 0) return;
  FF_ASSERT(batch.unasked.empty() && batch.blocked.empty());
  finish(batch, FF_OK);
}

void PieceFetches::finish(Batch& batch, ff_status status) {
  batch.job->load.awaited_piece_bytes -= batch.load_bytes;
  batch.job->port.complete(batch.read.token, status, {});
  if (std::ranges::find(unindexed_, batch.job) == unindexed_.end()) unindexed_.push_back(batch.job);
  const Id id = batch.id;  // The key must outlive its entry.
  batches_.erase(id);
}

void PieceFetches::on_refused(const PiecesRefused& refusal, Nanos now) {
  const auto request = land(refusal.id, nullptr, now);
  if (!request) return;
  Job& job = *request->job;
  // It may have restarted: try the other copy.
  if (refusal.reason == Reason::kRetry && request->sealed_epoch != 0) {
    node_.servers[request->server].silent = true;
  }
  if (Batch* batch = find_batch(request->batch);
      batch != nullptr && refusal.reason == Reason::kRetry) {
    const auto places = std::span(request->places).first(request->pieces.size());
    batch->blocked.insert(batch->blocked.end(), places.begin(), places.end());
  } else if (batch != nullptr) {
    request->good = 0;
    deliver(*request, {}, all_of(request->pieces), *batch);
    finish_if_done(*batch);
  } else if (request->batch == 0) {
    hints_.drop(job, request->pieces.bytes(), node_.counters.skips[job.tenant].dropped_by_server);
  }
  release_joined(*request, now);
}

void PieceFetches::ask_again(const Request& request, Nanos now) {
  Job& job = *request.job;
  if (request.batch == 0) {
    hints_.requeue(job, request.region, request.pieces, now);
  } else if (Batch* batch = find_batch(request.batch)) {
    const auto places = std::span(request.places).first(request.pieces.size());
    batch->unasked.insert(batch->unasked.end(), places.begin(), places.end());
    resume(*batch, now);
  }
  release_joined(request, now);
}

// All land before any is asked for again, so that none joins a request that is about to end.
void PieceFetches::restart_if(absl::FunctionRef<bool(const Request&)> matches, Nanos now) {
  std::vector<RequestPtr> ended;
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    const Request& request = *(entry++)->second;
    if (matches(request)) ended.push_back(land(request.id, nullptr, now));
  }
  for (const auto& request : ended) ask_again(*request, now);
}

void PieceFetches::invalidate(BlockKey key) {
  const auto readers = node_.readers.find(key.region);
  if (readers == node_.readers.end()) return;
  for (Job* job : readers->second) {
    const OpenRegion* region = job->region_of(key);
    if (region != nullptr && region->has_pieces) job->pieces.cache.invalidate(key);
  }
}

void PieceFetches::on_closed(ServerId server, Nanos now) {
  restart_if([&](const Request& request) { return request.server == server; }, now);
}

void PieceFetches::on_map(Nanos now) {
  restart_if(
      [&](const Request& request) {
        for (std::size_t index = 0; index < request.pieces.size(); ++index) {
          if (node_.map().shards[request.pieces.shard(index)].epoch > request.map_epoch)
            return true;
        }
        return false;
      },
      now);
}

void PieceFetches::restart(Job& job, RegionId region, Nanos now) {
  if (!job.regions.at(region).has_pieces) return;
  job.pieces.cache.drop_region(region);
  restart_if(
      [&](const Request& request) { return request.job == &job && request.region == region; }, now);
}

void PieceFetches::cancel(Job& job, RegionId region, Nanos now) {
  if (!std::exchange(job.regions.at(region).has_pieces, false)) return;
  job.pieces.cache.drop_region(region);
  for (auto entry = batches_.begin(); entry != batches_.end();) {
    Batch& batch = (entry++)->second;
    if (batch.job == &job && batch.read.region == region)
      finish(batch, Node::why_cancelled(job, region));
  }
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    const Request& request = *(entry++)->second;
    if (request.job != &job || request.region != region) continue;
    // The link carries it all the same, so leaving is no way to hide waste.
    if (const std::uint32_t bytes = wire_piece_bytes(request.pieces.bytes()); request.batch == 0) {
      caches_.report(request.server, {job.tenant, bytes, 0, bytes}, now);
    }
    land(request.id, nullptr, now);
  }
}

void PieceFetches::retry_blocked(Nanos now) {
  for (auto entry = batches_.begin(); entry != batches_.end();) {
    Batch& batch = (entry++)->second;
    if (batch.blocked.empty()) continue;
    batch.unasked.insert(batch.unasked.end(), batch.blocked.begin(), batch.blocked.end());
    batch.blocked.clear();
    resume(batch, now);
  }
}

// Only a sealed block has a second server to ask.
bool PieceFetches::is_overdue(const Request& request, Nanos now) {
  const Batch* batch = find_batch(request.joined.empty() ? request.batch : request.joined[0].batch);
  return batch != nullptr && request.sealed_epoch != 0 &&
         is_quiet(node_, request.server, request.since, batch->reroutes, now);
}

void PieceFetches::advance(Lane lane, Nanos now) {
  if (lane == Lane::kBulk) {
    index_pieces();
    return hints_.advance(now);
  }
  if (now < next_check_) return;
  for (auto entry = batches_.begin(); entry != batches_.end();) {
    Batch& batch = (entry++)->second;
    if (batch.read.deadline <= now) finish(batch, FF_TIMEOUT);
  }
  std::set<Id> rerouted;
  restart_if(
      [&](const Request& request) {
        if (!is_overdue(request, now)) return false;
        node_.servers[request.server].silent = true;
        ++node_.counters.rerouted_reads;
        rerouted.insert(request.batch);
        return true;
      },
      now);
  for (const Id id : rerouted) {
    if (Batch* batch = find_batch(id))
      batch->reroutes = std::min(batch->reroutes + 1, kMaxReroutes);
  }
  retry_blocked(now);
  next_check_ = batches_.empty() ? kNever : now + node_.options.timing.retry_ns;
}

}  // namespace ff
