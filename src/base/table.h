#pragma once

#include <string>
#include <vector>

namespace ff {

// Cells of plain text. The first row is the header, and the first `label_columns` hold names.
struct Table {
  std::vector<std::vector<std::string>> rows;
  std::size_t label_columns = 1;
};

// Lines up the columns for a terminal: names to the left, figures to the right.
std::string format_table(const Table& table);

}  // namespace ff
