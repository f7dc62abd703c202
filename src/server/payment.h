// The write by which a primary pays what one commit's blocks owe. See debts.h.
#pragma once

#include "server/debts.h"

namespace ff {

struct Payment {
  // The task that made the commit, and is answered only after this. 0 for arrears.
  std::uint64_t step = 0;
  Paid paid;                 // By rising block.
  std::uint64_t commit = 0;  // That commit's serial.
  bool has_begun = false;

  // Patches that set all that is due now, for a state of this shape. Patches that had waited could
  // undo a later step's payment, so they are made afresh for each try. After the first, only for
  // the blocks that are `left`. Empty if a debt is damaged, or no longer due.
  std::optional<std::vector<std::byte>> patches(const BlockDebts& debts, const RegionShape& shape,
                                                Bytes left);
};

}  // namespace ff
