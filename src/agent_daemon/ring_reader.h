// The agent's end of a job's rings. The program may write anything there at any time, so each field
// is read once and bounded before use, and the positions that matter are kept here.
#pragma once

#include <optional>

#include "agent_daemon/channel_round.h"
#include "predict/predictor.h"

namespace ff {

struct RingRequest {
  std::uint32_t token = 0;  // Below kMaxChannels * kTickets.
  BlockKey key;
  RequestKind kind = RequestKind::kWrite;
  std::uint32_t crc = 0;
  bool is_abandoned = false;  // Its process has gone.
  Nanos end = kNever;         // See Channel::write_ends.
  Nanos fence = 0;            // See Channel::write_fences.
  // These two are as in Operation.
  std::uint64_t caller = 0;
  bool has_more = false;
  // These two are still shared: copy from them once, and trust only the copy.
  Bytes data;
  std::span<const PieceSlot> slots;
};

struct RingEvents {
  std::vector<Access> accesses;
  std::vector<BlockKey> hints;
  std::vector<BlockKey> passed;
  std::vector<BlockKey> withdrawn;
};

// Requests, events and completions may each be handled on a different thread.
class RingReader {
 public:
  // Of a file from ChannelTable::make_file, which must stay open.
  explicit RingReader(int file, ChannelTable::Allow allow = {})
      : channels_(file, std::move(allow)) {}

  [[nodiscard]] bool has_request() const;
  // Takes the channels in turn.
  std::optional<RingRequest> take_request();
  void complete(std::uint32_t token, ff_status status, Bytes data);
  [[nodiscard]] bool is_given_up(std::uint32_t token) const {
    return (channels_[token / kTickets].given_up >> token % kTickets & 1) != 0;
  }
  // 0 if its thread has given the channel back.
  [[nodiscard]] MemberId owner_of(std::uint32_t token) const {
    return rings().owners[token / kTickets];
  }
  void give_up(std::uint32_t token) {
    channels_[token / kTickets].given_up |= std::uint64_t{1} << token % kTickets;
  }
  // Whether the process that made a request has gone, and all its requests have ended.
  [[nodiscard]] bool has_left(std::uint64_t caller) const {
    return vacancies_[caller % kMaxChannels] != caller / kMaxChannels;
  }

  [[nodiscard]] bool has_event() const;
  // Replaces `events` with up to `limit` of one channel's. An access counts twice, since it goes to
  // the predictor too, but one that continues a run counts a quarter. False if there are none.
  bool take_events(std::size_t limit, Nanos now, RingEvents& events);
  // Whether the channel of the events last taken has over so many more.
  [[nodiscard]] bool has_backlog(std::uint32_t events) const;
  // Gives back the room of the events last taken, which also tells the program that they count.
  void release_events();

  // Marks what is left in the channels of a process that has gone. Any thread may call it.
  void abandon(MemberId member);
  // Frees those channels of a process that has gone in which nothing is left to do. False if
  // others remain, which it has announced. Any thread may call it.
  bool vacate(MemberId member);

  [[nodiscard]] JobRings& rings() const { return channels_.rings(); }

 private:
  using Positions = std::array<std::atomic<std::uint32_t>, kMaxChannels>;

  [[nodiscard]] const RequestRecord* request_after(std::uint32_t channel,
                                                   std::uint32_t taken) const;
  [[nodiscard]] const EventRecord* event_after(std::uint32_t channel, std::uint32_t taken) const;
  [[nodiscard]] bool has_request(std::uint32_t channel) const;
  [[nodiscard]] bool has_event(std::uint32_t channel) const;

  ChannelTable channels_;
  alignas(kCacheLine) ChannelRound request_round_{channels_, rings().requests};
  Positions requests_taken_{};
  Positions requests_answered_{};
  Positions vacancies_{};
  std::array<std::atomic<bool>, kMaxChannels> is_abandoned_{};
  alignas(kCacheLine) ChannelRound event_round_{channels_, rings().events};
  std::uint32_t event_channel_ = 0;
  std::array<std::uint32_t, kMaxChannels> events_taken_{};
};

}  // namespace ff
