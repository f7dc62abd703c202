#include "runtime/agent/landing_ring.h"

#include "base/checksum.h"

namespace ff {

LandingRing::LandingRing(const CacheLayout& layout, std::byte* cache_memory)
    : memory_(cache_memory), cells_(layout.spare_pages()) {
  for (std::size_t at = 0; at < cells_.size(); ++at) {
    cells_[at].turn = 2 * at;
    cells_[at].page = static_cast<Page>(layout.first_spare_page() + at);
  }
}

bool LandingRing::push(LinkId link, const Data& data) {
  std::uint64_t position = pushed_.load(std::memory_order_relaxed);
  __builtin_prefetch(&at(position), 1);
  if (checksum(data.key, data.data) != data.crc) return false;
  do {
    if (at(position).turn.load(std::memory_order_acquire) < 2 * position) return false;
  } while (!pushed_.compare_exchange_weak(position, position + 1, std::memory_order_relaxed));

  Cell& cell = at(position);
  copy_for_other_core(bytes(cell.page), data.data);
  cell.link = link;
  cell.id = data.id;
  cell.job = data.job;
  cell.key = data.key;
  cell.waited_us = data.waited_us;
  cell.turn.store(2 * position + 1, std::memory_order_release);
  return true;
}

LandingRing::Cell* LandingRing::front() {
  Cell& cell = at(popped_);
  return cell.turn.load(std::memory_order_acquire) == 2 * popped_ + 1 ? &cell : nullptr;
}

Data LandingRing::data(const Cell& cell) const {
  return {.id = cell.id,
          .data = {bytes(cell.page), kBlockBytes},
          .waited_us = cell.waited_us,
          .job = cell.job,
          .key = cell.key};
}

void LandingRing::pop() {
  at(popped_).turn.store(2 * (popped_ + cells_.size()), std::memory_order_release);
  __builtin_prefetch(&at(++popped_ + 1));
}

}  // namespace ff
