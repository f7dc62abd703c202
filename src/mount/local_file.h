// The nameless files in $TMPDIR where the mount keeps bytes that are not published.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <system_error>

#include "base/file_descriptor.h"
#include "base/types.h"
#include "files/whole_transfers.h"

namespace ff::mount {

[[noreturn]] inline void fail_locally(int error) {
  throw std::system_error(error, std::system_category(), "can't keep a file's bytes in $TMPDIR");
}

template <typename Result>
Result checked(Result result) {
  if (result < 0) fail_locally(errno);
  return result;
}

inline FileDescriptor nameless_file() {
  std::error_code error;
  const std::filesystem::path folder = std::filesystem::temp_directory_path(error);
  if (error) fail_locally(error.value());
  return FileDescriptor(checked(open(folder.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600)));
}

inline void read_at(const FileDescriptor& file, std::uint64_t offset, std::span<std::byte> out) {
  const ssize_t got = checked(read_fully(file.get(), out, static_cast<off_t>(offset)));
  if (got != std::ssize(out)) fail_locally(EIO);
}

}  // namespace ff::mount
