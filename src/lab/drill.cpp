#include <fmt/ranges.h>

#include "base/error.h"
#include "base/interrupt.h"
#include "bench/drills/drill_report.h"
#include "cli/command.h"
#include "report/output.h"

namespace ff {
namespace {

struct Drill {
  const char* name;
  const char* description;
  std::vector<DrillCase> (*cases)();
};

constexpr std::array kDrills{
    Drill{"flood", "A tenant whose guesses are 15% accurate asks for all it can get", flood_cases},
    Drill{"share", "From 2 to 900 backlogged tenants share one link", share_cases},
    Drill{"shrink", "A link's free capacity drops from 25 to 8 Gb/s", shrink_cases},
    Drill{"path", "A hop that no host can see has a third of the configured rate", path_cases},
    Drill{"incast", "300 jobs cross a barrier and all prefetch at once", incast_cases},
    Drill{"faults", "Every role is killed, paused, cut off and restarted under load", faults_cases},
};

struct Arguments {
  DrillOptions options;
  std::vector<std::string> cases;
  std::filesystem::path json;
  std::filesystem::path html;
};

std::vector<DrillCase> chosen_cases(const Drill& drill, const std::vector<std::string>& names) {
  std::vector<DrillCase> cases = drill.cases();
  if (std::ranges::count(names, "all") != 0) return cases;
  std::erase_if(cases, [&](const DrillCase& each) {
    return names.empty() ? !each.by_default : std::ranges::count(names, each.name) == 0;
  });
  return cases;
}

void run_drill(const Drill& drill, const Arguments& arguments) {
  require_writable(arguments.json);
  require_writable(arguments.html);
  catch_interrupts();
  DrillReport report{drill.name, arguments.options.unprotected};
  for (const DrillCase& each : chosen_cases(drill, arguments.cases)) {
    DrillOptions options = arguments.options;
    if (!options.record.empty()) std::filesystem::create_directories(options.record /= each.name);
    fmt::print("== {}, case {} ==\n", drill.name, each.name);
    std::fflush(stdout);  // NOLINT(cert-err33-c): only progress.
    report.cases.push_back(each.run(options));
    report.cases.back().name = each.name;
    fmt::print("{}\n", format_case(report.cases.back()));
  }
  if (!arguments.json.empty()) write_output(arguments.json, report.json());
  if (!arguments.html.empty()) report.write_html(arguments.html);
  if (const auto broken = report.broken_promises(); !broken.empty()) {
    fail(FF_INTERNAL, "a promise was broken: {}", fmt::join(broken, "; "));
  }
  fmt::print("The promises held.\n");
}

void add_one(CLI::App& parent, const Drill& drill) {
  CLI::App& app = *parent.add_subcommand(drill.name, drill.description);
  const auto arguments = std::make_shared<Arguments>();
  DrillOptions& options = arguments->options;
  std::vector<std::string> names{"all"};
  for (const DrillCase& each : drill.cases()) names.push_back(each.name);

  app.add_flag("--unprotected", options.unprotected,
               "Turn the protection off, to show the failure");
  app.add_option("--case", arguments->cases, "Run only these cases")
      ->delimiter(',')
      ->check(CLI::IsMember(names));
  app.add_option("--json", arguments->json, "Write the figures to this file");
  app.add_option("--html", arguments->html, "Write a page with plots to this file");
  app.add_option("--record", options.record, "Keep each case's raw evidence under this folder");
  app.add_option("--delay-us", options.delay_us, "One-way delay, before any slowdown")
      ->check(CLI::Range(0.0, 1000.0))
      ->capture_default_str();
  app.add_option("--jitter-us", options.jitter_us, "Median extra delay each way, with a long tail")
      ->check(CLI::Range(0.0, 1000.0))
      ->capture_default_str();
  app.add_option("--slowdown", options.slowdown,
                 "Divide the rate and multiply the delay (default: to suit the machine)")
      ->check(CLI::Range(1, 100));
  app.add_option("--length", options.length, "Multiply the time for which it measures")
      ->check(CLI::Range(0.01, 20.0))
      ->capture_default_str();
  app.callback([&drill, arguments] { run_drill(drill, *arguments); });
}

void add_drill(CLI::App& app) {
  CLI::App& parent =
      *app.add_subcommand("drill", "Stage one failure on real processes, and check the promises");
  parent.require_subcommand(1);
  for (const Drill& drill : kDrills) add_one(parent, drill);
}

const Command kDrill(add_drill);

}  // namespace
}  // namespace ff
