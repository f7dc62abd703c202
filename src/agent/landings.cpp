#include "agent/landings.h"

#include <numeric>

namespace ff {

SparePages::SparePages(const CacheLayout& layout, std::byte* pages, std::weak_ptr<const void> owner)
    : pages_(pages),
      block_bytes_(layout.block_bytes()),
      owner_(std::move(owner)),
      free_(layout.landing_pages()) {
  std::iota(free_.rbegin(), free_.rend(), static_cast<Page>(layout.first_spare_page()));
}

bool SparePages::take(std::span<Page> pages) {
  const std::lock_guard lock(mutex_);
  if (free_.size() < pages.size()) return false;
  std::copy_n(free_.rbegin(), pages.size(), pages.begin());
  free_.resize(free_.size() - pages.size());
  return true;
}

void SparePages::give_back(std::span<const Page> pages) {
  const std::lock_guard lock(mutex_);
  free_.insert(free_.end(), pages.begin(), pages.end());
}

std::span<std::byte> Landing::bytes(std::size_t block) {
  if (!pages.empty()) return spares->bytes(pages[block]);
  return std::span(overflow).subspan(block * spares->block_bytes(), spares->block_bytes());
}

void Landings::push(Landing landing) {
  ++count_;
  queue_.push(std::move(landing));
  wake_();
}

std::optional<Landing> Landings::pop() {
  if (drained_.empty()) queue_.drain([&](Landing& each) { drained_.push_back(std::move(each)); });
  if (drained_.empty()) return std::nullopt;
  std::optional<Landing> landing = std::move(drained_.front());
  drained_.pop_front();
  --count_;
  return landing;
}

FragmentRoom BlockSink::room_for(const AnswerRange& range) {
  if (range.bytes != range.pieces * spares_->block_bytes()) return {};
  if (!hold_) hold_ = spares_->hold();
  if (!hold_) return {};
  Landing& landing = filling_.emplace_back(Landing{.gap = {id_, range}, .spares = spares_});
  landing.pages.resize(range.pieces);
  if (!spares_->take(landing.pages)) {
    landing.pages.clear();
    landing.overflow.resize(range.bytes);
  }
  FragmentRoom room;
  for (std::size_t block = 0; block < range.pieces; ++block) room.push_back(landing.bytes(block));
  return room;
}

void BlockSink::on_fragment(const Fragment& fragment, Nanos path_lag_ns, Nanos now) {
  const AnswerRange range = fragment.range;
  auto* const landing =
      std::ranges::find(filling_, range, [](const Landing& each) { return each.gap.range; });
  if (landing == filling_.end()) return on_gap({.range = range, .reason = Reason::kDropped}, now);
  std::uint32_t sum = 0;
  for (std::size_t block = 0; block < range.pieces; ++block) {
    sum += checksum(keys_[range.first_piece + block], landing->bytes(block));
  }
  landing->kind = sum == fragment.sum ? Landing::Kind::kBlocks : Landing::Kind::kDamagedBlocks;
  landing->waited_us = fragment.waited_us;
  landing->path_lag_ns = path_lag_ns;
  landings_->push(std::move(*landing));
  filling_.erase(landing);
  if (filling_.empty()) hold_.reset();
}

void BlockSink::on_gap(const Gap& gap, Nanos /*now*/) {
  Landing landing{.gap = gap};
  landing.gap.id = id_;
  landings_->push(std::move(landing));
}

void BlockSink::on_end(bool is_whole, Nanos now) {
  for (const Landing& landing : std::exchange(filling_, {})) spares_->give_back(landing.pages);
  hold_.reset();
  if (!is_whole) on_gap({.range = {.pieces = static_cast<std::uint32_t>(keys_.size())}}, now);
}

}  // namespace ff
