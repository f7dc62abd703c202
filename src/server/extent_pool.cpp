#include "server/extent_pool.h"

#include <absl/base/config.h>

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
#include <sanitizer/asan_interface.h>
#endif

namespace ff {
namespace {

void set_usable([[maybe_unused]] const Extent& extent, [[maybe_unused]] bool is_usable) {
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
  (is_usable ? __asan_unpoison_memory_region : __asan_poison_memory_region)(&extent, sizeof extent);
#endif
}

}  // namespace

// Enough for a full store whose extents are half full.
ExtentPool::ExtentPool(std::uint64_t capacity_blocks)
    : memory_((2 * capacity_blocks / kExtentBlocks + 1) * sizeof(Extent)) {}

ExtentPool::~ExtentPool() {
  for (const Extent* extent : free_) set_usable(*extent, true);
}

Extent& ExtentPool::take() {
  static_assert(std::is_trivially_destructible_v<Extent>);
  if (free_.empty() && unused_.empty()) return overflow_.emplace_back();
  if (free_.empty())
    return *new (std::exchange(unused_, unused_.subspan(sizeof(Extent))).data()) Extent;
  Extent* const extent = free_.back();
  free_.pop_back();
  set_usable(*extent, true);
  return *new (extent) Extent;
}

void ExtentPool::release(Extent& extent) {
  free_.push_back(&extent);
  set_usable(extent, false);
}

}  // namespace ff
