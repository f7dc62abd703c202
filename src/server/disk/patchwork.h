// Puts a segment together from copies that may each be damaged in other places.
#pragma once

#include "server/disk/segment_file.h"

namespace ff {

class Patchwork {
 public:
  // `damaged` has the places of all the copy's blocks that fail their checksums.
  void add(SegmentFile copy, std::vector<std::size_t> damaged);

  // For when no copy with a head is to be had. True if it has made the segment whole without one.
  bool rebuild_head(Epoch sealed_epoch);

  [[nodiscard]] bool is_whole() const { return file_ && damaged_.empty(); }
  // The best that it has. Empty if it was given no copy.
  std::optional<SegmentFile> take();

 private:
  std::optional<SegmentFile> file_;  // The first with a head.
  std::vector<std::size_t> damaged_;
  std::vector<SegmentFile> spares_;  // They wait for that.
};

}  // namespace ff
