#include "bench/drills/faults/relay.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/error.h"
#include "bench/drills/faults/socket_owner.h"
#include "net/socket.h"

namespace ff {
namespace {

// False if the socket has failed or was shut down instead.
bool wait_for(const FileDescriptor& socket, short event) {
  pollfd entry{socket.get(), event, 0};
  while (poll(&entry, 1, -1) < 0) {
  }
  return entry.revents == event;
}

}  // namespace

struct Relay::Front {
  Daemon target;
  std::string listen;
  FileDescriptor listener;
  std::jthread thread;
};

// One relayed connection, with a blocking thread for each direction.
struct Relay::Flow {
  Daemon target;
  FileDescriptor to_dialler;
  FileDescriptor to_target;
  std::optional<Daemon> dialler;  // Found when a partition first needs it.
  bool was_sought = false;
  std::atomic<int> pumping = 2;
  std::array<std::jthread, 2> pumps;

  void shut() const {
    shutdown(to_dialler.get(), SHUT_RDWR);
    shutdown(to_target.get(), SHUT_RDWR);
  }
};

Relay::Relay() = default;

Relay::~Relay() {
  heal();
  for (const Front& front : fronts_) shutdown(front.listener.get(), SHUT_RDWR);
  fronts_.clear();
  std::list<Flow> ending;
  {
    const std::lock_guard lock(mutex_);  // A pump may be about to go through them.
    ending.swap(flows_);
  }
  for (const Flow& flow : ending) flow.shut();
}

std::string Relay::front(Daemon target, const std::string& listen) {
  const std::lock_guard lock(mutex_);
  Front& front = fronts_.emplace_back();
  front.target = target;
  front.listen = listen;
  front.listener = net::listen_on("127.0.0.1:0");
  front.thread = std::jthread([this, &front] { accept_all(front); });
  return net::local_address(front.listener.get());
}

void Relay::block(std::set<Direction> directions, std::map<pid_t, Daemon> running) {
  std::unique_lock lock(mutex_);
  running_ = std::move(running);
  // Here, so that the partition is in force when the caller starts to time it.
  if (!directions.empty()) identify_diallers(lock);
  blocked_ = std::move(directions);
  is_partitioned_ = !blocked_.empty();
  changed_.notify_all();
}

// The scan is slow, and every connection needs the mutex to move.
void Relay::identify_diallers(std::unique_lock<std::mutex>& lock) {
  std::vector<pid_t> candidates;
  candidates.reserve(running_.size());
  for (const auto& entry : running_) candidates.push_back(entry.first);
  lock.unlock();
  const SocketOwners owners(candidates);
  lock.lock();
  for (Flow& flow : flows_) {
    const auto owner = running_.find(owners.peer_of(flow.to_dialler.get()));
    if (owner != running_.end()) flow.dialler = owner->second;
  }
}

void Relay::accept_all(const Front& front) {
  while (wait_for(front.listener, POLLIN)) {
    FileDescriptor to_dialler;
    FileDescriptor to_target;
    try {
      to_dialler = net::accept_from(front.listener.get());
      to_target = net::dial(front.listen);
    } catch (const Error&) {
      continue;  // The dialler sees its connection close, and tries again.
    }
    if (to_dialler.get() < 0 || !wait_for(to_target, POLLOUT)) continue;
    for (const FileDescriptor* socket : {&to_dialler, &to_target}) fcntl(socket->get(), F_SETFL, 0);

    const std::lock_guard lock(mutex_);
    flows_.remove_if([](const Flow& flow) { return flow.pumping == 0; });
    Flow& flow = flows_.emplace_back();
    flow.target = front.target;
    flow.to_dialler = std::move(to_dialler);
    flow.to_target = std::move(to_target);
    flow.pumps = {std::jthread([this, &flow] { pump(flow, true); }),
                  std::jthread([this, &flow] { pump(flow, false); })};
  }
}

void Relay::pump(Flow& flow, bool towards_target) {
  const int from = (towards_target ? flow.to_dialler : flow.to_target).get();
  const int to = (towards_target ? flow.to_target : flow.to_dialler).get();
  std::vector<char> buffer(std::size_t{64} << 10);
  for (bool is_open = true; is_open;) {
    const ssize_t bytes = TEMP_FAILURE_RETRY(recv(from, buffer.data(), buffer.size(), 0));
    if (is_partitioned_) wait_for_way(flow, towards_target);
    is_open = bytes > 0 && send(to, buffer.data(), bytes, MSG_NOSIGNAL) == bytes;
  }
  // Only this direction ends: the other may still hold bytes that were sent before the close.
  shutdown(to, SHUT_WR);
  shutdown(from, SHUT_RD);
  --flow.pumping;
}

void Relay::wait_for_way(Flow& flow, bool towards_target) {
  std::unique_lock lock(mutex_);
  if (!flow.dialler && is_partitioned_ && !std::exchange(flow.was_sought, true))
    identify_diallers(lock);
  if (!flow.dialler) return;
  const Direction direction = towards_target ? Direction{*flow.dialler, flow.target}
                                             : Direction{flow.target, *flow.dialler};
  if (blocked_.contains(direction)) ++holds_;
  changed_.wait(lock, [&] { return !blocked_.contains(direction); });
}

}  // namespace ff
