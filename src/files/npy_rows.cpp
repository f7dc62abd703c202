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

// Each number that follows one of these marks, after so many other characters.
template <typename Visit>
void for_each_number(std::string_view text, std::string_view marks, std::size_t gap, Visit visit) {
  for (std::size_t at = 0; (at = text.find_first_of(marks, at)) < text.size(); ++at) {
    const std::string_view rest = text.substr(std::min(at + 1 + gap, text.size()));
    std::uint64_t number = 0;
    if (std::from_chars(rest.data(), rest.data() + rest.size(), number).ec == std::errc()) {
      visit(number, text[at + gap]);
    }
  }
}

// From types such as '<f4'. It is 0 if a field is itself an array.
std::uint64_t described_row_bytes(std::string_view fields, std::string_view shape) {
  if (fields.find("',(") != std::string::npos || fields.find("],(") != std::string::npos) return 0;
  std::uint64_t bytes = 0;
  for_each_number(fields, "<>|", 1,
                  [&](std::uint64_t size, char kind) { bytes += kind == 'U' ? 4 * size : size; });
  for_each_number(shape.substr(0, shape.find(')')), ",", 0,
                  [&](std::uint64_t size, char /*comma*/) { bytes *= size; });
  return bytes;
}

}  // namespace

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
  // A table that was appended to has spare rows at its end.
  const std::uint64_t described = described_row_bytes(fields, fields.substr(shape));
  if (described != 0 && bytes % described == 0 && bytes / described >= rows) return described;
  return rows != 0 && bytes % rows == 0 ? bytes / rows : 0;
}

}  // namespace ff
