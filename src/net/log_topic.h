#pragma once

#include <spdlog/common.h>

#include <mutex>
#include <string_view>

#include "base/types.h"

namespace ff {

// One kind of line in a daemon's log: a burst of them, and then one a second. Thread-safe.
class LogTopic {
 public:
  static constexpr Nanos kBurstLines = 32;

  explicit LogTopic(spdlog::level::level_enum level) noexcept : level_(level) {}

  // The next line that is written says how many were left out.
  void write(std::string_view line, Nanos now);

 private:
  const spdlog::level::level_enum level_;
  std::mutex mutex_;
  Nanos paid_until_ = 0;
  std::uint64_t left_out_ = 0;
};

}  // namespace ff
