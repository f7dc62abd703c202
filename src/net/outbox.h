// What waits to be written to one socket.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/locks.h"
#include "net/splicer.h"

namespace ff::net {

// How a queued block is held: as Network's send and lend.
enum class Custody : std::uint8_t { kCopied, kLent };

// Thread-safe. Any thread may flush, and one at a time gets to write.
class Outbox {
 public:
  // A peer that falls this far behind loses its link.
  static constexpr std::size_t kMaxBytes = std::size_t{256} << 20;

  enum class Flushed : std::uint8_t {
    kDone,     // Or it is another thread's to finish.
    kMore,     // Flush again.
    kBlocked,  // The socket is full. Nothing is written until unblock().
  };

  Outbox();
  ~Outbox();

  void push(std::string_view head, Bytes block, Custody custody);
  // Writes whole frames at once if nothing is ahead of them, by the splicer if there is one. It
  // copies what is left, so a flush must follow.
  void write_through(std::span<const iovec> parts, Splicer* splicer);
  // Copies the lent blocks that are still unsent. May wait for a write.
  void recall();
  // Takes nothing more. The next flush shuts the socket down.
  void close();

  // Nothing is written before this.
  void open(int socket);
  // Makes one system call at most, unless it also shuts the socket down.
  Flushed flush();
  void unblock();
  [[nodiscard]] bool is_writing() const { return writing_.load(std::memory_order_relaxed); }
  [[nodiscard]] std::size_t waiting_bytes() const {
    const std::lock_guard lock(mutex_);
    return waiting_bytes_;
  }

 private:
  class Batch;

  template <typename Change>
  void grow(std::unique_ptr<Batch>& batch, const Change& change);
  Flushed write_some(std::unique_lock<SpinMutex>& lock);

  mutable SpinMutex mutex_;
  std::unique_ptr<Batch> sending_;  // While writing_, its writer reads it without the mutex.
  std::unique_ptr<Batch> queued_;
  std::size_t waiting_bytes_ = 0;
  int socket_ = -1;
  std::atomic<bool> writing_ = false;
  bool blocked_ = false;
  bool closed_ = false;
};

}  // namespace ff::net
