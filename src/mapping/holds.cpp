#include "mapping/holds.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <functional>
#include <optional>

// The calls go by `syscall`, which in the preloaded library leads straight to the kernel.
namespace ff::paging {
namespace {

// A kept fdinfo has this number plus its subject's, which leaves the low ones free under any limit.
constexpr long kFirstInfo = 64;
constexpr const char* kRingName = "anon_inode:[io_uring]";

FileDescriptor open_in(int folder, const std::string& name) {
  return FileDescriptor(
      static_cast<int>(::syscall(SYS_openat, folder, name.c_str(), O_RDONLY | O_CLOEXEC)));
}

// The number after the name, or zero if none follows. The file may be of any length, as a status is
// that lists many groups.
std::optional<long> number_in(int file, const char* name, int base) {
  constexpr std::size_t kCarriedBytes = 64;  // Room for a name and its number.
  std::array<char, 4096> text{};
  std::size_t size = 0;
  off_t at = 0;
  for (ssize_t got = 0; (got = ::pread(file, &text[size], text.size() - 1 - size, at)) > 0;) {
    at += got;
    size += got;
    text[size] = 0;
    const char* field = std::strstr(text.data(), name);
    if (field != nullptr && std::strchr(field + 1, '\n') != nullptr) {
      return std::strtol(field + std::strlen(name), nullptr, base);
    }
    const std::size_t carried = std::min(size, kCarriedBytes);
    std::memmove(text.data(), &text[size - carried], carried);
    size = carried;
  }
  return std::nullopt;
}

// Zero if the file lacks it.
long number_in(const FileDescriptor& file, const char* name, int base) {
  return number_in(file.get(), name, base).value_or(0);
}

bool is_socket(int file) {
  int type = 0;
  socklen_t size = sizeof type;
  return ::syscall(SYS_getsockopt, file, SOL_SOCKET, SO_TYPE, &type, &size) == 0;
}

bool is_ring(const FileDescriptor& files, const char* file) {
  std::array<char, 32> name{};
  std::ignore = ::readlinkat(files.get(), file, name.data(), name.size() - 1);
  return std::strcmp(name.data(), kRingName) == 0;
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

// Any thread of the program shows them, unless it has ended by the time that they are all seen.
template <typename Test>
bool Holds::any_file_elsewhere(const Test& test) const {
  bool may_have = threads_.get() < 0;
  any_entry(threads_, [&](const char* thread) {
    if (thread == own_thread_) return false;
    const FileDescriptor files = open_in(threads_.get(), fmt::format("{}/fd", thread));
    if (files.get() < 0) return may_have = errno != ENOENT;
    may_have = any_entry(files, [&](const char* file) { return test(files, file); });
    return may_have || any_entry(files, [](const char*) { return true; });
  });
  return may_have;
}

// One that the program has registered and closed shows only among its mappings.
bool Holds::has_ring() const {
  if (has_own_descriptors_ ? any_file_elsewhere(is_ring) : has_ring_here()) return true;
  const FileDescriptor areas = has_own_descriptors_ ? open_in(threads_.get(), own_thread_ + "/maps")
                                                    : open_in(AT_FDCWD, "/proc/thread-self/maps");
  return number_in(areas.get(), kRingName, 10).has_value();
}

// A link is slow to read, so most descriptors are ruled out first.
bool Holds::has_ring_here() const {
  const FileDescriptor files = open_in(AT_FDCWD, "/proc/thread-self/fd");
  const long descriptors = number_in(status_, "\nFDSize:", 10);
  for (int file = 0; file < descriptors; ++file) {
    const long flags = ::syscall(SYS_fcntl, file, F_GETFL);
    if (flags == -1 || (flags & O_ACCMODE) != O_RDWR || is_socket(file)) continue;
    if (is_ring(files, fmt::format_int(file).c_str())) return true;
  }
  return false;
}

bool Holds::has_direct_file() {
  if (!has_own_descriptors_) return has_direct_file_here();
  return any_file_elsewhere(std::bind_front(&Holds::may_be_direct, this));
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

// An open fdinfo tells of whichever file has the number now, and costs far less than a new one.
bool Holds::may_be_direct(const FileDescriptor& files, const char* file) {
  const std::size_t number = std::strtoul(file, nullptr, 10);
  const long kept = kFirstInfo + static_cast<long>(number);
  const bool has_room = number < has_info_.size();
  if (has_room && has_info_[number]) {
    const std::optional<long> flags = number_in(static_cast<int>(kept), "\nflags:", 8);
    if (flags && !reads_directly(*flags)) return false;
    has_info_[number] = false;
    ::syscall(SYS_close, kept);
  }
  char first = 0;  // A socket or a pipe has no path.
  if (::readlinkat(files.get(), file, &first, 1) == 1 && first != '/') return false;
  const FileDescriptor about = open_in(files.get(), fmt::format("../fdinfo/{}", file));
  if (about.get() < 0) return errno != ENOENT;
  if (reads_directly(number_in(about, "\nflags:", 8))) return true;
  if (has_room) {
    const long copy = ::syscall(SYS_fcntl, about.get(), F_DUPFD_CLOEXEC, kept);
    has_info_[number] = copy == kept;
    if (copy != kept && copy != -1) ::syscall(SYS_close, copy);
  }
  return false;
}

}  // namespace ff::paging
