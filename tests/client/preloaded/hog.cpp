// Preloaded, it uses up a daemon's memory for as long as the file $HOG_FOLDER/PID exists: all of
// its heap, and as many MiB of its reserve as the file has bytes.
#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <utility>

// The heap alone.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" void* __libc_malloc(std::size_t bytes);

namespace {

constexpr std::size_t kPieceBytes = 64 << 10;

struct Piece {
  Piece* next;
};

// NOLINTBEGIN(cppcoreguidelines-no-malloc)
void* hog(void* /*unused*/) {
  std::array<char, 4096> path{};
  std::snprintf(path.data(), path.size(), "%s/%d", std::getenv("HOG_FOLDER"), getpid());
  Piece* taken = nullptr;
  std::size_t drawn_bytes = 0;
  while (true) {
    struct stat order {};
    if (stat(path.data(), &order) != 0) {
      while (taken != nullptr) std::free(std::exchange(taken, taken->next));
      drawn_bytes = 0;
    }
    if (drawn_bytes >= static_cast<std::size_t>(order.st_size) << 20) {
      usleep(10'000);
      continue;
    }
    auto* piece = static_cast<Piece*>(__libc_malloc(kPieceBytes));
    if (piece == nullptr) {
      piece = static_cast<Piece*>(std::malloc(kPieceBytes));
      drawn_bytes += kPieceBytes;
    }
    piece->next = std::exchange(taken, piece);
  }
}
// NOLINTEND(cppcoreguidelines-no-malloc)

// The thread must not be the one to get the daemon's stop signal.
__attribute__((constructor)) void start() {
  if (std::strcmp(program_invocation_short_name, "fairfetch") != 0) return;
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);
  pthread_t thread{};
  pthread_create(&thread, nullptr, hog, nullptr);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace
