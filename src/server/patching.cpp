#include "server/patching.h"

#include <algorithm>
#include <bit>
#include <functional>

#include "base/checksum.h"
#include "base/halves.h"

namespace ff {
namespace {

template <typename Format>
struct AddNarrow {
  std::uint32_t operator()(std::uint16_t left, std::uint16_t right) const {
    return Format::narrow(std::bit_cast<std::uint32_t>(Format::widen(left) + Format::widen(right)));
  }
};

template <typename Element, typename Add, std::size_t kCount>
void add_some(std::byte* to, const std::byte* from) {
  std::array<Element, kCount> sums;
  std::array<Element, kCount> addends;
  std::memcpy(sums.data(), to, sizeof sums);
  std::memcpy(addends.data(), from, sizeof addends);
  std::ranges::transform(sums, addends, sums.begin(), Add{});
  std::memcpy(to, sums.data(), sizeof sums);
}

// The compiler uses vector instructions only for a fixed count.
template <typename Element, typename Add = std::plus<>>
void add_as(std::byte* to, Bytes from) {
  constexpr std::size_t kVectorBytes = 16;
  std::size_t at = 0;
  for (; at + kVectorBytes <= from.size(); at += kVectorBytes) {
    add_some<Element, Add, kVectorBytes / sizeof(Element)>(to + at, &from[at]);
  }
  for (; at < from.size(); at += sizeof(Element)) add_some<Element, Add, 1>(to + at, &from[at]);
}

void swap_if_equal(std::byte* to, Bytes expected, Bytes desired) {
  if (std::ranges::equal(expected, Bytes(to, expected.size())))
    std::copy_n(desired.data(), desired.size(), to);
}

void apply(PatchOp op, std::byte* to, Bytes from) {
  switch (op) {
    case PatchOp::kSet:
    case PatchOp::kStep:
      return static_cast<void>(std::memcpy(to, from.data(), from.size()));
    case PatchOp::kSwap:
      return swap_if_equal(to, from.first(from.size() / 2), from.last(from.size() / 2));
    case PatchOp::kAddInt8:
      return add_as<std::uint8_t>(to, from);
    case PatchOp::kAddInt16:
      return add_as<std::uint16_t>(to, from);
    case PatchOp::kAddInt32:
      return add_as<std::uint32_t>(to, from);
    case PatchOp::kAddInt64:
      return add_as<std::uint64_t>(to, from);
    case PatchOp::kAddFloat16:
      return add_as<std::uint16_t, AddNarrow<Float16>>(to, from);
    case PatchOp::kAddBfloat16:
      return add_as<std::uint16_t, AddNarrow<Bfloat16>>(to, from);
    case PatchOp::kAddFloat32:
      return add_as<float>(to, from);
    case PatchOp::kAddFloat64:
      return add_as<double>(to, from);
  }
}

}  // namespace

std::uint32_t apply_patches(BlockKey key, const BlockPatches& patches, PatchOp op,
                            std::span<std::byte> block, std::uint32_t crc) {
  patches.for_each([&](const PatchHead& patch, Bytes bytes) {
    const std::span<std::byte> range = block.subspan(patch.offset, patch.length);
    const bool sets = op == PatchOp::kSet;
    if (sets && range.size() == block.size()) {
      apply(op, range.data(), bytes);
      crc = patch.crc;
      return;
    }
    const std::uint32_t before = patch_checksum(key, op, patch.offset, range);
    apply(op, range.data(), bytes);
    const std::uint32_t after = sets ? patch.crc : patch_checksum(key, op, patch.offset, range);
    crc ^= shift_checksum(before ^ after, block.size() - patch.offset - patch.length);
  });
  return crc;
}

bool sets_all(const BlockPatches& patches, PatchOp op, std::size_t bytes) {
  if (op != PatchOp::kSet || patches.patches.size() < bytes) return false;
  std::size_t end = 0;
  patches.for_each([&](const PatchHead& patch, Bytes /*bytes*/) {
    if (patch.offset <= end) end = std::max<std::size_t>(end, patch.offset + patch.length);
  });
  if (end >= bytes) return true;
  std::array<bool, kBlockBytes> is_set{};  // They may be out of order.
  patches.for_each([&](const PatchHead& patch, Bytes /*bytes*/) {
    std::fill_n(is_set.begin() + patch.offset, patch.length, true);
  });
  return std::memchr(is_set.data(), 0, bytes) == nullptr;
}

BlockPatches as_whole_block(BlockKey key, const BlockPatches& patches, std::size_t block_bytes,
                            std::vector<std::byte>& buffer) {
  buffer.assign(sizeof(PatchHead) + block_bytes, std::byte{});
  const auto block = std::span(buffer).subspan(sizeof(PatchHead));
  const PatchHead patch{0, static_cast<std::uint16_t>(block_bytes),
                        apply_patches(key, patches, PatchOp::kSet, block, checksum(key, block))};
  std::memcpy(buffer.data(), &patch, sizeof patch);
  BlockHead head = patches.head;
  head.bytes = static_cast<std::uint16_t>(buffer.size());
  return {head, buffer};
}

}  // namespace ff
