#include "daemon/life_sign.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "admin/crypto.h"
#include "base/checksum.h"
#include "base/error.h"
#include "base/files.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

// A new file may get a deleted one's number, but not its time of birth.
struct FileIdentity {
  std::uint64_t inode = 0;
  Nanos born_at = 0;  // 0 if the file system keeps none.

  [[nodiscard]] bool differs_from(const FileIdentity& other) const {
    return inode != other.inode || (born_at != 0 && other.born_at != 0 && born_at != other.born_at);
  }
};

struct Content {
  std::uint64_t incarnation = 0;
  FileIdentity locked;
  std::uint64_t crc = 0;  // Of what comes before.
};

std::uint64_t checksum_of(const Content& content) {
  return extend_checksum(0, std::as_bytes(std::span(&content, 1)).first(offsetof(Content, crc)));
}

FileIdentity identity_of(const FileDescriptor& file) {
  struct statx status {};
  if (statx(file.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) < 0) return {};
  return {status.stx_ino, status.stx_btime.tv_sec * kSecond + status.stx_btime.tv_nsec};
}

fs::path path_of(const fs::path& directory, NodeId node) {
  return directory / "run" / fmt::format("agent-{}.life", node);
}

Content read_content(const FileDescriptor& file) {
  Content content;
  const ssize_t got = pread(file.get(), &content, sizeof content, 0);
  // Earlier releases wrote only the incarnation and the inode.
  const bool is_sound = got == sizeof content ? content.crc == checksum_of(content)
                                              : got == offsetof(Content, locked.born_at);
  return is_sound ? content : Content{};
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
  Content content{read_content(file).incarnation};
  content.crc = checksum_of(content);
  write_private_file(path, {reinterpret_cast<const char*>(&content), sizeof content});
}

}  // namespace

LifeSign::LifeSign(const fs::path& directory, NodeId node)
    : path_(path_of(directory, node)),
      copy_detector_(directory, path_.stem()),
      token_(random_id()) {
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

FolderHistory LifeSign::history() const {
  const auto [incarnation, locked, crc] = read_content(file_);
  return {static_cast<std::uint32_t>(incarnation),
          locked.inode != 0 && locked.differs_from(identity_of(file_)),
          copy_detector_.check().token, token_};
}

void LifeSign::record(std::uint32_t incarnation) const {
  Content content{incarnation, identity_of(file_)};
  content.crc = checksum_of(content);
  // The file only adds evidence, so a full disk must not stop the agent.
  std::ignore = pwrite(file_.get(), &content, sizeof content, 0);
  fdatasync(file_.get());
  copy_detector_.set(token_);
}

Life LifeSign::of(const fs::path& directory, NodeId node, std::uint32_t incarnation) {
  const FileDescriptor file(open(path_of(directory, node).c_str(), O_RDONLY | O_CLOEXEC));
  // Read before the lock is tested: whoever wrote it had the lock already.
  const Content content = read_content(file);
  struct flock lock {
    .l_type = F_RDLCK
  };
  if (fcntl(file.get(), F_OFD_GETLK, &lock) < 0) {
    return Life::kUnknown;
  }
  if (lock.l_type != F_UNLCK) return Life::kAlive;
  const bool is_its =
      content.incarnation == incarnation && !content.locked.differs_from(identity_of(file));
  return is_its ? Life::kEnded : Life::kUnknown;
}

}  // namespace ff
