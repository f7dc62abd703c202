// What all the processes of one pager share.
#pragma once

#include <random>

#include "fairfetch/mapping.h"
#include "mapping/backlog.h"
#include "mapping/tasks.h"

namespace ff::paging {

// How a cap on local memory is spent.
struct Budget {
  // Throws unless the cap is FF_MIN_LOCAL_BYTES or more.
  explicit Budget(std::uint64_t local_pages);

  // Room that is kept free, so that a fault rarely waits for it.
  [[nodiscard]] std::size_t headroom_pages() const { return 3 * batch_pages; }

  std::size_t cache_blocks;  // The job's cache, where prefetched pages land.
  std::size_t batch_pages;   // Evicted at once.
  std::size_t mapped_pages;
};

struct PagerOptions {
  Budget budget;
  ff_prefetch prefetch = FF_PREFETCH_AUTO;
  bool writable = true;  // If not, the swap is one sealed region.
};

struct Paging : PagerOptions {
  static constexpr std::size_t kMaxFills = 256;

  Swap swap;
  // Pages that may still be mapped before some have to go.
  std::size_t room_pages = 0;
  std::size_t free_reads = FF_MAX_PENDING;
  bool has_spare_cores = false;
  ff_mapping_stats stats{};
  std::uint64_t fingerprint_seed = [] {
    std::random_device random;
    return std::uniform_int_distribution<std::uint64_t>()(random);
  }();
  LatestWrites latest_writes;
  Backlog<FillTask> fills{"ff-filler", kMaxFills};
  Backlog<WriteTask> writes{"ff-writer", 512};
};

}  // namespace ff::paging
