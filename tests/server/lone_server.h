// One server on a network of plain calls, whose agents are the test.
#pragma once

#include "server/gathers.h"
#include "server/server.h"

namespace ff {

class LoneServer : Network {
 public:
  static constexpr LinkId kWriter = 1;
  static constexpr LinkId kSharer = 2;  // It holds a lease, and confirms only when it is told to.
  static constexpr LinkId kReadLink = 3;

  explicit LoneServer(std::uint64_t capacity_blocks = 256)
      : server({.entry = {.incarnation = kIncarnation, .capacity_blocks = capacity_blocks}},
               *this) {
    tell(kWriter, update_to(lone_map(1)));
    tell(kWriter, Renew{.map_epoch = 1, .node = 1});
    tell(kSharer, Renew{.map_epoch = 1, .node = 2});
  }

  void tell(LinkId link, const Message& message, Lane lane = Lane::kDemand) {
    server.on_message(link, lane, message, now_);
  }
  void run_for(Nanos duration_ns = kMillisecond) {
    for (const Nanos end = now_ + duration_ns; now_ < end;) {
      server.advance(Lane::kDemand, now_);
      server.advance(Lane::kBulk, now_);
      now_ = std::clamp(std::min(server.next_due(Lane::kDemand), server.next_due(Lane::kBulk)),
                        now_ + 1, end);
    }
  }
  void write(BlockKey key, std::uint8_t value, std::size_t offset = 0,
             std::size_t length = kBlockBytes) {
    std::vector<std::byte> buffer;
    tell(kWriter,
         write_of(++last_id_, key, offset, std::vector(length, std::byte{value}), 1, buffer));
    run_for(20 * kMicrosecond);
  }
  // The answer fills as the server runs.
  Answer& ask(const Gather& gather) {
    answer_.emplace(gather);
    tell(kReadLink, gather);
    return *answer_;
  }
  Answer& read(const Gather& gather) {
    Answer& answer = ask(gather);
    run_for(20 * kMillisecond);
    return answer;
  }
  void confirm() {
    tell(kSharer, Invalidated{invalidations.back().sequence});
    run_for();
  }

  Server server;
  std::uint64_t session = 0;  // The sharer's.
  std::vector<Invalidate> invalidations;
  std::vector<RegionId> shapes_wanted;
  std::size_t acknowledged_writes = 0;
  std::optional<Reason> refusal;  // Of the last write that was turned away.

 private:
  void send(LinkId link, Lane /*lane*/, const Message& message) override {
    if (link == kReadLink && answer_) answer_->take(message);
    if (const auto* grant = std::get_if<Grant>(&message); grant != nullptr && grant->session != 0) {
      session = grant->session;
    }
    if (const auto* each = std::get_if<Invalidate>(&message)) invalidations.push_back(*each);
    if (const auto* each = std::get_if<StateShape>(&message)) shapes_wanted.push_back(each->state);
    if (const auto* each = std::get_if<WriteRefused>(&message)) refusal = each->reason;
    if (std::holds_alternative<Written>(message)) ++acknowledged_writes;
  }
  LinkId connect(const std::string& /*address*/) override { return kReadLink + 1; }
  void close(LinkId /*link*/) override {}
  WireLoad wire(Nanos /*now*/) override { return {}; }

  Nanos now_ = kSecond;
  std::uint64_t last_id_ = 0;
  std::optional<Answer> answer_;
};

}  // namespace ff
