#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "base/latency_buckets.h"

namespace ff {

// Renders a daemon's stats in Prometheus's text format.
//
// A number or a boolean under KEY becomes PREFIX_KEY: a counter if KEY ends in "_total", else a
// gauge. An object or an array of objects under KEY is rendered in the same way under PREFIX_KEY,
// with its strings as labels. What `histogram_json` makes becomes a histogram, in seconds.
std::string render_metrics(const std::string& prefix, const nlohmann::json& stats);

nlohmann::json histogram_json(const LatencyBuckets& buckets);

// One line on what the metric means. Empty for an unknown one.
std::string_view metric_help(std::string_view name);

}  // namespace ff
