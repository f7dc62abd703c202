#include "runtime/agent/landing_ring.h"

#include "base/checksum.h"
#include "base/expect.h"
#include "runtime/net/locks.h"

namespace ff {

LandingRing::LandingRing(const CacheLayout& layout, std::byte* cache_memory)
    : memory_(cache_memory), cells_(layout.spare_pages()) {
  for (std::size_t at = 0; at < cells_.size(); ++at) {
    cells_[at].turn = 2 * at;
    cells_[at].page = static_cast<Page>(layout.first_spare_page() + at);
  }
}

LandingRing::Cell* LandingRing::store(LinkId link, const Data& data) {
  std::uint64_t position = pushed_.load(std::memory_order_relaxed);
  expect_write(&at(position));
  if (checksum(data.key, data.data) != data.crc) return nullptr;
  do {
    if (at(position).turn.load(std::memory_order_acquire) < 2 * position) return nullptr;
  } while (!pushed_.compare_exchange_weak(position, position + 1, std::memory_order_relaxed));

  Cell& cell = at(position);
  cell.link = link;
  cell.id = data.id;
  cell.job = data.job;
  cell.key = data.key;
  cell.waited_us = data.waited_us;
  start_copy_for_other_core(bytes(cell.page), data.data);
  return &cell;
}

bool LandingRing::is_full() {
  const std::uint64_t position = pushed_.load(std::memory_order_relaxed);
  return at(position).turn.load(std::memory_order_relaxed) < 2 * position;
}

void LandingRing::await_room() {
  const std::uint64_t position = pushed_.load(std::memory_order_relaxed);
  if (position != stuck_at_ && !net::spin_briefly([this] { return !is_full(); }))
    stuck_at_ = position;
}

void LandingRing::publish(std::span<Cell* const> cells) {
  finish_copies();
  for (Cell* cell : cells) {
    cell->turn.store(cell->turn.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  }
}

LandingRing::Cell* LandingRing::peek(std::size_t behind_front) {
  const std::uint64_t position = popped_ + behind_front;
  Cell& cell = at(position);
  return cell.turn.load(std::memory_order_acquire) == 2 * position + 1 ? &cell : nullptr;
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
  ++popped_;
}

}  // namespace ff
