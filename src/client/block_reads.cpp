#include "client/block_reads.h"

namespace ff {
namespace {

constexpr std::size_t kSingleReads = 8;  // As many as the agent sends on the demand lane.
constexpr std::size_t kMostGroups = kMostReadBytesAhead / kBlockBytes / kGroupBlocks;
static_assert(kMostGroups <= kTickets / 2);

}  // namespace

void BlockReads::add(std::uint64_t block, std::size_t offset, std::size_t size, std::byte* out) {
  if (added_.count == kGroupBlocks) start_added(false);
  added_.add({region_->key(block), offset, size}, out);
}

void BlockReads::finish() {
  start_added(true);
  send_group();
  while (window_.ended() != window_.begun()) {
    window_.wait_until(window_.ended() + 1);
    collect_groups();
  }
}

void BlockReads::start_added(bool are_last) {
  const auto places = std::span(added_.places).first(std::exchange(added_.count, 0));
  is_long_ = is_long_ || places.size() > kSingleReads;
  if (places.size() > 1) cursor_.expect(places);
  for (std::size_t at = 0; at < places.size(); ++at) {
    cursor_.set_more_follow(is_long_ && !(are_last && at + 1 == places.size()));
    start(places[at], added_.outs[at]);
  }
}

void BlockReads::start(const CacheReader::Place& place, std::byte* out) {
  const std::span<std::byte> bytes(out, place.size);
  if (cursor_.try_hit(*region_, place.key, place.offset, bytes)) return;
  // A single read would hurry a block that is on its way, at the price of a message and a copy.
  const bool suits_group = is_long_ && (window_.begun() >= kSingleReads || !groups_.empty() ||
                                        cursor_.agent().cache().find(place.key) != kNoEntry);
  if (suits_group && most_groups() != 0) {
    if (!is_gathering_) open_group();
    cursor_.observe(EventKind::kMiss, *region_, place.key);
    groups_.back().add(place, out);
    if (groups_.back().count == kGroupBlocks) send_group();
    return;
  }
  window_.make_room();
  // A long batch outruns its prefetches, and would then ask for the late ones one at a time.
  const bool may_watch = !window_.has_filled();
  window_.add(cursor_.start_read(region_, place.key, place.offset, bytes, may_watch), place.key);
}

std::size_t BlockReads::most_groups() const {
  const std::size_t blocks = CacheLayout::most_grouped_blocks(cursor_.agent().cache_blocks());
  return blocks <= kTickets ? 0 : std::min(blocks / kGroupBlocks, kMostGroups);
}

void BlockReads::open_group() {
  if (groups_.size() >= most_groups()) window_.wait_until(groups_.front().ends_at);
  collect_groups();
  groups_.emplace_back();
  is_gathering_ = true;
}

void BlockReads::send_group() {
  if (!std::exchange(is_gathering_, false)) return;
  Group& group = groups_.back();
  window_.make_room();
  const auto places = std::span(group.places).first(group.count);
  cursor_.set_next_queued(window_.exceeds_timeout(places.size()));
  window_.add(cursor_.start_group(region_, places), places.front().key, places.size());
  group.ends_at = window_.begun();
}

// A block may have been invalidated or pushed out. Its read may have failed, or found no room.
void BlockReads::collect_groups() {
  while (!groups_.empty() && groups_.front().ends_at <= window_.ended()) {
    const Group& group = groups_.front();
    cursor_.expect(std::span(group.places).first(group.count));
    for (std::size_t at = 0; at < group.count; ++at) {
      const auto& [key, offset, size] = group.places[at];
      if (cursor_.collect(*region_, key, offset, {group.outs[at], size})) continue;
      window_.make_room();
      cursor_.set_next_queued(window_.exceeds_timeout(1));
      window_.add(cursor_.read_again(region_, key, offset, {group.outs[at], size}), key);
    }
    groups_.pop_front();
  }
}

}  // namespace ff
