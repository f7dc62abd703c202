#include "net/log_topic.h"

#include <spdlog/spdlog.h>

namespace ff {

void LogTopic::write(std::string_view line, Nanos now) {
  const std::lock_guard lock(mutex_);
  if (paid_until_ > now + (kBurstLines - 1) * kSecond) {
    ++left_out_;
    return;
  }
  paid_until_ = std::max(paid_until_, now) + kSecond;
  const std::uint64_t left_out = std::exchange(left_out_, 0);
  spdlog::log(level_, "{}{}", line,
              left_out == 0 ? "" : fmt::format(" (and {} such lines before it)", left_out));
}

}  // namespace ff
