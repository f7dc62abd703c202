// What the library keeps for each thread.
//
// Calls also come from atexit handlers, and from the destructors of statics, thread_locals and
// pthread keys. So nothing here is a thread_local with a destructor. The state outlasts all but the
// most persistent of those, and a call that comes later still starts a new one.
#pragma once

#include <pthread.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

namespace ff {

inline constexpr std::uint32_t kMaxThreads = 1 << 15;  // In a process, over all its jobs.

class ThreadState {
 public:
  static ThreadState& current() { return current_ != nullptr ? *current_ : begin(); }

  // A small one that no other running thread of the process has. Throws if there is none.
  std::uint32_t number() { return number_ ? *number_ : take_number(); }

  std::string last_error;

 private:
  ThreadState() = default;

  static ThreadState& begin();
  static std::optional<pthread_key_t> make_key();
  static void on_key_destroyed(void* state);
  static void end(ThreadState* state);
  static void end_forgotten();
  std::uint32_t take_number();

  static constinit inline thread_local ThreadState* current_ = nullptr;

  std::optional<std::uint32_t> number_;
  // Whose the number is.
  pid_t thread_ = 0;
  std::uint32_t forks_ = 0;
  bool is_ending_ = false;
};

// While it lives, it is told the number of each thread of this process that has ended, before
// another gets that number. The call comes under a ForkGuard, and must not throw.
class ThreadEndWatch {
 public:
  explicit ThreadEndWatch(std::function<void(std::uint32_t)> on_end);
  ThreadEndWatch(const ThreadEndWatch&) = delete;
  ThreadEndWatch& operator=(const ThreadEndWatch&) = delete;
  ~ThreadEndWatch();

  static void tell_all(std::uint32_t number);

 private:
  std::function<void(std::uint32_t)> on_end_;
  std::uint32_t forks_;
};

}  // namespace ff
