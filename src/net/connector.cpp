#include "net/connector.h"

#include <sys/socket.h>

#include "base/clock.h"
#include "base/error.h"
#include "net/socket.h"

namespace ff::net {
namespace {

// A listener that has just started is older at each.
constexpr int kMaxDials = 16;
constexpr int kAcceptsPerTurn = 32;
constexpr Nanos kLookUpPollNs = 2 * kMillisecond;

// A new socket always has room for a handshake's few bytes.
template <typename Part>
void send_part(int socket, const Part& part) {
  if (send(socket, &part, sizeof part, MSG_NOSIGNAL) != static_cast<ssize_t>(sizeof part)) {
    fail(FF_UNAVAILABLE, "the peer hung up");
  }
}

// Reads no further than the part's end. True once it is whole.
template <typename Part>
bool receive_part(int socket, Part& part, std::size_t& received_bytes) {
  static_assert(std::has_unique_object_representations_v<Part>);
  const ssize_t count = recv(socket, reinterpret_cast<char*>(&part) + received_bytes,
                             sizeof part - received_bytes, 0);
  if (count < 0 && errno == EAGAIN) return false;
  if (check_system(count, "the connection failed", FF_UNAVAILABLE) == 0)
    fail(FF_UNAVAILABLE, "the peer hung up");
  received_bytes = (received_bytes + count) % sizeof part;
  return received_bytes == 0;
}

}  // namespace

Connector::Connector(const HostOptions& options, Callbacks callbacks)
    : secret_(options.secret),
      controllers_(options.controllers),
      name_(options.name),
      address_(options.address.empty() ? options.listen : options.address),
      incarnation_(options.incarnation),
      callbacks_(std::move(callbacks)),
      log_(options.name) {
  if (options.listen.empty()) return;
  listener_ = listen_on(options.listen);
  listening_since_ = clock_now();
  poller_.add(listener_.get(), EPOLLIN, &listener_);
}

void Connector::start() {
  thread_ = std::thread([this] { run(); });
}

void Connector::stop() {
  stopping_ = true;
  wake();
  if (thread_.joinable()) thread_.join();
  listener_ = {};
  unpaired_.clear();
  dialled_.clear();
  accepted_.clear();
}

void Connector::request(LinkId link, std::string address, std::uint64_t incarnation,
                        std::optional<Urgency> read_link) {
  const std::lock_guard lock(mutex_);
  requests_.push_back({link, std::move(address), incarnation, read_link});
}

void Connector::run() {
  pthread_setname_np(pthread_self(), "ff-connector");
  while (!stopping_) {
    const Nanos next_dial = dial_requested();
    const Nanos deadline =
        std::min({next_dial, sweep(dialled_), sweep(accepted_), log_.flush(clock_now())});
    for (const epoll_event& event :
         poller_.wait(deadline == kNever ? kNever : deadline - clock_now())) {
      if (event.data.ptr == &listener_) {
        accept_waiting();
      } else if (auto* handshake = static_cast<Handshake*>(event.data.ptr)) {
        try {
          step(*handshake);
        } catch (const Error& error) {
          report(handshake->address, error);
          abandon(*handshake);
        }
      }
    }
  }
}

Nanos Connector::dial_requested() {
  std::vector<Request> requests = std::exchange(unresolved_, {});
  std::unique_lock lock(mutex_);
  std::ranges::move(std::exchange(requests_, {}), std::back_inserter(requests));
  lock.unlock();
  const Nanos now = clock_now();
  for (Request& request : requests) {
    std::optional<SocketAddress> peer;
    try {
      request.deadline = std::min(request.deadline, now + kDeadlineNs);
      peer = resolver_.find(request.address);
      if (peer) {
        dial_lanes(request, *peer);
      } else if (now < request.deadline) {
        unresolved_.push_back(request);
      } else {
        fail(FF_UNAVAILABLE, "the name server does not answer");
      }
    } catch (const Error& error) {
      if (peer) resolver_.failed(request.address, *peer);
      report(request.address, error);
      callbacks_.on_failed(request.link);
    }
  }
  return unresolved_.empty() ? kNever : now + kLookUpPollNs;
}

void Connector::dial_lanes(const Request& request, const SocketAddress& peer) {
  const Nonce nonce = random_nonce();
  for (const Lane lane : {Lane::kDemand, Lane::kBulk}) {
    if (request.read_link && lane != lane_of(*request.read_link)) continue;
    Handshake& handshake = begin(dialled_);
    handshake.link = request.link;
    handshake.address = request.address;
    handshake.dialled = peer;
    handshake.hello =
        make_hello(nonce, lane, name_, request.address, request.incarnation, controllers_);
    if (request.read_link)
      handshake.hello.read_link = static_cast<std::uint8_t>(*request.read_link) + 1;
    dial_peer(handshake);
  }
}

void Connector::dial_peer(Handshake& handshake) {
  if (++handshake.dials > kMaxDials) fail(FF_UNAVAILABLE, "it has only just begun to listen");
  handshake.dialled_at = clock_now();
  await(handshake, dial(handshake.dialled), Awaiting::kGreeting);
}

void Connector::accept_waiting() {
  try {
    for (int i = 0; i < kAcceptsPerTurn; ++i) {
      FileDescriptor socket = accept_from(listener_.get());
      if (socket.get() < 0) return;
      if (is_turning_away_) continue;
      const Greeting greeting = make_greeting(clock_now() - listening_since_);
      send_part(socket.get(), greeting);
      Handshake& handshake = begin(accepted_);
      handshake.greeting = greeting;
      await(handshake, std::move(socket), Awaiting::kHello);
    }
  } catch (const Error& error) {
    if (error.status() == FF_UNAVAILABLE) return;
    // Out of descriptors. The listener stays readable, so don't spin on it.
    report("", error);
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

Connector::Handshake& Connector::begin(std::list<Handshake>& list) {
  Handshake& handshake = list.emplace_back();
  handshake.deadline = clock_now() + kDeadlineNs;
  return handshake;
}

void Connector::await(Handshake& handshake, FileDescriptor socket, Awaiting awaiting) {
  poller_.add(socket.get(), EPOLLIN, &handshake);
  if (handshake.socket.get() >= 0) poller_.remove(handshake.socket.get());
  handshake.socket = std::move(socket);
  handshake.awaiting = awaiting;
}

void Connector::step(Handshake& handshake) {
  const int socket = handshake.socket.get();
  Hello& hello = handshake.hello;
  switch (handshake.awaiting) {
    case Awaiting::kGreeting:
      if (!receive_part(socket, handshake.greeting, handshake.received_bytes)) return;
      if (const auto answer = answer_greeting(secret_, handshake.greeting, hello,
                                              clock_now() - handshake.dialled_at)) {
        send_part(socket, *answer);
        handshake.awaiting = Awaiting::kProof;
        return;
      }
      return dial_peer(handshake);
    case Awaiting::kHello:
      if (!receive_part(socket, hello, handshake.received_bytes)) return;
      send_part(socket, answer_hello(secret_, address_, handshake.greeting, hello, incarnation_,
                                     controllers_));
      return pair_up(handshake);
    case Awaiting::kProof:
      if (!receive_part(socket, handshake.proof, handshake.received_bytes)) return;
      check_proof(secret_, handshake.greeting, hello, handshake.proof);
      return pair_up(handshake);
    default:
      return;
  }
}

void Connector::pair_up(Handshake& handshake) {
  poller_.remove(handshake.socket.get());
  if (const auto urgency = handshake.hello.urgency()) {
    handshake.awaiting = Awaiting::kNothing;
    callbacks_.on_linked(handshake.link, {std::move(handshake.socket)}, urgency);
    return;
  }
  const auto [entry, is_first] =
      unpaired_.try_emplace({handshake.link, handshake.hello.link}, &handshake);
  if (is_first) {
    handshake.awaiting = Awaiting::kOtherLane;
    return;
  }
  Handshake& other = *entry->second;
  if (other.hello.lane == handshake.hello.lane) fail(FF_DENIED, "the peer opened a lane twice");
  unpaired_.erase(entry);
  LaneSockets sockets;
  for (Handshake* half : {&handshake, &other}) {
    sockets[static_cast<std::size_t>(half->hello.lane)] = std::move(half->socket);
    half->awaiting = Awaiting::kNothing;
  }
  const LinkId link = callbacks_.on_linked(handshake.link, std::move(sockets), std::nullopt);
  if (link == kNoLink) return;
  log_.on_linked(link, handshake.link == kNoLink ? caller_of(handshake.hello) : handshake.address,
                 clock_now());
}

void Connector::abandon(Handshake& handshake) {
  if (handshake.awaiting == Awaiting::kOtherLane) {
    unpaired_.erase({handshake.link, handshake.hello.link});
  }
  handshake.awaiting = Awaiting::kNothing;
  poller_.remove(handshake.socket.get());
  handshake.socket = {};
  if (handshake.link == kNoLink) return;
  resolver_.failed(handshake.address, handshake.dialled);
  callbacks_.on_failed(handshake.link);
}

Nanos Connector::sweep(std::list<Handshake>& list) {
  list.remove_if([](const Handshake& each) { return each.awaiting == Awaiting::kNothing; });
  const auto is_crowded = [&] { return &list == &accepted_ && list.size() > kMaxStrangers; };
  while (!list.empty() && (list.front().deadline <= clock_now() || is_crowded())) {
    report(list.front().address, Error(FF_UNAVAILABLE, "it does not answer"));
    abandon(list.front());
    list.pop_front();
  }
  return list.empty() ? kNever : list.front().deadline;
}

void Connector::report(const std::string& address, const Error& error) {
  if (error.status() != FF_UNAVAILABLE) {
    log_.on_denied(address, error.what(), clock_now());
  } else if (!address.empty()) {
    log_.on_unreachable(address, error.what(), clock_now());
  }
}

}  // namespace ff::net
