#include "admin/metrics.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <map>
#include <nlohmann/json.hpp>

namespace ff {
namespace {

using Json = nlohmann::json;
// A metric's lines, which the format wants together.
struct Family {
  const char* type = nullptr;
  std::string lines;
};
using Families = std::map<std::string, Family>;

constexpr const char* kBuckets = "bucket_counts";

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

std::string line(const std::string& name, const std::string& labels, double number) {
  return labels.empty() ? fmt::format("{} {}\n", name, number)
                        : fmt::format("{}{{{}}} {}\n", name, labels, number);
}

std::string histogram_lines(const std::string& name, const std::string& labels, const Json& value) {
  std::string lines;
  double count = 0;
  for (std::size_t bucket = 0; bucket <= LatencyBuckets::kBounds; ++bucket) {
    count += value.at(kBuckets).at(bucket).get<double>();
    const std::string bound =
        bucket == LatencyBuckets::kBounds
            ? "+Inf"
            : fmt::format("{}", static_cast<double>(LatencyBuckets::bound_ns(bucket)) / kSecond);
    lines += line(name + "_bucket", with_labels(labels, {{"le", bound}}), count);
  }
  return lines + line(name + "_sum", labels, value.at("sum")) +
         line(name + "_count", labels, count);
}

void collect(const std::string& name, const std::string& labels, const Json& value,
             Families& families) {
  if (value.is_array()) {
    for (const Json& row : value) {
      if (row.is_object()) collect(name, labels, row, families);
    }
  } else if (value.contains(kBuckets)) {
    families[name].type = "histogram";
    families[name].lines += histogram_lines(name, labels, value);
  } else if (value.is_object()) {
    const std::string own = with_labels(labels, value);
    for (const auto& [key, member] : value.items()) {
      collect(fmt::format("{}_{}", name, key), own, member, families);
    }
  } else if (value.is_number() || value.is_boolean()) {
    const double number = value.is_boolean() ? (value.get<bool>() ? 1 : 0) : value.get<double>();
    families[name].type = name.ends_with("_total") ? "counter" : "gauge";
    families[name].lines += line(name, labels, number);
  }
}

}  // namespace

Json histogram_json(const LatencyBuckets& buckets) {
  return {{kBuckets, buckets.counts}, {"sum", buckets.sum_ns / kSecond}};
}

std::string render_metrics(const std::string& prefix, const Json& stats) {
  Families families;
  collect(prefix, "", stats, families);
  std::string page;
  for (const auto& [name, family] : families) {
    if (const auto help = metric_help(name); !help.empty()) {
      page += fmt::format("# HELP {} {}\n", name, help);
    }
    page += fmt::format("# TYPE {} {}\n{}", name, family.type, family.lines);
  }
  return page;
}

}  // namespace ff
