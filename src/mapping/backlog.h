// Work that one thread, the owner, leaves to another and takes back in the same order.
#pragma once

#include <atomic>
#include <cstdint>
#include <exception>
#include <thread>
#include <vector>

#include "client/thread_state.h"
#include "mapping/last_thread.h"

namespace ff::paging {

// The worker calls Task::start on up to Task::kAtOnce tasks, and Task::finish on the oldest when it
// can start no more, until that returns true.
template <typename Task>
class Backlog {
 public:
  // `name` is for the thread, and must outlive it.
  Backlog(const char* name, std::size_t capacity) : name_(name), tasks_(capacity) {}
  ~Backlog() { halt(); }
  Backlog(const Backlog&) = delete;
  Backlog& operator=(const Backlog&) = delete;

  // Starts the worker, under the caller's signal mask.
  void start() {
    start_uncounted([this] { thread_ = std::thread([this] { work(); }); });
  }

  [[nodiscard]] std::size_t size() const { return pushed_ - collected_; }
  [[nodiscard]] bool full() const { return size() == tasks_.size(); }

  // Needs room. The worker sees the task after the next `flush`.
  void push(const Task& task) { at(pushed_++) = task; }
  void flush() {
    if (published_.load(std::memory_order_relaxed) == pushed_) return;
    published_ = pushed_;
    published_.notify_one();
  }

  // Passes each finished task to `take`, and returns whether there was any. Throws what one threw.
  template <typename Take>
  bool collect(const Take& take) {
    if (has_failed_) std::rethrow_exception(failure_);
    const std::uint32_t first = collected_;
    for (const std::uint32_t end = finished_; collected_ != end;) take(at(collected_++));
    return collected_ != first;
  }

  // Waits for the call that the worker is in, and forgets every task. Nothing may be pushed later.
  void halt() {
    is_halting_ = true;
    ++published_;
    published_.notify_one();
    if (thread_.joinable()) thread_.join();
    has_failed_ = false;
    finished_ = published_ = collected_ = pushed_;
  }

 private:
  // The capacity is a power of two, so that the counts may wrap.
  Task& at(std::uint32_t number) { return tasks_[number & (tasks_.size() - 1)]; }

  void work() try {
    const Uncounted uncounted;
    ::pthread_setname_np(::pthread_self(), name_);
    ThreadState::current();  // Its first task may come when there is no memory for this.
    for (std::uint32_t started = 0, finished = 0;;) {
      const std::uint32_t published = published_;
      if (is_halting_) return;
      if (started != published && started - finished < Task::kAtOnce) {
        at(started++).start();
      } else if (finished != started) {
        if (!at(finished).finish()) continue;
        finished_.store(++finished, std::memory_order_release);
      } else {
        published_.wait(published);
      }
    }
  } catch (const std::exception&) {
    failure_ = std::current_exception();
    has_failed_ = true;
  }

  const char* name_;
  std::vector<Task> tasks_;
  std::uint32_t pushed_ = 0;
  std::uint32_t collected_ = 0;
  alignas(64) std::atomic<std::uint32_t> published_ = 0;
  std::atomic<bool> is_halting_ = false;
  alignas(64) std::atomic<std::uint32_t> finished_ = 0;
  std::atomic<bool> has_failed_ = false;
  std::exception_ptr failure_;
  std::thread thread_;
};

}  // namespace ff::paging
