// How a forked child holds the job, and the sealed and prolonged regions, that it has inherited.
//
// It doesn't ask the agent, since ff_inherit should not wait and most children never join. It locks
// a byte for each in an empty file, where each start of the agent looks before it lets one go.
// That is the one descriptor of a job that stays open in a child, where it holds nothing by itself.
#pragma once

#include <sys/stat.h>

#include "base/file_descriptor.h"
#include "base/memory_map.h"
#include "base/types.h"

namespace ff {

class ChildLocksFile {
 public:
  explicit ChildLocksFile(FileDescriptor file);

  // The lock lasts as long as the result, which takes no descriptor and goes to no child. Empty if
  // the file can't be reached. Needs a ForkGuard.
  [[nodiscard]] MemoryMap lock(std::int64_t byte) const;

 private:
  // A child may have closed the descriptor, and given its number to something else.
  [[nodiscard]] bool is_intact() const;

  FileDescriptor file_;
  struct stat identity_ {};
};

}  // namespace ff
