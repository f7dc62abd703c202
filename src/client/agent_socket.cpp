#include "client/agent_socket.h"

#include "base/clock.h"
#include "base/pack.h"
#include "base/standard_streams.h"
#include "client/forks.h"

namespace ff {

std::unique_ptr<AgentSocket> AgentSocket::connect(const std::filesystem::path& path) {
  const ForkGuard guard;
  reserve_standard_streams();
  auto socket = LocalSocket::connect(path);
  return socket ? std::make_unique<AgentSocket>(std::move(*socket)) : nullptr;
}

AgentSocket::AgentSocket(LocalSocket socket) : socket_(std::move(socket)) {
  close_in_children(socket_->fd());
}

AgentSocket::~AgentSocket() {
  const ForkGuard guard;
  stop_closing_in_children(socket_->fd());
  socket_.reset();
}

// An agent that turns a job away may have closed the socket already, and left its reason there.
void AgentSocket::greet(const AttachCall& call) {
  owed_ = 1;
  std::ignore = socket_->send(pack(call));
}

bool AgentSocket::send(const JobCall& call, Nanos deadline) {
  for (const std::string bytes = pack(call); !socket_->send(bytes);) {
    if (owed_ == 0 || !socket_->wait(deadline - clock_now()) || !receive()) return false;
  }
  ++owed_;
  return true;
}

bool AgentSocket::await_reply(Nanos deadline) {
  while (socket_->wait(deadline - clock_now())) {
    if (owed_ <= 1) return true;
    if (!receive()) return false;
  }
  return false;
}

std::optional<LocalSocket::Packet> AgentSocket::receive() {
  auto packet = socket_->receive(0);
  if (packet && packet->bytes == kFarewell) {
    is_lost_ = was_dismissed_ = true;
    return std::nullopt;
  }
  if (packet) --owed_;
  return packet;
}

std::optional<JobReply> AgentSocket::take_reply(std::vector<FileDescriptor>* files) {
  if (files != nullptr) reserve_standard_streams();
  auto packet = receive();
  if (!packet) return std::nullopt;
  auto reply = unpack<JobReply>(packet->bytes);
  if (reply.status != FF_OK) throw Error(static_cast<Status>(reply.status), reply.message);
  if (files != nullptr) *files = std::move(packet->files);
  return reply;
}

bool AgentSocket::is_lost() const {
  if (!is_known_lost() && socket_->has_hung_up()) is_lost_ = true;
  return is_known_lost();
}

}  // namespace ff
