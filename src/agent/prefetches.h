// Blocks on their way into a job's cache: prefetches from their queue to their arrival, and the
// blocks that the job's programs have fetched themselves.
//
// No read waits here. A program that comes too early for a prefetch watches the cache, or fetches
// the block itself and has the prefetch withdrawn. See reading/block_reading.h.
#pragma once

#include "agent/caches.h"
#include "agent/landings.h"

namespace ff {

enum class PrefetchKind : std::uint8_t { kGuess, kHint };

class Prefetches {
 public:
  Prefetches(Node& node, Caches& caches) : node_(node), caches_(caches) {}

  void queue(Job& job, std::span<const BlockKey> keys, PrefetchKind kind, Nanos now);
  // Uses what is left of a job's turn on the node's link, and returns the bytes asked for.
  std::uint32_t ask_ahead(Job& job, std::uint32_t most_bytes, Nanos now);
  // Skips a few from the front of the queue. True if more remain.
  bool skip_abandoned_hints(Job& job, Nanos now);

  // A read has not found its block in the cache. A batch waits for one that is on its way.
  void note_miss(Job& job, const Access& access, Nanos now);
  // A program has stopped waiting for these, and fetches them itself.
  void withdraw(Job& job, std::span<const BlockKey> keys, Nanos now);
  // Caches some of the blocks that the job's programs have offered.
  void take_offers(Job& job, Nanos now);

  void invalidate(BlockKey key, Nanos now);
  // Ends the job's prefetches from this region.
  void cancel(Job& job, RegionId region, Nanos now);

  // Caches some of what the I/O workers have received.
  void take_landings(Nanos now);
  // Sends the messages that have waited long enough for more blocks.
  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const {
    return notice_.pieces != 0 || landings_->has_any() ? 0 : next_departure_;
  }

 private:
  struct Passenger {
    BlockKey key;
    Lessors lessors;           // They name its shard even if it is sealed.
    EntryId entry = kNoEntry;  // kNoEntry: the program's own fetch has filled it.
    bool is_withdrawn = false;
    bool has_ended = false;
  };
  // What the blocks of one message have in common.
  struct Destination {
    Job* job = nullptr;
    ServerId server = kNoServer;
    Place place = kRootPlace;
    bool takes_relay = false;

    bool operator==(const Destination&) const = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, const Destination& each) {
      return Hash::combine(std::move(hash), each.job, each.server, each.place, each.takes_relay);
    }
  };
  // One message. A scan's is an extent.
  struct Flight {
    std::uint64_t id = 0;     // 0 while the record is free.
    std::uint64_t order = 0;  // Its id on the wire.
    Destination to;
    std::vector<Passenger> passengers;
    std::uint32_t unended = 0;
    bool has_left = false;
    bool was_expedited = false;
    Nanos begun_at = 0;
    Nanos leaves_at = kNever;  // Or when it did.
  };
  struct Route {
    Destination to;
    Lessors lessors;
  };
  // The last route that was chosen in this turn, which the next blocks of its stripe share.
  struct LastRoute {
    BlockKey stripe;
    Route route;
    FlightIndex flight = kNoFlight;
  };

  // prefetches_queue.cpp
  [[nodiscard]] static bool is_queued(const Job& job, QueuedBlock block);
  static void drop_overtaken(const Job& job, std::deque<QueuedBlock>& queue);
  static EntryId pop(const Job& job, std::deque<QueuedBlock>& queue);
  [[nodiscard]] bool is_hint_window_full(const Job& job) const;
  [[nodiscard]] bool is_present(Job& job, BlockKey key, Nanos now);
  [[nodiscard]] bool may_ask_for_hint(Job& job);
  bool ask_next(Job& job, LastRoute& last, Nanos now);
  // These four take an entry that has no frame, and is in no message.
  void discard(Job& job, EntryId entry, Nanos now);
  void skip(Job& job, EntryId entry, std::uint64_t& reason, Nanos now);
  void overtake(Job& job, EntryId entry, Nanos now);
  // False, with nothing done, unless it is a hint that no read has come to yet.
  bool requeue_hint(Job& job, EntryId entry, Nanos now) const;

  // prefetches_asking.cpp
  // False if no server can be asked now.
  bool board(Job& job, EntryId entry, LastRoute& last, Nanos now);
  [[nodiscard]] Route choose_route(Job& job, BlockKey key, const Slot& slot, Nanos now);
  FlightIndex flight_to(const Destination& to, Nanos now);
  void send(FlightIndex index, Nanos now);
  void withdraw(Slot& slot, Nanos now);
  void expedite(const Slot& slot, bool cancels, Nanos now);
  void send_notice();

  // prefetches_landing.cpp
  [[nodiscard]] Flight* find(std::uint64_t id);
  void land(Flight& flight, Landing& landing, Nanos now);
  void meet_gap(Flight& flight, const Gap& gap, Nanos now);
  // True if the block has been asked for elsewhere. Admission does not hear of that.
  bool redirect(const Flight& flight, EntryId entry, const Gap& gap, LastRoute& last, Nanos now);
  void count_late(const Flight& flight, const Passenger& passenger, Nanos now);
  static void end(Flight& flight, Passenger& passenger);
  // Tells admission that so many blocks of the message have ended.
  enum class Ending : std::uint8_t { kArrived, kWithdrawn, kDropped };
  void tell_admission(const Flight& flight, std::uint32_t blocks, Ending ending, Nanos now,
                      const Landing& landing = {}) const;
  void free_if_ended(Flight& flight);
  void take_offer(Job& job, const Intake::Offer& offer, Page& page, Nanos now);

  // A message's id is a rising count above its index in the table.
  static constexpr int kIndexBits = 24;

  Node& node_;
  Caches& caches_;
  std::shared_ptr<Landings> landings_ =
      std::make_shared<Landings>(node_.options.io_workers.wake_agent);
  std::deque<Flight> flights_;
  std::vector<FlightIndex> free_;
  absl::flat_hash_map<Destination, FlightIndex> open_;  // Those that take more blocks.
  std::vector<FlightIndex> unsent_;
  Nanos next_departure_ = kNever;
  std::uint64_t messages_ = 0;
  // It waits for the blocks that follow its own.
  Expedite notice_;
  ServerId notice_to_ = kNoServer;
};

}  // namespace ff
