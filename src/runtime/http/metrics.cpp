#include "runtime/http/metrics.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <map>
#include <nlohmann/json.hpp>

namespace ff {
namespace {

using Json = nlohmann::json;
// Each metric's lines, which the format wants together.
using Families = std::map<std::string, std::string>;

// Tenants choose some labels, and one that is not UTF-8 would spoil the whole page.
std::string label_value(const Json& text) {
  const auto valid = Json::parse(text.dump(-1, ' ', false, Json::error_handler_t::replace));
  return absl::StrReplaceAll(valid.get<std::string>(),
                             {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}});
}

std::string with_labels(std::string labels, const Json& object) {
  for (const auto& [key, member] : object.items()) {
    if (!member.is_string()) continue;
    labels += fmt::format("{}{}=\"{}\"", labels.empty() ? "" : ",", key, label_value(member));
  }
  return labels;
}

void collect(const std::string& name, const std::string& labels, const Json& value,
             Families& families) {
  if (value.is_array()) {
    for (const Json& row : value) {
      if (row.is_object()) collect(name, labels, row, families);
    }
  } else if (value.is_object()) {
    const std::string own = with_labels(labels, value);
    for (const auto& [key, member] : value.items()) {
      collect(fmt::format("{}_{}", name, key), own, member, families);
    }
  } else if (value.is_number() || value.is_boolean()) {
    const double number = value.is_boolean() ? (value.get<bool>() ? 1 : 0) : value.get<double>();
    families[name] += labels.empty() ? fmt::format("{} {}\n", name, number)
                                     : fmt::format("{}{{{}}} {}\n", name, labels, number);
  }
}

}  // namespace

std::string render_metrics(const std::string& prefix, const Json& stats) {
  Families families;
  collect(prefix, "", stats, families);
  std::string page;
  for (const auto& [name, lines] : families) {
    if (const auto help = metric_help(name); !help.empty()) {
      page += fmt::format("# HELP {} {}\n", name, help);
    }
    page += fmt::format("# TYPE {} {}\n{}", name, name.ends_with("_total") ? "counter" : "gauge",
                        lines);
  }
  return page;
}

}  // namespace ff
