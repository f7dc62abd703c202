#include "client/forks.h"

#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <vector>

#include "base/no_cancellation.h"

namespace ff {
namespace {

std::atomic<std::uint32_t> forks = 0;
std::mutex mutex;
thread_local int guards = 0;

// Never destroyed, since a job may be detached after the program's statics have been.
std::vector<bool>& is_withheld() {
  static auto* const by_descriptor = new std::vector<bool>;
  return *by_descriptor;
}

void lock() {
  if (guards++ == 0) mutex.lock();
}

void unlock() {
  if (--guards == 0) mutex.unlock();
}

void start_child() {
  const NoCancellation uncancelled;
  ++forks;
  for (int fd = 0; const bool closes : is_withheld()) {
    if (closes) close(fd);
    ++fd;
  }
  is_withheld().clear();
  unlock();
}

__attribute__((constructor)) void watch_forks() {
  is_withheld();
  pthread_atfork(lock, unlock, start_child);
}

}  // namespace

std::uint32_t fork_count() { return forks.load(std::memory_order_relaxed); }

ForkGuard::ForkGuard() { lock(); }
ForkGuard::~ForkGuard() { unlock(); }

void close_in_children(int fd) {
  const auto index = static_cast<std::size_t>(fd);
  if (index >= is_withheld().size()) is_withheld().resize(index + 1);
  is_withheld()[index] = true;
}

void stop_closing_in_children(int fd) { is_withheld()[static_cast<std::size_t>(fd)] = false; }

}  // namespace ff
