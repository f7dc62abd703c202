#include "client/forks.h"

#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <map>
#include <mutex>
#include <utility>
#include <vector>

#include "base/no_cancellation.h"

namespace ff {
namespace {

std::atomic<std::uint32_t> forks = 0;
std::mutex mutex;
thread_local int guards = 0;
thread_local bool expects_heir = false;

struct Bequests {
  // With the fork_count of the process that has made each.
  std::map<const Bequest*, std::pair<std::uint32_t, std::function<MemoryMap()>>> to_lock;
  std::vector<MemoryMap> received;  // Those for the child follow them during a fork.
  std::size_t received_count = 0;
};

Bequests& bequests() {
  static auto* const all = new Bequests;
  return *all;
}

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

void prepare_fork() {
  lock();
  Bequests& own = bequests();
  own.received_count = own.received.size();
  if (!std::exchange(expects_heir, false)) return;
  const NoCancellation uncancelled;
  for (const auto& [bequest, entry] : own.to_lock) {
    const auto& [made_at, take_locks] = entry;
    try {
      if (made_at == forks) own.received.push_back(take_locks());
    } catch (const std::exception&) {
      continue;  // The child tries for itself, and reports a failure.
    }
  }
}

void resume_parent() {
  bequests().received.resize(bequests().received_count);
  unlock();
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
  bequests();
  pthread_atfork(prepare_fork, resume_parent, start_child);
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

Bequest::Bequest(std::function<MemoryMap()> lock) {
  const ForkGuard guard;
  auto& [made_at, take_locks] = bequests().to_lock[this];
  made_at = fork_count();
  take_locks.swap(lock);
}

Bequest::~Bequest() {
  const ForkGuard guard;
  bequests().to_lock.erase(this);
}

void expect_heir() { expects_heir = true; }

void drop_bequests() {
  const ForkGuard guard;
  bequests().received.clear();
}

}  // namespace ff
