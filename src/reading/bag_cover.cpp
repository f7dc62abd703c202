#include "reading/bag_cover.h"

namespace ff {

// Whether a row is alone is hard to predict, so nothing branches on it.
std::size_t BagCover::choose(std::span<const RowUse> uses, const std::uint32_t* counts,
                             std::uint8_t* is_alone) {
  constexpr float kWholeShare = 0.99F;  // Less the rounding.
  float* const shares = shares_.data();
  for_each_bag(uses, [&](std::span<const RowUse> bag) {
    for (const RowUse& use : bag) {
      shares[use.server] +=
          static_cast<float>(is_alone[use.row] ^ 1) / static_cast<float>(counts[use.row]);
    }
    for (const RowUse& use : bag) is_alone[use.row] |= shares[use.server] < kWholeShare ? 1 : 0;
    for (const RowUse& use : bag) shares[use.server] = 0;
  });
  std::size_t groups = 0;
  for_each_bag(uses, [&](std::span<const RowUse> bag) {
    for (const RowUse& use : bag) shares[use.server] += static_cast<float>(is_alone[use.row] ^ 1);
    for (const RowUse& use : bag) groups += std::exchange(shares[use.server], 0) > 0 ? 1 : 0;
  });
  return groups;
}

}  // namespace ff
