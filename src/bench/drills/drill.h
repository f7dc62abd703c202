// A drill stages one failure on real processes, in one or more cases, and judges what it measured.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "report/html.h"

namespace ff {

struct DrillOptions {
  bool unprotected = false;
  std::filesystem::path record;  // Empty: keep no raw evidence.
  // Divides the link's rate and multiplies its delay. 0: the least at which this machine can fill
  // it.
  Nanos slowdown = 0;
  double delay_us = 10;
  double jitter_us = 0;
  double length = 1;  // Multiplies the time for which it measures.
};

enum class Better : std::uint8_t { kLower, kHigher };

struct Figure {
  std::string key;  // Its name in the JSON, with its unit.
  double value = 0;
  Better better = Better::kLower;
  std::optional<double> promise;  // The drill fails if the value is worse than this.
  std::optional<double> target;   // An aim beyond the promise, which is only reported.

  [[nodiscard]] bool meets(double bound) const {
    return better == Better::kLower ? value <= bound : value >= bound;
  }
};

struct CaseResult {
  std::string name;
  std::string conditions;  // One line: the cluster and its rate.
  std::vector<Figure> figures;
  std::vector<Table> tables;
  std::vector<LinePlot> plots;
};

struct DrillCase {
  std::string name;
  bool by_default = true;
  std::function<CaseResult(const DrillOptions&)> run;
};

std::vector<DrillCase> flood_cases();
std::vector<DrillCase> share_cases();
std::vector<DrillCase> shrink_cases();
std::vector<DrillCase> path_cases();
std::vector<DrillCase> incast_cases();
std::vector<DrillCase> faults_cases();

}  // namespace ff
