#pragma once

#include <algorithm>
#include <functional>

namespace ff {

// Whether the sorted range has any of the items, which may be in any order.
template <typename Sorted, typename Items, typename Projection = std::identity>
bool has_any_of(const Sorted& sorted, const Items& items, Projection projection = {}) {
  const auto is_there = [&](const auto& item) { return std::ranges::binary_search(sorted, item); };
  return std::ranges::any_of(items, is_there, projection);
}

}  // namespace ff
