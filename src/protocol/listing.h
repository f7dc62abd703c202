// A page of a tenant's names.
#pragma once

#include "protocol/region.h"

namespace ff {

struct ListQuery {
  std::string prefix;
  std::string after;       // The last name of the page before.
  bool by_folder = false;  // Names with a '/' beyond the prefix are listed once, as their folder.
  // The prefix means what it would in a region's name, so it may begin with a tenant's.
  bool resolves = false;

  FF_FIELDS(prefix, after, by_folder, resolves)
};

// A published region, or a folder.
struct ListedName {
  std::string name;
  std::uint64_t size_bytes = 0;
  RegionKind kind = RegionKind::kShared;
  FullRegionId id = 0;          // 0 for a folder.
  bool may_have_states = true;  // Earlier releases don't say.

  FF_FIELDS(name, size_bytes, kind, id, may_have_states)
};

struct ListPage {
  std::vector<ListedName> names;
  bool has_more = false;
  // If the query `resolves`: its prefix as the names spell it. Empty if it is another tenant's.
  std::optional<std::string> own_prefix;

  FF_FIELDS(names, has_more, own_prefix)
};

}  // namespace ff
