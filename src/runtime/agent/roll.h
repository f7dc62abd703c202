// Which of a node's jobs still have a live process, whichever start of the agent they attached to.
//
// A program need make no call for hours, so a new agent can't go by who has come back. Each process
// is given a descriptor that locks bytes of one file, and the kernel ends the locks with the
// process.
#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "controller/catalog.h"

namespace ff {

// Thread-safe.
class Roll {
 public:
  Roll(const std::filesystem::path& directory, NodeId node, std::uint32_t incarnation);

  // For one process of the job. With it, that can keep a lock but not break one.
  [[nodiscard]] FileDescriptor sign(const JobRef& job) const;
  [[nodiscard]] bool has(const JobRef& job) const;
  // Whether any process that attached to an earlier start has yet to come back or end.
  [[nodiscard]] bool has_absentees() const;

 private:
  [[nodiscard]] bool is_locked(off_t first, off_t count) const;

  std::filesystem::path path_;
  std::uint32_t incarnation_;
  FileDescriptor file_;
};

}  // namespace ff
