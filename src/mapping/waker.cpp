#include "mapping/waker.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>

#include <atomic>
#include <fstream>
#include <sstream>

#include "base/clock.h"
#include "base/relax_cpu.h"
#include "mapping/last_thread.h"

namespace ff::paging {
namespace {

constexpr std::uint64_t kFaultsBeforeHelp = 128;
constexpr Nanos kLookPeriod = 2 * kMillisecond;
constexpr Nanos kHeadStart = 8 * kMicrosecond;
// If it misses more than one order in so many, other threads want the core. Its polling would
// keep the kernel from moving them there, so it rests.
constexpr int kOrdersForAMiss = 32;
constexpr int kMissesBorne = 6;
constexpr Nanos kRest = 100 * kMillisecond;
// About a millisecond. The clock would also count the time for which the program had the core.
constexpr int kPollsBeforeSleep = 30'000;
constexpr std::int64_t kNoOrder = -1;

// Where the thread last ran.
std::optional<int> core_of(std::uint32_t thread) {
  constexpr std::size_t kFieldAfterName = 37;
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{0}/task/{0}/stat", thread)), line, '\0');
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string skipped;
  for (std::size_t field = 1; field < kFieldAfterName; ++field) fields >> skipped;
  int core = 0;
  if (!(fields >> core)) return std::nullopt;
  return core;
}

}  // namespace

struct Waker::Helper {
  enum class State : std::uint32_t { kAsleep, kPolling, kEnded };

  explicit Helper(const Userfault& original) : userfault(original.duplicate()) {}

  void run() {
    const Uncounted uncounted;
    ::pthread_setname_np(::pthread_self(), "ff-waker");
    const sched_param none{};
    const int polls = ::sched_setscheduler(0, SCHED_IDLE, &none) == 0 ? kPollsBeforeSleep : 0;
    for (; state != State::kEnded; state.wait(State::kAsleep)) poll(polls);
  }
  void poll(int most) {
    for (int polls = 0; polls < most && state == State::kPolling; ++polls) {
      relax_cpu();
      if (order.load(std::memory_order_relaxed) == kNoOrder) continue;
      if (const auto page = order.exchange(kNoOrder); page != kNoOrder) userfault.wake(page);
      polls = 0;
    }
    State polling = State::kPolling;
    state.compare_exchange_strong(polling, State::kAsleep);
  }
  void set(State next) {
    if (state.exchange(next) == State::kAsleep) state.notify_one();
  }

  const Userfault userfault;
  std::atomic<State> state = State::kPolling;
  std::atomic<std::int64_t> order = kNoOrder;
};

Waker::~Waker() {
  if (!helper_) return;
  leave_core();
  const sched_param none{};  // Leaving the idle class takes privilege.
  ::pthread_setschedparam(thread_.native_handle(), SCHED_OTHER, &none);
  thread_.detach();
  helper_->set(Helper::State::kEnded);
}

void Waker::note_fault(std::uint32_t thread, Nanos now) {
  if (++faults_ < kFaultsBeforeHelp) return;
  if (now >= next_look_) follow(thread, now);
  if (followed_ == thread) helper_->set(Helper::State::kPolling);
}

void Waker::follow(std::uint32_t thread, Nanos now) {
  followed_.reset();
  next_look_ = now + kRest;
  const std::optional<int> core = core_of(thread);
  if (!core) return;
  if (!helper_) {
    try {
      auto helper = std::make_shared<Helper>(userfault_);
      start_uncounted([&] { thread_ = std::thread([helper] { helper->run(); }); });
      helper_ = std::move(helper);
    } catch (const std::system_error&) {
      return;  // No more threads are allowed. Faults only take longer.
    }
  }
  cpu_set_t only{};
  CPU_SET(*core, &only);
  if (*core != core_ &&
      ::pthread_setaffinity_np(thread_.native_handle(), sizeof only, &only) != 0) {
    return;
  }
  core_ = core;
  followed_ = thread;
  next_look_ = now + kLookPeriod;
}

Filled Waker::copy(PageIndex page, Bytes content, std::uint32_t thread) {
  const bool helps = followed_ == thread && helper_->state == Helper::State::kPolling;
  const Filled filled =
      userfault_.copy(page, content, helps ? Userfault::Then::kLetSleep : Userfault::Then::kWake);
  if (helps) {
    make_sure();
    helper_->order = page;
    ordered_ = page;
    ordered_at_ = clock_now();
  } else if (filled.pages == 0) {
    userfault_.wake(page);
  }
  return filled;
}

bool Waker::advance(Nanos now) {
  if (now - ordered_at_ >= kHeadStart) make_sure();
  return ordered_.has_value();
}

// Even a helper that has taken its order may have lost the core before it could carry it out.
void Waker::make_sure() {
  if (!ordered_) return;
  userfault_.wake(*std::exchange(ordered_, std::nullopt));
  const bool missed = helper_->order.exchange(kNoOrder) != kNoOrder;
  debt_ = std::max(debt_ + (missed ? kOrdersForAMiss : -1), 0);
  if (debt_ < kMissesBorne * kOrdersForAMiss) return;
  debt_ /= 2;
  leave_core();
  next_look_ = ordered_at_ + kRest;
}

void Waker::leave_core() {
  if (!core_) return;
  helper_->set(Helper::State::kAsleep);
  if (followed_) next_look_ = 0;
  followed_.reset();
  cpu_set_t others{};
  ::sched_getaffinity(0, sizeof others, &others);
  CPU_CLR(*core_, &others);
  ::pthread_setaffinity_np(thread_.native_handle(), sizeof others, &others);
  core_.reset();
}

}  // namespace ff::paging
