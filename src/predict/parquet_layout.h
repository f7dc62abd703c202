// Where a Parquet file's column chunks are, by its footer. It only guides guesses, so a footer that
// lies costs fetches, and never a wrong byte.
#pragma once

#include <optional>
#include <vector>

#include "base/types.h"

namespace ff {

// One column of one row group.
struct ColumnChunk {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
  std::uint32_t group = 0;
  std::uint32_t column = 0;
};

class ParquetLayout {
 public:
  // The file's last bytes: the footer's length, and "PAR1".
  static constexpr std::size_t kTrailerBytes = 8;

  // Where the footer begins. Empty if this is no Parquet file, or its footer is too long.
  static std::optional<std::uint64_t> find_footer(Bytes trailer, std::uint64_t file_bytes);
  // Empty unless its chunks lie before it, one after the other. It takes any bytes.
  static std::optional<ParquetLayout> parse(Bytes footer, std::uint64_t footer_begin);

  [[nodiscard]] std::uint64_t footer_begin() const { return footer_begin_; }
  // These are in the order of the file.
  [[nodiscard]] std::span<const ColumnChunk> chunks() const { return chunks_; }
  [[nodiscard]] std::span<const ColumnChunk> chunks_in(std::uint64_t begin,
                                                       std::uint64_t end) const;
  [[nodiscard]] std::span<const ColumnChunk> chunks_of(std::uint32_t group) const;

 private:
  std::vector<ColumnChunk> chunks_;
  std::uint64_t footer_begin_ = 0;
};

}  // namespace ff
