// The checkpoints in one of a tenant's folders. protocol/checkpoint_names.h has their layout.
// Whenever the process is killed, the latest whole one stays whole.
#pragma once

#include <string>
#include <vector>

#include "fairfetch/fairfetch.hpp"

namespace ff {

class CheckpointFolder {
 public:
  struct Checkpoint {
    std::uint64_t number = 0;
    std::string path;  // It ends with '/'.
    std::vector<std::string> tables;
    std::string mark;  // Empty if it has none.
    bool is_whole = false;
  };

  CheckpointFolder(fairfetch::Job job, std::string folder);

  // The latest first.
  [[nodiscard]] std::vector<Checkpoint> list() const;
  // Returns once the new one is whole. A name may be a folder's, for all its writable regions.
  [[nodiscard]] Checkpoint take(const std::vector<std::string>& names) const;
  // Deletes all that are older than so many whole ones, and the unfinished ones among those.
  void prune(std::size_t kept) const;
  // It makes the tables that there aren't any more.
  void restore(const Checkpoint& checkpoint) const;

 private:
  [[nodiscard]] std::vector<std::string> tables_in(const std::vector<std::string>& names) const;
  void take_snapshot(const Checkpoint& checkpoint) const;
  void remove(const Checkpoint& checkpoint) const;

  fairfetch::Job job_;
  std::string folder_;  // It ends with '/'.
};

}  // namespace ff
