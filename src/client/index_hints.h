// Hints the rows that a declared index leads to, where the process reads those as pieces. Where it
// reads them as blocks, the agent does so: see agent/index_follower.h.
#pragma once

#include "cache/index_progress.h"
#include "client/row_prefetcher.h"

namespace ff {

// Thread-safe.
class IndexHints {
 public:
  struct Declaration {
    std::shared_ptr<RegionHandle> index;
    std::shared_ptr<RegionHandle> target;
    std::size_t id_bytes;
    std::size_t row_bytes;
    IndexProgress progress;
  };

  IndexHints() = default;
  // In a forked child, from its parent's.
  IndexHints(const IndexHints& parents) : declarations_(parents.declarations_) {}
  IndexHints& operator=(const IndexHints&) = delete;

  void declare(Declaration declaration);
  void note_read(const RegionHandle& index, std::uint32_t block,
                 const std::shared_ptr<Attachment>& agent, RowPrefetcher& prefetcher);

 private:
  std::mutex mutex_;
  std::vector<Declaration> declarations_;  // Adding or removing one needs a ForkGuard too.
};

}  // namespace ff
