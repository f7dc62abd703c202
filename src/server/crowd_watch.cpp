#include "server/crowd_watch.h"

#include <bit>
#include <cmath>

namespace ff {
namespace {

// An extent stays warm while its reads would take more than one part in this many of the link.
constexpr Nanos kWarmParts = 16;
// It is crowded once they are this far ahead of that pace, and come from about 16 nodes. Those hash
// to this many of 64 bits.
constexpr Nanos kCrowdReads = 32;
constexpr int kCrowdBits = 14;
// So many reads at random ask for 20 different blocks. Readers in step ask for a few, and do better
// in the tree, which fetches ahead of them.
constexpr int kScatteredBlocks = 15;
static_assert(kExtentBlocks <= 32, "Heat has a bit for each");
// Bounds how long a crowd is remembered.
constexpr Nanos kMostReadsAhead = 1024;
// So many nodes that each wait for a block fill a quarter of a relay's link.
constexpr std::uint32_t kGroupNodes = 8;
// A reader that is sent away loses a round trip or more. In a shorter queue it is better off here.
constexpr std::size_t kLongQueueBlocks = 8;
constexpr std::size_t kHeats = 256;
constexpr std::size_t kSpots = 1024;
// What an idle link carries at once.
constexpr Nanos kSpotBurstBlocks = 16;

std::size_t heat_index(BlockKey extent) { return mix(extent.bits()) % kHeats; }

}  // namespace

CrowdWatch::CrowdWatch(const ServerOptions& options, const LinkScheduler& scheduler)
    : scheduler_(scheduler),
      is_always_crowded_(options.relay.is_always_crowded),
      block_ns_(std::llround(8 * kBlockBytes / options.link.gbps)),
      heats_(kHeats),
      spots_free_at_(kSpots) {}

std::vector<Gap> CrowdWatch::judge(const ReadOrder& order, const ClusterMap& map, Nanos now) {
  if (std::exchange(tree_epoch_, map.epoch) != map.epoch) tree_.on_map(map);
  const bool are_single = order.head.urgency == Urgency::kSingle;
  std::vector<Gap> gaps;
  for (AnswerRange range; range.first_piece < order.pieces.size();
       range = {range.first_piece + range.pieces, 0, range.offset + range.bytes}) {
    const BlockKey key = order.key_of(range.first_piece);
    do {
      range.bytes += order.pieces[range.first_piece + range.pieces++].length;
    } while (!are_single && range.first_piece + range.pieces < order.pieces.size() &&
             extent_of(order.key_of(range.first_piece + range.pieces)) == extent_of(key));

    Gap gap{order.head.id, range, map.epoch, Reason::kCrowded};
    if (order.head.place == kSpotPlace) {
      if (fits_spot(key, now)) continue;
    } else {
      gap.place = place_for({key, range.pieces, order.asker.link, are_single}, now);
      if (gap.place == kRootPlace) continue;
      gap.offers_spot = are_single && is_scattered(key) && fits_spot(key, now);
    }
    gaps.push_back(gap);
  }
  return gaps;
}

Place CrowdWatch::place_for(const Reads& reads, Nanos now) {
  const std::size_t places = tree_.places();
  if (places == 0) return kRootPlace;
  const auto group = group_for(reads, now);
  return group ? static_cast<Place>(1 + *group % places) : kRootPlace;
}

bool CrowdWatch::is_scattered(BlockKey key) const {
  if (is_always_crowded_) return mix(reads_) % 3 == 0;
  return heats_[heat_index(extent_of(key))].is_scattered;
}

bool CrowdWatch::fits_spot(BlockKey key, Nanos now) {
  Nanos& free_at = spots_free_at_[(mix(key.region) + key.block) % kSpots];
  if (free_at - now >= kSpotBurstBlocks * block_ns_) return false;
  free_at = std::max(free_at, now) + block_ns_;
  return true;
}

std::optional<std::uint64_t> CrowdWatch::group_for(const Reads& reads, Nanos now) {
  if (is_always_crowded_) {
    return ++reads_ % 4 == 0 ? std::nullopt : std::optional(mix(reads_));
  }
  Heat* heat = warm(reads, now);
  if (heat == nullptr) return std::nullopt;
  const bool has_begun = heat->sent_away != 0;
  const bool is_crowded =
      has_begun || (heat->quiet_at - now > kCrowdReads * kWarmParts * block_ns_ &&
                    std::popcount(heat->askers) >= kCrowdBits);
  if (!is_crowded) return std::nullopt;
  if (reads.are_single ? !is_queue_long() : !has_begun && !is_link_full(now)) return std::nullopt;
  if (std::exchange(heat->last_sent_away, reads.asker) != reads.asker) ++heat->sent_away;
  return (heat->sent_away - 1) / kGroupNodes;
}

CrowdWatch::Heat* CrowdWatch::warm(const Reads& reads, Nanos now) {
  const auto [key, count, asker, are_single] = reads;
  const BlockKey extent = extent_of(key);
  const Nanos read_ns = kWarmParts * block_ns_;
  Heat& heat = heats_[heat_index(extent)];
  if (heat.quiet_at <= now) {
    heat = {.extent = extent, .quiet_at = now};
  } else if (heat.extent != extent) {
    heat.quiet_at -= count * read_ns;
    return nullptr;
  }
  heat.quiet_at = std::min(heat.quiet_at + count * read_ns, now + kMostReadsAhead * read_ns);
  heat.askers |= std::uint64_t{1} << mix(asker) % 64;
  heat.blocks |= 1U << key.block % kExtentBlocks;
  if (++heat.reads % kCrowdReads == 0)
    heat.is_scattered = std::popcount(std::exchange(heat.blocks, 0)) >= kScatteredBlocks;
  return &heat;
}

bool CrowdWatch::is_queue_long() const { return scheduler_.waiting_demand() >= kLongQueueBlocks; }

bool CrowdWatch::is_link_full(Nanos now) const {
  const Nanos room_at = scheduler_.bulk_due();
  return room_at > now && room_at != kNever;
}

}  // namespace ff
