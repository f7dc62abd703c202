// Turns O_DIRECT into ordinary I/O. A device writes straight to a page's frame, unseen by
// userfaultfd, so before Linux 6.8 what it read into a page that was being evicted would be lost.
#undef _FORTIFY_SOURCE  // It would define these functions inline.
#include <fcntl.h>

#include <cstdarg>

#include "preload/far.h"

namespace ff::paging {
namespace {

int buffered(int flags) { return far_arena() != nullptr ? flags & ~O_DIRECT : flags; }

// This file fails on a missing page, where a system call would wait.
bool is_own_memory(std::string_view path) {
  return path.starts_with("/proc/") && path.ends_with("/mem") &&
         (path.ends_with("self/mem") || path == fmt::format("/proc/{}/mem", ::getpid()));
}

int open_buffered(int folder, const char* path, int flags, va_list rest) {
  const bool creates = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const int file = next().openat(folder, path, buffered(flags), creates ? va_arg(rest, mode_t) : 0);
  if (file >= 0 && far_arena() != nullptr && is_own_memory(path)) far->arena.leave();
  return file;
}

}  // namespace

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
                      command == F_SETFL ? buffered(static_cast<int>(argument)) : argument);
}

// What _FORTIFY_SOURCE calls when the flags are not constant.
FF_REPLACE int __open_2(const char* path, int flags) { return open(path, flags, 0); }
FF_REPLACE int __openat_2(int folder, const char* path, int flags) {
  return openat(folder, path, flags, 0);
}

FF_REPLACE int open64(const char* path, int flags, ...) __attribute__((alias("open")));
FF_REPLACE int openat64(int folder, const char* path, int flags, ...)
    __attribute__((alias("openat")));
FF_REPLACE int fcntl64(int file, int command, ...) __attribute__((alias("fcntl")));
FF_REPLACE int __open64_2(const char* path, int flags) __attribute__((alias("__open_2")));
FF_REPLACE int __openat64_2(int folder, const char* path, int flags)
    __attribute__((alias("__openat_2")));

}  // namespace ff::paging
