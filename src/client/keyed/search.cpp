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

bool add(Bucket& bucket, Key key, Place row) {
  if (bucket.count == Bucket::kKeys) return false;
  bucket.keys[bucket.count] = key;
  bucket.rows[bucket.count++] = row;
  return true;
}

bool must_split(const Bucket& bucket, std::size_t more) {
  return bucket.count + more > Bucket::kKeys;
}

}  // namespace

Search::Search(Layout& layout, std::vector<Key> keys, std::optional<Spares> spares,
               std::uint64_t seed)
    : layout_(layout),
      makes_(spares.has_value()),
      spares_(std::move(spares).value_or(Spares())),
      random_(seed) {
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

Place Search::row_of(Key key) const {
  return std::ranges::lower_bound(items_, key, {}, &Item::key)->row;
}

Spares Search::take_spares() {
  next_ = nullptr;
  Spares spares = std::exchange(spares_, {});
  for (Item& item : items_) {
    if (item.offer != 0 && !item.is_offered) spares.rows.push_back(std::exchange(item.offer, 0));
  }
  return spares;
}

void Search::choose_items() {
  if (waiting_.empty() && makes_ && !std::exchange(is_making_, true)) {
    for (Item& item : items_) {
      if (item.row == 0) waiting_.push_back(&item);
    }
    // Processes that have the same keys then share the work.
    std::shuffle(waiting_.begin(), waiting_.end(), random_);
  }
  std::size_t count = kMostAtOnce;
  if (is_making_) {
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
  if (is_making_) std::ranges::sort(active_, {}, &Item::bucket);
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
  for (Place last = 0; Item * item : active_) {
    if (std::exchange(last, item->bucket) != item->bucket) judge_split(*item, buckets_[seen++]);
    judge(*item, seen - 1);
  }
  splits_.clear();
  std::erase_if(active_,
                [&](Item* item) { return item->row != 0 || (item->is_absent && !is_making_); });
  next_ = is_making_ ? &Search::allot : &Search::begin_round;
  return {};
}

void Search::judge(Item& item, std::size_t seen) {
  const Bucket& bucket = buckets_[seen];
  layout_.check(bucket, item.number);
  item.is_absent = false;
  if (const auto moves = low_bits(layout_.hash(item.key), bucket.depth) ^ item.number) {
    item.least = item.number | 1U << std::countr_zero(moves);
    item.bucket = item.least == bucket.number_of_child(item.number) ? bucket.child : 0;
    item.number = item.least;
    wants_segments_ = wants_segments_ || item.bucket == 0;
    if (item.bucket != 0) links_.push_back({item.number, item.bucket});
    return;
  }
  item.is_offered = false;
  for (std::size_t at = 0; at < bucket.count; ++at) {
    if (bucket.keys[at] != item.key) continue;
    item.row = bucket.rows[at];
    layout_.require_sound(item.row != 0);
    const Place offer = std::exchange(item.offer, 0);
    if (offer == item.row) ++spares_.made;
    if (offer != item.row && offer != 0) spares_.rows.push_back(offer);
    return;
  }
  item.is_absent = true;
  if (!is_making_) return;
  if (changes_.empty() || changes_.back().seen != seen) changes_.push_back({seen});
  changes_.back().items.push_back(&item);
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
    for (const auto& [seen, items] : changes_) {
      needs.rows += std::ranges::count(items, Place{0}, &Item::offer);
      const Bucket& bucket = buckets_[seen];
      if (!must_split(bucket, items.size())) continue;
      if (bucket.depth == kMostDepth) {
        fail(FF_LIMIT, "keyed table '{}' is full: its index can't grow", layout_.name());
      }
      const std::uint32_t number = items[0]->number;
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
    for (Item* item : change.items) {
      if (item->offer != 0) continue;
      item->offer = pop(spares_.rows);
      rows.offsets.push_back(item->offer * rows.length);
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
  const bool splits = must_split(old, change.items.size());
  std::array halves{old, Bucket{.depth = old.depth + 1}};
  const auto half_for = [&](Key key) -> Bucket& {
    return halves[splits ? layout_.hash(key) >> old.depth & 1 : 0];
  };
  if (splits) {
    halves[0] = {.depth = old.depth + 1, .child = pop(spares_.buckets)};
    for (std::size_t at = 0; at < old.count; ++at) {
      add(half_for(old.keys[at]), old.keys[at], old.rows[at]);
    }
  }
  for (Item* item : change.items) {
    item->is_offered = add(half_for(item->key), item->key, item->offer);
  }
  swaps_.insert(swaps_.end(), {old, halves[0]});
  if (!splits) return;
  splits_.push_back({change.items[0]->bucket, halves[0].depth, halves[0].child});
  children.offsets.push_back(layout_.offset_of_bucket(halves[0].child));
  children_.push_back(halves[1]);
}

// A bucket never has the same bytes twice, since its depth or its count rises. The next round shows
// which swaps have won.
Accesses Search::swap_buckets() {
  std::vector<std::uint64_t> offsets;
  offsets.reserve(changes_.size());
  for (const Change& change : changes_) {
    offsets.push_back(layout_.offset_of_bucket(change.items[0]->bucket));
  }
  next_ = &Search::begin_round;
  return {{Access::kSwap, std::move(offsets), 2 * sizeof(Bucket), swaps_.data()}};
}

}  // namespace ff::keyed
