#include "files/npy_rows.h"

#include <algorithm>
#include <charconv>
#include <cstring>
#include <string>

namespace ff {
namespace {

constexpr std::string_view kMagic = "\x93NUMPY";
constexpr std::size_t kLengthOffset = kMagic.size() + 2;  // After the version.
constexpr int kMostDepth = 100;                           // Python reads no deeper literal.

// Of a Python literal, with no spaces and one kind of quote.
std::string normalized(std::string_view literal) {
  std::string text(literal);
  std::erase_if(text, [](unsigned char c) { return std::isspace(c) != 0; });
  std::ranges::replace(text, '"', '\'');
  return text;
}

// Each of these takes one part of a header from the front of `text`.

// Up to the next `end`, which goes too.
std::string_view take_until(std::string_view& text, char end) {
  const std::string_view taken = text.substr(0, text.find(end));
  text.remove_prefix(std::min(taken.size() + 1, text.size()));
  return taken;
}

bool take(std::string_view& text, std::string_view start) {
  if (!text.starts_with(start)) return false;
  text.remove_prefix(start.size());
  return true;
}

// 0 if there is none.
std::uint64_t take_number(std::string_view& text, char end) {
  const std::string_view digits = take_until(text, end);
  std::uint64_t number = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), number);
  return number;
}

// The product of the rest of a shape, such as "3,4)".
std::uint64_t take_count(std::string_view& text) {
  std::uint64_t count = 1;
  for (auto axes = take_until(text, ')'); !axes.empty();) count *= take_number(axes, ',');
  return count;
}

// The bytes of a type such as '<f4', or of a list of (name, type) and (name, type, shape).
std::uint64_t take_type(std::string_view& text, int depth = 0) {
  if (take(text, "'")) {
    const std::uint64_t unit = text.substr(0, 2).ends_with('U') ? 4 : 1;
    text.remove_prefix(std::min<std::size_t>(2, text.size()));
    return unit * take_number(text, '\'');
  }
  if (depth == kMostDepth || !take(text, "[")) return 0;
  std::uint64_t bytes = 0;
  for (; take(text, "("); take(text, ",")) {
    const int quotes = take(text, "(") ? 4 : 2;  // A name may come with a title.
    for (int quote = 0; quote < quotes; ++quote) take_until(text, '\'');
    take_until(text, ',');
    const std::uint64_t each = take_type(text, depth + 1);
    bytes += take(text, ",(") ? each * take_count(text) : each;
    take_until(text, ')');
  }
  return take(text, "]") ? bytes : 0;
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
  std::string_view axes = std::string_view(fields).substr(shape + kShape.size());
  axes = axes.substr(0, axes.find(')'));
  const std::uint64_t rows = take_number(axes, ',');
  const std::uint64_t bytes = file_bytes - header_bytes;
  // A table that was appended to has spare rows at its end.
  constexpr std::string_view kType = "'descr':";
  auto type = std::string_view(fields).substr(std::min(fields.find(kType), fields.size()));
  const std::uint64_t described = take(type, kType) ? take_type(type) * take_count(axes) : 0;
  if (described != 0 && bytes % described == 0 && bytes / described >= rows) return described;
  return rows != 0 && bytes % rows == 0 ? bytes / rows : 0;
}

}  // namespace ff
