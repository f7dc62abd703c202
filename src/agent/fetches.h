// Blocks on their way to a job's cache: demand reads, and prefetches from queue to arrival.
#pragma once

#include <functional>

#include "agent/caches.h"
#include "agent/read_groups.h"

namespace ff {

enum class PrefetchKind : std::uint8_t { kGuess, kHint };

class Fetches {
 public:
  Fetches(Node& node, Caches& caches) : node_(node), caches_(caches) {}

  struct Fetch {
    enum class State : std::uint8_t {
      kFree,
      kQueued,    // A prefetch that has not been asked for.
      kBatched,   // It has readers, and waits for a turn on the node's link.
      kBlocked,   // It has readers, and waits for a map, a lease or a link.
      kPrefetch,  // In flight.
      kDemand,    // In flight.
    };

    State state = State::kFree;
    bool shuns_relays = false;     // Only a copy will do.
    std::uint8_t relays_left = 0;  // Each doubles its patience with the next.
    bool had_turn = false;         // The demand read in flight was counted by admission.
    bool voided = false;           // An invalidation came while it was in flight.
    Lane lane = Lane::kDemand;     // For what its readers ask.
    std::uint8_t reroutes = 0;     // Moves between the copies. Each doubles its patience.
    std::uint8_t requeues = 0;
    ServerId server = kNoServer;
    ServerId damaged_at = kNoServer;   // A copy that sent the block with a wrong checksum.
    std::uint8_t damaged_answers = 0;  // Only while there is one.
    Place place = kRootPlace;          // Of that server, in the block's tree of relays.
    ShardId shard = 0;
    Epoch sealed_epoch = 0;
    EntryId entry = kNoEntry;
    std::uint32_t generation = 0;
    std::uint32_t awaited_at = 0;  // Its place in awaited_, while it has readers.
    std::uint64_t id = 0;          // Of the request in flight, or 0.
    std::uint64_t hint = 0;        // Its number among the hints that were queued, or 0.
    Job* job = nullptr;
    BlockKey key;
    Nanos since = 0;
    absl::InlinedVector<Operation, 1> readers;
    std::uint32_t early_readers = 0;  // So many of them came before the request was sent.

    [[nodiscard]] bool is_sealed() const { return sealed_epoch != 0; }
  };

  // The key lies in one of the job's open regions.
  void read(Job& job, const Operation& operation, Nanos now);
  void read_group(Job& job, const Operation& operation, std::span<const std::uint32_t> blocks,
                  Nanos now);
  // With `spare`, the block has been checked against its key, and lies in that page of its job.
  void on_data(Lane lane, const Data& data, Page* spare, Nanos now);
  void on_refused(Lane lane, const ReadRefused& refusal, Nanos now);
  void invalidate(BlockKey key, Nanos now);

  // Forgets the matching requests in flight, and asks again for those that have readers.
  void restart_if(const std::function<bool(const Fetch&)>& matches, Nanos now);
  // Ends the job's fetches from this region.
  void cancel(Job& job, RegionId region, Nanos now);
  void retry_blocked(Nanos now);
  void advance(Nanos now);
  [[nodiscard]] Nanos miss_ns() const { return std::max(miss_ns_, least_miss_ns_); }
  [[nodiscard]] Nanos next_due() const { return has_new_batch_ ? 0 : next_check_; }

  void queue(Job& job, std::span<const BlockKey> keys, PrefetchKind kind, Nanos now);
  // Uses what is left of a job's turn on the node's link, and returns the bytes asked for.
  std::uint32_t ask_ahead(Job& job, std::uint32_t most_bytes, Nanos now);
  // Skips a few from the front of the queue. True if more remain.
  bool skip_abandoned_hints(Job& job, Nanos now);

  // Like ask_ahead, for batched reads.
  std::uint32_t ask_batched(Job& job, std::uint32_t most_bytes, Nanos now);
  // Whether reads have been batched since the last call.
  bool take_new_batch() { return std::exchange(has_new_batch_, false); }

 private:
  struct Arrival {
    Lane lane;
    Nanos waited_ns;
  };

  [[nodiscard]] bool has_room(const Job& job, std::size_t beyond_prefetches) const;
  FetchIndex create(Job& job, BlockKey key, Nanos now);
  // Frees the record, and keeps its entry.
  void retire(FetchIndex index);
  void discard(FetchIndex index, Nanos now);
  void answer(FetchIndex index, ff_status status, Bytes data);
  // For an answer that made the node no sharer, so that a write may have been acknowledged since.
  void answer_early_readers(FetchIndex index, ff_status status, Bytes data = {});
  void stop_awaiting(const Fetch& fetch);
  void note_reply(const Fetch& fetch, Lane lane, const Data& data, Nanos now);
  [[nodiscard]] std::optional<FetchIndex> in_flight(std::uint64_t id) const;

  // False if no server can be asked now.
  bool ask(FetchIndex index, ReadKind kind, Nanos now);
  [[nodiscard]] std::optional<ServerId> choose_server(const Fetch& fetch, Nanos now);
  // Tells its server, and prefers the other copy if it may. The second time, its readers fail.
  void on_damaged(FetchIndex index);
  // Sets the fetch's place. Empty if that is the root.
  std::optional<ServerId> choose_relay(Fetch& fetch, Lane lane, Nanos now);
  void on_crowded(FetchIndex index, Lane lane, const ReadRefused& refusal, Nanos now);
  void leave_relay(FetchIndex index, Nanos now);
  // Asks again, for the same reason as before. Admission does not hear of it.
  void redirect(FetchIndex index, Nanos now);
  void send(const Fetch& fetch, const Read& read, Nanos now);
  [[nodiscard]] Read request_for(const Fetch& fetch, ReadKind kind, Place place) const;
  void hurry(const Fetch& fetch, Nanos now);
  void demand(FetchIndex index, Nanos now);
  void land(Fetch& fetch, Nanos now, std::optional<Arrival> arrival = {});
  void restart(FetchIndex index, Nanos now);
  void check(FetchIndex index, Nanos now);
  void reroute_if_overdue(FetchIndex index, Nanos now);

  void drop_overtaken(std::deque<QueuedFetch>& queue);
  std::optional<FetchIndex> pop(std::deque<QueuedFetch>& queue);
  [[nodiscard]] bool is_hint_window_full(const Job& job) const;
  void note_overtaken(const Fetch& hint, Nanos now);
  [[nodiscard]] bool is_present(Job& job, BlockKey key, Nanos now);
  [[nodiscard]] bool may_ask_for_hint(Job& job);
  bool ask_next(Job& job, Nanos now);
  // False, with nothing done, unless it is a hint in flight that no read waits for yet.
  bool requeue_hint(FetchIndex index, Nanos now);
  void skip(FetchIndex index, std::uint64_t& reason, Nanos now);

  Node& node_;
  Caches& caches_;
  ReadGroups groups_;
  std::deque<Fetch> table_;
  std::vector<FetchIndex> free_;
  std::vector<FetchIndex> awaited_;  // Those with readers.
  std::uint64_t requests_ = 0;
  Nanos miss_ns_ = 50 * kMicrosecond;  // The recent round trip of a demand read.
  Nanos least_miss_ns_ = 0;            // Ever. On a long path, the mean takes many misses to climb.
  bool has_new_batch_ = false;
  Nanos next_check_ = kNever;
};

}  // namespace ff
