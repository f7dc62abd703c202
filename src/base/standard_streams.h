#pragma once

#include <fcntl.h>
#include <unistd.h>

#include "base/error.h"

namespace ff {

// Keeps later descriptors off the numbers of standard streams that are closed, where they would
// get whatever is printed. Moving each one afterwards would race with threads that print.
//
// What takes the place acts closed: reads and writes give EBADF, dup2 replaces it, and a program
// that is executed doesn't get it.
inline void reserve_standard_streams() {
  for (int stream = STDIN_FILENO; stream <= STDERR_FILENO; ++stream) {
    if (::fcntl(stream, F_GETFD) >= 0) continue;
    const int filler =
        check_system(::open("/dev/null", O_PATH | O_CLOEXEC),
                     "a standard stream is closed, and /dev/null can't take its place", FF_LIMIT);
    if (filler > STDERR_FILENO) ::close(filler);  // Another thread was quicker.
  }
}

}  // namespace ff
