#pragma once

#include "client/c_api.h"

namespace ff {

// For a region whose publication or renaming gave FF_PENDING, because it would replace one that has
// been synced. A hidden one is sealed first, and stays hidden.
void sync_successor(const ff_region& region);
// Begins that, and doesn't wait.
void seal_successor(const ff_region& region);

}  // namespace ff
