// How the blocks that a program has fetched get into its job's cache, with nobody waiting.
//
// Only the agent changes the cache. So a program copies such a block into the spare page of a free
// *cell* and offers that, and the cache later takes the page in exchange for a free one. Until then
// the job's threads find the block here. Programs also mark the blocks that they are fetching, so
// that the agent does not prefetch those as well.
//
// All of this lies in memory that programs write, and the agent trusts it with nothing but the
// content of that job's own cache. spec/intake.pml is the model.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "cache/leases.h"
#include "cache/stamps.h"
#include "cache/write_guard.h"

namespace ff {

class Intake {
 public:
  struct Offer {
    BlockKey key;
    Stamp asked = 0;  // What the stamps said before the block was asked for.
    Lessors lessors;
  };

  // The memory for so many cells, a power of two. It starts as zeros, at the start of a cache line.
  static std::size_t bytes(std::size_t cells) {
    return sizeof(Head) + cells * sizeof(Cell) + marks_for(cells) * sizeof(Mark);
  }
  static constexpr std::size_t kMostCells = 4096;

  Intake(std::size_t cells, std::byte* memory, std::byte* pages, std::size_t block_bytes);

  [[nodiscard]] std::size_t cells() const { return cell_mask_ + 1; }
  [[nodiscard]] bool has_offers() const {
    return head_->words.load(std::memory_order_relaxed) != 0;
  }

  // Marks are shared by blocks, so one may be lost. That costs a second fetch at worst.
  void mark(BlockKey key) const {
    const CacheWriting writing;
    mark_of(key).key.store(key.bits(), std::memory_order_relaxed);
  }
  void unmark(BlockKey key) const {
    const CacheWriting writing;
    if (is_marked(key)) mark_of(key).key.store(0, std::memory_order_release);
  }
  [[nodiscard]] bool is_marked(BlockKey key) const {
    return mark_of(key).key.load(std::memory_order_acquire) == key.bits();
  }

  // A thread that waits for a prefetch sets the lowest bit, looks once more, and sleeps on it. The
  // agent then adds one when the next of the job's prefetches end.
  [[nodiscard]] std::atomic<std::uint32_t>& bell() const { return head_->bell; }

  // `member` is the calling process. False if no cell is free, and the block is then not cached.
  bool offer(const Offer& offer, Bytes block, std::uint32_t member) const;
  // Copies an offered block's bytes from `offset` on. The caller must check that it is still good.
  [[nodiscard]] std::optional<Offer> copy(BlockKey key, std::size_t offset,
                                          std::span<std::byte> out) const;
  // The process has gone, perhaps in the middle of an offer.
  void forget(std::uint32_t member) const;

 private:
  friend class IntakeKeeper;

  // The low half of a cell's state is 0 while it is free, then the member that fills it, and then
  // kOffered. The high half rises when it becomes free again.
  static constexpr std::uint32_t kOffered = 0xffffffff;

  struct Cell {
    std::atomic<std::uint64_t> state;
    std::atomic<std::uint64_t> key;
    std::atomic<Stamp> asked;
    std::atomic<std::uint32_t> lessors;
    std::atomic<std::uint32_t> page;

    [[nodiscard]] Offer offer() const;
  };
  struct Mark {
    std::atomic<std::uint64_t> key;
    std::atomic<std::uint32_t> cell;  // Where it was last offered.
  };
  struct alignas(kCacheLine) Head {
    std::atomic<std::uint32_t> next;
    alignas(kCacheLine) std::atomic<std::uint32_t> bell;
    alignas(kCacheLine) std::atomic<std::uint64_t> words;  // A bit for each of the following.
    std::array<std::atomic<std::uint64_t>, kMostCells / 64> offered;
  };

  static std::size_t marks_for(std::size_t cells) { return std::max<std::size_t>(4 * cells, 4096); }
  // Neighbouring blocks have neighbouring marks, so a run loses none.
  [[nodiscard]] Mark& mark_of(BlockKey key) const {
    return marks_[(mix(key.bits() & ~mark_mask_) + key.block) & mark_mask_];
  }
  void announce(std::size_t cell) const;

  Head* head_;
  Cell* cells_;
  Mark* marks_;
  std::byte* pages_;
  std::size_t block_bytes_;
  std::size_t cell_mask_;
  std::uint64_t mark_mask_;
};

// The agent's side. One thread at a time.
class IntakeKeeper : public Intake {
 public:
  // The cells begin with the pages from `first_page` on.
  IntakeKeeper(const Intake& intake, std::uint32_t first_page);

  // Shows `taker` up to `most` offers, about in the order in which they were made, and frees their
  // cells. It may exchange a page for another. Returns how many it showed.
  using Taker = absl::FunctionRef<void(const Offer&, std::uint32_t& page)>;
  std::size_t take(std::size_t most, Taker taker);

 private:
  bool take_cell(std::size_t index, Taker taker);

  std::vector<std::uint32_t> own_pages_;  // By cell.
  unsigned word_ = 0;                     // Where the next offers are expected.
};

}  // namespace ff
