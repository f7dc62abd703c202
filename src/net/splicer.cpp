#include "net/splicer.h"

#include <fcntl.h>

#include <array>
#include <csignal>
#include <cstring>

#include "base/clock.h"

namespace ff::net {
namespace {

constexpr std::size_t kKeptAreaBytes = std::size_t{1} << 20;

}  // namespace

Splicer* Splicer::of_this_thread() {
  thread_local std::optional<Splicer> splicer;
  thread_local Nanos next_try = 0;
  if (!splicer && clock_now() >= next_try) {
    splicer = make();
    next_try = clock_now() + kSecond;
  }
  return splicer ? &*splicer : nullptr;
}

std::optional<Splicer> Splicer::make() try {
  Splicer splicer;
  splicer.kept_ = MemoryMap(kKeptAreaBytes);
  std::array<int, 2> ends{-1, -1};
  const bool has_pipe = pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) == 0;
  splicer.pipe_out_ = FileDescriptor(ends[0]);
  splicer.pipe_in_ = FileDescriptor(ends[1]);
  splicer.discard_ = FileDescriptor(open("/dev/null", O_WRONLY | O_CLOEXEC));
  if (!has_pipe || splicer.discard_.get() < 0 ||
      fcntl(ends[1], F_SETPIPE_SZ, kMaxPieces * kBlockBytes) < 0 ||
      vmsplice(ends[1], nullptr, 0, 0) < 0) {
    return std::nullopt;
  }
  // splice has no MSG_NOSIGNAL.
  sigset_t broken_pipe{};
  sigaddset(&broken_pipe, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &broken_pipe, nullptr);
  return splicer;
} catch (const Error&) {
  return std::nullopt;
}

const char* Splicer::keep(std::string_view bytes) {
  if (kept_bytes_ + bytes.size() > kept_.size()) {
    kept_.discard(0, kept_.size());  // The old pages live on while a socket holds them.
    kept_bytes_ = 0;
  }
  void* copy = std::memcpy(kept_.data() + kept_bytes_, bytes.data(), bytes.size());
  kept_bytes_ += bytes.size();
  return static_cast<const char*>(copy);
}

ssize_t Splicer::send(int socket, std::span<const iovec> pieces) {
  const ssize_t piped = vmsplice(pipe_in_.get(), pieces.data(), pieces.size(), SPLICE_F_NONBLOCK);
  if (piped < 0) return piped;
  const ssize_t sent = splice(pipe_out_.get(), nullptr, socket, nullptr, piped, SPLICE_F_NONBLOCK);
  if (sent == piped) return sent;
  // The pipe's next use may be for another socket, so nothing may stay in it.
  const int error = errno;
  for (ssize_t left = piped - std::max<ssize_t>(sent, 0); left > 0;) {
    left -=
        check_system(splice(pipe_out_.get(), nullptr, discard_.get(), nullptr, left, 0), "splice");
  }
  errno = error;
  return sent;
}

}  // namespace ff::net
