// The agent's end of a job's rings. The program may write anything there at any time, so each field
// is read once and bounded before use, and the positions that matter are kept here.
#pragma once

#include <optional>

#include "predict/predictor.h"
#include "protocol/job_rings.h"

namespace ff {

struct RingRequest {
  std::uint32_t token = 0;  // Below kMaxChannels * kTickets.
  BlockKey key;
  RequestKind kind = RequestKind::kRead;
  std::uint32_t crc = 0;
  std::uint32_t unseen_reads = 0;
  // These two are still shared: copy from them once, and trust only the copy.
  Bytes data;
  PieceSlot* slot = nullptr;  // Null if the ticket has none.

  // A copy of those that it names, as far as they fit their place.
  [[nodiscard]] std::vector<Piece> pieces() const;
};

struct RingEvents {
  std::vector<Access> accesses;
  std::vector<BlockKey> hints;
  std::vector<BlockKey> passed;
};

// Requests, events and completions may each be handled on a different thread.
class RingReader {
 public:
  explicit RingReader(JobRings& rings) : rings_(rings) {}

  [[nodiscard]] bool has_request() const;
  // Takes the channels in turn.
  std::optional<RingRequest> take_request();
  void complete(std::uint32_t token, ff_status status, Bytes data);

  [[nodiscard]] bool has_event() const;
  // Replaces `events` with up to `limit` of one channel's. False if there are none.
  bool take_events(std::size_t limit, Nanos now, RingEvents& events);
  // Gives back the room of the events last taken, which also tells the program that they count.
  void release_events();

  [[nodiscard]] JobRings& rings() const { return rings_; }

 private:
  using Positions = std::array<std::uint32_t, kMaxChannels>;

  [[nodiscard]] std::uint32_t channels() const;
  [[nodiscard]] const RequestRecord* next_request(std::uint32_t channel) const;
  [[nodiscard]] const EventRecord* next_event(std::uint32_t channel) const;

  JobRings& rings_;
  alignas(kCacheLine) std::uint32_t request_channel_ = 0;
  Positions requests_taken_{};
  alignas(kCacheLine) std::uint32_t event_channel_ = 0;
  Positions events_taken_{};
};

}  // namespace ff
