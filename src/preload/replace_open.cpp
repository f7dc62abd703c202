// Turns O_DIRECT into ordinary I/O. Linux refuses to move a page that it has pinned for a direct
// read, but some file systems, such as NFS, only count a reference. What one of them read into a
// page that was being evicted would be lost.
#undef _FORTIFY_SOURCE  // It would define these functions inline.
#include "preload/replace_open.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <charconv>
#include <csignal>
#include <cstdarg>

#include "preload/far.h"

namespace ff::paging {
namespace {

int buffered(int flags) { return far_arena() != nullptr ? flags & ~O_DIRECT : flags; }

// On a pipe the flag means packets, and a file that came with it keeps it.
int buffered(int file, int flags) {
  struct stat state {};
  if ((flags & O_DIRECT) == 0 || ::fstat(file, &state) != 0 ||
      !(S_ISREG(state.st_mode) || S_ISBLK(state.st_mode)) ||
      (next().fcntl(file, F_GETFL) & O_DIRECT) != 0) {
    return flags;
  }
  return buffered(flags);
}

// Whatever it was opened as, the kernel names it by the number of a thread.
bool is_own(std::string_view entry, long file, std::string_view path) {
  if (!path.ends_with(entry) && path != entry.substr(1)) return false;
  std::array<char, 256> text;
  const std::string link = fmt::format("/proc/thread-self/fd/{}", file);
  std::string_view name(text.data(),
                        std::max<ssize_t>(::readlink(link.c_str(), text.data(), text.size()), 0));
  if (!name.starts_with("/proc/") || !name.ends_with(entry)) return false;
  name.remove_suffix(entry.size());
  pid_t thread = 0;
  std::from_chars(name.begin() + name.rfind('/') + 1, name.end(), thread);
  return path.ends_with(fmt::format("self{}", entry)) || ::tgkill(::getpid(), thread, 0) == 0;
}

FILE* noted(FILE* stream, const char* path) {
  if (stream != nullptr && path != nullptr) note_opened(::fileno(stream), path);
  return stream;
}

int open_buffered(int folder, const char* path, int flags, va_list rest) {
  const bool creates = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const int file = next().openat(folder, path, buffered(flags), creates ? va_arg(rest, mode_t) : 0);
  note_opened(file, path);
  return file;
}

}  // namespace

// The first fails on a missing page, where a system call would wait. With the second a collector
// has Linux mark the pages that are written, and an evicted page loses its mark.
void note_opened(long file, const char* path) noexcept {
  if (file < 0 || far_arena() == nullptr) return;
  if (is_own("/mem", file, path) || is_own("/clear_refs", file, path)) far->arena.leave();
}

FF_REPLACE FILE* fopen(const char* path, const char* mode) {
  return noted(next().fopen(path, mode), path);
}

FF_REPLACE FILE* freopen(const char* path, const char* mode, FILE* stream) {
  return noted(next().freopen(path, mode, stream), path);
}

FF_REPLACE int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int result = open_buffered(AT_FDCWD, path, flags, rest);
  va_end(rest);
  return result;
}

FF_REPLACE int openat(int folder, const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int result = open_buffered(folder, path, flags, rest);
  va_end(rest);
  return result;
}

FF_REPLACE int fcntl(int file, int command, ...) {
  va_list rest;
  va_start(rest, command);
  const auto argument = va_arg(rest, std::intptr_t);
  va_end(rest);
  return next().fcntl(file, command,
                      command == F_SETFL ? buffered(file, static_cast<int>(argument)) : argument);
}

// What _FORTIFY_SOURCE calls when the flags are not constant.
FF_REPLACE int __open_2(const char* path, int flags) { return open(path, flags, 0); }
FF_REPLACE int __openat_2(int folder, const char* path, int flags) {
  return openat(folder, path, flags, 0);
}

FF_REPLACE int open64(const char* path, int flags, ...) __attribute__((alias("open")));
FF_REPLACE int openat64(int folder, const char* path, int flags, ...)
    __attribute__((alias("openat")));
FF_REPLACE FILE* fopen64(const char* path, const char* mode) __attribute__((alias("fopen")));
FF_REPLACE FILE* freopen64(const char* path, const char* mode, FILE* stream)
    __attribute__((alias("freopen")));
FF_REPLACE int fcntl64(int file, int command, ...) __attribute__((alias("fcntl")));
FF_REPLACE int __open64_2(const char* path, int flags) __attribute__((alias("__open_2")));
FF_REPLACE int __openat64_2(int folder, const char* path, int flags)
    __attribute__((alias("__openat_2")));

}  // namespace ff::paging
