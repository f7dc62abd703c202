#include "client/keyed/layout.h"

#include <cmath>
#include <cstring>

#include "base/random.h"

namespace ff::keyed {

bool are_sound(const ff_keyed_rows& rows) {
  return rows.columns >= 1 && rows.columns <= kBlockBytes / sizeof(float) && rows.scale >= 0 &&
         std::isfinite(rows.scale);
}

bool Header::is_sound() const {
  return magic == kMagic && are_sound(rows) && block_bytes >= kLeastBlockBytes &&
         block_bytes <= kBlockBytes && block_bytes % row_bytes() == 0;
}

void Layout::learn(const Space& space) {
  require_sound(space.segments[0] != 0 && space.blocks >= kFirstBlocks);
  for (std::size_t at = 0; at < kSegments && space.segments[at] != 0; ++at) {
    segments_[at] = space.segments[at];
  }
}

std::uint32_t Layout::directory_bits() const {
  std::uint32_t known = 1;
  while (known < kSegments && segments_[known] != 0) ++known;
  return kFirstSegmentBits + known - 1;
}

std::uint64_t Layout::offset_in_directory(std::uint32_t bucket) const {
  const std::size_t segment = segment_of(bucket);
  const std::uint32_t within = segment == 0 ? bucket : bucket - std::bit_floor(bucket);
  return offset_of_block(segments_[segment]) + within * sizeof(Place);
}

// One rounding, so every machine gets the same bits. Stored tables depend on it: never change it.
void Layout::fill_initial(Key key, std::byte* row) const {
  const auto [columns, scale, seed] = header_.rows;
  Random random(key ^ mix(seed));
  for (std::size_t column = 0; column < columns; ++column) {
    const auto steps = static_cast<float>(static_cast<std::int64_t>(random()) >> 40);
    const float value = scale == 0 ? 0 : steps * 0x1p-23F * scale;
    std::memcpy(row + column * sizeof value, &value, sizeof value);
  }
}

void Layout::check(const Bucket& bucket, std::uint32_t number) const {
  require_sound(bucket.count <= Bucket::kKeys && bucket.depth <= kMostDepth &&
                number >> bucket.depth == 0);
}

void Layout::require_sound(bool is_sound) const {
  if (!is_sound) fail(FF_CORRUPT, "the index of keyed table '{}' has been overwritten", name_);
}

}  // namespace ff::keyed
