#include "workload/text_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <limits>
#include <optional>

#define CSV_IO_NO_THREAD
#include <libfccp/csv.h>

namespace ff {
namespace {

bool is_blank(char c) { return c == ' ' || c == '\t' || c == '\r'; }

std::string_view trim(std::string_view text) {
  while (!text.empty() && is_blank(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_blank(text.back())) text.remove_suffix(1);
  return text;
}

std::string_view unquote(std::string_view field) {
  field = trim(field);
  const bool quoted = field.size() >= 2 && field.front() == '"' && field.back() == '"';
  return quoted ? trim(field.substr(1, field.size() - 2)) : field;
}

// Data frames write whole numbers as "800.0" or "1e+05". "1.000" could be a thousand, so it is not
// taken.
std::optional<std::uint64_t> parse_as_real(std::string_view text) {
  constexpr double kMaxExact = 1e15;
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  const bool whole = value >= 0 && value < kMaxExact && value == std::floor(value);
  if (error != std::errc{} || end != text.end() || !whole || text.ends_with(".000")) return {};
  return static_cast<std::uint64_t>(value);
}

}  // namespace

void require_readable(const std::filesystem::path& file) {
  check_system(::access(file.c_str(), R_OK), "cannot read " + file.string(), FF_INVALID);
  if (std::filesystem::is_directory(file)) {
    fail(FF_INVALID, "cannot read {}: it is a directory", file.string());
  }
}

std::string excerpt(std::string_view text) {
  constexpr std::size_t kMaxBytes = 60;
  return fmt::format("'{}{}'",
                     absl::Utf8SafeCHexEscape({text.data(), std::min(text.size(), kMaxBytes)}),
                     text.size() > kMaxBytes ? "..." : "");
}

TextFile::TextFile(const std::filesystem::path& file, std::string_view separators, Skips skips)
    : name_(file.string()), separators_(separators), skips_(std::move(skips)) {
  require_readable(file);
  lines_ = std::make_unique<io::LineReader>(name_);
}

TextFile::~TextFile() = default;

const char* TextFile::next_line() {
  try {
    return lines_->next_line();
  } catch (const io::error::line_length_limit_exceeded&) {
    reject("the line is too long");
  }
}

bool TextFile::next_row() {
  while (const char* text = next_line()) {
    const std::string_view line = text;
    if (line.starts_with("\xff\xfe") || line.starts_with("\xfe\xff")) {
      reject("the file is in UTF-16: save it as UTF-8");
    }
    if (lines_->get_file_line() == 1 && trim(line).find('\r') != std::string_view::npos) {
      reject("lines end in a bare CR, as on old Macs: save the file with LF or CRLF");
    }
    if (trim(line).empty() || line.starts_with("# ") || trim(line) == "#") continue;
    if (skips_ && skips_(line)) continue;
    if (separators_.size() > 1) {
      const std::size_t first = trim(line).find_first_of(separators_);
      separators_ = first == std::string_view::npos ? separators_.front() : trim(line)[first];
    }
    split(separators_ == " " ? trim(line) : line);
    if (!std::ranges::all_of(fields_, &std::string_view::empty)) return true;
  }
  return false;
}

void TextFile::split(std::string_view line) {
  const char separator = separators_.front();
  fields_.clear();
  bool quoted = false;
  std::size_t start = 0;
  for (std::size_t i = 0; i < line.size(); ++i) {
    quoted ^= line[i] == '"';
    if (quoted || (separator == ' ' ? !is_blank(line[i]) : line[i] != separator)) continue;
    if (separator != ' ' || i > start) fields_.push_back(unquote(line.substr(start, i - start)));
    start = i + 1;
  }
  if (quoted) reject("a quote is not closed");
  fields_.push_back(unquote(line.substr(start)));
}

std::uint64_t TextFile::number(std::size_t field, std::string_view what) const {
  if (field >= fields_.size() || fields_[field].empty()) reject("{} is missing", what);
  const std::string_view text = fields_[field];
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc::result_out_of_range) reject("{} {} is too large", what, excerpt(text));
  if (error == std::errc{} && end == text.end()) return value;
  if (const auto whole = parse_as_real(text)) return *whole;
  reject("{} must be a whole number, 0 or more, not {}", what, excerpt(text));
}

void TextFile::reject_with(std::string_view message) const {
  fail(FF_INVALID, "{}:{}: {}", name_, std::max(1U, lines_->get_file_line()), message);
}

}  // namespace ff
