#include "bench/drills/faults/volatile_disk.h"

#include <fcntl.h>
#include <linux/major.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>

#include <algorithm>
#include <vector>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace ff {
namespace {

bool run_quietly(std::vector<std::string> words) {
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int fd : {1, 2})
    posix_spawn_file_actions_addopen(&actions, fd, "/dev/null", O_WRONLY, 0);
  pid_t child = 0;
  const int error =
      posix_spawnp(&child, arguments[0], &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  int status = 0;
  return error == 0 && waitpid(child, &status, 0) == child && status == 0;
}

}  // namespace

VolatileDisk::VolatileDisk() {
  std::filesystem::create_directory(path_);
  is_real_ = geteuid() == 0 && run_quietly({"mkfs.ext4", image(), "1500M"}) &&
             run_quietly({"mount", "-o", "loop", image(), path_});
}

VolatileDisk::~VolatileDisk() {
  if (is_real_) umount2(path_.c_str(), MNT_DETACH);
}

std::filesystem::path VolatileDisk::image() const {
  return scratch_.path() / fmt::format("image-{}", boots_);
}

// As the file system's own tests do it.
void VolatileDisk::cut_power() const {
  if (!is_real_) return;
  const FileDescriptor folder(check_system(open(path_.c_str(), O_RDONLY | O_CLOEXEC), "open"));
  struct stat inner {};
  struct stat outer {};
  if (fstat(folder.get(), &inner) < 0 || stat(scratch_.path().c_str(), &outer) < 0 ||
      major(inner.st_dev) != LOOP_MAJOR || inner.st_dev == outer.st_dev) {
    fail(FF_INTERNAL, "{} is no longer the drill's own file system", path_.string());
  }
  const std::uint32_t without_flushing = 2;
  check_system(ioctl(folder.get(), _IOR('X', 125, std::uint32_t), &without_flushing),
               "can't shut the drill's file system down");
}

// A copy, since the old file system lives on while any program has a file of it open.
void VolatileDisk::restore_power() {
  if (!is_real_) return;
  check_system(umount2(path_.c_str(), MNT_DETACH), "umount");
  const std::filesystem::path old = image();
  ++boots_;
  is_real_ =
      run_quietly({"cp", old, image()}) && run_quietly({"mount", "-o", "loop", image(), path_});
  if (!is_real_) fail(FF_INTERNAL, "can't mount the drill's file system again");
  std::filesystem::remove(old);
}

}  // namespace ff
