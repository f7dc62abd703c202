// When the changes to each name began, so that none is decided after one that began later.
//
// A change is sent only if its program still lives once the controller has given its challenge. So
// one that begins after that program's end has a later challenge, or another controller commits it
// later. A change that has been overtaken so is refused, and sent again if its program lives.
// See spec/late_names.pml.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <span>

#include "controller/catalog.h"

namespace ff {

// All times are by this controller's clock. Names are as Catalog::names_in gives them.
class ChangeOrder {
 public:
  // It keeps so many at least, and twice as many at most.
  static constexpr std::size_t kNamesKept = 1 << 15;

  // Nothing is known of the commits so far.
  void restart(Nanos now) { unknown_until_ = now; }
  // Whatever changes these names was called for by `began_by`.
  void note(std::span<const Path> names, Nanos began_by);
  [[nodiscard]] bool is_overtaken(std::span<const Path> names, Nanos challenged_at) const;

 private:
  using Times = absl::flat_hash_map<std::uint64_t, Nanos>;

  Nanos unknown_until_ = 0;
  std::array<Times, 2> generations_;  // The newer one is first.
};

}  // namespace ff
