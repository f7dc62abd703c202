#include "table/npy_header.h"

#include <algorithm>
#include <charconv>
#include <cstring>
#include <string>

namespace ff {
namespace {

constexpr std::string_view kMagic = "\x93NUMPY";
constexpr std::size_t kLengthOffset = kMagic.size() + 2;  // After the version.
constexpr int kMostDepth = 100;                           // Python reads no deeper literal.

std::size_t length_width(std::string_view start) { return start[kMagic.size()] == 1 ? 2 : 4; }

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

std::size_t NpyHeader::size_from(std::string_view start) {
  std::uint32_t length = 0;
  if (!start.starts_with(kMagic) || start.size() < kLengthOffset + sizeof length) return 0;
  std::memcpy(&length, &start[kLengthOffset], length_width(start));
  return kLengthOffset + length_width(start) + length;
}

std::optional<NpyHeader> NpyHeader::parse(std::string_view start) {
  const std::size_t size_bytes = size_from(start);
  if (size_bytes == 0 || size_bytes > start.size()) return std::nullopt;
  NpyHeader header{std::string(start.substr(0, size_bytes))};
  const std::string fields = normalized(header.text.substr(kLengthOffset + length_width(start)));
  constexpr std::string_view kShape = "'shape':(";
  const std::size_t shape = fields.rfind(kShape);
  if (shape == std::string::npos || fields.find("'fortran_order':True") != std::string::npos) {
    return std::nullopt;
  }
  std::string_view axes = std::string_view(fields).substr(shape + kShape.size());
  axes = axes.substr(0, axes.find(')'));
  if (axes.empty()) return std::nullopt;
  header.rows = take_number(axes, ',');
  header.row_type = fields.substr(0, shape).append(axes);
  constexpr std::string_view kType = "'descr':";
  auto type = std::string_view(fields).substr(std::min(fields.find(kType), fields.size()));
  header.element_bytes = take(type, kType) ? take_type(type) : 0;
  header.row_bytes = header.element_bytes * take_count(axes);
  return header;
}

std::string NpyHeader::rewritten(std::uint64_t new_rows, std::size_t size_bytes) const {
  std::string whole = text.substr(0, text.rfind('}') + 1);
  const std::size_t begin = whole.find('(', whole.rfind("shape")) + 1;
  const std::size_t end = whole.find(',', begin);
  if (begin == 0 || end == std::string::npos) return {};
  whole.replace(begin, end - begin, std::to_string(new_rows));
  const std::uint64_t length = size_bytes - kLengthOffset - length_width(text);
  if (whole.size() >= size_bytes || length >> 8 * length_width(text) != 0) return {};
  std::memcpy(&whole[kLengthOffset], &length, length_width(text));
  whole.resize(size_bytes - 1, ' ');
  return whole + '\n';
}

// The comment's first word is no claim.
bool NpyHeader::has_claims(std::uint64_t region) const {
  const std::size_t comment = text.find("# " + std::to_string(region) + ':', text.rfind('}'));
  if (comment == std::string::npos) return false;
  return text.find_first_not_of(" \n", text.find(' ', comment + 2)) != std::string::npos;
}

std::size_t npy_row_bytes(std::string_view start, std::uint64_t file_bytes) {
  const auto header = NpyHeader::parse(start);
  if (!header || header->text.size() > file_bytes) return 0;
  const std::uint64_t bytes = file_bytes - header->text.size();
  const std::uint64_t rows = header->rows;
  // A table that was appended to has spare rows at its end.
  const std::uint64_t described = header->row_bytes;
  if (described != 0 && bytes % described == 0 && bytes / described >= rows) return described;
  return rows != 0 && bytes % rows == 0 ? bytes / rows : 0;
}

}  // namespace ff
