// For code whose callers need a failure's errno, and not a Status. It throws std::system_error.
#pragma once

#include <cerrno>
#include <system_error>

namespace ff {

[[noreturn]] inline void throw_errno(int error) {
  throw std::system_error(error, std::generic_category());
}

// Passes on a system call's result, unless it is negative.
template <typename Result>
Result check_errno(Result result) {
  if (result < 0) throw_errno(errno);
  return result;
}

}  // namespace ff
