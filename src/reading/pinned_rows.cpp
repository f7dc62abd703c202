#include "reading/pinned_rows.h"

namespace ff {
namespace {

// So many rows wait for memory together.
constexpr std::size_t kLead = 32;

// It is passed by value, so that it stays in registers across the stores of a copy.
struct Pages {
  // Null unless the byte's block is there.
  [[nodiscard]] const std::byte* find(std::uint64_t offset) const {
    if (offset >> shift >= blocks.size()) [[unlikely]] {
      return nullptr;
    }
    PinnedBlock& block = blocks[offset >> shift];
    const Stamp asked = block.state.load(std::memory_order_acquire) - 1;
    if (asked - dropped >= PinnedBlock::kFilling - 1 - dropped) [[unlikely]] {
      return nullptr;
    }
    block.note_read();
    const std::size_t page = std::min(block.page.load(std::memory_order_relaxed), last_page);
    return bytes + (page << shift) + (offset & mask);
  }

  std::span<PinnedBlock> blocks;
  Stamp dropped;
  const std::byte* bytes;
  Page last_page;
  int shift;
  std::size_t mask;
};

// For numbers, of which none spans blocks.
template <std::size_t kBytes>
Copied copy_values(const Pages pages, const RowPart part, std::byte* out) {
  std::array<const std::byte*, kLead> found;
  std::size_t count = 0;
  const auto copy = [&](std::size_t at) {
    std::memcpy(out + at * kBytes, found[at % kLead], kBytes);
  };
  for (; count < part.ids.size(); ++count) {
    const std::byte* const value = pages.find(part.first_byte + part.ids[count] * kBytes);
    if (value == nullptr) break;
    expect_read(value);
    if (count >= kLead) copy(count - kLead);
    found[count % kLead] = value;
  }
  for (std::size_t at = count - std::min(count, kLead); at < count; ++at) copy(at);
  return {count, count * kBytes};
}

Copied copy_ranges(const Pages pages, const RowPart part, std::byte* const out) {
  constexpr std::size_t kRanges = kLead / 2;
  std::array<std::array<Bytes, 2>, kRanges> found;
  std::byte* next = out;
  std::size_t count = 0;
  const auto copy = [&](std::size_t at) {
    for (const Bytes bytes : found[at % kRanges]) {
      if (bytes.empty()) return;
      std::memcpy(std::exchange(next, next + bytes.size()), bytes.data(), bytes.size());
    }
  };
  for (; count < part.ids.size(); ++count) {
    const std::uint64_t offset = part.offset(count);
    const std::uint64_t length = part.length(count);
    const std::size_t head = std::min(length, pages.mask + 1 - (offset & pages.mask));
    const std::byte* const first = length == 0 ? pages.bytes : pages.find(offset);
    const std::byte* const rest = head == length ? pages.bytes : pages.find(offset + head);
    if (length > pages.mask + 1 || first == nullptr || rest == nullptr) break;
    expect_bytes({first, head});
    if (count >= kRanges) copy(count - kRanges);
    found[count % kRanges] = {Bytes(first, head), Bytes(rest, length - head)};
  }
  for (std::size_t at = count - std::min(count, kRanges); at < count; ++at) copy(at);
  return {count, static_cast<std::size_t>(next - out)};
}

}  // namespace

Copied copy_pinned(const RowCache& cache, std::span<PinnedBlock> blocks, Stamp dropped,
                   const RowPart& part, std::byte* out) {
  const ByteLayout layout = part.region->layout();
  const std::size_t page_bytes = cache.layout.page_bytes();
  if (layout.block_bytes() != page_bytes || layout.first_block_bytes() != page_bytes) return {};
  const Pages pages{.blocks = blocks,
                    .dropped = dropped,
                    .bytes = cache.bytes,
                    .last_page = cache.bounded(kNoPage),
                    .shift = cache.layout.page_shift(),
                    .mask = page_bytes - 1};
  const auto has_values_of = [&](std::size_t bytes) {
    return part.stops == nullptr && part.row_bytes == bytes && part.stride == bytes &&
           part.first_byte % bytes == 0 && bytes <= page_bytes;
  };
  if (has_values_of(4)) return copy_values<4>(pages, part, out);
  if (has_values_of(8)) return copy_values<8>(pages, part, out);
  return copy_ranges(pages, part, out);
}

}  // namespace ff
