// A host with a machine that records what it is given, for tests to drive from outside.
#pragma once

#include <functional>
#include <thread>

#include "base/clock.h"
#include "cluster/ports.h"
#include "net/host.h"
#include "net/socket.h"

namespace ff {

inline std::string free_address() {
  static PortReservations ports;
  return ports.reserve();
}

class Peer : public Machine {
 public:
  struct Received {
    LinkId link;
    Lane lane;
    Message message;  // Its block is no longer valid.
    Nanos at;
  };

  explicit Peer(const HostOptions& options, WorkSource* source = nullptr)
      : host(make_host(options)) {
    if (source != nullptr) host->add_source(0, *source);
    host->start(*this);
  }
  ~Peer() override { host->stop(); }

  template <typename Action>
  auto locked(const Action& action) {
    const Host::Guard guard(*host);
    return action();
  }
  template <typename Condition>
  bool eventually(const Condition& condition) {
    for (const Nanos end = clock_now() + 20 * kSecond; clock_now() < end;) {
      if (locked(condition)) return true;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    return false;
  }

  void on_message(LinkId link, Lane lane, const Message& message, Nanos now) override {
    received.push_back({link, lane, message, now});
    if (react) react(received.back());
  }
  void on_closed(LinkId link, Nanos /*now*/) override { closed.push_back(link); }
  void advance(Lane lane, Nanos now) override {
    due[static_cast<std::size_t>(lane)] = kNever;
    advanced.emplace_back(lane, now);
  }
  [[nodiscard]] Nanos next_due(Lane lane) const override {
    return due[static_cast<std::size_t>(lane)];
  }

  std::function<void(const Received&)> react;
  std::vector<Received> received;
  std::vector<LinkId> closed;
  std::array<Nanos, 2> due{kNever, kNever};
  std::vector<std::pair<Lane, Nanos>> advanced;
  std::unique_ptr<Host> host;
};

}  // namespace ff
