#include "net/outbox.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "net/memory_reserve.h"
#include "net/pool.h"
#include "protocol/codec.h"

#include "base/trial.h"

namespace ff::net {
namespace {

ssize_t write_parts(int socket, std::span<const iovec> parts, Splicer* splicer) {
  trial::count(trial::kSends);
  for (const iovec& part : parts) trial::count(trial::kBytes, part.iov_len);
  if (splicer != nullptr) return splicer->send(socket, parts);
  const msghdr header{.msg_iov = const_cast<iovec*>(parts.data()), .msg_iovlen = parts.size()};
  return sendmsg(socket, &header, MSG_NOSIGNAL);
}

}  // namespace

// A run of frames, as pieces that are either copied here or lent.
class Outbox::Batch {
 public:
  void add(std::string_view head, std::string_view block, Custody custody) {
    copy(head);
    if (custody == Custody::kCopied) return copy(block);
    pieces_.push_back({block.data(), 0, block.size()});
  }

  void copy_loans() {
    for (Piece& piece : std::span(pieces_).subspan(next_)) {
      if (piece.lent == nullptr) continue;
      const std::size_t begin = copied_.size();
      copied_.append(piece.lent + piece.begin, piece.lent + piece.end);
      piece = {nullptr, begin, copied_.size()};
    }
  }

  ssize_t write_to(int socket) const {
    std::array<iovec, Splicer::kMaxPieces> vectors;
    const std::size_t count = std::min(unsent().size(), vectors.size());
    std::ranges::transform(unsent().first(count), vectors.begin(), [&](const Piece& piece) {
      const char* base = piece.lent != nullptr ? piece.lent : copied_.data();
      return iovec{const_cast<char*>(base) + piece.begin, piece.end - piece.begin};
    });
    return write_parts(socket, std::span(vectors).first(count), nullptr);
  }
  // Returns true, and is as new, once all is sent.
  bool consume(std::size_t bytes) {
    for (; next_ < pieces_.size(); ++next_) {
      Piece& piece = pieces_[next_];
      if (bytes < piece.end - piece.begin) {
        piece.begin += bytes;
        return false;
      }
      bytes -= piece.end - piece.begin;
    }
    copied_.clear();
    pieces_.clear();
    next_ = 0;
    return true;
  }
  [[nodiscard]] std::size_t capacity() const { return copied_.capacity(); }

 private:
  struct Piece {
    const char* lent;  // Null: the range is in copied_.
    std::size_t begin;
    std::size_t end;
  };

  [[nodiscard]] std::span<const Piece> unsent() const { return std::span(pieces_).subspan(next_); }

  void copy(std::string_view bytes) {
    if (pieces_.empty() || pieces_.back().lent != nullptr || pieces_.back().end != copied_.size()) {
      pieces_.push_back({nullptr, copied_.size(), copied_.size()});
    }
    copied_ += bytes;
    pieces_.back().end = copied_.size();
  }

  std::string copied_;
  std::vector<Piece> pieces_;
  std::size_t next_ = 0;
};

Outbox::Outbox() = default;
Outbox::~Outbox() = default;

// A batch may need far more than the reserve has. The peer then gets only what came before it.
template <typename Change>
void Outbox::grow(std::unique_ptr<Batch>& batch, const Change& change) try {
  const Refusable refusable;
  change();
} catch (const std::bad_alloc&) {
  batch.reset();
  queued_.reset();
  closed_ = true;
}

void Outbox::push(std::string_view head, Bytes block, Custody custody) {
  const std::lock_guard lock(mutex_);
  closed_ |= waiting_bytes_ > kMaxBytes;
  if (closed_) return;
  grow(queued_, [&] {
    if (!queued_) queued_ = Pool<Batch>::take();
    waiting_bytes_ += head.size() + block.size();
    queued_->add(head, {reinterpret_cast<const char*>(block.data()), block.size()},
                 block.empty() ? Custody::kCopied : custody);
  });
}

void Outbox::write_through(std::span<const iovec> parts, Splicer* splicer) {
  std::unique_lock lock(mutex_);
  closed_ |= waiting_bytes_ > kMaxBytes;
  if (closed_) return;
  const bool is_idle = socket_ >= 0 && !writing_ && !blocked_ && waiting_bytes_ == 0;
  std::size_t written = 0;
  if (is_idle) {
    writing_.store(true, std::memory_order_relaxed);
    lock.unlock();
    // The flush will meet any error again.
    written = std::max<ssize_t>(write_parts(socket_, parts, splicer), 0);
    lock.lock();
    writing_.store(false, std::memory_order_relaxed);
  }
  // What is left of a write goes ahead of what others have queued meanwhile.
  std::unique_ptr<Batch>& batch = is_idle ? sending_ : queued_;
  grow(batch, [&] {
    for (const iovec& part : parts) {
      const std::size_t done = std::min(written, part.iov_len);
      written -= done;
      if (done == part.iov_len) continue;
      if (!batch) batch = Pool<Batch>::take();
      waiting_bytes_ += part.iov_len - done;
      batch->add({static_cast<const char*>(part.iov_base) + done, part.iov_len - done}, {},
                 Custody::kCopied);
    }
  });
}

void Outbox::recall() {
  std::unique_lock lock(mutex_);
  if (queued_) grow(queued_, [&] { queued_->copy_loans(); });
  while (writing_) {
    lock.unlock();
    if (!spin_briefly([this] { return !writing_; })) std::this_thread::yield();
    lock.lock();
  }
  if (sending_) grow(sending_, [&] { sending_->copy_loans(); });
}

void Outbox::close() {
  const std::lock_guard lock(mutex_);
  closed_ = true;
}

void Outbox::open(int socket) {
  const std::lock_guard lock(mutex_);
  socket_ = socket;
}

Outbox::Flushed Outbox::flush() {
  std::unique_lock lock(mutex_);
  if (socket_ < 0 || writing_) return Flushed::kDone;
  if (!sending_) sending_ = std::move(queued_);
  const Flushed flushed = sending_ && !blocked_ ? write_some(lock) : Flushed::kDone;
  if (!closed_) return flushed;
  const int socket = std::exchange(socket_, -1);
  lock.unlock();
  shutdown(socket, SHUT_RDWR);
  return Flushed::kDone;
}

Outbox::Flushed Outbox::write_some(std::unique_lock<SpinMutex>& lock) {
  writing_.store(true, std::memory_order_relaxed);
  lock.unlock();
  const ssize_t written = sending_->write_to(socket_);
  const bool is_full = written < 0 && errno == EAGAIN;
  lock.lock();
  writing_.store(false, std::memory_order_relaxed);
  if (written < 0) {
    (is_full ? blocked_ : closed_) = true;
    return Flushed::kBlocked;
  }
  waiting_bytes_ -= written;
  if (sending_->consume(written)) Pool<Batch>::give(std::move(sending_));
  return waiting_bytes_ > 0 ? Flushed::kMore : Flushed::kDone;
}

void Outbox::unblock() {
  const std::lock_guard lock(mutex_);
  blocked_ = false;
}

}  // namespace ff::net
