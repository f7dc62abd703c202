// Serves messages that ask for pieces of many blocks.
//
// It serves only what needs no waiting and no explanation. Any other piece is skipped, and its
// reader asks for the whole block.
#pragma once

#include "server/replica.h"

namespace ff {

class PieceServer {
 public:
  explicit PieceServer(Replica& replica);

  void on_read(LinkId link, Lane lane, const ReadPieces& read, Nanos now);
  void on_promote(LinkId link, const PromotePieces& promotion, Nanos now);

  // These take its transfers, in their turn or when they are dropped.
  void serve(Lane lane, const Transfer& transfer, Nanos now);
  void refuse(Lane lane, const Transfer& transfer, Reason reason);

 private:
  static constexpr std::uint64_t kFirstTask = std::uint64_t{1} << 63;

  struct Request {
    Transfer transfer;
    ReadPieces read;  // Its payload is in `pieces`.
    PieceList pieces;
  };

  using Blocks = std::array<Block*, kMessagePieces>;

  void enqueue(Lane lane, const Transfer& transfer, Nanos now);
  void retire(const Transfer& transfer);
  // Empty if the agent and this server agree on the shards of all its pieces.
  [[nodiscard]] std::optional<Reason> objection_to(const Request& request) const;
  // Null unless this server may answer for the piece's block at once.
  Block* find(const Request& request, std::size_t index, Nanos now);
  // Null for the pieces that it skips. The session becomes a sharer of the others.
  Blocks find_all(const Request& request, SessionSlot session, Nanos now);
  // False if the block is damaged.
  bool prepare(BlockKey key, Block& block);
  // Empty if the block is damaged.
  std::optional<std::uint32_t> sum_of(BlockKey key, Block& block, Piece piece);

  Replica& replica_;
  std::deque<Request> requests_;  // By task.
  std::vector<std::uint64_t> free_tasks_;
  absl::flat_hash_map<std::pair<LinkId, std::uint64_t>, Request*> prefetches_;  // By id.
  std::vector<std::byte> answer_;
};

}  // namespace ff
