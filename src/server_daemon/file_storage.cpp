#include "server_daemon/file_storage.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <functional>

#include "base/file_descriptor.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

// One writes. The others keep enough reads under way to fill a fast disk.
constexpr int kThreads = 4;
// A twentieth of the disk is left free, and this much at most: etcd and the logs may be on it too.
constexpr std::uintmax_t kMostSpareBytes = std::uintmax_t{1} << 30;
constexpr std::uintmax_t kMostSpareInodes = std::uintmax_t{1} << 16;

[[noreturn]] void raise(int error) { throw std::system_error(error, std::generic_category()); }

template <typename Result>
Result checked(Result result) {
  if (result < 0) raise(errno);
  return result;
}

// Tenants' data is for the daemon's user alone.
FileDescriptor open_file(const fs::path& path, int flags) {
  return FileDescriptor(checked(open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)));
}

// Past the page cache where the file system allows it. The server has these bytes in memory
// already, and dirty pages would make every other sync on the disk wait. Returns how many were
// moved.
template <typename Call>
std::size_t transfer(const FileDescriptor& file, std::span<std::byte> bytes, Call call) {
  bool is_direct = fcntl(file.get(), F_SETFL, O_DIRECT) == 0;
  std::size_t done = 0;
  while (done < bytes.size()) {
    const ssize_t count = call(file.get(), bytes.data() + done, bytes.size() - done);
    if (count < 0 && errno == EINVAL && std::exchange(is_direct, false)) {
      checked(fcntl(file.get(), F_SETFL, 0));
    } else if (count == 0) {
      break;
    } else if (count > 0 || errno != EINTR) {
      done += checked(count);
    }
  }
  return done;
}

void require_room(const fs::path& path, std::size_t bytes) {
  struct statvfs disk {};
  checked(statvfs(path.parent_path().c_str(), &disk));
  if (!has_room_for_file(disk, bytes)) raise(ENOSPC);
}

FileDescriptor make_file(const fs::path& path, std::size_t bytes) {
  require_room(path, bytes);
  return open_file(path, O_WRONLY | O_CREAT | O_TRUNC);
}

void sync_path(const fs::path& path) { checked(fsync(open_file(path, O_RDONLY).get())); }

// They share an inode for as long as that is there and takes more links.
void make_blank(const fs::path& path, fs::path& last) {
  require_room(path, 0);
  if (link(last.c_str(), path.c_str()) != 0) {
    make_file(path, 0);
    sync_path(path);
  }
  last = path;
}

// A new folder may get the number of one that was deleted.
std::uint64_t identity_of(const fs::path& folder) {
  struct statx found {};
  if (statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &found) < 0) return 0;
  const std::uint64_t device = std::uint64_t{found.stx_dev_major} << 32 | found.stx_dev_minor;
  return mix(mix(device) + found.stx_ino) + found.stx_btime.tv_sec * kSecond +
         found.stx_btime.tv_nsec;
}

// 0 if it is not there.
Nanos change_time_of(const fs::path& folder) {
  struct stat found {};
  return stat(folder.c_str(), &found) < 0 ? 0
                                          : found.st_mtim.tv_sec * kSecond + found.st_mtim.tv_nsec;
}

}  // namespace

bool has_room_for_file(const struct statvfs& disk, std::uintmax_t bytes) {
  // A file system with no fixed total gives 0.
  const auto leaves_enough = [](std::uintmax_t total, std::uintmax_t free, std::uintmax_t needed,
                                std::uintmax_t most_spare) {
    return total == 0 || free >= std::min(total / 20, most_spare) + needed;
  };
  return leaves_enough(disk.f_blocks * disk.f_frsize, disk.f_bavail * disk.f_frsize, bytes,
                       kMostSpareBytes) &&
         leaves_enough(disk.f_files, disk.f_favail, 1, kMostSpareInodes);
}

FileBytes read_whole_file(const fs::path& path) {
  const FileDescriptor file = open_file(path, O_RDONLY);
  struct stat found {};
  checked(fstat(file.get(), &found));
  FileBytes bytes(found.st_size);
  if (std::cmp_not_equal(bytes.size(), found.st_size)) raise(ENOMEM);
  if (transfer(file, bytes.span(), read) != bytes.size()) raise(EIO);
  return bytes;
}

FileStorage::FileStorage(fs::path folder) : folder_(std::move(folder)) {
  for (int count = 0; count < kThreads; ++count) {
    threads_.emplace_back(std::bind_front(&FileStorage::work, this));
  }
}

fs::path FileStorage::path_in(const fs::path& directory, ServerId id) {
  return directory / fmt::format("server-{}.sealed", id);
}

void FileStorage::submit(std::uint64_t job, std::vector<DiskStep> steps) {
  const std::lock_guard lock(mutex_);
  jobs_.emplace_back(job, std::move(steps));
  has_jobs_.notify_one();
}

std::vector<DiskResult> FileStorage::take_results() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  return lock ? std::exchange(results_, {}) : std::vector<DiskResult>();
}

void FileStorage::work(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "ff-disk");
  fs::path last_blank;
  std::unique_lock lock(mutex_);
  while (has_jobs_.wait(lock, stop, [this] { return !jobs_.empty(); }) && !stop.stop_requested()) {
    auto [job, steps] = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    DiskResult result{job};
    try {
      if (steps.empty()) look(result);
      for (const DiskStep& step : std::exchange(steps, {})) take(step, result, last_blank);
    } catch (const std::system_error& error) {
      result.error = fmt::format("{}: {}", folder_.string(), error.code().message());
      result.is_missing = error.code() == std::errc::no_such_file_or_directory;
    } catch (const std::bad_alloc&) {
      result.error = "out of memory";
    }
    result.folder = identity_of(folder_);
    lock.lock();
    results_.push_back(std::move(result));
  }
}

void FileStorage::look(DiskResult& result) {
  const Nanos changed_at = change_time_of(folder_);
  result.was_disturbed |= changed_at_.exchange(changed_at) != changed_at;
}

void FileStorage::change_names(DiskResult& result, const std::function<void()>& change) {
  look(result);
  change();
  changed_at_ = change_time_of(folder_);
}

void FileStorage::take(const DiskStep& step, DiskResult& result, fs::path& last_blank) {
  const fs::path path = folder_ / step.name;
  switch (step.kind) {
    case DiskStep::Kind::kWrite: {
      FileDescriptor file;
      change_names(result, [&] { file = make_file(path, step.bytes.size()); });
      if (transfer(file, step.bytes.span(), write) != step.bytes.size()) raise(ENOSPC);
      return;
    }
    case DiskStep::Kind::kMakeBlank:
      return change_names(result, [&] { make_blank(path, last_blank); });
    case DiskStep::Kind::kSync:
      return sync_path(path);
    case DiskStep::Kind::kRename:
      return change_names(result, [&] { fs::rename(path, folder_ / step.new_name); });
    case DiskStep::Kind::kRemove:
      return change_names(result, [&] { fs::remove(path); });
    case DiskStep::Kind::kSyncFolder:
      return sync_path(folder_);
    case DiskStep::Kind::kMakeFolder:
      if (mkdir(folder_.c_str(), S_IRWXU) < 0 && errno != EEXIST) raise(errno);
      // A folder that the daemon may use but not list can't be synced by itself.
      if (access(folder_.parent_path().c_str(), R_OK) == 0) return sync_path(folder_.parent_path());
      checked(syncfs(open_file(folder_, O_RDONLY).get()));
      return;
    case DiskStep::Kind::kRead:
      result.bytes = read_whole_file(path);
      return;
    case DiskStep::Kind::kList:
      changed_at_ = change_time_of(folder_);
      for (const fs::directory_entry& entry : fs::directory_iterator(folder_)) {
        std::error_code error;
        const std::uintmax_t bytes = entry.is_regular_file() ? entry.file_size(error) : 0;
        if (error == std::errc::no_such_file_or_directory || !entry.is_regular_file()) continue;
        if (error) raise(error.value());
        result.files.emplace_back(entry.path().filename(), bytes);
      }
      return look(result);
  }
}

}  // namespace ff
