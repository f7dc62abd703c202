// How the library fails in a program that has no memory left. A status may say that a write can
// still take effect, so it must reach the caller even if its message can't.
#pragma once

#include <new>

#include "base/error.h"

namespace ff {

// `describe` returns the message.
template <typename Describe>
[[noreturn]] void fail_surely(Status status, const Describe& describe) {
  try {
    throw Error(status, describe());
  } catch (const std::bad_alloc&) {
    throw Error(status, {});  // This allocates nothing.
  }
}

// What the program is told of an exception.
Status status_of(const std::exception& thrown);

// Keeps the message of the exception in flight for ff_last_error, and returns its status.
Status report_exception() noexcept;

}  // namespace ff
