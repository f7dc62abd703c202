#include "lab/scenario_options.h"

#include "base/error.h"
#include "report/output.h"
#include "workload/policy.h"

namespace ff {

Scenario ScenarioArguments::load() const {
  find_policy(prefetch);
  for (const std::filesystem::path& output : {json, html}) {
    require_writable(output);
    if (std::error_code missing; std::filesystem::equivalent(output, scenario, missing)) {
      fail(FF_INVALID, "cannot write {}: it is the scenario", output.string());
    }
  }
  return load_scenario(scenario, overrides);
}

void add_scenario_options(CLI::App& command, ScenarioArguments& arguments) {
  ScenarioOverrides& overrides = arguments.overrides;
  command.add_option("scenario", arguments.scenario, "A TOML file, or one trace")->required();
  command.add_option("--prefetch", arguments.prefetch,
                     "auto (the default), off, readahead, leap, leap64 or oracle");
  command.add_option("--json", arguments.json, "Write the results to this file");
  command.add_option("--html", arguments.html, "Write a report with plots to this file");
  command
      .add_option("--local", overrides.local, "Give every job a cache of this fraction of its data")
      ->check(CLI::Range(1e-4, 2.0));
  command
      .add_option_function<std::string>(
          "--with",
          [&overrides](const std::string& help) {
            overrides.help = help == "hints" ? Help::kHints : Help::kBatches;
          },
          "Make generated jobs tell what they know ahead")
      ->check(CLI::IsMember({"hints", "batches"}));
  command.add_option("--seed", overrides.seed, "Vary the generated data and queries");
  command.add_option("--only", overrides.only, "Run just these jobs")
      ->delimiter(',')
      ->allow_extra_args(false);
  command
      .add_option("--size", overrides.size,
                  "Multiply the servers, the nodes and each count of jobs")
      ->check(CLI::Range(0.01, 100.0));
  command
      .add_option("--crowd", overrides.crowd, "Multiply each count of jobs, on the same cluster")
      ->check(CLI::Range(0.01, 100.0));
  command
      .add_option("--length", overrides.length,
                  "Shorten generated jobs, their data and the time to each fault")
      ->check(CLI::Range(0.001, 1.0));
}

}  // namespace ff
