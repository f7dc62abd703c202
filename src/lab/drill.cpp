#include <fmt/ranges.h>

#include "base/error.h"
#include "base/interrupt.h"
#include "bench/drills/drill_report.h"
#include "cli/command.h"
#include "report/output.h"

namespace ff {
namespace {

constexpr const char* kFloodHelp = R"(
Three jobs and two probes, which read at a fixed rate, are watched. Only `plain`
runs unless others are named.
  plain: The flooder prefetches from every node but one.
  split: It has 8 jobs on each node.
  reconnect: All its jobs leave and return every 100 ms.
  demand: It sends demand reads.
  eight: It keeps just eight of those under way on each node.)";

constexpr const char* kShareHelp = R"(
The cases 2, 30 and 900 have that many tenants, with weights from 1 to 16.
Accuracies change, and tenants join and leave.)";

constexpr const char* kShrinkHelp = R"(
The cases:
  throttle: The wire goes from 25 to 8 Gb/s and back.
  kill: A server dies and returns empty. Its demand and its rebuild leave the
    other a third of its link.)";

constexpr const char* kPathHelp = R"(
Three tenants are judged from the first moment. In the cases healthy, slow and
drops, the hidden hop has the full rate, has a third of it, or drops to that.
Such a hop must be 85% full.)";

constexpr const char* kIncastHelp = R"(
How full the link is is only reported.
  one-server: 300 jobs hint 1,024 blocks each at a barrier, and keep reading a
    hot set.
  one-node: 100 jobs on one node do so from four servers.)";

constexpr const char* kLinkDrillHelp = R"(
The drill starts its own cluster, checks every read, and exits with 0 only if
the promises held and the link was 90% full. Its targets are stricter, and only
reported. --unprotected is first come, first served, with no admission control
and no probation in the cache. If the machine can't carry the full rate, the
drill divides the rate and multiplies the delay, and prints the factor.

--record writes a folder for each case, with operations.csv as `bench` does, and
two files of running totals. Each daemon samples those every 5 ms, and time_ns
counts from the start of the drill.
  links.csv: daemon, time_ns, wire_bytes (all that its wire was given, with
    headers), and rebuild_bytes (what a server sent to fill other copies).
  tenants.csv: daemon, time_ns, tenant, weight, demand_bytes and prefetch_bytes
    (what a server sent), dropped (prefetches), and used and wasted (prefetched
    blocks, as an agent saw them settle).)";

constexpr const char* kFaultsHelp = R"(
It records what every client sent and got, and checks that each block behaved as
one linearizable register. It fails on a wrong read, a lost write, a daemon that
dies by itself, or a cluster that doesn't recover. With --unprotected there is
one server, so it must report lost writes.

There are 4 servers, 4 nodes, 3 controllers and 3 etcd members, with the default
timeouts. Links are emulated at 0.5 Gb/s, or a quarter of that with under 8
cores. Jobs read, hint, write and add to a shared region, and read a sealed one.
Most have a timeout of 3 s, and others of 150 ms, to cause writes of unknown
outcome.

By default, each of 25 kinds of fault happens once, and the next waits until
every shard has both copies again:
  - A server is killed, restarted cleanly or with an old or damaged disk,
    paused, or cut off in either direction from some daemons or all.
  - An agent is killed, paused past its lease, or cut off, alone or with a
    server.
  - A controller or an etcd member is killed, or all six.
  - A server is killed while another server, a controller or an etcd member is
    paused, cut off or killed.
Partitions are made by loopback relays, which delay bytes and never lose them.
Those are not in front of etcd or the HTTP ports.

The case `failover` is ten server kills. In the case `power`, jobs seal and sync
regions while the cluster loses its power, or two servers are destroyed with
their disks, or both, and in half of the rounds again during the recovery. Every
region whose sync had returned must then read correctly. Only as root are
unsynced writes really dropped. There --unprotected leaves out the sync, and
--record writes regions.csv.

--record writes two files for each case, with times in nanoseconds of
CLOCK_BOOTTIME:
  operations.csv: job, op, region, block, start_ns, end_ns, version, outcome.
    Each write has a version of its own, and loading wrote 0. The outcome is
    read, audit (the final read-back), written, unknown or error.
  faults.csv: fault, victims, start_ns, end_ns. A fault ends when the copies are
    restored.)";

struct Drill {
  const char* name;
  const char* description;
  std::vector<DrillCase> (*cases)();
  const char* own_help;
  const char* shared_help = kLinkDrillHelp;
};

constexpr std::array kDrills{
    Drill{"flood", "A tenant whose guesses are 15% accurate asks for all it can get", flood_cases,
          kFloodHelp},
    Drill{"share", "From 2 to 900 backlogged tenants share one link", share_cases, kShareHelp},
    Drill{"shrink", "A link's free capacity drops from 25 to 8 Gb/s", shrink_cases, kShrinkHelp},
    Drill{"path", "A hop that no host can see has a third of the configured rate", path_cases,
          kPathHelp},
    Drill{"incast", "300 jobs cross a barrier and all prefetch at once", incast_cases, kIncastHelp},
    Drill{"faults", "Every role is killed, paused, cut off and restarted under load", faults_cases,
          kFaultsHelp, ""},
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
  app.footer(fmt::format("{}\n{}", drill.own_help, drill.shared_help));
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
