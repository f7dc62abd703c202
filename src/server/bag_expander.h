// Keeps the vectors that agents have sent ahead of their steps, and works the rows' gradients out
// from them. See protocol/bag_gradients.h.
#pragma once

#include <absl/container/btree_map.h>

#include "protocol/machine.h"

namespace ff {

class BagExpander {
 public:
  void take(LinkId link, const BagGradients& gradients, Nanos now);
  // Gives each of the write's patches its row's gradient, in place of its list, or else says why
  // not. The write has a sound stepping, and the patches have their heads.
  std::optional<Reason> expand(LinkId link, const Write& write, std::size_t block_bytes,
                               std::vector<std::byte>& patches, Nanos now);
  void forget_unused_since(Nanos time);
  [[nodiscard]] bool empty() const { return kept_.empty(); }

 private:
  struct Kept {
    std::uint32_t id = 0;
    bool is_intact = false;
    Nanos used_at = 0;
    std::vector<std::byte> vectors;
  };

  void make_room(TenantId tenant, std::size_t bytes);

  absl::btree_map<std::pair<TenantId, LinkId>, Kept> kept_;
};

}  // namespace ff
