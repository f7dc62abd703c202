#include "client/keyed/listing.h"

#include <algorithm>

namespace ff::keyed {

Accesses Listing::advance() {
  constexpr std::size_t kMostAtOnce = 16384;
  std::vector<std::uint64_t> offsets;
  switch (next_) {
    case Next::kSpace:
      take_buckets();
      for (; !waiting_.empty() && active_.size() < kMostAtOnce; waiting_.pop_back()) {
        active_.push_back(waiting_.back());
      }
      if (active_.empty()) return {};
      next_ = Next::kDirectory;
      return {reading_of(space_)};
    case Next::kDirectory:
      layout_.learn(space_);
      for (const Found& each : active_) offsets.push_back(layout_.offset_in_directory(each.number));
      places_.resize(active_.size());
      next_ = Next::kBuckets;
      return {{Access::kRead, std::move(offsets), sizeof(Place), places_.data()}};
    case Next::kBuckets:
      for (std::size_t at = 0; at < active_.size(); ++at) {
        Place& place = active_[at].place;
        if (place == 0) place = places_[at];
        layout_.require_sound(place != 0);
        offsets.push_back(layout_.offset_of_bucket(place));
      }
      buckets_.resize(active_.size());
      next_ = Next::kSpace;
      return {{Access::kRead, std::move(offsets), sizeof(Bucket), buckets_.data()}};
  }
  return {};
}

void Listing::take_buckets() {
  for (std::size_t at = 0; at < active_.size(); ++at) {
    const Bucket& bucket = buckets_[at];
    const std::uint32_t number = active_[at].number;
    layout_.check(bucket, number);
    place_ = active_[at].place;
    visit_(bucket);
    for (std::uint32_t bit = std::bit_width(number); bit < bucket.depth; ++bit) {
      waiting_.push_back({number | 1U << bit, bit + 1 == bucket.depth ? bucket.child : 0});
    }
  }
  active_.clear();
}

}  // namespace ff::keyed
