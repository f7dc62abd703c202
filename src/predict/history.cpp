#include "predict/history.h"

#include <algorithm>
#include <bit>

namespace ff {
namespace {

// A kept chunk that is not replayed gives way once this many histories' worth have gone by.
constexpr std::size_t kStaleTurns = 6;
constexpr std::size_t kQueueBytesPerChunk = 12;

}  // namespace

History::History(Budget budget)
    : max_chunks_(std::max<std::size_t>(budget.bytes / (sizeof(Chunk) + kQueueBytesPerChunk),
                                        2 * budget.lanes + 8)),
      open_(budget.lanes),
      queues_(max_chunks_) {
  chunks_.reserve(max_chunks_);  // Pages are touched only as the history grows.
  chunks_.emplace_back();
}

History::Position History::append(std::uint32_t lane, Entry entry, Address address_end) {
  const auto entry_bits = static_cast<std::uint8_t>(std::bit_width(address_end) + 1);
  std::uint32_t& index = open_[lane];
  const std::uint32_t end_byte = chunks_[index].count * entry_bits / 8;
  if (chunks_[index].entry_bits != entry_bits ||
      end_byte + sizeof(std::uint64_t) > sizeof(Chunk::packed)) {
    const std::uint32_t fresh = allocate();
    chunks_[fresh] = {.serial = ++serial_, .entry_bits = entry_bits};
    if (index != 0) {
      chunks_[index].next = fresh;
      chunks_[index].next_serial = serial_;
      close(index);
    }
    index = fresh;
  }

  Chunk& chunk = chunks_[index];
  const std::uint32_t bit = chunk.count * entry_bits;
  std::uint64_t word = 0;
  std::memcpy(&word, &chunk.packed[bit / 8], sizeof word);
  word |= (std::uint64_t{entry.address} << 1 | (entry.foreseen ? 1 : 0)) << bit % 8;
  std::memcpy(&chunk.packed[bit / 8], &word, sizeof word);
  chunk.foreseen += entry.foreseen ? 1 : 0;
  return index << kOffsetBits | chunk.count++;
}

std::uint32_t History::seek(Position& position, Address address, std::uint32_t window) const {
  for (std::uint32_t steps = 0; steps < window && (position = after(position)) != 0;) {
    const Chunk& chunk = chunks_[position >> kOffsetBits];
    const std::uint32_t first = position & kOffsetMask;
    const std::uint32_t count = std::min(chunk.count - first, window - steps);
    for (std::uint32_t i = 0; i < count; ++i) {
      if (chunk.word(first + i) >> 1 != address) continue;
      position += i;
      return steps + i + 1;
    }
    position += count - 1;
    steps += count;
  }
  return 0;
}

void History::supersede(Position position, std::uint32_t entries) {
  const std::uint32_t index = position >> kOffsetBits;
  if (3 * entries > chunks_[index].count && queues_.queue_of(index) < kSuperseded)
    queues_.push(kSuperseded, index);
}

void History::close(std::uint32_t index) {
  const bool proven = 2 * chunks_[index].foreseen > chunks_[index].count;
  queues_.push(proven ? kKept : kRecent, index);
  if (queues_.size(kRecent) > max_chunks_ - max_kept() && queues_.size(kKept) < max_kept()) {
    queues_.push(kKept, queues_.oldest(kRecent));
  }
}

std::uint32_t History::allocate() {
  if (chunks_.size() < max_chunks_) {
    chunks_.emplace_back();
    return static_cast<std::uint32_t>(chunks_.size() - 1);
  }
  if (queues_.size(kSuperseded) != 0) return queues_.pop(kSuperseded);
  overflowed_ = true;
  if (queues_.size(kKept) == 0) return queues_.pop(kRecent);
  const bool stale = serial_ - chunks_[queues_.oldest(kKept)].serial > kStaleTurns * max_chunks_;
  if (stale) return queues_.pop(kKept);
  if (queues_.size(kRecent) > (max_chunks_ - max_kept()) / 4) return queues_.pop(kRecent);
  // Not the oldest: in a loop, that is the next to be read.
  auto index = static_cast<std::uint32_t>(mix(serial_) % max_chunks_);
  while (queues_.queue_of(index) != kKept) index = (index + 1) % max_chunks_;
  queues_.erase(index);
  return index;
}

std::size_t History::max_kept() const { return (max_chunks_ - open_.size()) * 7 / 8; }

std::size_t History::memory_bytes() const {
  return chunks_.size() * sizeof(Chunk) + open_.size() * sizeof(open_[0]) + queues_.memory_bytes();
}

}  // namespace ff
