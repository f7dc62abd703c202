// The names that have changed within a lease on names.
//
// An answer about any others would have been the same that long ago, and no node opens a name from
// an older memory. So only an answer that shows one of these need wait for silent nodes.
#pragma once

#include <deque>
#include <map>
#include <span>

#include "controller/catalog.h"

namespace ff {

// What an answer depends on: one name, or all that begin so.
struct ShownNames {
  Path path;
  bool is_prefix = false;
};

class RecentNames {
 public:
  // Nothing is known of the commits so far.
  void restart(Nanos now) { unknown_until_ = now + kNameLeaseNs; }
  // With Catalog::names_in, for each later commit.
  void on_commit(std::span<const Path> names, Nanos now);
  [[nodiscard]] bool may_include(const ShownNames& shown, Nanos now) const;

 private:
  using Name = std::pair<TenantId, std::string>;

  Nanos unknown_until_ = 0;
  std::map<Name, Nanos> recent_until_;
  std::deque<std::pair<Nanos, Name>> by_time_;
};

}  // namespace ff
