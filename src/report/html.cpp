#include "report/html.h"

#include <fmt/core.h>

#include "report/output.h"

namespace ff {
namespace {

constexpr std::size_t kLongCellBytes = 48;

constexpr std::string_view kHead = R"(<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<style>
body { font: 15px/1.5 system-ui, sans-serif; color: #1a1a1a; background: #fff;
       max-width: 900px; margin: 2em auto; padding: 0 1em; overflow-wrap: anywhere }
svg, .table { display: block; width: 100%; margin: 1.6em 0 }
.table { overflow-x: auto }
table { border-collapse: collapse; font-size: 13px; font-variant-numeric: tabular-nums }
th, td { padding: .2em .7em; text-align: right; white-space: nowrap; border-bottom: 1px solid #e2e2e2 }
th { border-color: #777 }
.alert { color: #8a0f0f; background: #fdecec; border-left: 4px solid #c62828; padding: .5em .8em; font-weight: 600 }
.label { text-align: left }
.long { white-space: normal; min-width: 16em }
</style>
)";

}  // namespace

void HtmlReport::heading(std::string_view text) {
  body_ += fmt::format("<h2>{}</h2>\n", escape_markup(text));
}

void HtmlReport::text(std::string_view paragraph) {
  body_ += fmt::format("<p>{}</p>\n", escape_markup(paragraph));
}

void HtmlReport::alert(std::string_view text) {
  alerts_ += fmt::format("<p class=\"alert\" role=\"alert\">{}</p>\n", escape_markup(text));
}

void HtmlReport::table(const Table& table) {
  body_ += "<div class=\"table\"><table>\n";
  for (const auto& row : table.rows) {
    body_ += "<tr>";
    for (std::size_t i = 0; i < row.size(); ++i) {
      // A long name wraps, so that it doesn't push the figures out of sight.
      const bool is_long = row[i].size() > kLongCellBytes;
      body_ += fmt::format(
          R"(<{0} class="{1}{2}">{3}</{0}>)", &row == table.rows.data() ? "th" : "td",
          i < table.label_columns ? "label" : "", is_long ? " long" : "", escape_markup(row[i]));
    }
    body_ += "</tr>\n";
  }
  body_ += "</table></div>\n";
}

std::string HtmlReport::page() const {
  return fmt::format("{0}<title>{1}</title>\n<h1>{1}</h1>\n{2}{3}</html>\n", kHead,
                     escape_markup(title_), alerts_, body_);
}

void HtmlReport::write(const std::filesystem::path& file) const { write_output(file, page()); }

}  // namespace ff
