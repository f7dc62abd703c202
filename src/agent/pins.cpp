#include "agent/pins.h"

#include "base/error.h"

namespace ff {

std::uint32_t Pins::find_run(std::size_t blocks, const Pin* without) const {
  std::uint32_t first = 0;
  for (const auto& [begin, end] : runs_) {
    if (without != nullptr && begin == without->first) continue;
    if (begin - first >= blocks) break;
    first = end;
  }
  return first;
}

void Pins::require_room(RegionId region, std::size_t blocks) const {
  const Pin* own = pins_.contains(region) ? &pins_.at(region) : nullptr;
  if (own == nullptr && runs_.size() == kMaxPins)
    fail(FF_LIMIT, "a job may pin {} regions at once", kMaxPins);
  if (find_run(blocks, own) + blocks > rows_.pinned_blocks.size()) {
    fail(FF_FULL, "the room for pins is in pieces: unpin the others, and pin the largest first");
  }
}

void Pins::begin(RegionId region, std::size_t blocks, bool is_kept) {
  require_room(region, blocks);
  Pin pin{
      .first = find_run(blocks), .blocks = static_cast<std::uint32_t>(blocks), .is_kept = is_kept};
  pin.pages.reserve(blocks);
  for (pin.place = region % kMaxPins; places_[pin.place];) pin.place = (pin.place + 1) % kMaxPins;
  places_[pin.place] = true;
  runs_[pin.first] = pin.first + pin.blocks;
  promised_pages_ += blocks;
  pins_[region] = std::move(pin);
}

std::size_t Pins::missing_pages(RegionId region) const {
  const Pin& pin = pins_.at(region);
  return pin.blocks - pin.pages.size();
}

void Pins::add(RegionId region, Page page) {
  Pin& pin = pins_.at(region);
  const auto block = static_cast<std::uint32_t>(pin.first + pin.pages.size());
  pin.pages.push_back({block, page});
  rows_.pinned_blocks[block].written = rows_.stamps.written({region, block - pin.first});
  rows_.pinned_blocks[block].page.store(page, std::memory_order_relaxed);
  rows_.pinned_blocks[block].state.store(0, std::memory_order_relaxed);
  rows_.pinned_blocks[block].is_kept.store(pin.is_kept ? 1 : 0, std::memory_order_relaxed);
  rows_.pinned_blocks[block].is_unread.store(1, std::memory_order_relaxed);
  if (pin.pages.size() < pin.blocks) return;
  RowPin& shown = rows_.state->pins[pin.place];
  shown.first = pin.first;
  shown.blocks = pin.blocks;
  shown.dropped = rows_.stamps.dropped(region);
  shown.region = region;
  std::atomic<std::uint32_t>& reach = rows_.state->pins[region % kMaxPins].reach;
  reach = std::max<std::uint32_t>(reach, (pin.place - region) % kMaxPins + 1);
}

void Pins::note_written(BlockKey key) const {
  const auto pin = pins_.find(key.region);
  if (pin == pins_.end() || key.block >= pin->second.blocks) return;
  rows_.pinned_blocks[pin->second.first + key.block].written = rows_.stamps.now() + 1;
}

void Pins::note_dropped(RegionId region) const {
  const auto pin = pins_.find(region);
  if (pin != pins_.end()) rows_.state->pins[pin->second.place].dropped = rows_.stamps.now() + 1;
}

void Pins::end(RegionId region) {
  auto found = pins_.extract(region);
  if (!found) return;
  Pin& pin = found.mapped();
  rows_.state->pins[pin.place].region = 0;
  ++rows_.state->unpins;
  places_[pin.place] = false;
  promised_pages_ -= pin.blocks;
  ended_.push_back(std::move(pin));
}

// A thread that is filling a block may be stopped, and write the page whenever it goes on. So that
// page stays here until then.
bool Pins::release_some() {
  constexpr std::size_t kMostLooks = 256;
  bool has_released = false;
  std::size_t looks = 0;
  for (auto pin = ended_.begin(); pin != ended_.end() && looks < kMostLooks;) {
    for (std::size_t at = pin->pages.size(); at-- > 0 && looks++ < kMostLooks;) {
      if (rows_.pinned_blocks[pin->pages[at].block].state >= PinnedBlock::kFilling) continue;
      blocks_.take_back(std::exchange(pin->pages[at], pin->pages.back()).page);
      pin->pages.pop_back();
      has_released = true;
    }
    if (pin->pages.empty()) runs_.erase(pin->first);
    pin = pin->pages.empty() ? ended_.erase(pin) : std::next(pin);
  }
  return has_released;
}

}  // namespace ff
