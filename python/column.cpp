#include "column.h"

#include <bit>
#include <cmath>

namespace {

constexpr Id kBlockBytes = FF_BLOCK_SIZE;
constexpr Id kBatchBytes = 2 << 20;
// A block costs about as much as this many small pieces that move by themselves.
constexpr Id kPiecesPerBlockCost = 16;

// How many aligned pieces some bytes need, if they follow those that ended at `before`.
Id new_pieces(Range bytes, Id before, int shift) {
  const Id first = bytes.begin >> shift;
  return ((bytes.end - 1) >> shift) - first + (first == (before - 1) >> shift ? 0 : 1);
}

double from_half(Id bits) {
  const int exponent = bits >> 10 & 31;
  const Id fraction = bits & 1023;
  double size = std::ldexp(exponent == 0 ? 2 * fraction : 1024 + fraction, exponent - 25);
  if (exponent == 31) size = fraction == 0 ? INFINITY : NAN;
  return bits >> 15 == 0 ? size : -size;
}

}  // namespace

std::size_t Column::Cover::add(Range wanted) {
  const Id size = Id{1} << shift;
  Id offset = wanted.begin & -size;
  if (!offsets.empty() && static_cast<Id>(offsets.back()) == offset) offsets.pop_back();
  const std::size_t at = (offsets.size() << shift) + (wanted.begin - offset);
  for (; offset < wanted.end; offset += size) offsets.push_back(offset);
  return at;
}

Range Column::bytes_of(Range range) const {
  return {array_.offset + range.begin * array_.item_bytes,
          array_.offset + range.end * array_.item_bytes};
}

std::span<const Column::Part> Column::fetch(std::span<const Range> ranges, Place& next) {
  const bool is_table = array_.region != nullptr;
  pieces_.shift = std::countr_zero<std::uint64_t>(is_table ? piece_bytes_ : array_.item_bytes);
  blocks_.shift = std::countr_zero<std::uint64_t>(kBlockBytes);
  parts_.clear();
  Id pieces = 0;
  Id blocks = 0;
  const Id most_values = kBatchBytes / array_.item_bytes;
  for (Id before = -kBlockBytes;
       next.index < ranges.size() && pieces << pieces_.shift < kBatchBytes;) {
    const Range whole = ranges[next.index];
    const Id begin = whole.begin + next.done;
    const Range range{begin, std::min(whole.end, begin + most_values)};
    if (range.count() > 0) {
      parts_.push_back({next.index, range});
      const Range bytes = bytes_of(range);
      pieces += new_pieces(bytes, before, pieces_.shift);
      blocks += new_pieces(bytes, before, blocks_.shift);
      before = bytes.end;
    }
    next =
        range.end == whole.end ? Place{next.index + 1} : Place{next.index, range.end - whole.begin};
  }
  const bool is_dense = pieces >= blocks * kPiecesPerBlockCost;
  pieces_.offsets.clear();
  blocks_.offsets.clear();
  for (Part& part : parts_) {
    const Range bytes = bytes_of(part.range);
    part.is_in_blocks = is_table && (is_dense || bytes.count() >= kBlockBytes / 2);
    part.at = (part.is_in_blocks ? blocks_ : pieces_).add(bytes);
  }
  gather(pieces_);
  gather(blocks_);
  return parts_;
}

void Column::gather(Cover& cover) {
  auto& offsets = cover.offsets;
  if (offsets.empty()) return;
  const std::uint64_t size = std::uint64_t{1} << cover.shift;
  cover.bytes.resize(std::max(cover.bytes.size(), offsets.size() * size));
  if (array_.reader != nullptr) {
    return call_.with_gil([&] {
      PyObject* none =
          PyObject_CallFunction(array_.reader, "NnN", PyLong_FromVoidPtr(offsets.data()),
                                std::ssize(offsets), PyLong_FromVoidPtr(cover.bytes.data()));
      Py_DecRef(none);
      return none != nullptr;
    });
  }
  const auto read = [&](std::span<const std::uint64_t> starts, std::size_t length, std::byte* out) {
    const ff_status status = ff_gather(array_.region, starts.data(), starts.size(), length, out);
    if (status != FF_OK) call_.fail_with(status);
  };
  // The last piece may reach past the region's end, so it is read apart, and the first in its
  // place.
  const std::uint64_t end = bytes_of({0, array_.length}).end;
  const std::uint64_t tail = end & -size;
  std::vector<std::size_t> tails;
  for (std::size_t i = 0; i < offsets.size(); ++i) {
    if (offsets[i] != tail) continue;
    tails.push_back(i);
    offsets[i] = 0;
  }
  if (tails.size() < offsets.size()) read(offsets, size, cover.bytes.data());
  if (tails.empty()) return;
  std::array<std::byte, kBlockBytes> last;
  read({&tail, 1}, end - tail, last.data());
  for (const std::size_t i : tails) std::memcpy(&cover.bytes[i * size], last.data(), end - tail);
}

void Column::convert(const std::byte* bytes, Id& value) const {
  std::uint64_t bits = 0;
  for (Id i = 0; i < array_.item_bytes; ++i) {
    bits = bits << 8 |
           static_cast<std::uint8_t>(bytes[array_.is_swapped ? i : array_.item_bytes - 1 - i]);
  }
  const int spare_bits = 64 - 8 * array_.item_bytes;
  value = array_.kind == 'i' ? static_cast<Id>(bits << spare_bits) >> spare_bits
                             : static_cast<Id>(bits);
}

void Column::convert(const std::byte* bytes, double& value) const {
  Id bits = 0;
  convert(bytes, bits);
  if (array_.kind == 'i') {
    value = static_cast<double>(bits);
  } else if (array_.kind != 'f') {
    value = static_cast<double>(static_cast<std::uint64_t>(bits));
  } else if (array_.item_bytes == 2) {
    value = from_half(bits);
  } else if (array_.item_bytes == 4) {
    value = std::bit_cast<float>(static_cast<std::uint32_t>(bits));
  } else {
    value = std::bit_cast<double>(bits);
  }
}
