#include "server/piece_server.h"

#include "base/block_copy.h"
#include "base/expect.h"

namespace ff {
namespace {

// Finding a piece takes about as long as sending this many bytes at 25 Gb/s, so a tenant's demand
// for shorter ones is charged as much.
constexpr std::size_t kLeastDemandBytes = 64;

// With the rest of the sectors that it lies in.
void expect(Bytes block, Piece piece) {
  const std::size_t first = piece.offset - piece.offset % kSectorBytes;
  const std::size_t end =
      (piece.offset + piece.length + kSectorBytes - 1) / kSectorBytes * kSectorBytes;
  expect_bytes(block.subspan(first, std::min(end, block.size()) - first));
}

}  // namespace

PieceServer::PieceServer(Replica& replica) : replica_(replica), answer_(kMessagePieceBytes) {}

void PieceServer::on_read(LinkId link, Lane lane, const ReadPieces& read, Nanos now) {
  if (read.is_batch) lane = Lane::kBulk;
  replica_.maps.notice(link, read.epoch, now);
  replica_.sessions.open(link, now);
  if (free_tasks_.empty()) {
    free_tasks_.push_back(kFirstTask + requests_.size());
    requests_.emplace_back();
  }
  Request& request = requests_[free_tasks_.back() - kFirstTask];
  Transfer& transfer = request.transfer = {
      .link = link,
      .kind = TransferKind::kPieces,
      .tenant = read.tenant,
      .deadline = now + kUseWindow,
      .task = free_tasks_.back(),
      .read = {.id = read.id,
               .tenant = read.tenant,
               .patience_us = kUseWindow / kMicrosecond,
               .kind = read.is_prefetch ? ReadKind::kPrefetch : ReadKind::kDemand}};
  free_tasks_.pop_back();
  request.read = read;
  if (!request.pieces.assign(read.pieces, replica_.options.block_bytes)) {
    return refuse(lane, transfer, Reason::kCorrupt);
  }
  if (const auto reason = objection_to(request)) return refuse(lane, transfer, *reason);
  const std::size_t least = read.is_prefetch ? 0 : request.pieces.size() * kLeastDemandBytes;
  transfer.bytes = wire_piece_bytes(std::max(request.pieces.bytes(), least));
  if (read.is_prefetch) {
    ++replica_.counters.tenants[read.tenant].prefetches_offered;
    prefetches_[{link, read.id}] = &request;
  }
  enqueue(lane, transfer, now);
}

void PieceServer::on_promote(LinkId link, const PromotePieces& promotion, Nanos now) {
  const auto found = prefetches_.extract({link, promotion.id});
  if (found.empty()) return;
  Transfer& transfer = found.mapped()->transfer;
  if (!replica_.scheduler->withdraw(transfer)) return;
  transfer.read.kind = ReadKind::kPromote;
  ++replica_.counters.tenants[transfer.read.tenant].prefetches_promoted;
  enqueue(Lane::kBulk, transfer, now);
}

void PieceServer::retire(const Transfer& transfer) {
  if (transfer.read.kind == ReadKind::kPrefetch)
    prefetches_.erase({transfer.link, transfer.read.id});
  free_tasks_.push_back(transfer.task);
}

void PieceServer::enqueue(Lane lane, const Transfer& transfer, Nanos now) {
  if (const auto reason = replica_.queue(lane, transfer, now)) refuse(lane, transfer, *reason);
}

void PieceServer::refuse(Lane lane, const Transfer& transfer, Reason reason) {
  retire(transfer);
  replica_.network.send(transfer.link, lane,
                        PiecesRefused{transfer.read.id, replica_.maps.epoch(), reason});
}

// A shard's epoch is the map in which it last changed. So two maps agree on a shard if neither has
// a later change to it than the other map's own number.
std::optional<Reason> PieceServer::objection_to(const Request& request) const {
  const ClusterMap& map = replica_.map();
  if (map.is_deleted(request.read.region)) return Reason::kDeleted;
  if (!replica_.is_member() || map.epoch < request.read.epoch) return Reason::kRetry;
  for (std::size_t index = 0; index < request.pieces.size(); ++index) {
    const ShardId shard = request.pieces.shard(index);
    if (shard >= map.shards.size() || map.shards[shard].epoch > request.read.map_epoch) {
      return Reason::kRetry;
    }
  }
  return std::nullopt;
}

Block* PieceServer::find(const Request& request, std::size_t index, Nanos now) {
  const ShardId shard = request.pieces.shard(index);
  const Epoch epoch = replica_.map().shards[shard].epoch;
  const Epoch sealed_epoch = request.read.sealed_epoch;
  const bool is_allowed = sealed_epoch != 0 ? replica_.has_sealed_copy(shard, epoch, sealed_epoch)
                                            : replica_.leads(shard, epoch, now);
  if (!is_allowed) return nullptr;
  return &replica_.store.at(shard, {request.read.region, request.pieces[index].block});
}

bool PieceServer::prepare(BlockKey key, Block& block) {
  if (block.has_sums()) return true;
  const Bytes data = replica_.store.frames().at(block.frame);
  if (replica_.is_intact(key, block.crc, data))
    replica_.store.offer_sums(key, block, block.state, data);
  replica_.reads.unsummed_regions[key.region % replica_.reads.unsummed_regions.size()] = key.region;
  return block.has_sums();
}

std::optional<std::uint32_t> PieceServer::sum_of(BlockKey key, Block& block, Piece piece) {
  const FramePool& frames = replica_.store.frames();
  if (!block.written()) {
    return piece_sum(key, piece.offset, frames.zeros().subspan(piece.offset, piece.length));
  }
  if (!prepare(key, block)) return std::nullopt;
  return replica_.sums.sum(block.frame, key, frames.at(block.frame), piece);
}

// A piece's extent, its block and its bytes are each a wait for memory, and for a page table. All
// pieces take each step together, in loops so short that many of those waits overlap.
PieceServer::Blocks PieceServer::find_all(const Request& request, SessionSlot session, Nanos now) {
  const PieceList& pieces = request.pieces;
  const RegionId region = request.read.region;
  const bool is_leased = request.read.sealed_epoch == 0;
  Blocks blocks;
  const std::size_t count = pieces.size();
  for (std::size_t at = 0; at < count; ++at)
    replica_.store.expect(pieces.shard(at), {region, pieces[at].block});
  for (std::size_t at = 0; at < count; ++at) blocks[at] = find(request, at, now);
  for (std::size_t at = 0; at < count; ++at) expect_read(blocks[at]);
  for (std::size_t at = 0; at < count; ++at) {
    Block* block = blocks[at];
    if (block == nullptr) continue;
    const bool is_lost =
        !block->written() && replica_.map().shards[pieces.shard(at)].is_lost(region);
    if (is_lost || (is_leased && block->doubtful)) {
      blocks[at] = nullptr;
    } else if (is_leased) {
      replica_.sessions.add_sharer(session, region, *block);
    }
  }
  for (std::size_t at = 0; at < count; ++at) {
    if (blocks[at] == nullptr) continue;
    expect_read(&replica_.store.frames().at(blocks[at]->frame)[pieces[at].offset]);
    replica_.sums.expect(blocks[at]->frame, pieces[at]);
  }
  for (std::size_t at = 0; at < count; ++at) {
    if (blocks[at] != nullptr) expect(replica_.store.frames().at(blocks[at]->frame), pieces[at]);
  }
  return blocks;
}

void PieceServer::serve(Lane lane, const Transfer& transfer, Nanos now) {
  const Request& request = requests_[transfer.task - kFirstTask];
  const ReadPieces& read = request.read;
  const PieceList& pieces = request.pieces;
  const SessionSlot* session = replica_.sessions.find(transfer.link);
  const auto objection = session == nullptr ? Reason::kRetry : objection_to(request);
  if (objection) return refuse(lane, transfer, *objection);

  const Blocks blocks = find_all(request, *session, now);
  PieceData answer{.id = read.id, .waited_us = transfer.waited_us(now)};
  std::size_t size = 0;
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    const Piece piece = pieces[index];
    Block* block = blocks[index];
    const auto sum =
        block != nullptr ? sum_of({read.region, piece.block}, *block, piece) : std::nullopt;
    if (!sum) {
      answer.skipped |= std::uint64_t{1} << index;
      continue;
    }
    answer.sum += *sum;
    std::memcpy(&answer_[size], &replica_.store.frames().at(block->frame)[piece.offset],
                piece.length);
    size += piece.length;
  }
  answer.data = {std::span(answer_).first(size)};
  replica_.network.send(transfer.link, lane, answer);
  retire(transfer);

  TenantTraffic& traffic = replica_.counters.tenants[read.tenant];
  traffic.pieces += pieces.size() - std::popcount(answer.skipped);
  (transfer.read.kind == ReadKind::kPrefetch ? traffic.prefetch_bytes : traffic.demand_bytes) +=
      wire_piece_bytes(size);
}

}  // namespace ff
