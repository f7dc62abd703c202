#include "net/memory_reserve.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <boost/interprocess/mem_algo/rbtree_best_fit.hpp>
#include <boost/interprocess/sync/mutex_family.hpp>
#include <mutex>
#include <thread>
#include <utility>

#include "base/error.h"

namespace ff::net {
namespace {

// Untouched, a part takes addresses and no memory.
constexpr std::size_t kPartBytes = std::size_t{64} << 20;
// The rest of a part is for what a daemon needs in passing, so that one that has just reached its
// limit goes on serving.
constexpr std::size_t kKeptBytes = std::size_t{48} << 20;
constexpr std::size_t kStackBytes = std::size_t{512} << 10;

using Heap = boost::interprocess::rbtree_best_fit<boost::interprocess::null_mutex_family,
                                                  boost::interprocess::offset_ptr<void>,
                                                  alignof(std::max_align_t)>;

// The start of a mapping. What is drawn from it may live on after the limit has been raised, and so
// the reserve is made whole by adding parts.
struct Part {
  explicit Part(Part* older) : next(older), heap(kPartBytes - alignof(Part), 0) {}

  Part* next;
  alignas(std::max_align_t) Heap heap;  // It manages the bytes behind itself.
};

std::mutex mutex;
std::atomic<Part*> newest = nullptr;
std::atomic<std::size_t> free_bytes = kKeptBytes;
std::atomic<bool> is_serving = false;
thread_local bool is_refusable = false;

// This and add_part need the mutex.
void count_free_bytes() {
  std::size_t sum = 0;
  for (const Part* part = newest; part != nullptr; part = part->next) {
    sum += part->heap.get_free_memory();
  }
  free_bytes = sum;
}

bool add_part() {
  void* start =
      mmap(nullptr, kPartBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) return false;
  newest = new (start) Part(newest);
  count_free_bytes();
  return true;
}

Part* part_of(const void* allocation) {
  const auto address = reinterpret_cast<std::uintptr_t>(allocation);
  Part* part = newest.load(std::memory_order_acquire);
  while (part != nullptr && address - reinterpret_cast<std::uintptr_t>(part) >= kPartBytes) {
    part = part->next;
  }
  return part;
}

bool may_fail(std::size_t bytes) { return is_refusable && bytes >= Refusable::kLargeBytes; }

// The first thread's stack grows on demand, and at a limit on addresses that ends the process.
[[gnu::noinline]] void grow_stack() {
  std::array<volatile char, kStackBytes> room;
  room[0] = 0;
}

// The log allocates, and this thread may be in it. A log that has stalled must not keep the thread.
void say(int descriptor, std::string_view line) {
  pollfd log{descriptor, POLLOUT};
  if (poll(&log, 1, 0) == 1) std::ignore = write(descriptor, line.data(), line.size());
}

}  // namespace

void keep_memory_reserve() {
  std::unique_lock lock(mutex);
  const bool has_part = add_part();
  lock.unlock();
  if (!has_part) {
    fail(FF_FULL, "can't keep {} MiB of memory in reserve: raise the limit on data or addresses",
         kPartBytes >> 20);
  }
  rlimit stack{};
  if (getrlimit(RLIMIT_STACK, &stack) == 0 && stack.rlim_cur >= 2 * kStackBytes) grow_stack();
}

void note_serving() { is_serving = true; }

bool is_short_of_memory() {
  if (free_bytes.load(std::memory_order_relaxed) >= kKeptBytes) [[likely]] {
    return false;
  }
  const std::lock_guard lock(mutex);
  return free_bytes < kKeptBytes && !add_part();
}

Refusable::Refusable() : was_refusable_(std::exchange(is_refusable, true)) {}
Refusable::~Refusable() { is_refusable = was_refusable_; }

void* draw_on_reserve(std::size_t bytes, std::size_t alignment) {
  if (newest == nullptr || bytes >= kPartBytes) return nullptr;
  const std::lock_guard lock(mutex);
  if (may_fail(bytes) && free_bytes < kKeptBytes + bytes && !add_part()) return nullptr;
  for (Part* part = newest; part != nullptr; part = part->next) {
    if (void* drawn = part->heap.allocate_aligned(bytes, alignment)) {
      count_free_bytes();
      return drawn;
    }
  }
  return nullptr;
}

bool wait_for_memory(std::size_t bytes) {
  if (newest == nullptr || may_fail(bytes)) return false;
  // No operator can provide more than the host has.
  struct sysinfo host {};
  if (sysinfo(&host) == 0 && bytes / host.mem_unit > host.totalram + host.totalswap) return false;
  if (!is_serving) {
    say(STDERR_FILENO,
        "fairfetch: too little memory to start: raise the limit on data or addresses\n");
    _exit(1);
  }
  static std::atomic<time_t> last_wait = 0;
  if (const time_t now = time(nullptr); now - last_wait.exchange(now) > 10) {
    say(STDOUT_FILENO, "out of memory: keeping all data, and waiting until there is more\n");
  }
  std::this_thread::sleep_for(std::chrono::milliseconds(10));
  return true;
}

std::size_t size_in_reserve(const void* allocation) {
  const Part* part = part_of(allocation);
  if (part == nullptr) return 0;
  const std::lock_guard lock(mutex);
  return part->heap.size(allocation);
}

bool return_to_reserve(void* allocation) {
  Part* part = part_of(allocation);
  if (part == nullptr) return false;
  const std::lock_guard lock(mutex);
  part->heap.deallocate(allocation);
  count_free_bytes();
  return true;
}

}  // namespace ff::net
