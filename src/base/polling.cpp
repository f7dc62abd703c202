#include "base/polling.h"

#include <thread>

#include "base/clock.h"
#include "base/parallel.h"

#include "base/trial.h"

namespace ff {
namespace {

constexpr Nanos kTimerErrorNs = 40 * kMicrosecond;  // Timers fire up to this late.
// Within this of its last work, the answer or a reader's next miss may be a moment away.
constexpr Nanos kFreshNs = 50 * kMicrosecond;
// Work is steady if lulls took less than half of such a period.
constexpr Nanos kPeriodNs = 4 * kMillisecond;
// It keeps its core for this long afterwards, since claiming one may mean moving to it.
constexpr Nanos kLongestLullNs = 100 * kMillisecond;
// Work is also brisk if waits of over this length took less than half of such a period. Requests
// that come at random, 1,000 times a second, must not seem so by chance.
constexpr Nanos kLongLullNs = 700 * kMicrosecond;
constexpr Nanos kLongPeriodNs = 32 * kMillisecond;
// With fewer cores, none is to spare for long.
constexpr std::size_t kAmpleCores = 8;

thread_local bool is_batch = false, is_write = false;
long mode() { return trial::knob(trial::kLate); }
thread_local const Polling* this_threads = nullptr;

}  // namespace

Polling::Polling(const Options& options, IdleCores& idle_cores)
    : options_(options),
      cores_(usable_cores()),
      idle_cores_(idle_cores),
      core_(options.duty == Duty::kSingleReads ? OwnCore::Rank::kSingleReads
                                               : OwnCore::Rank::kSpare),
      precedence_(options.may_claim && options.duty != Duty::kPrefetches) {
  this_threads = this;
  char name[16] = {};
  pthread_getname_np(pthread_self(), name, 16);
  is_batch = std::string_view(name) == "ff-batch", is_write = std::string_view(name) == "ff-write";
}

const Polling& Polling::of_this_thread() { return *this_threads; }

void Polling::begin_turn(Nanos now) {
  turn_began_ = now;
  has_worked_ = false;
  const bool is_exempt = options_.duty == Duty::kSingleReads;
  if (!is_exempt) idle_cores_.look(now);  // Others wake often enough, if only to renew leases.
  if (!options_.may_claim) return;
  const bool stands_ground = options_.stands_ground && is_crowded(now);
  const bool is_spare = is_exempt || !idle_cores_.are_scarce();
  const bool has_use = now < steady_until_ || (now < frequent_until_ && may_use_spare_core(now));
  core_.want(!(mode() >= 4 && (is_batch || is_write)) && has_use && is_spare && (!is_crowded(now) || stands_ground), now);
  if (crowding_.take_rival()) core_.move_on();
  precedence_.want(stands_ground);
}

void Polling::note_work() {
  const Nanos now = turn_began_;
  has_worked_ = true;
  if (PollWindow* window = std::exchange(waiting_in_, nullptr)) {
    const Nanos wait_ns = std::max<Nanos>(now - waiting_since_, 0);
    window->note_wait(wait_ns);
    short_period_.waits_ns += wait_ns;
    if (wait_ns > kIdleCoreWorthNs) short_period_.lulls_ns += wait_ns;
    if (wait_ns > kLongLullNs) long_period_.lulls_ns += wait_ns;
    if (wait_ns > kIdleCoreWorthNs && wait_ns < kSpareCoreWorthNs) {
      frequent_until_ = now + kLongestLullNs;
    }
  }
  if (now - short_period_.began < kPeriodNs) return;
  const Period last = std::exchange(short_period_, {now});
  const bool is_steady = last.had_few_lulls(now);
  if (is_steady) steady_until_ = now + kLongestLullNs;
  load_ = 1 - static_cast<float>(last.waits_ns) / static_cast<float>(now - last.began);

  const bool is_brisk = now - long_period_.began >= kLongPeriodNs &&
                        std::exchange(long_period_, {now}).had_few_lulls(now);
  if (!is_steady && !is_brisk) return;
  brisk_until_ = now + kLongestLullNs;
  if (mode() == 0 || !(is_batch || is_write)) idle_cores_.note_brisk_work(brisk_until_);
}

float Polling::load(Nanos now) const {
  return now - short_period_.began < 2 * kPeriodNs ? load_ : 0;
}

void Polling::let_go() {
  core_.want(false);
  precedence_.want(false);
}

bool Polling::may_use_spare_core(Nanos now) const {
  if (cores_ < kAmpleCores) return false;
  if (mode() != 0 && (is_batch || (is_write && mode() >= 3))) return false;
  if (options_.duty == Duty::kSingleReads && now < brisk_until_) return true;
  return idle_cores_.are_to_spare() && idle_cores_.has_brisk_work(now);
}

// A host with one core needs it for the packets themselves, and may be stopped for using all of it.
// A thread that polled for long on a core of others' would wait out their time slices.
Nanos Polling::worth_ns(Nanos now) const {
  if (cores_ == 1) return 0;
  if (mode() >= 2 && (is_batch || (is_write && mode() >= 3))) return kBusyCoreWorthNs;
  if (trial::knob(trial::kNoPoll) == 1 && cores_ <= 2) return 0;
  if (trial::knob(trial::kNoPoll) == 2 && !core_.is_held()) return 0;
  if (trial::knob(trial::kNoPoll) == 3) return 0;
  if (core_.is_held() && may_use_spare_core(now)) return kSpareCoreWorthNs;
  const bool is_exempt = options_.duty == Duty::kSingleReads && core_.is_held();
  return is_exempt ? kIdleCoreWorthNs : idle_cores_.worth_ns();
}

bool Polling::is_fresh(Nanos now) const { return now - waiting_since_ < kFreshNs; }

bool Polling::should_poll(Nanos now, Nanos due, bool expects_answer) {
  if (has_worked_) return !owes_its_core;
  if (waiting_in_ == nullptr) {
    waiting_in_ = &windows_[static_cast<std::size_t>(expects_answer)];
    waiting_since_ = now;
    polls_until_ = now + waiting_in_->length_ns(worth_ns(now));
  }
  if (owes_its_core) return false;
  if (is_crowded(now)) return options_.may_claim && options_.stands_ground && is_fresh(now);
  return now < polls_until_ || due - now < timer_margin_ns(now);
}

// The kernel often wakes a thread on its waker's core, though others are idle. Where none is, a
// yield would give a busy program its whole time slice, and the window is short anyway. With a high
// priority it would starve a program on its own core, and never notice.
void Polling::end_poll(Nanos start) {
  const bool may_be_in_the_way = core_.is_held() ? options_.stands_ground && !is_fresh(start)
                                                 : !options_.may_claim || !idle_cores_.are_scarce();
  if (!has_worked_ && may_be_in_the_way) std::this_thread::yield();
  crowding_.note_step(start, clock_now());
}

Nanos Polling::before_sleep(Nanos now) const {
  owes_its_core = false;
  const bool holds_any =
      options_.may_claim && (now < steady_until_ || core_.is_held() || is_crowded(now));
  return holds_any ? now + kLongestLullNs : kNever;
}

// Among many daemons, polling through the end of a delay isn't worth it if a late timer hardly
// shows.
Nanos Polling::timer_margin_ns(Nanos now) const {
  const bool matters = options_.may_claim || options_.delay_ns < 2 * kTimerErrorNs;
  return matters && !is_crowded(now) ? kTimerErrorNs : 0;
}

}  // namespace ff
