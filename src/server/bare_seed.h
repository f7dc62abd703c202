// Seeds of written blocks that go without their bytes: a list of these is the patches of a
// ReplicatePatches, whose bases are the blocks' versions.
#pragma once

#include "protocol/patches.h"

namespace ff {

struct BareSeed {
  BlockHead head;  // With no bytes of patches.
  std::uint32_t crc = 0;
};

inline bool are_bare_seeds(Bytes patches) {
  return patches.size() >= sizeof(BareSeed) && read_head<BlockHead>(patches).bytes == 0;
}

}  // namespace ff
