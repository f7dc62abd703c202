// Where evicted pages are kept. Pages are cut into chunks, and a chunk has one run of blocks or
// more, its *planes*. A page always lies at its own offset in one of them, so neighbours stay
// neighbours. The planes of all chunks fill one region after another.
// After a fork, parent and child share blocks, and the first to write one moves to another plane.
// Those that write the same bytes to a page share a block again.
#pragma once

#include <vector>

#include "fairfetch/fairfetch.hpp"
#include "mapping/fingerprint.h"
#include "mapping/location.h"
#include "mapping/sparse_array.h"
#include "mapping/userfault.h"

namespace ff::paging {

using Plane = std::uint16_t;  // Counts from 1.
inline constexpr Plane kNoPlane = 0;

class Swap {
 public:
  // Creates private regions as they are needed.
  explicit Swap(fairfetch::Job job);
  // One region holds everything, as plane 1.
  Swap(fairfetch::Job job, fairfetch::Region region);

  [[nodiscard]] Location locate(PageIndex page, Plane plane) const;
  // The plane in which someone holds the page with this content, if any.
  [[nodiscard]] Plane find(PageIndex page, const Fingerprint& content) const;
  // Gives up `held`, if any, for a plane in which the caller alone holds the page, to write it.
  Plane claim(PageIndex page, Plane held, const Fingerprint& content);
  void note_written(PageIndex page, Plane plane) { block(page, plane).is_written = true; }
  [[nodiscard]] bool is_written(PageIndex page, Plane plane) const;
  void share(PageIndex page, Plane plane);
  void release(PageIndex page, Plane plane);

  [[nodiscard]] std::uint64_t region_blocks() const { return region_blocks_; }
  [[nodiscard]] const fairfetch::Job& job() const { return job_; }

 private:
  struct Block {
    Fingerprint content{};
    std::uint32_t holders = 0;
    bool is_written = false;
  };
  struct Stored {
    fairfetch::Region region;
    SparseArray<Block> blocks;
  };

  // Which region, and which block of it.
  [[nodiscard]] std::pair<std::size_t, std::uint64_t> place(PageIndex page, Plane plane) const;
  [[nodiscard]] const Block& block(PageIndex page, Plane plane) const;
  Block& block(PageIndex page, Plane plane);

  fairfetch::Job job_;
  std::uint64_t region_blocks_;
  std::uint64_t chunk_pages_;
  bool is_sealed_ = false;  // Then nothing is counted.
  std::vector<Stored> regions_;
  // Where each chunk's planes begin, in blocks from the start of the first region.
  SparseArray<std::vector<std::uint64_t>> chunks_;
  std::uint64_t used_blocks_ = 0;
};

// Creates a private region under a name that no other has.
fairfetch::Region create_scratch_region(const fairfetch::Job& job, std::uint64_t size_bytes);

}  // namespace ff::paging
