#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace io {
class LineReader;
}

namespace ff {

// Reads delimited text a row at a time. A byte-order mark, CRLF, blank rows, lines that start with
// "# ", quotes and spaces around a field make no difference.
class TextFile {
 public:
  using Skips = std::function<bool(std::string_view line)>;

  // Fields end at whichever of `separators` the first row has first. A space stands for any run of
  // spaces and tabs. A line that `skips` is true of is no row.
  TextFile(const std::filesystem::path& file, std::string_view separators, Skips skips = {});
  ~TextFile();

  // False at the end of the file.
  bool next_row();
  // Valid until the next row.
  [[nodiscard]] const std::vector<std::string_view>& fields() const { return fields_; }
  // The field as a whole number. `what` names it in the message if it isn't one.
  [[nodiscard]] std::uint64_t number(std::size_t field, std::string_view what) const;

  // Throws FF_INVALID with "FILE:LINE: " before the message.
  template <typename... Args>
  [[noreturn]] void reject(fmt::format_string<Args...> format, Args&&... args) const {
    reject_with(fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  [[noreturn]] void reject_with(std::string_view message) const;
  const char* next_line();
  void split(std::string_view line);

  std::string name_;
  std::string separators_;
  Skips skips_;
  std::unique_ptr<io::LineReader> lines_;
  std::vector<std::string_view> fields_;
};

// Throws FF_INVALID, with the reason, unless the file can be read.
void require_readable(const std::filesystem::path& file);

// Text from an input file, in quotes, cut short and safe to print in a message.
std::string excerpt(std::string_view text);

}  // namespace ff
