#include "predict/footprint.h"

#include "base/knobs.h"
namespace ff {
namespace {

constexpr std::uint32_t kVisitTicks = 128;  // A longer pause ends a visit to a zone.
constexpr std::uint32_t kZoneBlocks = 64;
static_assert(AddressSpace::kAlignment % kZoneBlocks == 0);

// The aligned group of `size` blocks that holds the offset.
std::uint64_t group(std::uint32_t offset, std::uint32_t size) {
  return ~std::uint64_t{0} >> (kZoneBlocks - size) << (offset & ~(size - 1));
}

}  // namespace

void FootprintSource::expect(const Event& event) {
  zones_.expect(hash_of(event.address / kZoneBlocks * kZoneBlocks));
}

void FootprintSource::observe(Event& event, Arbiter& arbiter) {
  const std::uint32_t offset = event.address % kZoneBlocks;
  const Address begin = event.address - offset;
  Zone& zone = zones_[hash_of(begin)];
  if (zone.begin != begin) {
    zone = {.begin = begin};
  } else if (event.tick - zone.tick > KN("VT",128)) {
    zone.past = std::exchange(zone.present, 0);
  }
  zone.tick = event.tick;
  const std::uint64_t bit = std::uint64_t{1} << offset;
  // A zone that is never left alone starts a new visit when it reads a block again.
  if ((zone.present & bit) != 0 && event.needed_fetch()) zone.past = std::exchange(zone.present, 0);
  zone.present |= bit;
  if ((event.explained && !KN("FE",0)) || !(event.outcome == Outcome::kMiss || (KN("FL",0) && event.outcome == Outcome::kPrefetchLate)|| (KN("FL",0) == 2 && event.outcome == Outcome::kPrefetchHit))) return;

  if (event.roomy) {
    for (std::uint64_t left = group(offset, KN("RG",8)) & ~bit; left != 0; left &= left - 1) {
      arbiter.send(begin + std::countr_zero(left), 0);
    }
  }

  // Each ring of neighbours is judged by how full the group that it completes already is.
  const bool familiar = (zone.past & bit) != 0;
  std::uint64_t inner = bit;
  for (const std::uint32_t size : {2, 4, 8, 16, 32, 64}) {
    if (!(size & KN("FS",84))) continue;
    const std::uint64_t outer = group(offset, size);
    const std::uint64_t ring = outer & ~inner & ~zone.present;
    const auto read = static_cast<std::uint32_t>(std::popcount(zone.present & outer));
    if (read == 1 && size > 4 && !familiar) return;
    const Context context =
        context_of(SourceId::kFootprint, event.area.begin, size, bucket<1>(read), KN("FC",0) ? bucket<0>(std::popcount(zone.present)) : 0, KN("FH",0) ? bucket<0>(std::popcount(zone.past & outer)) : 0, event.outcome);
    const float prior = std::min(static_cast<float>(read - 1) / static_cast<float>(size), 0.15F);
    offer(zone, ring & zone.past, {context_of(context, familiar), prior, kStretchDiscount}, event,
          arbiter);
    offer(zone, ring & ~zone.past, {context_of(context, familiar, 0), prior, kStretchDiscount},
          event, arbiter);
    inner = outer;
  }
}

void FootprintSource::offer(const Zone& zone, std::uint64_t blocks, Guess guess, const Event& event,
                            Arbiter& arbiter) {
  if (blocks == 0) return;
  if (!arbiter.clears(guess)) {  // One block, drawn at random, keeps the score.
    if (!arbiter.samples()) return;
    const int offset = random_bit(blocks, hash_of(event.tick, guess.context));
    arbiter.probe(zone.begin + offset, guess.context);
    return;
  }
  for (; blocks != 0; blocks &= blocks - 1) {
    arbiter.offer(zone.begin + std::countr_zero(blocks), guess, KN("FD",16));
  }
}

}  // namespace ff
