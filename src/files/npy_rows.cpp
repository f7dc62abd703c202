#include "files/npy_rows.h"

#include <algorithm>
#include <charconv>
#include <cstring>
#include <string>

namespace ff {
namespace {

constexpr std::string_view kMagic = "\x93NUMPY";
constexpr std::size_t kLengthOffset = kMagic.size() + 2;  // After the version.

// Of a Python literal, with no spaces and one kind of quote.
std::string normalized(std::string_view literal) {
  std::string text(literal);
  std::erase_if(text, [](unsigned char c) { return std::isspace(c) != 0; });
  std::ranges::replace(text, '"', '\'');
  return text;
}

}  // namespace

// The number of rows and the file's size give the answer, whatever the dtype is.
std::size_t npy_row_bytes(std::string_view start, std::uint64_t file_bytes) {
  std::uint32_t length = 0;
  if (!start.starts_with(kMagic) || start.size() < kLengthOffset + sizeof length) return 0;
  const std::size_t width = start[kMagic.size()] == 1 ? 2 : 4;
  std::memcpy(&length, &start[kLengthOffset], width);
  const std::size_t header_bytes = kLengthOffset + width + length;
  if (header_bytes > std::min<std::uint64_t>(start.size(), file_bytes)) return 0;

  const std::string fields = normalized(start.substr(kLengthOffset + width, length));
  constexpr std::string_view kShape = "'shape':(";
  const std::size_t shape = fields.rfind(kShape);
  if (shape == std::string::npos || fields.find("'fortran_order':True") != std::string::npos) {
    return 0;
  }
  std::uint64_t rows = 0;
  std::from_chars(&fields[shape + kShape.size()], fields.data() + fields.size(), rows);
  const std::uint64_t bytes = file_bytes - header_bytes;
  return rows != 0 && bytes % rows == 0 ? bytes / rows : 0;
}

}  // namespace ff
