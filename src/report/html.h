#pragma once

#include <filesystem>
#include <string>

#include "base/table.h"
#include "report/plot.h"

namespace ff {

// One self-contained page, with no scripts. Everything that is passed in is plain text.
class HtmlReport {
 public:
  explicit HtmlReport(std::string title) : title_(std::move(title)) {}

  void heading(std::string_view text);
  void text(std::string_view paragraph);
  // Goes in red at the top of the page, whenever it is added.
  void alert(std::string_view text);
  void table(const Table& table);
  void plot(const LinePlot& plot) { body_ += to_svg(plot); }
  void plot(const BarChart& chart) { body_ += to_svg(chart); }

  [[nodiscard]] std::string page() const;
  void write(const std::filesystem::path& file) const;

 private:
  std::string title_;
  std::string alerts_;
  std::string body_;
};

}  // namespace ff
