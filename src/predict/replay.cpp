#include "predict/replay.h"

#include "base/knobs.h"
namespace ff {
namespace {

// Both are for a cursor that has matched for long. A young one is given less rope.
constexpr std::uint32_t kMaxSkipped = 32;  // Entries that it may skip.
constexpr std::uint32_t kMaxStrays = 32;   // Fetches in a row that it may fail to match.

}  // namespace

ReplaySource::Index::Index(std::size_t max_bytes, Position end)
    : table_(max_bytes), position_mask_(std::bit_ceil(end) - 1) {}

History::Position ReplaySource::Index::exchange(std::uint64_t hash, Position position) {
  const std::uint32_t tag = static_cast<std::uint32_t>(hash) & ~position_mask_;
  const std::uint32_t old = std::exchange(table_[hash], tag | position);
  return (old & ~position_mask_) == tag ? old & position_mask_ : 0;
}

ReplaySource::ReplaySource(Budget budget, const AddressSpace& space, StrideSource* strides)
    : space_(&space),
      strides_(strides),
      history_(budget.share(94-KN("RI",22))),
      index_(budget.share(KN("RI",22)).bytes, history_.end()),
      anchors_(budget.share(4).bytes, history_.end()),
      lanes_(budget.lanes) {}

void ReplaySource::expect(const Event& event) { index_.expect(event.address); }

void ReplaySource::observe(Event& event, Arbiter& arbiter) {
  if (event.in_run) return;
  Lane& lane = lanes_[event.lane];
  seen_ = {};
  recent_[hash_of(event.address) >> 55] = {event.address, event.tick};
  Cursor* leader = match(lane, event, arbiter);
  if (leader != nullptr) {
    event.explained = event.explained || std::popcount(leader->fit & 0xffff) >= KN("RE",12);

    attempt_next(*leader, arbiter);
  }
  // Once space is short, it goes to the reads that needed a fetch.
  if (event.needed_fetch() || !history_.overflowed()) {
    if (Cursor* found = record_and_seek(lane, event, leader)) {
      attempt_next(*found, arbiter);
      if (leader == nullptr || found->step_chance > leader->step_chance) leader = found;
    }
  }
  const std::size_t sent = arbiter.sent();
  if (leader != nullptr) run_ahead(*leader, arbiter);
  if (arbiter.sent() != sent) singles_doze_.was_useful(event.tick);
  if (KN("CO",0) && (event.outcome == Outcome::kMiss || KN("CO",0) == 3 || (KN("CO",0) == 2 && event.needed_fetch())) && !event.explained) company(event, arbiter);
}

void ReplaySource::company(const Event& event, Arbiter& arbiter) {
  struct Item { Address address; int distance; int overlap; int near; int count; };
  std::array<Item, 512> items;
  std::size_t count = 0;
  const auto is_recent = [&](Address address) {
    const Recent& r = recent_[hash_of(address) >> 55];
    return r.address == address && event.tick - r.tick < KN("CR",48);
  };
  int places = 0;
  for (const Position place : seen_.all) {
    if (place == 0 || history_.at(place).address != event.address) continue;
    if (is_recent(history_.at(place).address) && false) continue;
    ++places;
    const std::size_t first = count;
    int overlap = 0, near = 0;
    const auto visit = [&](Position at, int distance) {
      const Address address = history_.at(at).address;
      if (address == event.address || address == 0) return;
      if (is_recent(address)) { ++overlap; near += std::abs(distance) <= 4; return; }
      for (std::size_t i = 0; i < count; ++i) if (items[i].address == address) { items[i].count += i < first; return; }
      items[count++] = {address, distance, 0, 0, 1};
    };
    Position at = place;
    for (int d = 1; d <= KN("CF",16) && (at = history_.after(at)) != 0; ++d) visit(at, d);
    for (int d = 1; d <= KN("CB",16) && d <= int(place & 255); ++d) visit(place - d, -d);
    for (std::size_t i = first; i < count; ++i) items[i].overlap = overlap, items[i].near = near;
  }
  if (count == 0) return;
  const std::size_t probed = mix(event.tick) % count;
  for (std::size_t i = 0; i < count; ++i) {
    const Item& item = items[i];
    const Area& area = space_->area_at(item.address);
    const Guess guess{context_of(77, KN("CA",1) ? area.begin : 0, item.distance < 0, bucket<0>(std::abs(item.distance)), bucket<0>(item.overlap), KN("CN",0) ? std::min(item.near, 2) : 0, item.count), 0.05F};
    if (arbiter.clears(guess)) {
      if (arbiter.offer(item.address, guess, KN("CD",16)) && strides_ != nullptr) strides_->offer_run(item.address, area, guess, arbiter);
    } else if (i == probed || (item.count > 1 && arbiter.samples())) {
      arbiter.probe(item.address, guess.context, KN("CD",16));
    }
  }
}

// Moves the cursors that expected the event, and returns the one that has matched the longest.
ReplaySource::Cursor* ReplaySource::match(Lane& lane, const Event& event, Arbiter& arbiter) {
  Cursor* leader = nullptr;
  for (Cursor& cursor : lane.cursors) {
    if (cursor.head == 0) continue;
    if (!advance(cursor, event, arbiter)) {
      const std::uint32_t patience = std::min<std::uint32_t>(KN("RP",2) + cursor.path.length, KN("RMS",32));
      if (event.needed_fetch() && ++cursor.strays > patience) cursor.head = 0;
      continue;
    }
    Cursor* other = &cursor;
    if (leader == nullptr || cursor.path.length > leader->path.length) std::swap(leader, other);
    if (other == nullptr) continue;
    if (other->head == leader->head) {
      other->head = 0;
    } else {
      attempt_next(*other, arbiter);
    }
  }
  return leader;
}

bool ReplaySource::advance(Cursor& cursor, const Event& event, Arbiter& arbiter) {
  const std::uint32_t window = std::min<std::uint32_t>(KN("RW",4) + 2 * cursor.path.length, KN("RMK",32));
  Position position = cursor.head;
  const std::uint32_t steps = history_.seek(position, event.address, window);
  if (steps == 0) return false;

  if (!History::same_chunk(position, cursor.head)) {
    history_.supersede(cursor.head, cursor.chunk_hits);
    cursor.chunk_hits = 0;
  }
  ++cursor.chunk_hits;
  cursor.head = position;
  cursor.fit = static_cast<std::uint32_t>(std::uint64_t{cursor.fit} << steps | 1);
  cursor.strays = 0;
  arbiter.succeed(cursor.step);
  cursor.path.advance(event, steps, cursor.step_chance);
  // What was passed over on thin evidence gets another look.
  if (cursor.path.length <= KN("RR",16) && std::has_single_bit(cursor.path.length)) {
    cursor.path.retreat();
  }
  return true;
}

// Returns a new cursor, if the leader is in doubt and the history knows another place.
ReplaySource::Cursor* ReplaySource::record_and_seek(Lane& lane, const Event& event,
                                                    const Cursor* leader) {
  const bool foreseen = leader != nullptr;
  const Position now = history_.append(event.lane, {event.address, foreseen}, space_->end());
  const Address before = std::exchange(lane.last, event.address);
  const std::uint64_t pair = hash_of(before, event.address);
  const bool sure = leader != nullptr && leader->path.length >= KN("RSU",4) && (leader->fit & 3) == 3;
  const Position anchor = (pair >> 28) % 16 == 0 ? anchors_.exchange(pair, now) : 0;
  // The index is kept for the places where a sequence is found, not those where it is
  // followed.
  if (sure) return nullptr;
  const HistoryIndex::Found seen = index_.exchange(before, event.address, now);
  seen_ = seen;
  const Position paired = seen.is_pair ? seen.position : 0;

  const auto holds = [&](Position position) {
    return position != 0 && history_.at(position).address == event.address;
  };
  Cursor found{.path = Path::start(event), .fit = 1, .clue = Clue::kPair};
  found.head = holds(paired) ? paired : holds(anchor) ? anchor : 0;
  if (found.head == 0 && (leader == nullptr || leader->path.length < KN("RSL",0)) && singles_doze_.is_awake(event.tick) &&
      holds(seen.position)) {
    found.head = seen.position;
    found.clue = seen.places == 1 ? Clue::kOnlyPlace : Clue::kSingle;
  }
  if (found.head == 0) return nullptr;

  const auto value = [leader](const Cursor& cursor) {
    if (&cursor == leader) return std::numeric_limits<int>::max();
    if (cursor.head == 0) return std::numeric_limits<int>::min();
    return 2 * static_cast<int>(std::min(cursor.path.length, 16U)) - cursor.strays;
  };
  Cursor* weakest = lane.cursors.data();
  for (Cursor& cursor : lane.cursors) {
    if (cursor.head == found.head) return nullptr;
    if (value(cursor) < value(*weakest)) weakest = &cursor;
  }
  *weakest = found;
  return weakest;
}

void ReplaySource::attempt_next(Cursor& cursor, Arbiter& arbiter) {
  const Guess step = step_to(history_.at(cursor.head), history_.at(history_.after(cursor.head)),
                             cursor, cursor.path.length);
  cursor.step = step.context;
  cursor.step_chance = arbiter.chance(step);
  arbiter.attempt(cursor.step);
}

void ReplaySource::run_ahead(Cursor& cursor, Arbiter& arbiter) {
  Path& path = cursor.path;
  if (path.ahead == 0) cursor.frontier = cursor.head;
  const Context standing =
      context_of(SourceId::kReplay, cursor.clue, bucket<0>(std::min(path.length, 64U)),
                 std::popcount(cursor.fit & 0xff) / 2);
  for (const std::uint32_t depth = path.refill_to(arbiter); path.ahead < depth;) {
    const Position position = history_.after(cursor.frontier);
    if (position == 0) return;
    const History::Entry entry = history_.at(position);
    const Guess step =
        step_to(history_.at(cursor.frontier), entry, cursor, path.length + path.ahead);
    if (!path.extend(arbiter, arbiter.chance(step))) return;
    cursor.frontier = position;
    const Area& area = space_->area_at(entry.address);
    const Guess guess{context_of(standing, entry.foreseen, area.begin, bucket<0>(path.ahead) / 2),
                      path.length < 2 ? 0.1F : 0.6F};
    if (arbiter.offer(entry.address, guess, path.ahead) && strides_ != nullptr) {
      strides_->offer_run(entry.address, area, guess, arbiter);
    }
  }
}

// A replayed query ends where the next one began: at an entry that was not foreseen after one that
// was, and often in the region where queries start.
Guess ReplaySource::step_to(History::Entry from, History::Entry entry, const Cursor& cursor,
                            std::uint32_t length) {
  const Address region = space_->area_at(entry.address).begin;
  const Clue clue = length < 4 ? cursor.clue : Clue::kPair;
  const std::uint32_t so_far =
      from.foreseen ? bucket<0>(std::min(length, 64U)) : bucket<1>(std::min(length, 1024U));
  return {context_of(SourceId::kReplay, region, from.foreseen, entry.foreseen, clue, so_far),
          Path::prior(length)};
}

std::size_t ReplaySource::memory_bytes() const {
  return sizeof *this + history_.memory_bytes() + index_.memory_bytes() + anchors_.memory_bytes() +
         lanes_.size() * sizeof(Lane);
}

}  // namespace ff
