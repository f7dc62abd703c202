#include "agent/piece_fetches.h"

#include "agent/routing.h"
#include "base/invariant.h"

namespace ff {
namespace {

bool is_skipped(const PieceData& data, std::size_t index) {
  return (data.skipped >> index & 1) != 0;
}

// Calls visit(index, piece, bytes) for each piece that the answer holds.
template <typename Visit>
void for_each_piece(const PieceList& pieces, const PieceData& data, Visit visit) {
  for (std::size_t index = 0, at = 0; index < pieces.size(); ++index) {
    if (is_skipped(data, index)) continue;
    const Piece piece = pieces[index];
    visit(index, piece, data.data.subspan(std::exchange(at, at + piece.length), piece.length));
  }
}

bool is_intact(RegionId region, const PieceList& pieces, const PieceData& data) {
  std::size_t size = 0;
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    if (!is_skipped(data, index)) size += pieces[index].length;
  }
  if (size != data.data.size()) return false;
  std::uint32_t sum = 0;
  for_each_piece(pieces, data, [&](std::size_t /*index*/, Piece piece, Bytes bytes) {
    sum += piece_sum({region, piece.block}, piece.offset, bytes);
  });
  return sum == data.sum;
}

}  // namespace

PieceFetches::Batch* PieceFetches::find_batch(Id id) {
  const auto found = batches_.find(id);
  return found == batches_.end() ? nullptr : &found->second;
}

std::unique_ptr<PieceFetches::Request> PieceFetches::land(Id id, const PieceData* answer,
                                                          Nanos now) {
  auto entry = requests_.extract(id);
  if (entry.empty()) return nullptr;
  const Request& request = *entry.mapped();
  Job& job = *request.job;
  --node_.servers[request.server].fetches;
  for (std::size_t index = 0; request.is_listed && index < request.pieces.size(); ++index) {
    job.pieces.on_the_way.erase({request.region, request.pieces[index]});
  }
  const std::uint32_t bytes = wire_piece_bytes(request.pieces.bytes());
  if (request.traffic == TrafficClass::kPrefetch) job.pieces.ahead_bytes -= bytes;
  if (request.traffic != TrafficClass::kDemand) {
    const Nanos waited_ns = answer != nullptr ? answer->waited_us * kMicrosecond : 0;
    node_.admission->answered(
        {job.id, request.traffic, bytes, answer == nullptr, now - request.since, waited_ns}, now);
  }
  return std::move(entry.mapped());
}

void PieceFetches::on_data(Lane lane, const PieceData& data, Nanos now) {
  const auto request = land(data.id, &data, now);
  if (!request) return;
  Job& job = *request->job;
  note_wait(node_, request->server, lane, data.waited_us, now);
  job.pieces.fetched.add(data.data.size(), job.stats.fetched_blocks);
  PieceData checked = data;
  if (!is_intact(request->region, request->pieces, data)) {
    ++node_.counters.corrupt_blocks;
    checked.skipped = ~std::uint64_t{0};
  }
  if (Batch* batch = find_batch(request->batch)) deliver(*request, checked, *batch, now);
  keep(*request, checked, now);
  release_joined(*request, now);
}

// The server read these after the batch began, so an invalidation that came first takes nothing
// from them. But only leases show that the server was still the primary.
void PieceFetches::deliver(const Request& request, const PieceData& data, Batch& batch, Nanos now) {
  for (std::size_t index = 0; data.skipped != 0 && index < request.pieces.size(); ++index) {
    if (!is_skipped(data, index)) continue;
    batch.read.skipped[request.places[index]] = 1;
    --batch.left;
  }
  for_each_piece(request.pieces, data, [&](std::size_t index, Piece /*piece*/, Bytes bytes) {
    const Index place = request.places[index];
    if (!lessors_of(node_, request.pieces.shard(index), request.sealed_epoch, now)) {
      return batch.blocked.push_back(place);
    }
    std::memcpy(&batch.read.out[batch.starts[place]], bytes.data(), bytes.size());
    --batch.left;
  });
  finish_if_done(batch);
}

void PieceFetches::keep(const Request& request, const PieceData& data, Nanos now) {
  Job& job = *request.job;
  PieceCache& cache = job.pieces.cache;
  const bool is_prefetch = request.traffic == TrafficClass::kPrefetch;
  for (std::size_t index = 0; index < request.pieces.size(); ++index) {
    cache.expect(request.region, request.pieces[index]);
  }
  Usage usage{.tenant = job.tenant};
  for_each_piece(request.pieces, data, [&](std::size_t index, Piece piece, Bytes bytes) {
    const auto lessors = lessors_of(node_, request.pieces.shard(index), request.sealed_epoch, now);
    const bool is_void =
        request.sealed_epoch == 0 &&
        cache.was_invalidated_after(request.invalidations, {request.region, piece.block});
    Position position = kNoPosition;
    if (lessors && !is_void) {
      position = cache.add({piece, request.region, *lessors}, bytes,
                           [&] { return caches_.lend_page(job, now); });
    }
    if (!is_prefetch) return;
    const std::uint32_t share =
        usage.arrived_bytes == 0 ? wire_piece_bytes(piece.length) : piece.length;
    usage.arrived_bytes += share;
    hints_.await_use(job, {position, now, static_cast<std::uint16_t>(share), request.server});
  });
  job.pieces.share.note_piece_regrets(cache.take_regrets());
  if (usage.arrived_bytes != 0) {
    job.pieces.prefetched.add(usage.arrived_bytes, job.stats.prefetched_blocks);
    caches_.report(request.server, usage, now);
  }
  hints_.settle(job, now);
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

bool PieceFetches::finish_if_done(Batch& batch) {
  if (batch.left != 0) return false;
  FF_ASSERT(batch.unasked.empty() && batch.blocked.empty());
  finish(batch, FF_OK);
  return true;
}

void PieceFetches::finish(Batch& batch, ff_status status) {
  batch.job->load.awaited_piece_bytes -= batch.load_bytes;
  batch.job->port.complete(batch.read.token, status, {});
  batches_.erase(Id{batch.id});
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
    deliver(*request, {.skipped = ~std::uint64_t{0}}, *batch, now);
  } else if (request->batch == 0) {
    hints_.drop(job, request->pieces.bytes(), node_.counters.skips[job.tenant].dropped_by_server);
  }
  release_joined(*request, now);
}

void PieceFetches::ask_again(const Request& request, Nanos now) {
  Job& job = *request.job;
  if (request.batch == 0) {
    for (std::size_t index = request.pieces.size(); index-- > 0;) {
      job.pieces.hints.push_front({request.region, request.pieces[index]});
    }
    node_.admission->offer(job.id, now);
  } else if (Batch* batch = find_batch(request.batch)) {
    const auto places = std::span(request.places).first(request.pieces.size());
    batch->unasked.insert(batch->unasked.end(), places.begin(), places.end());
    resume(*batch, now);
  }
  release_joined(request, now);
}

// All land before any is asked for again, so that none joins a request that is about to end.
void PieceFetches::restart_if(absl::FunctionRef<bool(const Request&)> matches, Nanos now) {
  std::vector<std::unique_ptr<Request>> ended;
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
      finish(batch, node_.why_cancelled(region));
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
  if (lane == Lane::kBulk) return hints_.advance(now);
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
