#include "runtime/life_sign.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/error.h"
#include "base/files.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

struct Content {
  std::uint64_t incarnation = 0;
  std::uint64_t inode = 0;  // Of the file that was locked.
};

fs::path path_of(const fs::path& directory, NodeId node) {
  return directory / "run" / fmt::format("agent-{}.life", node);
}

Content read_content(const FileDescriptor& file) {
  Content content;
  return pread(file.get(), &content, sizeof content, 0) == sizeof content ? content : Content{};
}

// Earlier releases let every user open it, and whoever has can keep a lock on it.
void replace_if_open_to_others(const fs::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (fstat(file.get(), &status) < 0 || (status.st_mode & S_IROTH) == 0) return;
  struct flock lock {
    .l_type = F_RDLCK
  };
  if (fcntl(file.get(), F_OFD_GETLK, &lock) < 0 || lock.l_type != F_UNLCK) return;
  const Content content{read_content(file).incarnation};
  write_private_file(path, {reinterpret_cast<const char*>(&content), sizeof content});
}

}  // namespace

LifeSign::LifeSign(const fs::path& directory, NodeId node) : path_(path_of(directory, node)) {
  fs::create_directories(path_.parent_path());
  replace_if_open_to_others(path_);
  file_ = FileDescriptor(
      check_system(open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), path_.string()));
  struct flock lock {
    .l_type = F_WRLCK
  };
  check_system(fcntl(file_.get(), F_OFD_SETLK, &lock), "can't lock " + path_.string());
  for (const fs::path& name : {path_, path_.parent_path()}) sync_name(file_.get(), name);
  pulse_.emplace(directory, node);
}

std::uint32_t LifeSign::previous_incarnation() const {
  return static_cast<std::uint32_t>(read_content(file_).incarnation);
}

void LifeSign::record(std::uint32_t incarnation) const {
  struct stat status {};
  check_system(fstat(file_.get(), &status), path_.string());
  const Content content{incarnation, status.st_ino};
  // The file only adds evidence, so a full disk must not stop the agent.
  std::ignore = pwrite(file_.get(), &content, sizeof content, 0);
  fdatasync(file_.get());
}

Life LifeSign::of(const fs::path& directory, NodeId node, std::uint32_t incarnation) {
  const FileDescriptor file(open(path_of(directory, node).c_str(), O_RDONLY | O_CLOEXEC));
  // Read before the lock is tested: whoever wrote it had the lock already.
  const Content content = read_content(file);
  struct stat status {};
  struct flock lock {
    .l_type = F_RDLCK
  };
  if (fstat(file.get(), &status) < 0 || fcntl(file.get(), F_OFD_GETLK, &lock) < 0) {
    return Life::kUnknown;
  }
  if (lock.l_type != F_UNLCK) return Life::kAlive;
  const bool is_its = content.incarnation == incarnation && content.inode == status.st_ino;
  return is_its ? Life::kEnded : Life::kUnknown;
}

}  // namespace ff
