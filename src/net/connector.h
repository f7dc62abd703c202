// Makes and accepts links on a thread of its own, so that handshakes and strangers never hold up a
// lane.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <thread>

#include "base/error.h"
#include "net/event_log.h"
#include "net/handshake.h"
#include "net/host.h"
#include "net/poller.h"
#include "net/resolver.h"

namespace ff::net {

using LaneSockets = std::array<FileDescriptor, 2>;

class Connector {
 public:
  static constexpr Nanos kDeadlineNs = 4 * kSecond;
  // Past this many unfinished incoming handshakes, the oldest is dropped.
  static constexpr std::size_t kMaxStrangers = 1024;

  // Called on the connector's thread.
  struct Callbacks {
    // Given kNoLink if the peer dialled. Returns the link, or kNoLink if it is not wanted.
    // A read link has an urgency, and only the first socket.
    std::function<LinkId(LinkId, LaneSockets, std::optional<Urgency>)> on_linked;
    std::function<void(LinkId)> on_failed;
  };

  // Binds `listen` at once, unless it is empty.
  Connector(const HostOptions& options, Callbacks callbacks);

  void start();
  void stop();
  // While it is set, callers are hung up on.
  void turn_away(bool does) { is_turning_away_ = does; }
  // Makes no system call: follow it with wake().
  void request(LinkId link, std::string address, std::uint64_t incarnation,
               std::optional<Urgency> read_link = {});
  void wake() { poller_.interrupt(); }
  EventLog& log() { return log_; }

 private:
  enum class Awaiting : std::uint8_t { kGreeting, kHello, kProof, kOtherLane, kNothing };

  struct Handshake {
    FileDescriptor socket;
    Awaiting awaiting = Awaiting::kNothing;
    Nanos deadline = 0;
    Nanos dialled_at = 0;
    int dials = 0;
    LinkId link = kNoLink;
    std::string address;  // Empty if the peer dialled.
    SocketAddress dialled;
    Greeting greeting;
    Hello hello;
    Proof proof{};
    std::size_t received_bytes = 0;  // Of the awaited part.
  };

  struct Request {
    LinkId link = kNoLink;
    std::string address;
    std::uint64_t incarnation = 0;
    std::optional<Urgency> read_link;
    Nanos deadline = kNever;  // For finding the address.
  };

  void run();
  // Returns when to try again for those whose names are being looked up.
  Nanos dial_requested();
  void dial_lanes(const Request& request, const SocketAddress& peer);
  void dial_peer(Handshake& handshake);
  void accept_waiting();
  static Handshake& begin(std::list<Handshake>& list);
  void await(Handshake& handshake, FileDescriptor socket, Awaiting awaiting);
  void step(Handshake& handshake);
  void pair_up(Handshake& handshake);
  void abandon(Handshake& handshake);
  // Forgets finished and overdue handshakes, and returns the next deadline.
  Nanos sweep(std::list<Handshake>& list);
  void report(const std::string& address, const Error& error);

  const std::string secret_;
  const std::vector<std::string> controllers_;
  const std::string name_;
  const std::string address_;
  const std::uint64_t incarnation_;
  const Callbacks callbacks_;
  EventLog log_;
  FileDescriptor listener_;
  Nanos listening_since_ = 0;
  Poller poller_;
  Resolver resolver_;
  std::vector<Request> unresolved_;
  std::list<Handshake> dialled_;  // Both oldest first.
  std::list<Handshake> accepted_;
  std::map<std::pair<LinkId, Nonce>, Handshake*> unpaired_;

  std::mutex mutex_;
  std::vector<Request> requests_;
  std::atomic<bool> is_turning_away_ = false;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace ff::net
