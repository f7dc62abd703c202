#pragma once

#include <algorithm>
#include <vector>

#include "base/fields.h"
#include "base/types.h"

namespace ff {

// A count for each tenant. Those that are 0 take no room.
struct TenantCounts {
  using Entry = std::pair<TenantId, std::uint64_t>;
  std::vector<Entry> entries;  // Sorted.

  [[nodiscard]] std::uint64_t of(TenantId tenant) const {
    const auto found = std::ranges::lower_bound(entries, tenant, {}, &Entry::first);
    return found != entries.end() && found->first == tenant ? found->second : 0;
  }
  void raise(TenantId tenant) {
    auto found = std::ranges::lower_bound(entries, tenant, {}, &Entry::first);
    if (found == entries.end() || found->first != tenant) found = entries.emplace(found, tenant, 0);
    ++found->second;
  }
  void keep_only(const auto& tenants) {
    std::erase_if(entries, [&](const Entry& entry) { return !tenants.contains(entry.first); });
  }
  FF_FIELDS(entries)
};

}  // namespace ff
