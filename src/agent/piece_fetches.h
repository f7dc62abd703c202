// Pieces on their way to a job: the batches that its threads wait for, and its hints.
//
// Each server gets one message for up to 64 pieces. Whatever ends a request without an answer, its
// pieces are looked up and routed afresh. A piece that a server skips, or that arrives damaged, is
// left to the program, which reads its whole block and so meets the reason.
#pragma once

#include "agent/piece_hints.h"

namespace ff {

struct PieceRead {
  std::uint64_t token = 0;
  RegionId region = 0;
  Nanos deadline = kNever;
  std::vector<Piece> pieces;
  // The program's memory, which lasts until the read is answered, and is never read here.
  std::span<std::byte> out;         // The pieces go here, back to back.
  std::span<std::uint8_t> skipped;  // By piece. Set to 1 for those that did not.
};

class PieceFetches {
 public:
  PieceFetches(Node& node, Caches& caches) : node_(node), caches_(caches), hints_(node, caches) {}

  // A request's id is a rising count above this, which tells jobs apart. 0: it is for a batch.
  using Hinter = std::uint16_t;
  static Hinter hinter_of(std::uint64_t request) { return static_cast<Hinter>(request); }

  // The pieces lie in an open region, and fit their places.
  void read(Job& job, PieceRead read, Nanos now);
  void hint(Job& job, RegionId region, std::span<const Piece> pieces, Nanos now) {
    hints_.queue(job, region, pieces, now);
  }
  // Uses the job's turn on the node's link, or part of it, and returns the bytes asked for.
  std::uint32_t ask(Job& job, TrafficClass traffic, std::uint32_t most_bytes, Nanos now);
  [[nodiscard]] bool has_waiting(const Job& job, TrafficClass traffic) const {
    return traffic == TrafficClass::kBatch ? !job.pieces.batches.empty() : hints_.may_ask(job);
  }

  void on_data(Lane lane, const PieceData& data, Nanos now);
  void on_refused(const PiecesRefused& refusal, Nanos now);
  void invalidate(BlockKey key);
  void on_closed(ServerId server, Nanos now);
  void on_map(Nanos now);
  // Drops the job's pieces of this region, and asks again for those that are awaited.
  void restart(Job& job, RegionId region, Nanos now);
  // The same, but the reads end.
  void cancel(Job& job, RegionId region, Nanos now);
  void detach(Job& job, Nanos now) {
    hints_.settle_all(job, now);
    std::erase(unindexed_, &job);
  }

  void retry_blocked(Nanos now);
  void advance(Lane lane, Nanos now);
  [[nodiscard]] Nanos next_due(Lane lane) const {
    if (lane == Lane::kDemand) return next_check_;
    return unindexed_.empty() ? hints_.next_due() : 0;
  }

 private:
  using Id = std::uint64_t;  // Of a batch or a request. Never reused.
  static constexpr int kCountShift = std::numeric_limits<Hinter>::digits;
  using Index = std::uint32_t;

  struct Request;
  using RequestPtr = std::unique_ptr<Request>;

  struct Batch {
    Id id = 0;
    Job* job = nullptr;
    PieceRead read;
    std::vector<std::uint32_t> starts;  // In `read.out`.
    std::size_t left = 0;               // Pieces that are neither there nor skipped.
    std::size_t load_bytes = 0;         // What it adds to its tenant's load.
    Lane lane = Lane::kDemand;
    std::vector<Index> unasked;  // The next to ask for is the last.
    std::vector<Index> blocked;  // They wait for a map, a lease or a link.
    // Whether pieces may well have come since the program looked for them. Looking again takes as
    // long as asking, and takes the index's cache lines from the program.
    bool looks_again = false;
    bool awaits_turn = false;
    bool is_grouped = false;    // `unasked` has been put in the order of their servers.
    std::uint8_t reroutes = 0;  // Each doubles its patience.
  };

  struct Reader {
    Id batch = 0;
    Index piece = 0;
  };

  struct Request {
    Id id = 0;
    Job* job = nullptr;
    RegionId region = 0;
    Epoch sealed_epoch = 0;
    Epoch map_epoch = 0;
    ServerId server = kNoServer;
    TrafficClass traffic = TrafficClass::kDemand;
    Lane lane = Lane::kBulk;  // That it is sent on.
    bool is_listed = false;   // In its job's last_requests.
    Nanos since = 0;
    std::uint64_t invalidations = 0;  // The job's count, when it was sent.
    Id batch = 0;                     // 0 for a prefetch.
    // Other reads want its pieces. They look again when it ends, so they never get an answer that
    // was read before they began, unless the cache may still serve it.
    std::vector<Reader> joined;
    std::size_t wanted = 0;  // Of its pieces, by the batch that is being asked for.
    PieceList pieces;
    std::array<Index, kMessagePieces> places;  // In the batch.

    // Of its answer.
    std::uint64_t good = 0;  // A bit for each piece that came sound, and under leases.
    std::array<std::uint16_t, kMessagePieces> starts;
    std::array<Lessors, kMessagePieces> lessors;
  };

  // What the requests that are being put together have in common.
  struct Asking {
    Job& job;
    const OpenRegion& region;
    TrafficClass traffic;
    Id batch;
    Nanos now;
    Lane lane = Lane::kBulk;
    std::uint32_t bytes = 0;  // Of the answers so far.
  };

  // piece_fetches_asking.cpp
  void resume(Batch& batch, Nanos now);
  void group_hints(Job& job, const RegionInfo& region);
  std::uint32_t ask_for_batch(Batch& batch, std::uint32_t most_bytes, Nanos now);
  std::uint32_t ask_for_hints(Job& job, std::uint32_t most_bytes, Nanos now);
  bool serve_from_cache(Batch& batch, const PieceReader::View& view, Index index, Nanos now) const;
  void join(Batch& batch, Index index, Request& request, Nanos now);
  // Null unless one of the job's requests is known to be fetching it.
  Request* request_for(const Job& job, PieceKey key);
  // False if no server can be asked for it now.
  bool add(Asking& asking, Piece piece, Index place);
  ServerId route(const Asking& asking, ShardId shard);
  void send(Request& request, Nanos now);
  void send_all(Nanos now);

  Batch* find_batch(Id id);
  // Takes it out of flight. It was dropped unless there is an answer.
  RequestPtr land(Id id, const PieceData* answer, Nanos now);
  // Fills in what the request says of its answer, and returns the pieces that were skipped.
  std::uint64_t check(Request& request, const PieceData& data, Nanos now);
  static void deliver(const Request& request, Bytes data, std::uint64_t skipped, Batch& batch);
  // Of its good pieces, those that the cache should have.
  static std::uint64_t choose(const Request& request);
  void cache(const Request& request, std::uint64_t chosen, Bytes data, Nanos now);
  // Goes on with the jobs in unindexed_, at least one step, until demand waits.
  void index_pieces();
  RequestPtr new_request();
  void recycle(RequestPtr request);
  void release_joined(const Request& request, Nanos now);
  void finish_if_done(Batch& batch);
  void finish(Batch& batch, ff_status status);
  void restart_if(absl::FunctionRef<bool(const Request&)> matches, Nanos now);
  void ask_again(const Request& request, Nanos now);
  [[nodiscard]] bool is_overdue(const Request& request, Nanos now);

  Node& node_;
  Caches& caches_;
  PieceHints hints_;
  Id last_id_ = 0;
  // In order, so that the simulator replays exactly.
  std::map<Id, Batch> batches_;
  std::map<Id, RequestPtr> requests_;
  std::vector<Job*> unindexed_;  // Their finished batches' pieces can't all be found yet.
  std::vector<RequestPtr> spare_requests_;
  Nanos next_check_ = kNever;

  // For the requests that are being put together.
  std::vector<Request*> open_;  // By server.
  std::vector<ServerId> opened_;
  std::vector<std::pair<std::uint64_t, ServerId>>
      routes_;  // By shard, with the round that chose it.
  std::uint64_t round_ = 1;
};

}  // namespace ff
