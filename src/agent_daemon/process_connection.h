// One process's connection to the agent, which a stopping agent ends only between two calls.
#pragma once

#include <mutex>

#include "base/local_socket.h"
#include "protocol/job_control.h"

namespace ff {

// Thread-safe.
class ProcessConnection {
 public:
  explicit ProcessConnection(LocalSocket socket) : socket_(std::move(socket)) {}

  [[nodiscard]] const LocalSocket& socket() const { return socket_; }

  // False if the call must not be taken up.
  bool begin_call() {
    const std::lock_guard lock(mutex_);
    return is_in_call_ = !is_dismissed_;
  }
  // Its reply has been sent.
  void end_call() {
    const std::lock_guard lock(mutex_);
    is_in_call_ = false;
    if (is_dismissed_) say_farewell();
  }
  void dismiss() {
    const std::lock_guard lock(mutex_);
    is_dismissed_ = true;
    if (!is_in_call_) say_farewell();
  }
  // The process has closed its end.
  [[nodiscard]] bool has_left() {
    const std::lock_guard lock(mutex_);
    return !is_dismissed_ && socket_.has_hung_up();
  }

 private:
  void say_farewell() const {
    std::ignore = socket_.send(kFarewell);
    socket_.shut_down();
  }

  const LocalSocket socket_;
  std::mutex mutex_;
  bool is_in_call_ = false;
  bool is_dismissed_ = false;
};

}  // namespace ff
