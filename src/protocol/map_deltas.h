// Sends a map as its changes. A large map is tens of kilobytes and goes to every daemon, while the
// step to the next one is mostly a few shards.
//
// Nothing rests on the sender's idea of what the receiver has. A delta carries the digest of the
// map that it should make, and a receiver that arrives at any other asks for the whole.
#pragma once

#include <optional>

#include "protocol/messages.h"

namespace ff {

// Notes the epoch in which each field of the map, and each element of its lists, last changed. So
// it needs no old maps to bring a peer forward from any of them.
class MapDeltas {
 public:
  void on_map(const MapPtr& map);

  // For a peer that has the map of this epoch. The whole map if that is 0, or older than any seen
  // here. It is valid until the next call.
  [[nodiscard]] const Message& update_from(Epoch epoch);

 private:
  struct Stamps {
    Epoch field = 0;
    std::vector<Epoch> elements;
  };

  MapPtr map_;
  Epoch first_ = 0;
  std::vector<Stamps> stamps_;  // By field.
  std::optional<std::uint64_t> digest_;
  // Most peers need the same.
  std::optional<Epoch> last_base_;
  Message last_;
};

// Null if the delta doesn't turn `base` into the sender's map.
MapPtr apply_delta(const ClusterMap& base, const MapDelta& delta);

}  // namespace ff
