// How a forked child keeps its job, and the sealed and prolonged regions that it has inherited,
// before it joins.
//
// It can't ask the agent, since ff_inherit never waits and most children never join. So it locks
// their bytes of an empty file, where each start of the agent looks before it lets a region go.
// That is the one descriptor of a job that stays open in a child, where it holds nothing by itself.
#pragma once

#include <sys/stat.h>

#include <vector>

#include "base/file_descriptor.h"
#include "base/memory_map.h"
#include "client/job_identity.h"

namespace ff {

class ChildLocksFile {
 public:
  // The kernel goes through all of a file's locks for each new one. So a child whose regions' ids
  // make more runs than this locks the shortest gaps between them too.
  static constexpr std::size_t kMostRuns = 32;

  explicit ChildLocksFile(FileDescriptor file);

  // The locks last as long as the result, or a child's copy of it, and take no descriptor. Throws
  // if the file can't be reached. Needs a ForkGuard.
  [[nodiscard]] MemoryMap lock(const JobIdentity& job, std::vector<RegionId> regions) const;

 private:
  [[nodiscard]] FileDescriptor open_if_same(const std::filesystem::path& path) const;
  [[nodiscard]] FileDescriptor open_anew(const JobIdentity& job) const;

  FileDescriptor file_;
  struct stat identity_ {};
};

}  // namespace ff
