#include <sys/ioctl.h>

#include <thread>

#include "base/error.h"
#include "base/size.h"
#include "base/table.h"
#include "cli/command.h"
#include "cli/operator_options.h"
#include "cluster/job_activity.h"

namespace ff {
namespace {

using Json = nlohmann::json;

struct TopArguments {
  double interval_s = 1;
  bool once = false;
  bool json = false;
  bool jobs = false;
};

enum class Format : std::uint8_t { kPlain, kCount, kPercent, kBytes };

// Several keys share a cell, with slashes between them.
struct Column {
  const char* title;
  std::vector<const char*> keys;
  Format format = Format::kCount;
};

std::string cell(const Json& value, Format format) {
  if (value.is_null()) return "-";
  if (value.is_string()) return value;
  const double number = value;
  if (format == Format::kPercent) return fmt::format("{:.0f}%", 100 * number);
  if (format == Format::kBytes)
    return format_size(static_cast<std::uint64_t>(std::min(number, 1e18)));
  if (format == Format::kPlain) return fmt::format("{:g}", std::round(number * 1000) / 1000);
  if (number >= 1e6) return fmt::format("{:.1f}M", number / 1e6);
  return number >= 1e4 ? fmt::format("{:.0f}k", number / 1e3) : fmt::format("{:.0f}", number);
}

std::string section(const Json& rows, const std::vector<Column>& columns, std::size_t most_rows,
                    std::size_t label_columns = 1) {
  Table table{{{}}, label_columns};
  for (const Column& column : columns) table.rows[0].emplace_back(column.title);
  for (std::size_t i = 0; i < std::min(rows.size(), most_rows); ++i) {
    auto& cells = table.rows.emplace_back();
    for (const Column& column : columns) {
      std::string& text = cells.emplace_back();
      for (const char* key : column.keys)
        text += (text.empty() ? "" : "/") + cell(rows[i][key], column.format);
    }
  }
  return format_table(table) +
         (rows.size() > most_rows ? fmt::format("and {} more\n", rows.size() - most_rows) : "") +
         "\n";
}

std::string jobs_screen(const Json& activity, std::size_t most_rows) {
  return section(activity["jobs"],
                 {{"job", {"name"}},
                  {"tenant", {"tenant"}},
                  {"node", {"node"}},
                  {"waiting", {"waiting"}, Format::kPercent},
                  {"read/s", {"read_bytes_per_s"}, Format::kBytes},
                  {"hits", {"hit_rate"}, Format::kPercent},
                  {"fetched/s", {"fetched_bytes_per_s"}, Format::kBytes},
                  {"prefetched/s", {"prefetched_bytes_per_s"}, Format::kBytes},
                  {"used", {"used"}, Format::kPercent},
                  {"written/s", {"written_bytes_per_s"}, Format::kBytes},
                  {"slowest server", {"slowest_server"}},
                  {"waits most for", {"table"}},
                  {"cause", {"cause"}}},
                 most_rows, 2);
}

std::string links_screen(const Json& activity, std::size_t most_rows) {
  const Column prefetched{"prefetch/s", {"prefetch_blocks_per_s"}};
  const Column accuracy{"accuracy", {"accuracy"}, Format::kPercent};
  const Column dropped{"dropped full/late/busy",
                       {"dropped_queue_full_per_s", "dropped_late_per_s", "dropped_busy_per_s"}};
  std::string text =
      section(activity["tenants"],
              {{"tenant", {"tenant"}},
               {"weight", {"weight"}, Format::kPlain},
               {"jobs", {"jobs"}},
               {"reads/s", {"reads_per_s"}},
               {"hits", {"hit_rate"}, Format::kPercent},
               {"p99 us", {"demand_p99_us"}},
               prefetched,
               accuracy,
               {"skipped full/stale/down",
                {"skipped_queue_full_per_s", "skipped_stale_per_s", "skipped_unavailable_per_s"}},
               dropped},
              most_rows);
  text += section(activity["links"],
                  {{"link", {"server"}},
                   {"Gb/s", {"gbps"}, Format::kPlain},
                   {"busy", {"utilization"}, Format::kPercent},
                   {"demand/s", {"demand_blocks_per_s"}},
                   prefetched,
                   {"writes/s", {"written_blocks_per_s"}},
                   {"rebuild/s", {"rebuild_blocks_per_s"}},
                   dropped},
                  most_rows);
  text += section(activity["nodes"],
                  {{"node", {"node"}},
                   {"Gb/s in", {"gbps"}, Format::kPlain},
                   {"busy", {"utilization"}, Format::kPercent},
                   {"jobs", {"jobs"}},
                   {"reads/s", {"reads_per_s"}},
                   {"misses/s", {"misses_per_s"}},
                   prefetched,
                   {"writes/s", {"writes_per_s"}}},
                  most_rows);
  text += section(activity["shares"],
                  {{"link", {"server"}},
                   {"tenant", {"tenant"}},
                   accuracy,
                   {"share due", {"share_due"}, Format::kPercent},
                   {"share got", {"share_got"}, Format::kPercent},
                   {"asked/s", {"prefetches_offered_per_s"}},
                   prefetched,
                   dropped},
                  most_rows, 2);
  return text;
}

// `lines` are those of the terminal. Each table takes three besides its rows.
std::string screen(const Json& activity, std::size_t lines) {
  const auto rows_of_each = [&](std::size_t tables) {
    return std::max<std::size_t>(lines / tables, 6) - 4;
  };
  std::string text = activity.contains("jobs") ? jobs_screen(activity, rows_of_each(1))
                                               : links_screen(activity, rows_of_each(4));
  if (const Json& silent = activity["silent"]; !silent.empty()) {
    text += fmt::format("No answer from {}{}\n", silent[0].get<std::string>(),
                        silent.size() > 1 ? fmt::format(" and {} more", silent.size() - 1) : "");
  }
  return text;
}

std::size_t terminal_lines() {
  winsize window{};
  ioctl(STDOUT_FILENO, TIOCGWINSZ, &window);
  return window.ws_row;
}

void top(const ClusterConfig& config, const TopArguments& arguments) {
  const bool live = !arguments.once && !arguments.json && isatty(STDOUT_FILENO) != 0;
  const auto look = [&] {
    return arguments.jobs ? take_snapshot_of_jobs(config) : take_snapshot(config);
  };
  Snapshot before = look();
  const auto& others = arguments.jobs ? before.agents : before.servers;
  if (before.controller.is_null() && std::ranges::all_of(others, &Json::is_null)) {
    fail(FF_UNAVAILABLE, "the cluster is not running: no {} or controller answers",
         arguments.jobs ? "agent" : "server");
  }
  while (true) {
    std::this_thread::sleep_for(std::chrono::duration<double>(arguments.interval_s));
    Snapshot after = look();
    const Json activity = arguments.jobs ? describe_jobs(before, after)
                                         : describe_activity(before, after, config.link.gbps);
    before = std::move(after);
    if (arguments.json) {
      print_json(activity);
    } else if (live) {
      // Lines that wrapped on a narrow terminal would push the first table off the screen.
      constexpr std::string_view kClearAndClip = "\x1b[H\x1b[2J\x1b[?7l";
      constexpr std::string_view kWrap = "\x1b[?7h";
      fmt::print("{}{}{}", kClearAndClip, screen(activity, terminal_lines()), kWrap);
    } else {
      fmt::print("{}", screen(activity, SIZE_MAX));
    }
    std::fflush(stdout);
    if (!live) return;
  }
}

constexpr const char* kTopHelp = R"(
It shows the busiest rows first. Reads and misses count blocks, or rows where a
program reads rows. Prefetches, and all that a link sends or drops, count bytes
over 4,137, which is a block with its header.

The columns, with their names in the JSON:
  hits (hit_rate): Reads that found their block in the cache. A late prefetch is
    a miss.
  p99 us (demand_p99_us): Of misses, timed inside the agent, on the tenant's
    worst node.
  accuracy (accuracy): Prefetches used, over those settled. On a link it is the
    scheduler's own estimate.
  share due (share_due): Weight times accuracy, as a part of that of all tenants
    that prefetch on the link. It binds only while they all ask for more than
    they get.
  share got (share_got): The tenant's part of the prefetches that the link
    carried.
  skipped full, stale, down (skipped_*_per_s): The agent never sent the
    prefetch, since the job's queue was full, it waited too long, or its server
    could not be asked.
  dropped full, late, busy (dropped_*_per_s): The server refused it, since the
    tenant's queue was full, its deadline passed, or the block was being
    written.
  busy (utilization): Bytes carried, over the configured rate.

With --jobs, `waiting` is the seconds waited in each second, so a job of several
threads can pass 100%. In the JSON, each of `jobs` has name, id, tenant, node,
table, cause and all its advice. It and each of its `tables` have waiting,
hit_rate, used, slowest_server, read_bytes_per_s, fetched_bytes_per_s,
prefetched_bytes_per_s and written_bytes_per_s.)";

void add_top(CLI::App& app) {
  auto arguments = std::make_shared<TopArguments>();
  CLI::App* command =
      add_cluster_command(app, "top", "Watch each tenant and link, or each job",
                          [arguments](const ClusterConfig& config) { top(config, *arguments); });
  command->footer(kTopHelp);
  command->add_option("--interval", arguments->interval_s, "Seconds between looks. Default: 1")
      ->check(CLI::Range(0.1, 3600.0));
  command->add_flag("--jobs", arguments->jobs, "Show each job, and why it waits");
  command->add_flag("--once", arguments->once, "Print every row once, as when output is piped");
  command->add_flag("--json", arguments->json, "The same, as JSON");
}

const Command kTop(add_top);

}  // namespace
}  // namespace ff
