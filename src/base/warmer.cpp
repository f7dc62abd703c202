#include "base/warmer.h"

#include <algorithm>
#include <utility>

#include "base/clock.h"
#include "base/own_core.h"
#include "base/shared_memory.h"

namespace ff {
namespace {

constexpr int kAdviseCollapse = 25;  // MADV_COLLAPSE, which glibc 2.36 doesn't name.
constexpr int kCollapseTries = 16;

thread_local Warmer* collecting = nullptr;

// Each call for a collapse waits for every core to run a kernel worker, so it should cover much.
// But a poller that claims the warmer's core shares it until the step ends.
constexpr Nanos kMostSharedPages = 16;
constexpr Nanos kSharedStepNs = 4 * kMillisecond;
// Populating holds up those that change the address space, so it must be short.
constexpr std::size_t kPrivateStep = kHugePage;

// A process's warmers take their steps one at a time, in the order in which they came. Jobs that
// start together would otherwise take every core from the programs that are running.
class Turn {
 public:
  explicit Turn(const std::stop_token& stop) {
    std::unique_lock lock(line().mutex);
    line().turns.push_back(this);
    moved_.wait(lock, stop, [&] { return line().turns.front() == this; });
  }
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn() {
    const std::lock_guard lock(line().mutex);
    std::erase(line().turns, this);
    if (!line().turns.empty()) line().turns.front()->moved_.notify_one();
  }

 private:
  struct Line {
    std::mutex mutex;
    std::deque<Turn*> turns;
  };
  static Line& line() {
    static Line line;
    return line;
  }

  std::condition_variable_any moved_;
};

bool is_resident(std::byte* page) {
  unsigned char state = 0;
  mincore(page, 1, &state);
  return (state & 1) != 0;
}

void collapse(std::span<std::byte> bytes) {
  for (std::size_t at = 0; at < bytes.size(); at += kHugePage) {
    madvise(&bytes[at], 1, MADV_POPULATE_READ);  // A collapse needs one page to be there.
  }
  // It gives up on a huge page in which a user is just faulting a small one in.
  for (int tries = 0; tries < kCollapseTries; ++tries) {
    if (madvise(bytes.data(), bytes.size(), kAdviseCollapse) == 0 || errno != EAGAIN) return;
  }
}

void populate(std::span<std::byte> bytes) {
  for (std::size_t at = 0; at < bytes.size(); at += kPrivateStep) {
    madvise(&bytes[at], std::min(kPrivateStep, bytes.size() - at), MADV_POPULATE_WRITE);
  }
}

}  // namespace

std::size_t Warmer::step_after(std::size_t bytes, Nanos took_ns) {
  const auto pages = static_cast<Nanos>(bytes / kHugePage);
  const Nanos fitting = std::min(pages * kSharedStepNs / (took_ns + 1), 2 * pages);
  return static_cast<std::size_t>(std::clamp<Nanos>(fitting, 1, kMostSharedPages)) * kHugePage;
}

Warmer::Scope::Scope(Warmer& warmer) { collecting = &warmer; }
Warmer::Scope::~Scope() { collecting = nullptr; }

std::shared_ptr<const MemoryMap> Warmer::allocate(std::size_t bytes) try {
  auto memory = std::make_shared<const MemoryMap>(bytes);
  if (collecting != nullptr) collecting->add({memory->bytes(), memory});
  return memory;
} catch (const Error&) {
  return nullptr;
}

void Warmer::add(const MemoryMap& shared, std::size_t begin, std::size_t end) {
  begin -= begin % kHugePage;
  end = std::min((end + kHugePage - 1) / kHugePage * kHugePage, shared.size());
  add({shared.bytes().subspan(begin, end - begin)});
}

void Warmer::add(Part part) {
  const std::lock_guard lock(mutex_);
  parts_.push_back(std::move(part));
  added_.notify_one();
}

void Warmer::start(bool stays) {
  thread_ = std::jthread([this, stays](const std::stop_token& stop) { run(stop, stays); });
}

void Warmer::run(const std::stop_token& stop, bool stays) {
  std::deque<Part> overtaken;
  std::size_t shared_step = kHugePage;
  std::unique_lock lock(mutex_);
  while (added_.wait(lock, stop, [&] { return !parts_.empty() || !stays; }) && !parts_.empty() &&
         !stop.stop_requested()) {
    Part part = std::move(parts_.front());
    parts_.pop_front();
    lock.unlock();
    const Turn turn(stop);
    if (stop.stop_requested()) return;
    // A poller can't leave its core, and would wait out this thread's time slices. A low priority
    // would instead make it wait for the address space's lock, whenever all cores are busy.
    avoid_claimed_cores();
    const std::size_t step = std::min(part.owner ? kPrivateStep : shared_step, part.bytes.size());
    const auto bytes = part.bytes.first(step);
    part.bytes = part.bytes.subspan(step);
    // A user who got there first would wait for each collapse. The warmer gets ahead again instead.
    if (!part.owner && !part.bytes.empty() && is_resident(bytes.data())) {
      overtaken.push_back({bytes});
    } else if (part.owner) {
      populate(bytes);
    } else {
      const Nanos start = read_clock(CLOCK_THREAD_CPUTIME_ID);
      collapse(bytes);
      populate(bytes);
      shared_step = step_after(step, read_clock(CLOCK_THREAD_CPUTIME_ID) - start);
    }
    lock.lock();
    if (!part.bytes.empty()) parts_.push_back(std::move(part));
    if (parts_.empty()) std::swap(parts_, overtaken);
  }
}

}  // namespace ff
