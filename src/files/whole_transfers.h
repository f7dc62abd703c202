// Reads and writes that go on after a short one. Like the system's calls, they give -1 and errno.
#pragma once

#include <sys/uio.h>
#include <unistd.h>

#include "base/types.h"

namespace ff {

// In place of an offset: from where the descriptor is.
inline constexpr off_t kOnward = -1;

// Stops short only at the end of the file.
inline ssize_t read_fully(int file, std::span<std::byte> out, off_t offset = kOnward) {
  ssize_t done = 0;
  for (ssize_t got = 1; got != 0 && done < std::ssize(out); done += got) {
    const iovec rest{&out[done], out.size() - done};
    got = preadv2(file, &rest, 1, offset == kOnward ? kOnward : offset + done, 0);
    if (got < 0) return got;
  }
  return done;
}

inline ssize_t write_fully(int file, Bytes bytes) {
  for (Bytes rest = bytes; !rest.empty();) {
    const ssize_t put = write(file, rest.data(), rest.size());
    if (put < 0) return put;
    rest = rest.subspan(put);
  }
  return std::ssize(bytes);
}

}  // namespace ff
