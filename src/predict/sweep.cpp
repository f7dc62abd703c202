#include "predict/sweep.h"

#include "base/knobs.h"
namespace ff {
namespace {

constexpr std::uint32_t kSweptZoneBlocks = 32;  // Also the widest gap.
constexpr std::uint32_t kMaxIdleTicks = 1024;

Guess step_after(std::uint32_t length, const Area& area) {
  return {context_of(SourceId::kSweep, area.begin, bucket<1>(length)), Path::prior(length)};
}

}  // namespace

void SweepSource::expect(const Event& event) {
  sweeps_.expect(hash_of(event.address / kSweptZoneBlocks));
  sweeps_.expect(hash_of(event.address / kSweptZoneBlocks - 1));
}

void SweepSource::observe(Event& event, Arbiter& arbiter) {
  Sweep sweep{.path = Path::start(event)};
  if (Sweep* found = find(event)) {
    if (event.address <= found->head) {  // A straggler fills a hole.
      found->holes = std::max(found->holes - 1.0F / 16, 0.0F);
      return;
    }
    sweep = std::exchange(*found, {});
    const std::uint32_t gap = event.address - sweep.head;
    arbiter.succeed(sweep.step);
    sweep.path.advance(event, gap, 1);
    const float weight = 1 / static_cast<float>(std::min<std::uint32_t>(sweep.path.length, 16));
    sweep.holes += (static_cast<float>(gap - 1) - sweep.holes) * weight;
    sweep.surprises += ((event.explained ? 0.0F : 1.0F) - sweep.surprises) * weight;
  }
  sweep.head = event.address;
  sweep.tick = event.tick;
  sweep.step = step_after(sweep.path.length, event.area).context;
  arbiter.attempt(sweep.step);
  if (sweep.path.length >= KN("SL",3) && sweep.holes > 0.02F &&
      sweep.surprises > arbiter.price() * KF("SS",0.5) * sweep.holes) {
    run_ahead(sweep, event, arbiter);
    event.explained = event.explained || sweep.path.ahead > KN("SX",4);
  }

  Sweep& slot = sweeps_[hash_of(event.address / kSweptZoneBlocks)];
  // Stray reads don't displace a sweep that is under way.
  if (slot.path.length <= sweep.path.length + 4 || event.tick - slot.tick > kMaxIdleTicks / 8) {
    slot = sweep;
  }
}

SweepSource::Sweep* SweepSource::find(const Event& event) {
  for (const Address near : {event.address, event.address - kSweptZoneBlocks}) {
    Sweep& sweep = sweeps_[hash_of(near / kSweptZoneBlocks)];
    if (sweep.head / kSweptZoneBlocks != near / kSweptZoneBlocks ||
        !event.area.contains(sweep.head) || event.tick - sweep.tick > kMaxIdleTicks) {
      continue;
    }
    if (event.address > sweep.head || sweep.path.length >= 4) return &sweep;
  }
  return nullptr;
}

void SweepSource::run_ahead(Sweep& sweep, const Event& event, Arbiter& arbiter) {
  Path& path = sweep.path;
  const float gap = sweep.holes + 1;
  const float hazard = 1 - arbiter.chance(step_after(path.length, event.area));
  const Guess guess{
      context_of(SourceId::kSweep, event.area.begin, bucket<0>(std::min(path.length, 64U)),
                 bucket<1>(static_cast<std::uint32_t>(2 * sweep.holes))),
      path.length < 8 ? 0.1F : 0.8F / gap, kStretchDiscount};
  for (const std::uint32_t depth = path.refill_to(arbiter); path.ahead < depth;) {
    const float reads = static_cast<float>(path.ahead + 1) / gap;
    const Address address = sweep.head + path.ahead + 1;
    if (!event.area.contains(address) ||
        !arbiter.worth(1 / (1 + hazard * reads), static_cast<std::uint32_t>(reads) + 1) ||
        !arbiter.offer(address, guess, path.ahead)) {
      return;
    }
    path.filled = ++path.ahead;
  }
}

}  // namespace ff
