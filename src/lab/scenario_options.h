// The arguments that `bench` and `sim` share.
#pragma once

#include "cli/command.h"
#include "workload/scenario.h"

namespace ff {

struct ScenarioArguments {
  std::filesystem::path scenario;
  std::string prefetch = "auto";
  std::filesystem::path json;
  std::filesystem::path html;
  ScenarioOverrides overrides;

  // Refuses a wrong policy or output path first, since loading can take minutes.
  [[nodiscard]] Scenario load() const;
};

// `arguments` must outlive the command.
void add_scenario_options(CLI::App& command, ScenarioArguments& arguments);

}  // namespace ff
