// A program's end of one connection to its agent. Replies come in the order of the calls.
#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "base/local_socket.h"
#include "protocol/job_control.h"

namespace ff {

// One thread at a time, but for is_lost and is_unlinked. No forked child keeps it open.
class AgentSocket {
 public:
  // Null, with errno set, if nobody listens.
  static std::unique_ptr<AgentSocket> connect(const std::filesystem::path& path);
  AgentSocket(LocalSocket socket, std::filesystem::path path, LocalSocket::FileId file);
  AgentSocket(const AgentSocket&) = delete;
  AgentSocket& operator=(const AgentSocket&) = delete;
  ~AgentSocket();

  void greet(const AttachCall& call);
  // False if the agent has gone, or still has hundreds of calls waiting at the deadline.
  bool send(const JobCall& call, Nanos deadline = 0);
  // Waits until the reply to the last call can be taken, and skips those to earlier ones. False if
  // the agent has gone or the deadline has passed. It may be called again.
  bool await_reply(Nanos deadline);
  // Empty if the agent has gone. Throws its refusal.
  std::optional<JobReply> take_reply(std::vector<FileDescriptor>* files = nullptr);

  // It then counts as lost. No thread may be in another call, but for those that use only its path.
  void close();

  [[nodiscard]] bool is_owed_a_reply() const { return owed_ != 0; }
  [[nodiscard]] bool is_lost() const;
  // The agent has removed its socket's file, as in a clean stop, or a later one has replaced it.
  [[nodiscard]] bool is_unlinked() const;
  // Another start of the agent has made its socket, which it does once it has registered.
  [[nodiscard]] bool has_successor() const;
  // The agent has stopped, and has said that it took up none of the calls that are owed a reply.
  [[nodiscard]] bool was_dismissed() const { return was_dismissed_; }
  // Whether is_lost has been true. It makes no system call.
  [[nodiscard]] bool is_known_lost() const { return is_lost_.load(std::memory_order_relaxed); }

 private:
  // Empty if there is no reply. Without `files` it never throws, so a wait for one can't fail.
  std::string_view receive(std::vector<FileDescriptor>* files = nullptr);
  // Whether the message that has arrived is followed by more of the same reply.
  [[nodiscard]] bool has_early_piece() const;
  void keep_piece(std::string_view bytes) noexcept;

  std::optional<LocalSocket> socket_;  // Optional, to be closed under a ForkGuard.
  const std::filesystem::path path_;
  const LocalSocket::FileId file_;
  std::array<char, LocalSocket::kMaxMessageBytes> reply_;
  std::string pieces_;  // Of the latest reply that came so.
  bool is_amid_pieces_ = false;
  bool has_lost_a_piece_ = false;  // For want of memory.
  std::size_t owed_ = 0;
  bool was_dismissed_ = false;
  mutable std::atomic<bool> is_lost_ = false;
};

}  // namespace ff
