#include "client/keyed/search.h"

#include <algorithm>

namespace ff::keyed {
namespace {

constexpr std::size_t kMostAtOnce = 8192;
// A process that loses every offer is left with that many spare rows, so it makes only a small part
// of the table at once.
constexpr std::size_t kRowsPerOffer = 32;
constexpr std::size_t kLeastAtOnce = 256;
// Nearly all buckets are within so many splits of the deepest.
constexpr std::size_t kGuesses = 3;

std::uint32_t low_bits(std::uint32_t hash, std::uint32_t count) {
  return hash & ((1U << count) - 1);
}

std::uint32_t parent_of(std::uint32_t number) { return number - std::bit_floor(number); }

Place pop(std::vector<Place>& places) {
  const Place last = places.back();
  places.pop_back();
  return last;
}

bool add(Bucket& bucket, Key key, Place row, bool is_forgotten = false) {
  if (bucket.count == Bucket::kKeys) return false;
  bucket.forgotten |= (is_forgotten ? 1U : 0U) << bucket.count;
  bucket.keys[bucket.count] = key;
  bucket.rows[bucket.count++] = row;
  return true;
}

bool must_split(const Bucket& bucket, std::size_t more) {
  return bucket.count + more > Bucket::kKeys;
}

}  // namespace

Search::Search(Layout& layout, std::vector<Key> keys, Goal goal, Spares spares, std::uint64_t seed)
    : layout_(layout), goal_(goal), spares_(std::move(spares)), random_(seed) {
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  items_.reserve(keys.size());
  for (const Key key : keys) waiting_.push_back(&items_.emplace_back(Item{key}));
}

Accesses Search::advance() {
  Accesses accesses;
  while (accesses.empty() && next_ != nullptr) {
    accesses = (this->*next_)();
    std::erase_if(accesses, [](const Access& each) {
      return each.kind != Access::kGrow && each.offsets.empty();
    });
  }
  return accesses;
}

Search::Found Search::result_for(Key key) const {
  const Item& item = *std::ranges::lower_bound(items_, key, {}, &Item::key);
  return {item.row, item.is_forgotten};
}

Spares Search::take_spares() {
  next_ = nullptr;
  Spares spares = std::exchange(spares_, {});
  for (Item& item : items_) {
    if (item.offer != 0 && !item.is_offered) spares.rows.push_back(std::exchange(item.offer, 0));
  }
  return spares;
}

bool Search::needs_change(const Item& item) const {
  const bool is_listed = !item.is_absent && !item.is_forgotten;
  return is_changing_ && is_listed == (goal_ == Goal::kForget);
}

void Search::choose_items() {
  if (waiting_.empty() && goal_ != Goal::kFind && !std::exchange(is_changing_, true)) {
    for (Item& item : items_) {
      if (needs_change(item)) waiting_.push_back(&item);
    }
    // Processes that have the same keys then share the work.
    std::shuffle(waiting_.begin(), waiting_.end(), random_);
  }
  std::size_t count = kMostAtOnce;
  if (is_changing_) {
    // A table has about two keys or more for each entry that its directory has room for.
    const std::size_t rows = std::size_t{2} << layout_.directory_bits();
    count = std::clamp(rows / kRowsPerOffer, kLeastAtOnce, kMostAtOnce);
  }
  count = std::min(count, waiting_.size());
  active_.assign(waiting_.end() - static_cast<std::ptrdiff_t>(count), waiting_.end());
  waiting_.resize(waiting_.size() - count);
}

Accesses Search::begin_round() {
  if (active_.empty()) choose_items();
  if (std::exchange(wants_segments_, false)) return {reading_of(space_)};
  layout_.learn(space_);
  const std::uint32_t bits = layout_.directory_bits();
  for (Item* item : active_) {
    if (item->bucket == 0) item->number = low_bits(layout_.hash(item->key), bits);
  }
  next_ = active_.empty() ? nullptr : &Search::read_directory;
  return {};
}

Accesses Search::read_directory() {
  std::vector<std::uint64_t> offsets;
  for (const Item* item : active_) {
    if (item->bucket != 0) continue;
    for (std::uint32_t guess = 0, number = item->number; guess < kGuesses; ++guess) {
      offsets.push_back(layout_.offset_in_directory(std::exchange(number, parent_of(number))));
    }
  }
  places_.resize(offsets.size());
  next_ = offsets.empty() ? &Search::read_buckets : &Search::take_directory;
  return {{Access::kRead, std::move(offsets), sizeof(Place), places_.data()}};
}

Accesses Search::take_directory() {
  for (const Place* guesses = places_.data(); Item * item : active_) {
    if (item->bucket != 0) continue;
    for (const Place place : std::span(std::exchange(guesses, guesses + kGuesses), kGuesses)) {
      layout_.require_sound(item->number >= item->least);
      item->bucket = item->number == 0 ? layout_.first_bucket() : place;
      if (item->bucket != 0) break;
      item->number = parent_of(item->number);
    }
  }
  next_ = &Search::read_directory;
  return {};
}

Accesses Search::read_buckets() {
  if (is_changing_) std::ranges::sort(active_, {}, &Item::bucket);
  std::vector<std::uint64_t> offsets;
  for (Place last = 0; const Item* item : active_) {
    if (std::exchange(last, item->bucket) == item->bucket) continue;
    offsets.push_back(layout_.offset_of_bucket(last));
  }
  buckets_.resize(offsets.size());
  next_ = &Search::take_buckets;
  return {{Access::kRead, std::move(offsets), sizeof(Bucket), buckets_.data()}};
}

Accesses Search::take_buckets() {
  changes_.clear();
  links_.clear();
  std::size_t seen = 0;
  std::size_t left = 0;
  for (Place last = 0; Item * item : active_) {
    if (std::exchange(last, item->bucket) != item->bucket) judge_split(*item, buckets_[seen++]);
    if (!follow_split(*item, buckets_[seen - 1]) && !judge(*item, seen - 1)) continue;
    active_[left++] = item;
  }
  splits_.clear();
  active_.resize(left);
  next_ = is_changing_ ? &Search::allot : &Search::begin_round;
  return {};
}

// True if the key belongs to one of the bucket's children.
bool Search::follow_split(Item& item, const Bucket& bucket) {
  layout_.check(bucket, item.number);
  const auto moves = low_bits(layout_.hash(item.key), bucket.depth) ^ item.number;
  if (moves == 0) return false;
  item.least = item.number | 1U << std::countr_zero(moves);
  item.bucket = item.least == bucket.number_of_child(item.number) ? bucket.child : 0;
  item.number = item.least;
  wants_segments_ = wants_segments_ || item.bucket == 0;
  if (item.bucket != 0) links_.push_back({item.number, item.bucket});
  return true;
}

// True if its bucket must change.
bool Search::judge(Item& item, std::size_t seen) {
  const Bucket& bucket = buckets_[seen];
  const auto keys = std::span(bucket.keys).first(bucket.count);
  const std::size_t at = std::ranges::find(keys, item.key) - keys.begin();
  item.is_offered = false;
  item.is_absent = at == keys.size();
  if (!item.is_absent) {
    item.row = bucket.rows[at];
    item.is_forgotten = bucket.is_forgotten(at);
    layout_.require_sound(item.row != 0);
    const Place offer = std::exchange(item.offer, 0);
    if (offer == item.row) ++spares_.made;
    if (offer != item.row && offer != 0) spares_.rows.push_back(offer);
  }
  if (!needs_change(item)) return false;
  if (changes_.empty() || changes_.back().seen != seen) changes_.push_back({seen, &item});
  if (item.is_absent) {
    changes_.back().absent.push_back(&item);
  } else {
    changes_.back().flips |= 1U << at;
  }
  return true;
}

// If the parent has been split once more, the child is left alone, in use or not.
void Search::judge_split(const Item& item, const Bucket& parent) {
  const auto split = std::ranges::lower_bound(splits_, item.bucket, {}, &Split::parent);
  if (split == splits_.end() || split->parent != item.bucket) return;
  if (parent.depth == split->depth && parent.child == split->child) {
    links_.push_back({parent.number_of_child(item.number), parent.child});
  } else if (parent.depth <= split->depth) {
    spares_.buckets.push_back(split->child);
  }
}

Accesses Search::allot() {
  if (!allotment_) {
    Needs needs;
    for (const Change& change : changes_) {
      needs.rows += std::ranges::count(change.absent, Place{0}, &Item::offer);
      const Bucket& bucket = buckets_[change.seen];
      if (!must_split(bucket, change.absent.size())) continue;
      if (bucket.depth == kMostDepth) {
        fail(FF_LIMIT, "keyed table '{}' is full: its index can't grow", layout_.name());
      }
      const std::uint32_t number = change.first->number;
      // The split overwrites the last child, so the directory must have that first.
      if (bucket.child != 0) links_.push_back({bucket.number_of_child(number), bucket.child});
      needs.last_number = std::max(needs.last_number, number | 1U << bucket.depth);
      ++needs.buckets;
    }
    for (const Link& link : links_) needs.last_number = std::max(needs.last_number, link.number);
    allotment_.emplace(layout_, spares_, needs, random_() | 1);
  }
  Accesses accesses = allotment_->advance();
  if (accesses.empty()) {
    allotment_.reset();
    next_ = &Search::write_offers;
  }
  return accesses;
}

Accesses Search::write_offers() {
  Access rows{.kind = Access::kWrite, .length = layout_.row_bytes()};
  Access children{.kind = Access::kWrite, .length = sizeof(Bucket)};
  Access directory{.kind = Access::kWrite, .length = sizeof(Place)};
  rows_.clear();
  children_.clear();
  places_.clear();
  swaps_.clear();
  for (const Change& change : changes_) {
    for (Item* item : change.absent) {
      if (item->offer != 0) continue;
      item->offer = pop(spares_.rows);
      rows.offsets.push_back(layout_.offset_of_row(item->offer));
      rows_.resize(rows_.size() + rows.length);
      layout_.fill_initial(item->key, &rows_[rows_.size() - rows.length]);
    }
    plan(change, children);
  }
  for (const Link& link : links_) {
    directory.offsets.push_back(layout_.offset_in_directory(link.number));
    places_.push_back(link.bucket);
  }
  rows.data = rows_.data();
  children.data = children_.data();
  directory.data = places_.data();
  next_ = &Search::swap_buckets;
  return {std::move(rows), std::move(children), std::move(directory)};
}

// Keys for which one split makes no room wait for the next round.
void Search::plan(const Change& change, Access& children) {
  const Bucket& old = buckets_[change.seen];
  const bool splits = must_split(old, change.absent.size());
  Bucket flipped = old;
  flipped.forgotten ^= change.flips;
  const auto deeper = static_cast<std::uint16_t>(old.depth + 1);
  std::array halves{flipped, Bucket{.depth = deeper}};
  const auto half_for = [&](Key key) -> Bucket& {
    return halves[splits ? layout_.hash(key) >> old.depth & 1 : 0];
  };
  if (splits) {
    halves[0] = {.depth = deeper, .child = pop(spares_.buckets)};
    for (std::size_t at = 0; at < old.count; ++at) {
      add(half_for(old.keys[at]), old.keys[at], old.rows[at], flipped.is_forgotten(at));
    }
  }
  halves[0].swaps = old.swaps + 1;
  for (Item* item : change.absent) {
    item->is_offered = add(half_for(item->key), item->key, item->offer);
  }
  swaps_.insert(swaps_.end(), {old, halves[0]});
  if (!splits) return;
  splits_.push_back({change.first->bucket, halves[0].depth, halves[0].child});
  children.offsets.push_back(layout_.offset_of_bucket(halves[0].child));
  children_.push_back(halves[1]);
}

// The next round shows which swaps have won.
Accesses Search::swap_buckets() {
  std::vector<std::uint64_t> offsets;
  offsets.reserve(changes_.size());
  for (const Change& change : changes_) {
    offsets.push_back(layout_.offset_of_bucket(change.first->bucket));
  }
  next_ = &Search::begin_round;
  return {{Access::kSwap, std::move(offsets), 2 * sizeof(Bucket), swaps_.data()}};
}

}  // namespace ff::keyed
