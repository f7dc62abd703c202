// What a controller tells the servers, so that they free the blocks of deleted regions.
//
// Regions never come back, so the number of deletions that a server knows says which they are.
#pragma once

#include <deque>
#include <mutex>

#include "protocol/catalog_messages.h"

namespace ff {

// Thread-safe.
class DeletionLog {
 public:
  void restart(DeletedRegions all);
  // One commit's, which had so many blocks together.
  void add(std::vector<RegionId> regions, std::uint64_t blocks);

  [[nodiscard]] DeletedRegions all() const;
  [[nodiscard]] std::uint64_t size() const;
  // For a server that knows of so many.
  [[nodiscard]] Deletions after(std::uint64_t known) const;
  // At most so many blocks were freed from one count of deletions to another.
  [[nodiscard]] std::uint64_t blocks_between(std::uint64_t known, std::uint64_t later) const;

 private:
  struct Commit {
    std::uint64_t deletions = 0;  // With its own.
    std::vector<RegionId> regions;
    std::uint64_t blocks = 0;
  };

  mutable std::mutex mutex_;
  DeletedRegions all_;
  std::uint64_t forgotten_ = 0;  // The deletions before the first of the commits.
  std::deque<Commit> commits_;
};

}  // namespace ff
