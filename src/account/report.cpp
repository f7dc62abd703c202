#include "account/report.h"

#include <fmt/format.h>

#include "account/causes.h"
#include "base/printable.h"
#include "base/size.h"
#include "base/table.h"

namespace ff {
namespace {

using enum Count;

std::string size_cell(std::uint64_t bytes) { return bytes == 0 ? "-" : format_size(bytes); }

std::string percent_cell(std::optional<double> part) {
  return part ? fmt::format("{:.0f}%", 100 * *part) : "-";
}

std::vector<std::string> row_of(const JobAccount& job, const TableAccount& table,
                                std::string name) {
  const ServerAccount* slowest = job.slowest_server(table);
  const std::string_view why_not = why_not_prefetched(job, table);
  const auto saved = seconds_saved(job, table);
  return {std::move(name),
          fmt::format("{:.3f} s", table.wait_seconds()),
          size_cell(table[kReadBytes]),
          percent_cell(table.hit_rate()),
          size_cell(table[kFetchedBytes]),
          why_not.empty() ? size_cell(table[kPrefetchedBytes]) : fmt::format("none: {}", why_not),
          percent_cell(table.used_part()),
          saved ? fmt::format("{:.2f} s", *saved) : "-",
          size_cell(table[kWrittenBytes]),
          slowest == nullptr
              ? "-"
              : fmt::format("{} ({:.2f} ms)", slowest->id, slowest->answer_ns() / kMillisecond)};
}

}  // namespace

std::string format_report(const JobAccount& job) {
  const TableAccount total = job.total();
  const std::string name = job.name.empty() ? "The job" : fmt::format("Job '{}'", job.name);
  std::string text =
      printable(fmt::format("{} has run for {:.2f} s, and its calls have waited {:.2f} s.", name,
                            job.seconds, total.wait_seconds())) +
      '\n';
  const auto tables = job.by_wait();
  if (tables.empty()) return text;
  Table cells{{{"table", "waited", "read", "hits", "fetched", "prefetched", "used",
                "saved (estimate)", "written", "slowest server"}}};
  for (const TableAccount* table : tables) {
    cells.rows.push_back(row_of(job, *table, table->name.empty() ? "(others)" : table->name));
  }
  if (tables.size() > 1) cells.rows.push_back(row_of(job, total, "(all)"));
  text += '\n' + format_table(cells);
  const auto causes = find_causes(job);
  if (!causes.empty()) text += '\n';
  for (const auto& [label, advice] : causes) {
    text += printable(fmt::format("{}: {}", label, advice)) + '\n';
  }
  return text;
}

}  // namespace ff
