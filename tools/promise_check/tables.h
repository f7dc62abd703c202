// How the regions of rows are laid out, and what their bytes say.
//
// A cell is a row's part of one block, which is the most that is promised to be atomic. Each is a
// register or a counter of its own, and is known by its offset.
#pragma once

#include <cstring>
#include <span>
#include <vector>

#include "record.h"

namespace promise {

using Bytes = std::span<std::byte>;

struct Table {
  std::uint64_t first_block;
  std::uint64_t end_block;
  std::uint64_t gap_bytes;  // Before its first row.
  std::uint64_t row_bytes;

  [[nodiscard]] std::uint64_t offset_of(std::uint64_t row) const {
    return first_block * FF_BLOCK_SIZE + gap_bytes + row * row_bytes;
  }
  [[nodiscard]] std::uint64_t rows() const {
    return (end_block * FF_BLOCK_SIZE - offset_of(0)) / row_bytes;
  }
};

inline constexpr std::array kRowTables{Table{0, 32, 5, 24},        Table{32, 288, 3, 100},
                                       Table{288, 544, 0, 128},    Table{544, 1568, 0, 256},
                                       Table{1568, 2592, 7, 1000}, Table{2592, 3104, 11, 6000}};
inline constexpr std::array kCounterTables{Table{0, 32, 0, 16}, Table{32, 288, 8, 72},
                                           Table{288, 1312, 0, 256}, Table{1312, 1568, 24, 5000}};

inline std::span<const Table> tables_of(std::uint32_t space) {
  if (space == kCounters) return kCounterTables;
  return kRowTables;
}

struct Cell {
  std::uint32_t space;
  std::uint64_t offset;
  Bytes bytes;  // In the caller's buffer.

  // A counter's words are each a multiple of its first, so that sums of them are right too.
  [[nodiscard]] Block words(std::uint64_t value) const {
    if (space != kCounters) return content(space, offset, value);
    Block factors = content(space, offset, 1);
    for (std::uint64_t& factor : factors) factor *= value;
    return factors;
  }
  void fill(std::uint64_t value) const {
    std::memcpy(bytes.data(), words(value).data(), bytes.size());
  }
  // A shorter one can't say which write it came from.
  [[nodiscard]] bool holds_a_value() const { return bytes.size() >= sizeof(std::uint64_t); }
  [[nodiscard]] std::uint64_t value() const {
    std::uint64_t first = 0;
    std::memcpy(&first, bytes.data(), sizeof first);
    return std::memcmp(bytes.data(), words(first).data(), bytes.size()) == 0 ? first : kGarbage;
  }
};

// Ranges of one length, and a buffer for them.
struct Ranges {
  std::vector<std::uint64_t> offsets;
  std::size_t length = 0;
  // A call that claims success and leaves it alone must not pass for a read of zeros.
  std::vector<std::byte> data = std::vector(offsets.size() * length, std::byte{0xff});

  Bytes operator[](std::size_t index) { return Bytes(data).subspan(index * length, length); }

  // Each range must begin and end where a row or a block does.
  std::vector<Cell> cells(std::uint32_t space) {
    std::vector<Cell> found;
    for (std::size_t i = 0; i < offsets.size(); ++i) {
      const Table& table = *std::ranges::upper_bound(tables_of(space), offsets[i] / FF_BLOCK_SIZE,
                                                     {}, &Table::end_block);
      std::uint64_t at = offsets[i];
      for (Bytes rest = (*this)[i]; !rest.empty();) {
        const std::uint64_t in_row = (at + table.row_bytes - table.offset_of(0)) % table.row_bytes;
        const std::uint64_t size =
            std::min(table.row_bytes - in_row, FF_BLOCK_SIZE - at % FF_BLOCK_SIZE);
        found.push_back({space, std::exchange(at, at + size), rest.first(size)});
        rest = rest.subspan(size);
      }
    }
    return found;
  }
};

}  // namespace promise
