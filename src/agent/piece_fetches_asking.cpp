// The part of PieceFetches that turns batches and hints into requests.
#include <numeric>

#include "agent/piece_fetches.h"
#include "agent/routing.h"

namespace ff {
namespace {

constexpr std::size_t kLookAhead = 32;
// Bounds one hold of the lock.
constexpr std::size_t kMostHintsAtOnce = 256;
constexpr std::size_t kMostGroupedHints = 2048;
constexpr std::size_t kLeastHintsPerServer = 32;
constexpr std::size_t kLeastThickPieces = 16;
// A shorter answer costs the two ends more in system calls than in bytes.
constexpr std::size_t kLeastAnswerBytes = 8 * kBlockBytes;

void expect(const Job& job, const PieceReader::View& view, Piece piece) {
  const std::uint64_t hash = PieceReader::hash(view.region, piece);
  job.pieces.cache.reader().expect(view, hash);
  if (job.pieces.listed_requests != 0 || !job.pieces.hints.empty())
    job.pieces.last_requests.expect(hash);
}

// In the program's order, each turn would take a piece or two from every server. The first server
// differs from one `round` to the next, so that nodes in step don't all ask the same one.
template <typename Item>
void group_by_server(const Node& node, const RegionInfo& region, std::uint64_t round,
                     const auto& first, const auto& end, absl::FunctionRef<Piece(Item)> piece_of) {
  const ClusterMap& map = node.map();
  const std::size_t shift = mix(round + mix(node.options.id)) % map.servers.size();
  std::vector<std::pair<Item, std::uint32_t>> groups;
  groups.reserve(end - first);
  std::vector<std::uint32_t> starts(map.servers.size() + 1);
  for (auto at = first; at != end; ++at) {
    const Item item = *at;
    const ShardId shard = region.shard_of(piece_of(item).block, map.shards.size());
    groups.emplace_back(item, (map.shards[shard].primary + shift) % map.servers.size());
    ++starts[groups.back().second + 1];
  }
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  for (const auto& [item, group] : groups) first[starts[group]++] = item;
}

}  // namespace

void PieceFetches::read(Job& job, PieceRead read, Nanos now) {
  const Id id = ++last_id_;
  Batch& batch = batches_[id] = {.id = id, .job = &job, .read = std::move(read)};
  const std::vector<Piece>& pieces = batch.read.pieces;
  batch.left = pieces.size();
  batch.starts.resize(pieces.size());
  batch.unasked.resize(pieces.size());
  for (Index index = 0; index < pieces.size(); ++index) {
    batch.starts[index] = std::exchange(batch.load_bytes, batch.load_bytes + pieces[index].length);
    batch.unasked[pieces.size() - 1 - index] = index;
  }
  job.load.awaited_piece_bytes += batch.load_bytes;
  batch.lane = job.load.lane(node_.options.single_reads);
  batch.looks_again = batch.lane == Lane::kDemand || job.pieces.is_hinting();
  next_check_ = std::min(next_check_, now + node_.options.timing.retry_ns);
  resume(batch, now);
}

void PieceFetches::resume(Batch& batch, Nanos now) {
  if (batch.lane == Lane::kDemand || batch.unasked.empty()) {
    ask_for_batch(batch, std::numeric_limits<std::uint32_t>::max(), now);
    finish_if_done(batch);
    return;
  }
  if (!std::exchange(batch.awaits_turn, true)) batch.job->pieces.batches.push_back(batch.id);
  node_.admission->offer(batch.job->id, now, TrafficClass::kBatch);
}

std::uint32_t PieceFetches::ask(Job& job, TrafficClass traffic, std::uint32_t most_bytes,
                                Nanos now) {
  if (traffic == TrafficClass::kPrefetch) return ask_for_hints(job, most_bytes, now);
  std::uint32_t bytes = 0;
  std::deque<Id>& waiting = job.pieces.batches;
  while (bytes < most_bytes && !waiting.empty()) {
    Batch* batch = find_batch(waiting.front());
    if (batch != nullptr) bytes += ask_for_batch(*batch, most_bytes - bytes, now);
    if (batch != nullptr && !batch->unasked.empty()) break;
    waiting.pop_front();
    if (batch == nullptr) continue;
    batch->awaits_turn = false;
    finish_if_done(*batch);
  }
  return bytes;
}

std::uint32_t PieceFetches::ask_for_batch(Batch& batch, std::uint32_t most_bytes, Nanos now) {
  const bool is_cut_thin =
      most_bytes < std::min(batch.load_bytes, node_.map().servers.size() * kLeastAnswerBytes);
  Job& job = *batch.job;
  const RegionId region = batch.read.region;
  if (is_cut_thin && !std::exchange(batch.is_grouped, true)) {
    group_by_server<Index>(node_, job.regions.at(region).info, batch.id, batch.unasked.begin(),
                           batch.unasked.end(),
                           [&](Index index) { return batch.read.pieces[index]; });
  }
  const auto traffic = batch.lane == Lane::kDemand ? TrafficClass::kDemand : TrafficClass::kBatch;
  Asking asking{job, job.regions.at(region), traffic, batch.id, now};
  // A full server's bulk threads are busy sending, and read a request late. But a batch that has
  // only a few pieces for each server would keep the demand threads from single reads.
  const bool is_thick = batch.read.pieces.size() >= kLeastThickPieces * node_.map().servers.size();
  asking.lane = is_thick ? Lane::kDemand : batch.lane;
  const PieceReader::View view = job.pieces.cache.reader().view(region);
  const std::vector<Piece>& pieces = batch.read.pieces;
  std::vector<Index>& unasked = batch.unasked;
  std::vector<std::pair<Request*, Index>> on_their_way;
  const bool may_hit = batch.looks_again && node_.may_serve(asking.region, now);
  const auto ask_for = [&](Index index) {
    if (!add(asking, pieces[index], index)) batch.blocked.push_back(index);
  };
  for (std::size_t expected = unasked.size(); !unasked.empty() && asking.bytes < most_bytes;) {
    while (batch.looks_again && expected > 0 && unasked.size() - expected < kLookAhead) {
      expect(job, view, pieces[unasked[--expected]]);
    }
    const Index index = unasked.back();
    unasked.pop_back();
    if (may_hit && serve_from_cache(batch, view, index, now)) continue;
    if (Request* other = batch.looks_again ? request_for(job, {region, pieces[index]}) : nullptr) {
      ++other->wanted;
      on_their_way.emplace_back(other, index);
    } else {
      ask_for(index);
    }
  }
  // A later batch's hints share its popular rows. Joining those would wait for all of that batch.
  for (const auto& [other, index] : on_their_way) {
    const bool joins = batch.lane == Lane::kDemand || 2 * other->wanted >= other->pieces.size();
    joins ? join(batch, index, *other, now) : ask_for(index);
  }
  for (const auto& each : on_their_way) each.first->wanted = 0;
  send_all(now);
  return asking.bytes;
}

bool PieceFetches::serve_from_cache(Batch& batch, const PieceReader::View& view, Index index,
                                    Nanos now) const {
  const PieceReader& cache = batch.job->pieces.cache.reader();
  const Piece piece = batch.read.pieces[index];
  const Position position = cache.find(view, PieceReader::hash(view.region, piece));
  if (position == kNoPosition) return false;
  const auto out = batch.read.out.subspan(batch.starts[index], piece.length);
  if (Lessors lessors; !cache.copy(position, view.region, piece, 0, out, lessors) ||
                       !cache.is_current(position, {view.region, piece.block}, lessors,
                                         node_.servers.leases(), now)) {
    return false;
  }
  cache.note_use(position);
  --batch.left;
  return true;
}

PieceFetches::Request* PieceFetches::request_for(const Job& job, PieceKey key) {
  if (job.pieces.listed_requests == 0) return nullptr;
  const Id count =
      job.pieces.last_requests.find(PieceReader::hash(key.region, key.piece), last_id_);
  const auto found = count == 0 ? requests_.end() : requests_.lower_bound(count << kCountShift);
  const bool is_found = found != requests_.end() && found->first >> kCountShift == count &&
                        found->second->job == &job && found->second->region == key.region;
  return is_found ? found->second.get() : nullptr;
}

void PieceFetches::join(Batch& batch, Index index, Request& request, Nanos now) {
  Job& job = *batch.job;
  const Piece piece = batch.read.pieces[index];
  if (request.traffic == TrafficClass::kPrefetch) {
    job.pieces.late.add(piece.length, job.stats.late_prefetches);
    // It follows the request on its lane, so it can't come first.
    if (request.joined.empty()) {
      node_.network.send(node_.servers[request.server].link, Lane::kBulk,
                         PromotePieces{request.id});
      request.since = now;
    }
  }
  request.joined.push_back({batch.id, index});
}

// Only so many that the reader, who goes in the program's order, can't seem to have skipped some.
void PieceFetches::group_hints(Job& job, const RegionInfo& region) {
  JobPieces& state = job.pieces;
  const std::size_t wanted = node_.map().servers.size() * kLeastHintsPerServer;
  if (state.grouped_hints != 0 || wanted <= kMostHintsAtOnce) return;
  const std::size_t fitting = PieceHints::window_bytes(job) / 4 / state.hints.front().piece.length;
  const auto most = std::min({state.hints.size(), wanted, fitting, kMostGroupedHints});
  const auto first = state.hints.begin();
  const auto end = std::find_if(first, first + static_cast<std::ptrdiff_t>(most),
                                [&](PieceKey key) { return key.region != region.id; });
  state.grouped_hints = end - first;
  group_by_server<PieceKey>(node_, region, round_, first, end,
                            [](PieceKey key) { return key.piece; });
}

std::uint32_t PieceFetches::ask_for_hints(Job& job, std::uint32_t most_bytes, Nanos now) {
  if (!hints_.may_ask(job)) return 0;
  JobPieces& state = job.pieces;
  const RegionId region = state.hints.front().region;
  const auto open = job.regions.find(region);
  const PieceReader& cache = state.cache.reader();
  const PieceReader::View view = cache.view(region);
  std::optional<Asking> asking;
  // Hints may outlive a close or a deletion, after which nothing would invalidate their pieces.
  if (open != job.regions.end() && open->second.has_pieces) {
    asking.emplace(Asking{job, open->second, TrafficClass::kPrefetch, 0, now});
    group_hints(job, open->second.info);
  }
  std::size_t expected = 0;
  for (std::size_t left = kMostHintsAtOnce; left > 0 && !state.hints.empty(); --left, --expected) {
    if (state.hints.front().region != region || (asking && asking->bytes >= most_bytes)) break;
    if (left % kLookAhead == 0 && node_.network.is_demand_waiting()) break;
    for (; expected < std::min(kLookAhead, state.hints.size()); ++expected) {
      expect(job, view, state.hints[expected].piece);
    }
    const PieceKey key = state.hints.front();
    state.hints.pop_front();
    state.grouped_hints -= std::min<std::size_t>(state.grouped_hints, 1);
    if (!asking || request_for(job, key) != nullptr ||
        cache.holds(view, key.piece, !open->second.is_sealed())) {
      continue;
    }
    if (!add(*asking, key.piece, 0)) {
      hints_.drop(job, key.piece.length, node_.counters.skips[job.tenant].unavailable);
    }
  }
  send_all(now);
  if (asking) state.ahead_bytes += asking->bytes;
  return asking ? asking->bytes : 0;
}

bool PieceFetches::add(Asking& asking, Piece piece, Index place) {
  const RegionInfo& region = asking.region.info;
  if (node_.maps.epoch() < std::max<Epoch>(region.sealed_epoch, 1)) return false;
  const ShardId shard = region.shard_of(piece.block, node_.map().shards.size());
  const ServerId server = route(asking, shard);
  if (server == kNoServer) return false;
  Request*& request = open_[server];
  if (request == nullptr) opened_.push_back(server);
  if (request == nullptr || !request->pieces.has_room_for(piece)) {
    if (request != nullptr) send(*request, asking.now);
    const Id hinter = asking.job.id % std::numeric_limits<Hinter>::max() + 1;
    const Id id = ++last_id_ << kCountShift | (asking.batch == 0 ? hinter : 0);
    request = requests_.try_emplace(requests_.end(), id, new_request())->second.get();
    request->id = id;
    request->job = &asking.job;
    request->region = region.id;
    request->sealed_epoch = region.sealed_epoch;
    request->server = server;
    request->traffic = asking.traffic;
    request->lane = asking.lane;
    request->batch = asking.batch;
    request->is_listed = asking.batch == 0 || !asking.job.pieces.hints.empty();
    if (request->is_listed) ++asking.job.pieces.listed_requests;
    asking.bytes += wire_piece_bytes(0);
  }
  request->places[request->pieces.size()] = place;
  request->pieces.push(piece, shard);
  if (request->is_listed) {
    asking.job.pieces.last_requests.note(PieceReader::hash(region.id, piece),
                                         request->id >> kCountShift);
  }
  asking.bytes += piece.length;
  return true;
}

ServerId PieceFetches::route(const Asking& asking, ShardId shard) {
  if (shard >= routes_.size()) routes_.resize(node_.map().shards.size());
  auto& [round, server] = routes_[shard];
  if (std::exchange(round, round_) == round_) return server;
  if (!node_.may_serve(asking.region, asking.now)) return server = kNoServer;
  server = choose_copy(node_, shard, asking.region.info.sealed_epoch, shard, asking.now)
               .value_or(kNoServer);
  if (server == kNoServer || node_.servers.link(server, asking.now) == kNoLink) {
    return server = kNoServer;
  }
  if (server >= open_.size()) open_.resize(server + 1);
  // A few pieces are quickest from few servers. Many are quickest from all at once.
  if (asking.traffic == TrafficClass::kDemand) node_.servers[server].demanded_at = asking.now;
  return server;
}

void PieceFetches::send(Request& request, Nanos now) {
  const ClusterMap& map = node_.map();
  Epoch newest = request.sealed_epoch;
  for (std::size_t index = 0; index < request.pieces.size(); ++index) {
    newest = std::max(newest, map.shards[request.pieces.shard(index)].epoch);
  }
  request.map_epoch = map.epoch;
  request.since = now;
  request.invalidations = request.job->pieces.cache.invalidations();
  ++node_.servers[request.server].fetches;
  node_.network.send(node_.servers[request.server].link, request.lane,
                     ReadPieces{.id = request.id,
                                .region = request.region,
                                .epoch = newest,
                                .map_epoch = map.epoch,
                                .sealed_epoch = request.sealed_epoch,
                                .tenant = request.job->tenant,
                                .is_prefetch = request.traffic == TrafficClass::kPrefetch,
                                .is_batch = request.traffic == TrafficClass::kBatch,
                                .pieces = {request.pieces.encoded()}});
}

void PieceFetches::send_all(Nanos now) {
  for (const ServerId server : opened_) {
    Request& request = *std::exchange(open_[server], nullptr);
    send(request, now);
    if (request.batch == 0) node_.servers.report_usage_if_stale(server, now);
  }
  opened_.clear();
  ++round_;
}

}  // namespace ff
