#include "cache/intake.h"

#include "base/block_copy.h"

namespace ff {
namespace {

// A cell that a stopped process holds is passed over. If several are busy, the agent is behind.
constexpr int kCellsTried = 3;

constexpr std::uint64_t bit(std::size_t number) { return std::uint64_t{1} << number % 64; }

}  // namespace

Intake::Intake(std::size_t cells, std::byte* memory, std::byte* pages, std::size_t block_bytes)
    : head_(reinterpret_cast<Head*>(memory)),
      cells_(reinterpret_cast<Cell*>(head_ + 1)),
      marks_(reinterpret_cast<Mark*>(cells_ + cells)),
      pages_(pages),
      block_bytes_(block_bytes),
      cell_mask_(cells - 1),
      mark_mask_(marks_for(cells) - 1) {}

Intake::Offer Intake::Cell::offer() const {
  return {BlockKey::from_bits(key.load(std::memory_order_relaxed)),
          asked.load(std::memory_order_relaxed),
          std::bit_cast<Lessors>(lessors.load(std::memory_order_relaxed))};
}

bool Intake::offer(const Offer& offer, Bytes block, std::uint32_t member) const {
  const CacheWriting writing;
  for (int left = kCellsTried; left > 0; --left) {
    const std::size_t index = head_->next.fetch_add(1, std::memory_order_relaxed) & cell_mask_;
    Cell& cell = cells_[index];
    std::uint64_t state = cell.state.load(std::memory_order_relaxed);
    if ((state & kOffered) != 0 || !cell.state.compare_exchange_strong(state, state | member)) {
      continue;
    }
    cell.key.store(offer.key.bits(), std::memory_order_relaxed);
    cell.asked.store(offer.asked, std::memory_order_relaxed);
    cell.lessors.store(std::bit_cast<std::uint32_t>(offer.lessors), std::memory_order_relaxed);
    copy_for_other_core(pages_ + cell.page.load(std::memory_order_relaxed) * block_bytes_, block);
    mark_of(offer.key).cell.store(index, std::memory_order_relaxed);
    mark(offer.key);
    cell.state.store(state | kOffered, std::memory_order_release);
    announce(index);
    return true;
  }
  return false;
}

void Intake::announce(std::size_t cell) const {
  head_->offered[cell / 64] |= bit(cell);
  if ((head_->words & bit(cell / 64)) == 0) head_->words |= bit(cell / 64);
}

std::optional<Intake::Offer> Intake::copy(BlockKey key, std::size_t offset,
                                          std::span<std::byte> out) const {
  if (!is_marked(key)) return std::nullopt;
  const Cell& cell = cells_[mark_of(key).cell.load(std::memory_order_relaxed) & cell_mask_];
  const std::uint64_t state = cell.state.load(std::memory_order_acquire);
  const Offer offer = cell.offer();
  if ((state & kOffered) != kOffered || offer.key != key) return std::nullopt;
  std::memcpy(out.data(),
              pages_ + cell.page.load(std::memory_order_relaxed) * block_bytes_ + offset,
              out.size());
  std::atomic_thread_fence(std::memory_order_acquire);
  if (cell.state.load(std::memory_order_acquire) != state) return std::nullopt;
  return offer;
}

IntakeKeeper::IntakeKeeper(const Intake& intake, std::uint32_t first_page) : Intake(intake) {
  for (Cell& cell : std::span(cells_, cells())) cell.page = own_pages_.emplace_back(first_page++);
}

std::size_t IntakeKeeper::take(std::size_t most, Taker taker) {
  std::size_t taken = 0;
  // Each turn counts, since a program may keep setting bits that stand for nothing.
  for (std::size_t left = most; left > 0 && has_offers(); left -= left > 0 ? 1 : 0) {
    word_ =
        (word_ + std::countr_zero(std::rotr(head_->words.load(), static_cast<int>(word_)))) % 64;
    head_->words &= ~bit(word_);
    std::uint64_t bits = head_->offered[word_].exchange(0);
    for (; bits != 0 && left > 0; bits &= bits - 1, --left) {
      taken += take_cell((word_ * 64 + std::countr_zero(bits)) & cell_mask_, taker) ? 1 : 0;
    }
    if (bits == 0) continue;
    head_->offered[word_] |= bits;
    head_->words |= bit(word_);
  }
  return taken;
}

// A reader that finds the mark gone looks in the cache again, and so misses nothing.
bool IntakeKeeper::take_cell(std::size_t index, Taker taker) {
  Cell& cell = cells_[index];
  const std::uint64_t state = cell.state.load(std::memory_order_acquire);
  if ((state & kOffered) != kOffered) return false;
  const Offer offer = cell.offer();
  taker(offer, own_pages_[index]);
  unmark(offer.key);
  // No reader may take the next page for this block's, and no writer the last for the cell's.
  cell.state.store(state - 1, std::memory_order_relaxed);
  std::atomic_thread_fence(std::memory_order_release);
  cell.page.store(own_pages_[index], std::memory_order_relaxed);
  cell.state.store(state + 1, std::memory_order_release);
  return true;
}

void Intake::forget(std::uint32_t member) const {
  for (std::size_t index = 0; index < cells(); ++index) {
    const std::uint64_t state = cells_[index].state;
    if ((state & kOffered) == member) cells_[index].state = (state | kOffered) + 1;
    if ((state & kOffered) == kOffered) announce(index);
  }
}

}  // namespace ff
