#include "mapping/holds.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <cerrno>
#include <cstring>

// The calls go by `syscall`, which in the preloaded library leads straight to the kernel.
namespace ff::paging {
namespace {

FileDescriptor open_in(int folder, const std::string& name) {
  return FileDescriptor(
      static_cast<int>(::syscall(SYS_openat, folder, name.c_str(), O_RDONLY | O_CLOEXEC)));
}

// Zero if the file lacks it.
long number_in(const FileDescriptor& file, const char* name, int base) {
  std::array<char, 4096> text{};
  std::ignore = ::pread(file.get(), text.data(), text.size() - 1, 0);
  const char* field = std::strstr(text.data(), name);
  return field != nullptr ? std::strtol(field + std::strlen(name), nullptr, base) : 0;
}

bool reads_directly(long flags) {
  return (flags & O_DIRECT) != 0 && (flags & O_ACCMODE) != O_WRONLY;
}

// Unlike opendir, it takes nothing from the program's allocator.
template <typename Test>
bool any_entry(const FileDescriptor& folder, const Test& test) {
  alignas(dirent64) std::array<char, 4096> entries;
  ::lseek(folder.get(), 0, SEEK_SET);
  for (ssize_t end = 0; (end = ::getdents64(folder.get(), entries.data(), entries.size())) > 0;) {
    for (ssize_t at = 0; at < end;) {
      const auto* entry = reinterpret_cast<const dirent64*>(&entries[at]);
      if (entry->d_name[0] != '.' && test(entry->d_name)) return true;
      at += entry->d_reclen;
    }
  }
  return false;
}

}  // namespace

void Holds::open(bool has_own_descriptors) {
  has_own_descriptors_ = has_own_descriptors;
  status_ = open_in(AT_FDCWD, "/proc/thread-self/status");
  if (!has_own_descriptors) return;
  threads_ = open_in(AT_FDCWD, "/proc/self/task");
  own_thread_ = fmt::to_string(number_in(status_, "\nPid:", 10));
}

bool Holds::has_pinned_pages() const { return number_in(status_, "\nVmPin:", 10) != 0; }

bool Holds::has_ring() {
  const FileDescriptor files = open_in(AT_FDCWD, "/proc/thread-self/fd");
  return any_entry(files, [&](const char* file) {
    std::array<char, 32> name{};
    std::ignore = ::readlinkat(files.get(), file, name.data(), name.size() - 1);
    return std::strcmp(name.data(), "anon_inode:[io_uring]") == 0;
  });
}

bool Holds::has_direct_file() const {
  return has_own_descriptors_ ? has_direct_file_elsewhere() : has_direct_file_here();
}

// On a pipe the flag means packets.
bool Holds::has_direct_file_here() const {
  const long descriptors = number_in(status_, "\nFDSize:", 10);
  for (int file = 0; file < descriptors; ++file) {
    const long flags = ::syscall(SYS_fcntl, file, F_GETFL);
    if (flags == -1 || !reads_directly(flags)) continue;
    if (struct stat found{}; ::fstat(file, &found) != 0 || !S_ISFIFO(found.st_mode)) return true;
  }
  return false;
}

// Any thread of the program shows them, unless it has ended by the time that they are all seen.
bool Holds::has_direct_file_elsewhere() const {
  bool may_have = threads_.get() < 0;
  any_entry(threads_, [&](const char* thread) {
    if (thread == own_thread_) return false;
    const FileDescriptor files = open_in(threads_.get(), fmt::format("{}/fd", thread));
    if (files.get() < 0) return may_have = errno != ENOENT;
    may_have = any_entry(files, [&](const char* file) {
      char first = 0;  // A socket or a pipe has no path.
      if (::readlinkat(files.get(), file, &first, 1) == 1 && first != '/') return false;
      const FileDescriptor about = open_in(files.get(), fmt::format("../fdinfo/{}", file));
      return about.get() < 0 ? errno != ENOENT : reads_directly(number_in(about, "\nflags:", 8));
    });
    return may_have || any_entry(files, [](const char*) { return true; });
  });
  return may_have;
}

}  // namespace ff::paging
