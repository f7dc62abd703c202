// A caller's socket, on which one operation at a time is started and then awaited until a deadline.
#pragma once

#include <optional>

#include "base/clock.h"
#include "base/error.h"
#include "runtime/http/beast.h"
#include "runtime/net/resolver.h"

namespace ff {

class TimedSocket {
 public:
  Socket& socket() { return socket_; }

  // A name's addresses share the time. Throws FF_UNAVAILABLE if it can't be looked up.
  bool connect(const std::string& name, Nanos deadline) {
    const auto addresses = net::shared_resolver().find_all(name, deadline);
    Nanos untried = std::ssize(addresses);
    return std::any_of(addresses.begin(), addresses.end(), [&](const net::SocketAddress& address) {
      const Nanos now = clock_now();
      return connect(address, now + (deadline - now) / untried--);
    });
  }

  bool connect(const net::SocketAddress& address, Nanos deadline) {
    close();
    try {
      if (adopt(socket_, net::dial(address))) return false;
    } catch (const Error&) {
      return false;
    }
    socket_.async_wait(Socket::wait_write, on_done());
    ErrorCode error = finish(deadline);
    if (!error) std::ignore = socket_.remote_endpoint(error);
    return !error;
  }

  // The handler for any operation.
  struct Done {
    TimedSocket* owner;

    void operator()(ErrorCode error, std::size_t bytes = 0) const {
      owner->outcome_ = error;
      owner->bytes_ = bytes;
    }
  };
  Done on_done() { return {this}; }

  // Waits for the operation that has been started. A timeout closes the socket.
  ErrorCode finish(Nanos deadline) {
    outcome_.reset();
    io_.restart();
    io_.run_for(std::chrono::nanoseconds(deadline - clock_now()));
    if (!outcome_) io_.poll();  // This process may have been paused while the answer came.
    if (outcome_) return *outcome_;
    close();
    io_.run();
    return asio::error::timed_out;
  }
  // Of the last operation.
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

  void close() {
    ErrorCode ignored;
    std::ignore = socket_.close(ignored);
  }

 private:
  asio::io_context io_;
  Socket socket_{io_};
  std::optional<ErrorCode> outcome_;
  std::size_t bytes_ = 0;
};

}  // namespace ff
