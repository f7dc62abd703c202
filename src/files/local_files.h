// The local files that `put` reads and `get` writes. Failures throw.
#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "base/types.h"

namespace ff {

// What a name on the command line leads to.
struct LocalPlace {
  std::string name;
  std::filesystem::path path;  // With no link in it, unless it ends in a process's descriptor.
  FileDescriptor descriptor;   // If that is this process. Opening its file again would start at
                               // another offset, and fail for a socket or for another user's pipe.
};

// Call it before opening anything, which might take the number of a descriptor that is closed.
LocalPlace find_place(const std::string& name, int standard);

// A file of known length. A pipe, or a file in /proc or /sys, is first copied to a temporary one.
class Input {
 public:
  explicit Input(LocalPlace place);

  [[nodiscard]] std::uint64_t size_bytes() const { return size_bytes_; }
  // Those of a .npy file, or else of bare rows of the stated size. 0 if it is neither.
  [[nodiscard]] std::size_t row_bytes(std::size_t stated) const;
  // Thread-safe.
  void read(std::uint64_t offset, std::span<std::byte> out) const;

 private:
  void spool();

  std::string name_;
  FileDescriptor file_;
  std::uint64_t size_bytes_ = 0;
};

// Leaves the target as it was until commit(). A descriptor, a device or a pipe is written directly.
class Output {
 public:
  explicit Output(LocalPlace place);
  ~Output();
  Output(const Output&) = delete;
  Output& operator=(const Output&) = delete;

  void append(Bytes bytes) const;
  void commit();

  // Removes the unfinished files that killed processes have left there.
  static void sweep(const std::filesystem::path& folder);

 private:
  std::string name_;
  std::filesystem::path target_;
  std::string draft_;  // It is locked while it is written.
  FileDescriptor file_;
};

}  // namespace ff
