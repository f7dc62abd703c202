// A server's folder of sealed data, on a real file system.
#pragma once

#include <sys/statvfs.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <filesystem>
#include <functional>
#include <thread>

#include "server/disk/storage.h"

namespace ff {

// Throws std::system_error.
FileBytes read_whole_file(const std::filesystem::path& path);

// Its own threads make every system call, so a slow disk holds up nothing else.
class FileStorage final : public Storage {
 public:
  explicit FileStorage(std::filesystem::path folder);

  static std::filesystem::path path_in(const std::filesystem::path& directory, ServerId id);

  void submit(std::uint64_t job, std::vector<DiskStep> steps) override;
  std::vector<DiskResult> take_results() override;

 private:
  void work(const std::stop_token& stop);
  // Throws std::system_error.
  void take(const DiskStep& step, DiskResult& result, std::filesystem::path& last_blank);
  // The folder's time of change shows what others have done to it between two of its own changes.
  void look(DiskResult& result);
  void change_names(DiskResult& result, const std::function<void()>& change);

  const std::filesystem::path folder_;
  std::atomic<Nanos> changed_at_ = 0;
  std::mutex mutex_;
  std::condition_variable_any has_jobs_;
  std::deque<std::pair<std::uint64_t, std::vector<DiskStep>>> jobs_;
  std::vector<DiskResult> results_;
  std::vector<std::jthread> threads_;
};

// Whether a new file would leave others their share of the bytes and of the inodes.
bool has_room_for_file(const struct statvfs& disk, std::uintmax_t bytes);

}  // namespace ff
