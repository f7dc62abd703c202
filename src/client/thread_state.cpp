#include "client/thread_state.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <exception>
#include <utility>
#include <vector>

#include "base/error.h"
#include "client/call_scope.h"
#include "client/forks.h"

namespace ff {
namespace {

// A thread that needs a number this high, or a multiple, first looks for forgotten states.
constexpr std::uint32_t kNumbersPerSweep = 256;

// A ForkGuard guards these, and none is ever destroyed.
std::array<ThreadState*, kMaxThreads> by_number{};
std::vector<const ThreadEndWatch*>& watches() {
  static auto* const all = new std::vector<const ThreadEndWatch*>;
  return *all;
}

std::uint32_t lowest_free_number() {
  return std::ranges::find(by_number, nullptr) - by_number.begin();
}

}  // namespace

// Empty if the program has used up all keys. States are then forgotten.
std::optional<pthread_key_t> ThreadState::make_key() {
  pthread_key_t key{};
  return pthread_key_create(&key, on_key_destroyed) == 0 ? std::optional(key) : std::nullopt;
}

// Also arms the key again for a state that exists.
ThreadState& ThreadState::begin() {
  // Where the C++ library was loaded by dlopen, as in Python, a thread's first exception allocates
  // its thread_locals, and the process ends if that fails. So they are used while there is memory.
  [[maybe_unused]] const volatile int exceptions = std::uncaught_exceptions();
  if (current_ == nullptr) current_ = new ThreadState;
  const ForkGuard guard;
  static const std::optional<pthread_key_t> key = make_key();
  if (key) pthread_setspecific(*key, current_);
  return *current_;
}

// It lets one round of destructors pass, since another key's may still wait for a ticket.
void ThreadState::on_key_destroyed(void* /*state*/) {
  if (std::exchange(current_->is_ending_, true)) return end(std::exchange(current_, nullptr));
  begin();
}

void ThreadState::end(ThreadState* state) {
  const CallScope scope;
  if (state->number_) {
    const ForkGuard guard;
    ThreadEndWatch::tell_all(*state->number_);
    by_number[*state->number_] = nullptr;
  }
  delete state;
}

// The C library gives up on keys after a few rounds, so a state that began in the last ones is
// never told of its thread's end. A thread that forked has another id in the child.
void ThreadState::end_forgotten() {
  const pid_t process = getpid();
  for (ThreadState* state : by_number) {
    if (state == nullptr || state->forks_ != fork_count()) continue;
    if (tgkill(process, state->thread_, 0) != 0 && errno == ESRCH) end(state);
  }
}

std::uint32_t ThreadState::take_number() {
  const ForkGuard guard;
  std::uint32_t number = lowest_free_number();
  if (number != 0 && number % kNumbersPerSweep == 0) {
    end_forgotten();
    number = lowest_free_number();
  }
  if (number == kMaxThreads) {
    fail(FF_LIMIT, "more than {} running threads use fairfetch", kMaxThreads);
  }
  by_number[number] = this;
  thread_ = gettid();
  forks_ = fork_count();
  return number_.emplace(number);
}

ThreadEndWatch::ThreadEndWatch(std::function<void(std::uint32_t)> on_end)
    : on_end_(std::move(on_end)), forks_(fork_count()) {
  const ForkGuard guard;
  watches().push_back(this);
}

ThreadEndWatch::~ThreadEndWatch() {
  const ForkGuard guard;
  std::erase(watches(), this);
}

// A child leaves its parent's alone. See forks.h.
void ThreadEndWatch::tell_all(std::uint32_t number) {
  for (const ThreadEndWatch* watch : watches()) {
    if (watch->forks_ == fork_count()) watch->on_end_(number);
  }
}

}  // namespace ff
