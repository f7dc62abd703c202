// memcached and Redis processes, and spinning socket calls to talk to them.
#pragma once

#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/error.h"
#include "net/socket.h"

namespace ff::data_path {

// False if the peer is gone.
inline bool send_all(const FileDescriptor& socket, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN) return false;
    bytes.remove_prefix(std::max<ssize_t>(count, 0));
  }
  return true;
}

inline bool receive_all(const FileDescriptor& socket, std::span<char> bytes) {
  while (!bytes.empty()) {
    const ssize_t count = recv(socket.get(), bytes.data(), bytes.size(), 0);
    if (count == 0 || (count < 0 && errno != EAGAIN)) return false;
    bytes = bytes.subspan(std::max<ssize_t>(count, 0));
  }
  return true;
}

inline void exchange(const FileDescriptor& socket, std::string_view request,
                     std::span<char> reply) {
  if (!send_all(socket, request) || !receive_all(socket, reply)) {
    fail(FF_UNAVAILABLE, "the peer hung up");
  }
}

// A store's process, on a free loopback port.
class Peer {
 public:
  ~Peer() {
    if (pid_ == 0) return;
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }
  Peer(const Peer&) = delete;
  Peer& operator=(const Peer&) = delete;

  [[nodiscard]] pid_t pid() const { return pid_; }
  [[nodiscard]] FileDescriptor connect() const {
    for (const Nanos end = clock_now() + 5 * kSecond; clock_now() < end;) {
      FileDescriptor socket = net::dial(address_);
      std::string reply(pong_.size(), '\0');
      if (send_all(socket, ping_) && receive_all(socket, reply) && reply == pong_) return socket;
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    fail(FF_UNAVAILABLE, "the store at {} did not start", address_);
  }

 protected:
  Peer(std::string_view ping, std::string_view pong) : ping_(ping), pong_(pong) {}

  [[nodiscard]] std::string port() const { return address_.substr(address_.find(':') + 1); }
  void start(std::vector<std::string> words) {
    std::vector<char*> arguments(words.size() + 1);
    std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
    if (posix_spawnp(&pid_, arguments[0], nullptr, nullptr, arguments.data(), environ) != 0) {
      fail(FF_UNAVAILABLE, "{} is not installed", words[0]);
    }
  }

 private:
  std::string_view ping_;
  std::string_view pong_;
  std::string address_ = net::local_address(net::listen_on("127.0.0.1:0").get());
  pid_t pid_ = 0;
};

class Memcached : public Peer {
 public:
  explicit Memcached(std::size_t threads = 1, std::size_t bytes = 0) : Peer("mn\r\n", "MN\r\n") {
    start({"memcached", fmt::format("-t{}", threads), fmt::format("-m{}", 1024 + (bytes >> 20)),
           "-unobody", "-l127.0.0.1", "-p" + port()});
  }
};

class Redis : public Peer {
 public:
  // A replica starts from its primary's data, in memory.
  explicit Redis(const Redis* primary = nullptr) : Peer("PING\r\n", "+PONG\r\n") {
    start({"redis-server", "--bind", "127.0.0.1", "--port", port(), "--save", "", "--logfile",
           "/dev/null", "--repl-diskless-sync-delay", "0", "--repl-diskless-load", "swapdb",
           "--replicaof", primary != nullptr ? "127.0.0.1" : "no",
           primary != nullptr ? primary->port() : "one"});
  }
};

}  // namespace ff::data_path
