#include "base/table.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/printable.h"

namespace ff {

std::string format_table(const Table& table) {
  std::vector<std::size_t> widths;
  for (const auto& row : table.rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const auto& row : table.rows) {
    std::string line;
    for (std::size_t i = 0; i < row.size(); ++i) {
      line += i < table.label_columns ? fmt::format("{:<{}}  ", row[i], widths[i])
                                      : fmt::format("{:>{}}  ", row[i], widths[i]);
    }
    text += printable(line.substr(0, line.find_last_not_of(' ') + 1)) + '\n';
  }
  return text;
}

}  // namespace ff
