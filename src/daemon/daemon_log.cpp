#include "daemon/daemon_log.h"

#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <thread>

namespace ff {
namespace {

constexpr std::chrono::seconds kLastWait{1};

// spdlog's own asynchronous logger waits for its thread without limit when the process ends.
class QueueSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  void write_until_closed(int descriptor) {
    std::unique_lock lock(mutex_);
    while (true) {
      changed_.wait(lock, [this] { return !waiting_.empty() || is_closed_; });
      if (waiting_.empty()) break;
      const std::string lines = std::exchange(waiting_, {});
      if (const std::size_t dropped = std::exchange(dropped_, 0); dropped != 0) {
        const std::string note = fmt::format("{} lines were dropped: the log stalled", dropped);
        sink_it_({"", spdlog::level::warn, note});
      }
      lock.unlock();
      write_lines(descriptor, lines);
      lock.lock();
    }
    is_done_ = true;
    changed_.notify_all();
  }

  // Whether all has been written.
  bool close() {
    std::unique_lock lock(mutex_);
    is_closed_ = true;
    changed_.notify_all();
    return changed_.wait_for(lock, kLastWait, [this] { return is_done_; });
  }

 private:
  // One at a time, so that daemons that share a pipe don't split each other's. A line that can't
  // be written is lost.
  static void write_lines(int descriptor, std::string_view lines) {
    while (!lines.empty()) {
      const std::size_t length = std::min(lines.find('\n'), lines.size() - 1) + 1;
      const ssize_t written = write(descriptor, lines.data(), length);
      if (written < 0 && errno == EAGAIN) {
        pollfd room{descriptor, POLLOUT};
        poll(&room, 1, -1);
      } else {
        lines.remove_prefix(written > 0 ? static_cast<std::size_t>(written) : length);
      }
    }
  }

  void sink_it_(const spdlog::details::log_msg& message) override {
    if (waiting_.size() >= DaemonLog::kMaxWaitingBytes) {
      ++dropped_;
      return;
    }
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    waiting_.append(line.data(), line.size());
    changed_.notify_all();
  }
  void flush_() override {}

  std::condition_variable changed_;
  std::string waiting_;
  std::size_t dropped_ = 0;
  bool is_closed_ = false;
  bool is_done_ = false;
};

}  // namespace

struct DaemonLog::Impl {
  std::shared_ptr<spdlog::logger> previous = spdlog::default_logger();
  std::shared_ptr<QueueSink> sink = std::make_shared<QueueSink>();
  std::thread writer;
};

DaemonLog::DaemonLog(int descriptor) : impl_(std::make_unique<Impl>()) {
  // The thread must not be the one to get the daemon's stop signal.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);
  impl_->writer =
      std::thread([sink = impl_->sink, descriptor] { sink->write_until_closed(descriptor); });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  pthread_setname_np(impl_->writer.native_handle(), "ff-log");
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", impl_->sink));
}

DaemonLog::~DaemonLog() {
  spdlog::set_default_logger(impl_->previous);
  impl_->sink->close() ? impl_->writer.join() : impl_->writer.detach();
}

}  // namespace ff
