// Packets on their way to one simulated host.
#pragma once

#include <array>
#include <memory>
#include <queue>
#include <tuple>

#include "protocol/machine.h"

namespace ff::sim {

using HostId = std::uint32_t;

// Simulated blocks are this short, but for those of tables. The wire is charged for whole ones.
inline constexpr std::size_t kShortBlockBytes = 16;
using ShortBlock = std::array<std::byte, kShortBlockBytes>;

struct Trip;

struct Packet {
  Nanos arrival = 0;
  std::uint64_t serial = 0;  // Rises for each sender, and is unique in the world.
  LinkId link = kNoLink;
  HostId from = 0;
  HostId to = 0;
  std::uint32_t from_life = 0;  // Each start and stop of a host's process begins a new life.
  std::uint32_t to_life = 0;
  std::uint32_t wire_bytes = 0;
  Lane lane = Lane::kDemand;
  bool needs_call = true;  // Otherwise it was in the same system call as the packet before it.
  bool closes = false;     // The link is closed, and there is no message.
  std::optional<Urgency> read_link;  // What its link is for, if that is a read link.
  std::shared_ptr<Trip> trip;
  ShortBlock block{};
  std::vector<std::byte> whole_block;  // In place of that, if it is not empty.
  std::vector<std::byte> payload;
  Message message;
};

// Hands packets out by arrival, in an order that does not depend on when they were put in.
class Inbox {
 public:
  void push(Packet&& packet) {
    if (free_.empty()) {
      free_.push_back(packets_.size());
      packets_.emplace_back();
    }
    order_.emplace(packet.arrival, packet.serial, free_.back());
    packets_[free_.back()] = std::move(packet);
    free_.pop_back();
  }

  Packet pop() {
    free_.push_back(std::get<2>(order_.top()));
    order_.pop();
    return std::move(packets_[free_.back()]);
  }

  [[nodiscard]] Nanos next_arrival() const {
    return order_.empty() ? kNever : std::get<0>(order_.top());
  }

 private:
  using Entry = std::tuple<Nanos, std::uint64_t, std::size_t>;

  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> order_;
  std::vector<Packet> packets_;
  std::vector<std::size_t> free_;
};

}  // namespace ff::sim
