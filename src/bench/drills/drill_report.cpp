#include "bench/drills/drill_report.h"

#include <fmt/core.h>

#include <cmath>
#include <nlohmann/json.hpp>

namespace ff {
namespace {

using OrderedJson = nlohmann::ordered_json;

bool is_whole(double value) { return value == std::floor(value) && std::abs(value) < 1e15; }

std::string format_value(double value) {
  return fmt::format("{:.{}f}", value, is_whole(value) || value >= 100 ? 0 : 3);
}

OrderedJson to_number(double value) {
  return is_whole(value) ? OrderedJson(static_cast<std::int64_t>(value)) : OrderedJson(value);
}

std::string verdict(const Figure& figure, std::optional<double> bound, const char* if_worse) {
  if (!bound) return "";
  return fmt::format("{} {:g} {}", figure.better == Better::kLower ? "<=" : ">=", *bound,
                     figure.meets(*bound) ? "met" : if_worse);
}

Table figures_table(const CaseResult& result) {
  Table table{.rows = {{"figure", "value", "promise", "target"}}};
  for (const Figure& figure : result.figures) {
    table.rows.push_back({figure.key, format_value(figure.value),
                          verdict(figure, figure.promise, "BROKEN"),
                          verdict(figure, figure.target, "missed")});
  }
  return table;
}

}  // namespace

std::vector<std::string> DrillReport::broken_promises() const {
  std::vector<std::string> broken;
  for (const CaseResult& result : cases) {
    for (const Figure& figure : result.figures) {
      if (!figure.promise || figure.meets(*figure.promise)) continue;
      broken.push_back(fmt::format("{} is {} in case {}, against {:g}", figure.key,
                                   format_value(figure.value), result.name, *figure.promise));
    }
  }
  return broken;
}

std::string DrillReport::json() const {
  OrderedJson all{
      {"drill", drill}, {"unprotected", unprotected}, {"passed", broken_promises().empty()}};
  OrderedJson each = OrderedJson::array();
  for (const CaseResult& result : cases) {
    OrderedJson own{{"case", result.name}, {"conditions", result.conditions}};
    for (const Figure& figure : result.figures) {
      own[figure.key] = to_number(figure.value);
      if (!all.contains(figure.key) || !figure.meets(all[figure.key].get<double>())) {
        all[figure.key] = own[figure.key];
      }
    }
    each.push_back(std::move(own));
  }
  all["cases"] = std::move(each);
  return all.dump(2) + "\n";
}

void DrillReport::write_html(const std::filesystem::path& file) const {
  HtmlReport page(fmt::format("fairfetch drill {}{}", drill, unprotected ? " --unprotected" : ""));
  for (const CaseResult& result : cases) {
    page.heading("Case: " + result.name);
    page.text(result.conditions);
    page.table(figures_table(result));
    for (const Table& table : result.tables) page.table(table);
    for (const LinePlot& plot : result.plots) page.plot(plot);
  }
  for (const std::string& broken : broken_promises()) page.alert("A promise was broken: " + broken);
  page.write(file);
}

std::string format_case(const CaseResult& result) {
  std::string text = result.conditions + "\n\n";
  for (const Table& table : result.tables) text += format_table(table) + "\n";
  return text + format_table(figures_table(result));
}

}  // namespace ff
