// Working memory that a thread keeps from one call to its next.
//
// A thread_local with a destructor can't do that in a library. It is destroyed before the atexit
// handlers run, which may still make calls, and the process ends if there is no memory to register
// it. A pthread key has neither fault.
#pragma once

#include <pthread.h>

#include <memory>
#include <optional>
#include <tuple>

namespace ff {

template <typename Work>
class ThreadSpare {
 public:
  // What the thread has kept, or else a new one.
  static std::unique_ptr<Work> take() {
    auto* const kept = key() ? static_cast<Work*>(pthread_getspecific(*key())) : nullptr;
    if (kept == nullptr) return std::make_unique<Work>();
    pthread_setspecific(*key(), nullptr);
    return std::unique_ptr<Work>(kept);
  }

  // It is freed instead if the thread has another, or can't keep any.
  static void keep(std::unique_ptr<Work> work) noexcept {
    if (!key() || pthread_getspecific(*key()) != nullptr) return;
    if (pthread_setspecific(*key(), work.get()) == 0) std::ignore = work.release();
  }

 private:
  // Empty if the program has used up all keys. Unlike a static's guard, pthread_once is safe to
  // fork beside.
  static const std::optional<pthread_key_t>& key() {
    static constinit std::optional<pthread_key_t> key;
    static constinit pthread_once_t once = PTHREAD_ONCE_INIT;
    pthread_once(&once, [] {
      const auto destroy = [](void* kept) { delete static_cast<Work*>(kept); };
      if (pthread_key_t made{}; pthread_key_create(&made, destroy) == 0) key = made;
    });
    return key;
  }
};

}  // namespace ff
