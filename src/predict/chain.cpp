#include "predict/chain.h"

#include "base/expect.h"

namespace ff {
namespace {

constexpr std::uint8_t kMaxConfidence = 3;
constexpr std::uint32_t kMaxRepeats = 64;  // Longer runs are the stride source's.

}  // namespace

void ChainSource::Trail::move(std::uint32_t by) {
  address += by;
  if (by == delta) {
    ++repeats;
    return;
  }
  earlier = earlier << 16 | hash_of(delta, repeats) >> 48;
  delta = by;
  repeats = 0;
}

ChainSource::ChainSource(SourceId id, Budget budget)
    : id_(id),
      tracks_(id == SourceId::kMarkov ? budget.lanes * sizeof(Track)
                                      : std::min<std::size_t>(budget.bytes / 2, 32 << 10)),
      successors_(id == SourceId::kMarkov ? budget.bytes - tracks_.memory_bytes()
                                          : tracks_.memory_bytes()) {}

void ChainSource::expect(const Event& event) {
  if (id_ == SourceId::kMarkov) expect_write(&successors_.wrapped(event.address));
}

// A Markov table is of no use until it has seen most blocks several times.
void ChainSource::glance(const Event& event) {
  if (id_ != SourceId::kMarkov || event.in_run) return;
  Track& track = tracks_.wrapped(event.lane);
  if (event.address == track.head.address) return;
  learn(track.head, event.address - track.head.address);
  track.head.address = event.address;
  track.step = 0;
}

void ChainSource::observe(Event& event, Arbiter& arbiter) {
  if (id_ == SourceId::kMarkov && event.in_run) return;
  Track& track = id_ == SourceId::kMarkov ? tracks_.wrapped(event.lane)
                                          : tracks_[hash_of(event.lane, event.area.begin)];
  const std::uint32_t delta = event.address - track.head.address;
  if (delta == 0) return;
  const bool expected = learn(track.head, delta) && track.step != 0;
  track.head.move(delta);
  bool foreseen = false;
  if (expected) {
    arbiter.succeed(track.step);
    foreseen = track.step_chance > 0.8F;

    track.path.advance(event, 1, track.step_chance);
  } else {
    track.path = Path::start(event);
  }

  track.step = 0;
  if (const Successor* next = successor(track.head)) {
    const Guess step = step_with(*next, track.path.length, event.area);
    track.step = step.context;
    track.step_chance = arbiter.chance(step);
    arbiter.attempt(track.step);
    if (id_ == SourceId::kDelta || !event.explained) run_ahead(track, event, arbiter);
  }
  event.explained = event.explained || foreseen;
}

// One broken link ends a chain, so a table with room for every block must have no collisions.
ChainSource::Slot ChainSource::slot_of(const Trail& trail) {
  const bool by_block = id_ == SourceId::kMarkov;
  const std::uint64_t hash =
      by_block ? hash_of(trail.address) : hash_of(trail.delta, trail.repeats, trail.earlier);
  return {by_block ? successors_.wrapped(trail.address) : successors_[hash],
          static_cast<std::uint8_t>(hash >> 26 & 63)};
}

Guess ChainSource::step_with(const Successor& next, std::uint32_t length, const Area& area) const {
  return {context_of(id_, area.begin, next.confidence, bucket<1>(length)), Path::prior(length)};
}

const ChainSource::Successor* ChainSource::successor(const Trail& trail) {
  const auto [entry, tag] = slot_of(trail);
  return entry.tag == tag && entry.delta != 0 ? &entry : nullptr;
}

// Says whether the delta was the one on record.
bool ChainSource::learn(const Trail& trail, std::uint32_t delta) {
  if (id_ == SourceId::kDelta && trail.repeats > kMaxRepeats) return false;
  const auto [entry, tag] = slot_of(trail);
  if (entry.tag == tag && entry.delta == delta) {
    if (entry.confidence < kMaxConfidence) ++entry.confidence;
    return true;
  }
  if (entry.confidence > 0) {
    --entry.confidence;
  } else {
    entry = {delta, tag};
  }
  return false;
}

void ChainSource::run_ahead(Track& track, const Event& event, Arbiter& arbiter) {
  Path& path = track.path;
  if (path.ahead == 0) track.frontier = track.head;
  const Context standing = context_of(id_, event.area.begin, bucket<0>(path.length));
  const float prior = id_ == SourceId::kMarkov ? 0.3F : 0.7F;
  for (const std::uint32_t depth = path.refill_to(arbiter); path.ahead < depth;) {
    const Successor* next = successor(track.frontier);
    if (next == nullptr) return;
    const Guess step = step_with(*next, path.length + path.ahead, event.area);
    if (!path.extend(arbiter, arbiter.chance(step))) return;
    track.frontier.move(next->delta);
    if (id_ == SourceId::kDelta && !event.area.contains(track.frontier.address)) return;
    arbiter.offer(track.frontier.address,
                  {context_of(standing, next->confidence, bucket<0>(path.ahead)), prior},
                  path.ahead);
  }
}

std::size_t ChainSource::memory_bytes() const {
  return sizeof *this + tracks_.memory_bytes() + successors_.memory_bytes();
}

}  // namespace ff
