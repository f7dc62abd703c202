// What the header of a .npy file in C order says of its rows.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace ff {

// How much of a file a header may take. The Python package takes no longer one.
inline constexpr std::size_t kMaxNpyHeaderBytes = (1 << 20) + 12;

struct NpyHeader {
  static constexpr std::size_t kStartBytes = 12;

  // Empty unless these bytes begin with a whole one, of an array that has an axis.
  static std::optional<NpyHeader> parse(std::string_view start);
  // The size of the header that these first kStartBytes begin, or 0.
  static std::size_t size_from(std::string_view start);

  // The same header with that length, in so many bytes and without any comment. Empty if it can't
  // be.
  [[nodiscard]] std::string rewritten(std::uint64_t new_rows, std::size_t size_bytes) const;
  // Of appends under way, as a writable table's comment lists them. Those that came with a copy
  // of another region don't count.
  [[nodiscard]] bool has_claims(std::uint64_t region) const;

  std::string text;  // All of it.
  std::uint64_t rows = 0;
  std::uint64_t row_bytes = 0;  // These two are 0 for an unknown type.
  std::uint64_t element_bytes = 0;
  std::string row_type;  // Equal for tables that differ only in their length.
};

// The size of each row, if this is the start of a .npy file in C order that ends with its last row.
// Otherwise 0.
std::size_t npy_row_bytes(std::string_view start, std::uint64_t file_bytes);

}  // namespace ff
