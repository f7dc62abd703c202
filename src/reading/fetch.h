// Brings a set of pieces from their servers. It routes them, posts a request for each server,
// checks what comes back, and asks again for the rest. Rows, blocks and hints all travel this way.
//
// It keeps no deadline: whoever drives it gives up by releasing the request buffer, or by `cancel`.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "protocol/region.h"
#include "reading/held_request_buffer.h"

namespace ff {

// Gives a time that is no earlier than the agent's clock is at the call.
using LeaseClock = absl::FunctionRef<Nanos()>;

// Pieces of one region that have come and have passed their checks. All this lasts only for the
// call that is given it.
struct Delivery {
  const RegionInfo& region;
  std::span<const Piece> pieces;
  std::span<const std::uint32_t> tags;  // As they were added.
  const std::byte* bytes;               // The pieces, back to back.
  std::size_t size;
  // What the stamps said before they were asked for. Empty if they must not be cached.
  std::optional<Stamp> asked;
  bool was_prefetched;
  absl::FunctionRef<Lessors(std::size_t piece)> lessors;
};
using Recipient = absl::FunctionRef<void(const Delivery&)>;

struct ReadFailure {
  ff_status status = FF_OK;
  std::uint32_t tag = 0;  // Of a piece that can't be read.
  std::uint32_t block = 0;
};

class Fetch {
 public:
  // So that one always fits an empty request buffer.
  static constexpr std::size_t kMostPieces = 16384;
  static constexpr std::size_t kMostBytes = std::size_t{1} << 20;

  // Whether pieces are asked for until they come, or are dropped when they meet trouble.
  enum class Need : std::uint8_t { kRequired, kOptional };

  // It must be done, or its request buffer must have been released.
  void reset(HeldRequestBuffer& request_buffer, Urgency urgency, Need need = Need::kRequired);
  // Before the first `advance`. The region must last until it is done. No server tells the node
  // when an uncached piece changes, and its delivery says that it must not be cached.
  void add(const RegionInfo& region, Piece piece, std::uint32_t tag, bool is_uncached = false) {
    if (regions_.empty() || regions_.back() != &region || are_uncached_.back() != is_uncached) {
      regions_.push_back(&region);
      are_uncached_.push_back(is_uncached);
    }
    // In place, since a copy would read these narrow stores back as one wide load, which is slow.
    Entry& entry = entries_.emplace_back();
    entry.piece = piece;
    entry.tag = tag;
    entry.region = regions_.size() - 1;
    bytes_ += piece.length;
  }

  // Lets a crowded server send it to relays. All its pieces must be whole sealed blocks.
  void take_relays() { takes_relays_ = true; }

  // Does all that can be done now. Returns when it is next due, if no request ends before that.
  Nanos advance(LeaseClock clock, Recipient recipient);
  // Somebody now waits for this prefetch. Returns the bytes that are under way as a prefetch.
  std::size_t promote();
  // Nothing more is delivered or asked for. It is done once `advance` has seen its requests end.
  void cancel();

  [[nodiscard]] bool is_done() const { return has_begun_ && spans_.empty(); }
  // After a failure it cancels itself.
  [[nodiscard]] const ReadFailure& failure() const { return failure_; }
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  // Of optional pieces that no server was asked for.
  [[nodiscard]] std::size_t unasked_bytes() const { return unasked_bytes_; }
  [[nodiscard]] std::size_t retried_pieces() const { return retried_pieces_; }
  // How many servers its pieces went to at first.
  [[nodiscard]] std::size_t servers() const { return servers_; }
  // A piece that it still lacks.
  [[nodiscard]] ReadFailure lacking(ff_status status) const;

 private:
  static constexpr std::uint32_t kNoRequest = kRequestsPerBuffer;

  struct Entry {
    Piece piece;
    std::uint32_t tag;
    Lessors lessors;  // They name its shard even if it is sealed.
    ServerId server;
    std::uint16_t region;  // In regions_.
    Place place = kRootPlace;
    bool takes_relay = false;
  };
  // What pieces have met so far.
  struct Troubles {
    std::uint8_t tries = 0;
    std::uint8_t reroutes = 0;
    std::uint8_t damaged_answers = 0;
    std::uint8_t relays_left = 0;
    bool was_refused = false;  // One copy of a sealed region has said that it is lost or damaged.
    ServerId shunned = kNoServer;  // A sealed region's other copy is asked instead.
  };
  // Consecutive entries. Their part of the room follows from their place, so a span that is sent
  // again divides its own room, and needs no more.
  struct Span {
    std::uint32_t begin = 0;
    std::uint32_t end = 0;
    std::uint32_t answer_at = 0;
    std::uint32_t bytes = 0;
    std::uint32_t request = kNoRequest;
    Troubles troubles;
    Nanos time = 0;  // When it was posted, or else when it is due to be.
    Stamp asked{};
  };

  std::span<Entry> entries_of(const Span& span) {
    return std::span(entries_).subspan(span.begin, span.end - span.begin);
  }
  [[nodiscard]] std::byte* room(std::uint32_t offset) const {
    return request_buffer_->request_buffer_->room.data() + offset;
  }

  // fetch_asking.cpp
  bool begin();
  void ask(Span span, Nanos now);
  void route(std::span<Entry> entries, const Troubles& troubles, Nanos now);
  [[nodiscard]] LeaseTable::Route choose_server(ShardId shard, Epoch sealed_epoch,
                                                const Troubles& troubles, std::uint64_t round,
                                                Nanos now) const;
  void renew_notes(Nanos now);
  void count_for(ServerId server, std::uint64_t round);
  void route_to_relay(Entry& entry, const Troubles& troubles, Nanos now);
  void sort_by_server(const Span& span);
  // Posts as many of the span's first entries as one request takes, and returns the rest.
  Span post(Span span, std::uint32_t request);
  void ask_later(Span span, Nanos now);

  // fetch_answers.cpp
  void take(Span span, LeaseClock clock, Recipient recipient);
  void take_around_gaps(Span span, const RequestEnd& end, const std::byte* gaps,
                        bool was_prefetched, Nanos now, Recipient recipient);
  bool matches_sum(const Span& span, const std::byte* gaps, std::uint32_t sum);
  bool has_leases(const Span& span, LeaseClock clock);
  void deliver(std::span<const Entry> entries, std::uint32_t answer_at, std::optional<Stamp> asked,
               bool was_prefetched, Recipient recipient);
  // False if the piece is not to be asked for again.
  bool meet_refusal(const Entry& entry, Reason reason, const Troubles& before, Troubles& after);
  // True if the piece may be asked for elsewhere at once.
  bool meet_crowd(const Entry& entry, Reason reason, const RequestEnd& end, const Troubles& before,
                  Troubles& after, Nanos now);
  void fail_at(const Entry& entry, ff_status status);

  HeldRequestBuffer* request_buffer_ = nullptr;
  Urgency urgency_ = Urgency::kSingle;
  Need need_ = Need::kRequired;
  bool has_begun_ = true;
  bool is_cancelled_ = false;
  bool takes_relays_ = false;
  std::optional<std::uint32_t> room_at_;
  std::size_t bytes_ = 0;
  std::size_t unasked_bytes_ = 0;
  std::size_t retried_pieces_ = 0;
  std::size_t servers_ = 0;
  ReadFailure failure_;
  std::vector<const RegionInfo*> regions_;
  absl::InlinedVector<bool, 32> are_uncached_;  // For each of those.
  std::vector<Entry> entries_;
  std::vector<Entry> sorted_;
  std::vector<Span> spans_;
};

}  // namespace ff
