#include "protocol/relay_tree.h"

namespace ff {
namespace {

// Where on a ring of this size the stripe's tree begins. A crowd ends up queueing at the server
// with the most to send, so any run of stripes must load the servers evenly. Steps of the golden
// ratio do, which a hash does not.
std::size_t ring_start(BlockKey key, std::size_t size) {
  constexpr std::uint64_t kGoldenStep = 0x9e3779b97f4a7c15;
  const std::uint64_t turn = mix(key.region) + kGoldenStep * (key.block / kStripeBlocks);
  return (turn >> 32) * size >> 32;
}

}  // namespace

ServerId RelayTree::server_at(BlockKey key, Place place, ServerId primary) const {
  if (places() == 0) return kNoServer;
  const bool is_spot = place == kSpotPlace;
  const std::uint64_t hash = mix((is_spot ? extent_of(key) : stripe_of(key)).bits());
  const std::size_t at =
      is_spot ? hash % places() + key.block % kExtentBlocks : ring_start(key, places()) + place;
  ServerId server = ring_[at % places()];
  if (server == primary && spares_primary()) server = ring_.back();
  return server != kNoServer ? server : servers_[mix(hash) % servers_.size()];
}

}  // namespace ff
