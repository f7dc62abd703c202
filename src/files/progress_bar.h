#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include <mutex>

#include "base/clock.h"

namespace ff {

// Shows how far a copy is, if standard error is a terminal and it takes a while. Thread-safe.
class ProgressBar {
 public:
  ProgressBar(std::size_t files, std::uint64_t bytes) : files_(files), bytes_(bytes) {}
  ~ProgressBar() {
    if (is_shown_) std::fputs("\r\x1b[K", stderr);
  }
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;

  void add(std::size_t files, std::uint64_t bytes) {
    const std::scoped_lock lock(mutex_);
    done_files_ += files;
    done_bytes_ += bytes;
    if (clock_now() < due_) return;
    due_ = clock_now() + kPeriod;
    is_shown_ = true;
    const std::uint64_t percent = 100 * std::min(done_bytes_, bytes_) / std::max(bytes_, 1UL);
    const std::string bar(percent * 30 / 100, '#');
    std::fputs(
        fmt::format("\r[{:30}] {:3}%, {} of {} files", bar, percent, done_files_, files_).c_str(),
        stderr);
  }

 private:
  static constexpr Nanos kPeriod = 200 * kMillisecond;

  const std::size_t files_;
  const std::uint64_t bytes_;
  std::mutex mutex_;
  std::size_t done_files_ = 0;
  std::uint64_t done_bytes_ = 0;
  Nanos due_ = isatty(STDERR_FILENO) != 0 ? clock_now() + kPeriod : kNever;
  bool is_shown_ = false;
};

}  // namespace ff
