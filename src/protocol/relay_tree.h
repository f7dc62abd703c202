// Which servers pass on the blocks of a crowded sealed extent. Every daemon works it out from its
// own map. If two disagree, less is shared, and nothing is wrong.
#pragma once

#include "protocol/cluster_map.h"

namespace ff {

// Consecutive blocks that share a tree, and that a relay fetches together.
inline constexpr std::uint32_t kStripeBlocks = 8;
static_assert(kExtentBlocks % kStripeBlocks == 0, "a stripe lies in one shard");

// Each stripe has a tree of servers, with the shard's copies at its root. A place is a position in
// it, numbered level by level.
using Place = std::uint16_t;
inline constexpr Place kRootPlace = 0;
// Each block also has one *spot*, a server that fetches just that block, straight from a copy. It
// is much the quicker for readers that are spread over an extent, but has only one link.
inline constexpr Place kSpotPlace = 0xffff;

constexpr bool is_below_root(Place place) { return place != kRootPlace && place != kSpotPlace; }

// Its first block.
constexpr BlockKey extent_of(BlockKey key) {
  return {key.region, key.block - key.block % kExtentBlocks};
}

class RelayTree {
 public:
  void on_map(const ClusterMap& map) {
    assign(map.servers.size(), [&](ServerId id) { return map.servers[id].may_relay(); });
  }
  void assign(std::size_t count, const auto& may_relay) {
    servers_.clear();
    for (std::size_t id = 0; id < count; ++id) {
      if (may_relay(static_cast<ServerId>(id))) servers_.push_back(static_cast<ServerId>(id));
    }
    // A few deaths leave the others in their places, with the blocks that they have fetched.
    if (count - servers_.size() > servers_.size() / kServersPerGap) {
      ring_ = servers_;
    } else {
      ring_.assign(count, kNoServer);
      for (const ServerId id : servers_) ring_[id] = id;
    }
  }

  // Places below the root. There are none unless some server has no copy.
  [[nodiscard]] std::size_t places() const {
    return servers_.size() <= 2 ? 0 : ring_.size() - (spares_primary() ? 1 : 0);
  }
  // kNoServer if there are no places.
  [[nodiscard]] ServerId server_at(BlockKey key, Place place, ServerId primary) const;

  static Place parent_of(Place place) {
    if (place <= kRootChildren || place == kSpotPlace) return kRootPlace;
    return static_cast<Place>((place - kRootChildren - 1) / kChildren + 1);
  }
  // Its first block.
  static BlockKey stripe_of(BlockKey key) {
    return {key.region, key.block - key.block % kStripeBlocks};
  }

 private:
  // The primary may have to feed every stripe's tree. With a place as well it would be the slowest
  // server, at which all the readers end up queueing. But a small cluster needs its link.
  [[nodiscard]] bool spares_primary() const { return servers_.size() > 4; }

  // One for each copy, since the root's links carry every stripe. A relay's carries only a few.
  static constexpr Place kRootChildren = 2;
  static constexpr Place kChildren = 4;

  // A gap's stand-in has two places, which is bearable only among many.
  static constexpr std::size_t kServersPerGap = 16;

  std::vector<ServerId> servers_;  // Those that are up.
  std::vector<ServerId> ring_;     // The same, perhaps with gaps for the others.
};

}  // namespace ff
