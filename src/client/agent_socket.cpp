#include "client/agent_socket.h"

#include <sys/socket.h>

#include "base/clock.h"
#include "base/pack.h"
#include "base/packet.h"
#include "base/standard_streams.h"
#include "client/failures.h"
#include "client/forks.h"

namespace ff {

std::unique_ptr<AgentSocket> AgentSocket::connect(const std::filesystem::path& path) {
  const ForkGuard guard;
  reserve_standard_streams();
  LocalSocket::FileId file = LocalSocket::file_at(path);
  auto socket = LocalSocket::connect(path);
  if (!socket) return nullptr;
  if (LocalSocket::file_at(path) != file) file = {};  // Either of two agents may have answered.
  return std::make_unique<AgentSocket>(std::move(*socket), path, file);
}

AgentSocket::AgentSocket(LocalSocket socket, std::filesystem::path path, LocalSocket::FileId file)
    : socket_(std::move(socket)), path_(std::move(path)), file_(std::move(file)) {
  close_in_children(socket_->fd());
}

AgentSocket::~AgentSocket() { close(); }

void AgentSocket::close() {
  is_lost_ = true;
  if (!socket_) return;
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
    if (owed_ == 0 || !socket_->wait(deadline - clock_now()) || receive().empty()) return false;
  }
  ++owed_;
  return true;
}

bool AgentSocket::await_reply(Nanos deadline) {
  while (socket_->wait(deadline - clock_now())) {
    if (owed_ <= 1 && !has_early_piece()) return true;
    if (receive().empty()) return false;
  }
  return false;
}

std::string_view AgentSocket::receive(std::vector<FileDescriptor>* files) {
  const std::string_view bytes(
      reply_.data(),
      receive_packet(socket_->fd(), std::as_writable_bytes(std::span(reply_)), files));
  if (bytes == kFarewell) {
    is_lost_ = was_dismissed_ = true;
    return {};
  }
  if (bytes.starts_with(kMorePieces) || bytes.starts_with(kLastPiece)) keep_piece(bytes);
  if (!bytes.empty() && !is_amid_pieces_) --owed_;
  return bytes;
}

bool AgentSocket::has_early_piece() const {
  char first = 0;
  return recv(socket_->fd(), &first, 1, MSG_PEEK | MSG_DONTWAIT) == 1 && first == kMorePieces;
}

void AgentSocket::keep_piece(std::string_view bytes) noexcept try {
  if (!std::exchange(is_amid_pieces_, bytes.starts_with(kMorePieces))) {
    pieces_.clear();
    has_lost_a_piece_ = false;
  }
  pieces_ += bytes.substr(1);
} catch (const std::exception&) {
  has_lost_a_piece_ = true;
}

std::optional<JobReply> AgentSocket::take_reply(std::vector<FileDescriptor>* files) {
  if (files != nullptr) {
    reserve_standard_streams();
    files->reserve(kMaxPacketDescriptors);  // Otherwise a failure would leave them open.
  }
  const std::string_view bytes = receive(files);
  if (bytes.empty()) return std::nullopt;
  const bool is_in_pieces = bytes.starts_with(kLastPiece);
  if (is_in_pieces && has_lost_a_piece_) throw std::bad_alloc();
  auto reply = unpack<JobReply>(is_in_pieces ? pieces_ : bytes);
  if (reply.status == FF_OK) return reply;
  fail_surely(static_cast<Status>(reply.status), [&] { return reply.message; });
}

bool AgentSocket::is_unlinked() const {
  return file_ == LocalSocket::FileId() || LocalSocket::file_at(path_) != file_;
}

// That something listens is no evidence: a dying agent may close its listener last.
bool AgentSocket::has_successor() const {
  const LocalSocket::FileId none;
  const LocalSocket::FileId present = LocalSocket::file_at(path_);
  return file_ != none && present != none && present != file_;
}

bool AgentSocket::is_lost() const {
  if (!is_known_lost() && socket_->has_hung_up()) is_lost_ = true;
  return is_known_lost();
}

}  // namespace ff
