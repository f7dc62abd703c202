// Where the pager's /proc shows a paged process. The ids that the process knows itself by are other
// processes' there, if it has a PID namespace of its own.
#pragma once

#include <cstdint>
#include <string>

#include "base/file_descriptor.h"

namespace ff::paging {

class ProcessFolder {
 public:
  ProcessFolder() = default;  // Of the pager's own process.
  explicit ProcessFolder(const FileDescriptor& pidfd);

  [[nodiscard]] std::size_t count_threads() const;
  // The path below /proc of the thread that knows itself by this id.
  [[nodiscard]] const std::string& thread(std::uint32_t own_id) const;
  [[nodiscard]] int count_ancestors() const;
  void kill() const;

 private:
  std::string process_ = "self";
  mutable std::uint32_t found_id_ = 0;
  mutable std::string found_;
};

}  // namespace ff::paging
