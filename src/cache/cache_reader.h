// Looks blocks up while the agent changes the cache, with no lock and no system call.
#pragma once

#include <cstring>
#include <optional>

#include "base/block_copy.h"
#include "base/expect.h"
#include "cache/cache_layout.h"

namespace ff {

// A lookup that races with the agent may miss a block that is there, and never finds a wrong one.
class CacheReader {
 public:
  // What was copied out, until it is confirmed.
  struct Sighting {
    const CacheEntry* entry;   // Null if the block is still in the intake,
    std::uint64_t generation;  // and this is then its stamp.
    // g++ would copy bit-fields through the stack, and that waits for all the block's stores.
    std::uint32_t lessor_bits;
    BlockKey key;

    [[nodiscard]] Lessors lessors() const { return std::bit_cast<Lessors>(lessor_bits); }
  };

  // Bytes of a block.
  struct Place {
    BlockKey key;
    std::size_t offset;
    std::size_t size;
  };

  CacheReader(const CacheLayout& layout, std::byte* memory)
      : pages_(memory),
        index_(reinterpret_cast<const IndexCell*>(memory + layout.index_offset())),
        entries_(reinterpret_cast<const CacheEntry*>(memory + layout.entries_offset())),
        flags_(reinterpret_cast<const CacheFlags*>(memory + layout.flag_offset())),
        block_bytes_(layout.block_bytes()),
        mask_(layout.cells() - 1),
        intake_(layout.intake_cells(), memory + layout.intake_offset(), memory, block_bytes_),
        stamps_(layout.capacity(), memory + layout.stamps_offset()) {}

  [[nodiscard]] std::size_t block_bytes() const { return block_bytes_; }
  [[nodiscard]] const Intake& intake() const { return intake_; }

  // Neighbouring blocks get neighbouring cells, so a scan touches few of the index's cache lines.
  static std::uint32_t hash(BlockKey key) {
    constexpr std::uint32_t kRun = 4;
    return static_cast<std::uint32_t>(mix(key.bits() / kRun)) * kRun + key.block % kRun;
  }

  // Whether no block is cached or on its way.
  [[nodiscard]] bool is_empty() const {
    return !intake_.has_offers() && !flags_->has_any.load(std::memory_order_relaxed);
  }

  // Finds blocks that are on their way too.
  [[nodiscard]] EntryId find(BlockKey key) const {
    const std::uint32_t tag = hash(key);
    for (std::size_t at = tag & mask_;; at = (at + 1) & mask_) {
      const std::uint64_t cell = index_[at].load(std::memory_order_acquire);
      if (cell == 0) return kNoEntry;
      const EntryId id = static_cast<EntryId>(cell) - 1;
      if (cell >> 32 == tag && entries_[id].key.load(std::memory_order_relaxed) == key.bits()) {
        return id;
      }
    }
  }

  // Empty unless the block has been asked for as a prefetch, and has yet to arrive.
  [[nodiscard]] std::optional<DueTime> due_time(BlockKey key) const {
    const EntryId id = find(key);
    if (id == kNoEntry) return std::nullopt;
    if (entries_[id].page.load(std::memory_order_acquire) != kPageDue) return std::nullopt;
    return DueTime{entries_[id].lessors.load(std::memory_order_relaxed)};
  }

  // Starts loading the part of the index that a lookup of this key will need.
  void expect(BlockKey key) const { expect_read(&index_[hash(key) & mask_]); }

  // Starts loading what copies from these places will need. A lookup is three loads, each of which
  // waits for memory before the next can start. Those of different lookups can wait together.
  void expect(std::span<const Place> places) const {
    for (const Place& place : places) expect(place.key);
    for (const Place& place : places) {
      const std::uint64_t cell = index_[hash(place.key) & mask_].load(std::memory_order_relaxed);
      if (cell != 0) expect_read(&entries_[static_cast<EntryId>(cell) - 1]);
    }
    for (const Place& place : places) {
      const EntryId id = find(place.key);
      const Page page =
          id == kNoEntry ? kNoPage : entries_[id].page.load(std::memory_order_relaxed);
      if (page >= kPageDue) continue;
      const std::byte* first = pages_ + page * block_bytes_ + place.offset;
      for (std::size_t at = 0; at < std::min(place.size, kMostExpectedBytes); at += kCacheLine) {
        expect_read(first + at);
      }
    }
  }

  // Copies the block's bytes from `offset` on. They mean nothing unless `confirm` then agrees.
  [[nodiscard]] std::optional<Sighting> copy(BlockKey key, std::size_t offset,
                                             std::span<std::byte> out) const {
    if (auto sighting = copy_entry(key, offset, out)) return sighting;
    return copy_newcomer(key, offset, out);
  }

  // `now` must be read after the copy. The entry is checked last, so a lease that was granted, or
  // a bar that was lifted, after the block was dropped can't vouch for it.
  [[nodiscard]] bool confirm(const Sighting& sighting, const LeaseTable& leases, Nanos now) const {
    return leases.covers(sighting.lessors(), now) && !flags_->is_barred(sighting.key.region) &&
           (sighting.entry != nullptr
                ? sighting.entry->generation.load(std::memory_order_acquire) == sighting.generation
                : stamps_.is_unchanged_since(sighting.key, sighting.generation));
  }

 private:
  static constexpr std::size_t kMostExpectedBytes = 256;  // The processor follows from there.

  [[nodiscard]] std::optional<Sighting> copy_entry(BlockKey key, std::size_t offset,
                                                   std::span<std::byte> out) const {
    const EntryId id = find(key);
    if (id == kNoEntry) return std::nullopt;
    const CacheEntry& entry = entries_[id];
    const std::uint64_t generation = entry.generation.load(std::memory_order_acquire);
    const Page page = entry.page.load(std::memory_order_acquire);
    if (page >= kPageDue || entry.key.load(std::memory_order_relaxed) != key.bits()) {
      return std::nullopt;
    }
    const std::uint32_t lessors = entry.lessors.load(std::memory_order_relaxed);
    std::memcpy(out.data(), pages_ + page * block_bytes_ + offset, out.size());
    std::atomic_thread_fence(std::memory_order_acquire);
    return Sighting{&entry, generation, lessors, key};
  }

  // It may have moved on from the intake since the cache was searched.
  [[nodiscard, gnu::noinline]] std::optional<Sighting> copy_newcomer(
      BlockKey key, std::size_t offset, std::span<std::byte> out) const {
    const auto offer = intake_.copy(key, offset, out);
    if (!offer) return copy_entry(key, offset, out);
    return Sighting{nullptr, offer->asked, std::bit_cast<std::uint32_t>(offer->lessors), key};
  }

  const std::byte* pages_;
  const IndexCell* index_;
  const CacheEntry* entries_;
  const CacheFlags* flags_;
  std::size_t block_bytes_;
  std::size_t mask_;
  Intake intake_;
  Stamps stamps_;
};

}  // namespace ff
