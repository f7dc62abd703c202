#include "predict/stride.h"

#include <cmath>

#include "base/knobs.h"
namespace ff {
namespace {

enum ContextKind : std::uint8_t { kYoungGuess, kWideStep, kForwardStep };

constexpr std::uint32_t kBackwardStride = ~0U;
constexpr std::uint32_t kYoungRun = 4;
constexpr std::uint32_t kLongRun = 16;
constexpr std::uint32_t kRoutineRun = 64;
constexpr std::uint32_t kMaxRunOffered = 24;
constexpr std::uint32_t kMaxScanRefill = 8 * kExtentBlocks;
// With less, the steps of whole extents make blocks late, or push others out.
constexpr std::uint32_t kLeastScanDepth = 4 * kExtentBlocks;

}  // namespace

StrideSource::StrideSource(Budget budget)
    : runs_(std::min<std::size_t>(budget.bytes * 5 / 8, 128 << 10)),
      marks_(budget.bytes * 5 / 16),
      last_in_lane_(std::min<std::size_t>(budget.bytes / 16, 4 << 10)) {}

void StrideSource::expect(const Event& event) {
  runs_.expect(hash_of(event.address));
  runs_.expect(hash_of(event.address + 1));
  marks_.expect(hash_of(event.address / kZoneBlocks));
}

void StrideSource::observe(Event& event, Arbiter& arbiter) {
  // Both leave the set first, since following one may file it there again.
  std::array<Run, 2> arrived;
  std::size_t count = 0;
  for (Run& run : runs_[hash_of(event.address)]) {
    if (run.next == event.address) arrived[count++] = std::exchange(run, {});
  }
  if (count == 2 && arrived[1].path.length > arrived[0].path.length)
    std::swap(arrived[0], arrived[1]);

  bool forward = false;
  for (Run& run : std::span(arrived).first(count)) {
    arbiter.succeed(run.step);
    if (run.step_chance > KF("EX",0.5)) {
      event.explained = true;
      event.routine = event.routine || (run.path.length >= kRoutineRun && run.step_chance > 0.95F);
      event.in_run = event.in_run || run.stride == 1 || run.path.length >= kLongRun;
    }
    // Two long runs that meet are one run and a multiple of it.
    if (&run != arrived.data() && run.path.length >= kLongRun) break;
    if (run.stride == 1) {
      forward = true;

      set_mark(event.address, run.path.length, Mark::kContinued);
    }
    stay_awake_for(run, event);
    run.path.advance(event, 1, run.step_chance);
    follow(run, event, arbiter);
  }
  if (!event.explained) start_runs(event, forward, count != 0, arbiter);
  last_in_lane_[hash_of(event.lane, event.area.begin)] = event.address;
}

StrideSource::Run* StrideSource::forward_run_at(Address next) {
  for (Run& filed : runs_[hash_of(next)]) {
    if (filed.next == next && filed.stride == 1) return &filed;
  }
  return nullptr;
}

void StrideSource::skip(Address next, std::uint32_t blocks, const Event& event) {
  Run* filed = forward_run_at(next);
  if (filed == nullptr) return;
  Run run = std::exchange(*filed, {});
  run.next += blocks;
  run.tick = event.tick;
  run.path.length += blocks - 1;
  run.path.advance(event, blocks, 1);
  file(run, event.tick);
}

bool StrideSource::pass(Address next, std::uint32_t blocks, std::uint32_t fetches,
                        const Event& event, Arbiter& arbiter) {
  const Run* run = forward_run_at(next);
  if (run == nullptr || !run->is_scan()) return false;
  arbiter.pass(run->step, blocks, fetches);
  for (Address address = next; address != next + blocks; ++address) {
    set_mark(address, kScanBlocks, Mark::kContinued);
  }
  skip(next, blocks, event);
  return true;
}

void StrideSource::offer_run(Address start, const Area& area, Guess guess, Arbiter& arbiter) {
  const Run run{.stride = 1};
  guess.context = context_of(guess.context, SourceId::kStride);
  float chance = 1;
  for (std::uint32_t length = 0; length < KN("RO",24); ++length) {
    const Address address = start + length + 1;
    chance *= arbiter.chance(step_to(run, area, address, length));
    if (chance <= KF("RC",0.5) || !area.contains(address) ||
        !arbiter.offer(address, guess, Arbiter::kMaxDepth))
      return;
  }
}

void StrideSource::stay_awake_for(const Run& run, const Event& event) {
  if (run.stride == 1 && event.needed_fetch()) forward_runs_.was_useful(event.tick);
  if (run.stride == kBackwardStride && run.path.length >= 2) backward_runs_.was_useful(event.tick);
  if (run.stride != 1 && run.path.length >= 3) wide_runs_.was_useful(event.tick);
}

void StrideSource::start_runs(const Event& event, bool in_forward_run, bool in_any_run,
                              Arbiter& arbiter) {
  if (!in_forward_run && (event.follows_read || forward_runs_.is_awake(event.tick))) {
    follow({.path = Path::start(event), .stride = 1}, event, arbiter);
  }
  if (!event.needed_fetch()) return;
  if (!in_any_run && backward_runs_.is_awake(event.tick)) {
    follow({.path = Path::start(event), .stride = kBackwardStride, .kind = Kind::kBackward}, event,
           arbiter);
  }
  if (wide_runs_.is_awake(event.tick)) start_wide_runs(event, arbiter);
}

void StrideSource::start_wide_runs(const Event& event, Arbiter& arbiter) {
  const auto start = [&](std::uint32_t stride, Kind kind) {
    if (stride > 1 && event.area.contains(event.address - stride)) {
      follow({.path = Path::start(event), .stride = stride, .kind = kind}, event, arbiter);
    }
  };
  const std::uint32_t nearest = stride_from_nearest(event.address);
  const std::uint32_t last = event.address - last_in_lane_[hash_of(event.lane, event.area.begin)];
  start(nearest, Kind::kNearest);
  if (last != nearest) start(last, Kind::kLastInLane);
  strays_[stray_count_++ % strays_.size()] = event.address;
}

// The run has just reached the event.
void StrideSource::follow(Run run, const Event& event, Arbiter& arbiter) {
  run.next = event.address + run.stride;
  if (!event.area.contains(run.next)) return;
  const Path& path = run.path;
  const Guess first = step_to(run, event.area, run.next, path.length);
  run.step = first.context;
  run.step_chance = arbiter.chance(first);
  run.tick = event.tick;
  // An attempt counts as a failure until it succeeds, which would outweigh a scan's real risk.
  if (!run.is_scan()) arbiter.attempt(run.step);
  if (!run.is_scan() || !fetch_extents(run, event.area, arbiter)) fetch_blocks(run, event, arbiter);
  if (run.is_scan()) arbiter.attempt(run.step);
  if (run.stride == 1) set_mark(run.next, path.length, Mark::kStopped);
  file(run, event.tick);
}

void StrideSource::fetch_blocks(Run& run, const Event& event, Arbiter& arbiter) {
  Path& path = run.path;
  for (const std::uint32_t depth = path.refill_to(arbiter); path.ahead < depth;) {
    const Address address = run.next + path.ahead * run.stride;
    if (!event.area.contains(address)) break;
    const float chance =
        path.ahead == 0
            ? run.step_chance
            : arbiter.chance(step_to(run, event.area, address, path.length + path.ahead));
    if (!path.extend(arbiter, chance)) break;
    if (path.length >= KN("YR",4)) {
      arbiter.send(address, path.chance);
      continue;
    }
    // A young run may be chance, or its next step may come too soon for a fetch to gain anything.
    const Context young = context_of(SourceId::kStride, kYoungGuess, event.area.begin, run.kind,
                                     path.length == 0, event.outcome, std::min(path.ahead, 3U));
    if (!arbiter.offer(address, {young, path.chance}, KN("YD",32)) && path.length == 0) {
      path.retreat();
      break;
    }
  }
}

bool StrideSource::fetch_extents(Run& run, const Area& area, Arbiter& arbiter) {
  Path& path = run.path;
  const std::uint32_t depth = arbiter.scan_depth(path.step_ns);
  if (depth < kLeastScanDepth) return false;
  const std::uint32_t before = path.ahead;
  while (path.ahead + kExtentBlocks / 2 < std::min(depth, before + kMaxScanRefill)) {
    const Address first = run.next + path.ahead;
    const std::uint32_t length = path.length + path.ahead;
    const std::uint32_t blocks = kExtentBlocks - (first - area.begin) % kExtentBlocks;
    const auto chance_of = [&](Address address) {
      return arbiter.chance(step_to(run, area, address, length));
    };
    // Where a run has stopped before, each block has a chance of its own.
    const Marks& marks = marks_[hash_of(first / kZoneBlocks)];
    const bool has_stop =
        marks.zone == first / kZoneBlocks && (marks.known[1] & ~marks.continued[1]) != 0;
    if (has_stop || !area.contains(first + blocks - 1)) return path.ahead != before;
    const float chance =
        chance_of(first) * std::pow(chance_of(first + 1), static_cast<float>(blocks - 1));
    if (!path.extend(arbiter, chance, blocks)) return path.ahead >= 2 * kExtentBlocks;
    for (Address address = first; address != first + blocks; ++address) {
      arbiter.send(address, path.chance);
    }
  }
  return true;
}

// A long run outlasts the many that never take a step, unless it has been idle for long.
void StrideSource::file(const Run& run, std::uint32_t tick) {
  const auto value = [tick](const Run& other) {
    if (other.next == 0) return 0.0F;
    const auto steps = static_cast<float>(std::min(other.path.length, 64U) + 1);
    return steps * steps / static_cast<float>(tick - other.tick + 1);
  };
  auto& [first, second] = runs_[hash_of(run.next)];
  for (Run* same : {&first, &second}) {
    if (same->next != run.next || same->stride != run.stride) continue;
    if (same->path.length <= run.path.length || value(*same) < 1) *same = run;
    return;
  }
  (value(first) < value(second) ? first : second) = run;
}

// Rows have fixed lengths, lists end where they did before, and chunks end at round numbers.
Guess StrideSource::step_to(const Run& run, const Area& area, Address address,
                            std::uint32_t length) {
  float prior = Path::prior(length);
  if (run.stride != 1) {
    return {context_of(SourceId::kStride, kWideStep, area.begin, run.kind, bucket<3>(length)),
            prior};
  }
  const Mark mark = mark_of(address, length);
  const std::uint32_t so_far = mark == Mark::kUnknown ? bucket<3>(length) : std::min(length, (unsigned)KN("ML",2));
  const bool aligned = address % kZoneBlocks == 0;
  return {context_of(SourceId::kStride, kForwardStep, area.begin, mark, so_far, aligned), prior};
}

std::uint32_t StrideSource::stride_from_nearest(Address address) const {
  // Distances are doubled, with the sign in the low bit, so that one vector minimum finds both.
  std::uint32_t best = std::numeric_limits<std::uint32_t>::max();
  for (const Address stray : strays_) {
    const std::uint32_t folded =
        stray < address ? (address - stray) * 2 : (stray - address) * 2 + 1;
    best = std::min(best, folded - 2);  // The address itself wraps round to the worst.
  }
  best += 2;
  return (best & 1) == 0 ? best / 2 : 0 - best / 2;
}

StrideSource::Mark StrideSource::mark_of(Address address, std::uint32_t length) {
  const Marks& marks = marks_[hash_of(address / kZoneBlocks)];
  const std::size_t later = length == 0 ? 0 : 1;
  const std::uint32_t bit = 1U << address % kZoneBlocks;
  if (marks.zone != address / kZoneBlocks || (marks.known[later] & bit) == 0) return Mark::kUnknown;
  return (marks.continued[later] & bit) != 0 ? Mark::kContinued : Mark::kStopped;
}

void StrideSource::set_mark(Address address, std::uint32_t length, Mark mark) {
  Marks& marks = marks_[hash_of(address / kZoneBlocks)];
  if (marks.zone != address / kZoneBlocks) marks = {address / kZoneBlocks};
  const std::size_t later = length == 0 ? 0 : 1;
  const std::uint32_t bit = 1U << address % kZoneBlocks;
  marks.known[later] |= bit;
  marks.continued[later] =
      mark == Mark::kContinued ? marks.continued[later] | bit : marks.continued[later] & ~bit;
}

std::size_t StrideSource::memory_bytes() const {
  return sizeof *this + runs_.memory_bytes() + marks_.memory_bytes() + last_in_lane_.memory_bytes();
}

}  // namespace ff
