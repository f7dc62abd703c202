#include "client/child_locks_file.h"

#include <fcntl.h>

#include "base/error.h"

namespace ff {

ChildLocksFile::ChildLocksFile(FileDescriptor file) : file_(std::move(file)) {
  check_system(fstat(file_.get(), &identity_), "fstat");
}

bool ChildLocksFile::is_intact() const {
  struct stat now {};
  return fstat(file_.get(), &now) == 0 && now.st_dev == identity_.st_dev &&
         now.st_ino == identity_.st_ino;
}

// The lock belongs to one opening of the file, which a mapping keeps alive.
MemoryMap ChildLocksFile::lock(std::int64_t byte) const {
  if (!is_intact()) return {};
  const std::string path = fmt::format("/proc/thread-self/fd/{}", file_.get());
  const FileDescriptor own(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const flock range{.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1};
  if (fcntl(own.get(), F_OFD_SETLK, &range) != 0) return {};
  MemoryMap keeper = MemoryMap::of_file(own.get(), 1, PROT_NONE, MemoryMap::page_bytes());
  keeper.advise(MADV_DONTFORK);
  return keeper;
}

}  // namespace ff
