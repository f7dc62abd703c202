#include "bench/drills/faults/findings.h"

#include <fmt/os.h>

#include <map>

namespace ff {
namespace {

constexpr std::size_t kSlowestShown = 5;

double in_ms(Nanos duration) { return static_cast<double>(duration) / kMillisecond; }
std::string ms_text(Nanos duration) { return fmt::format("{:.1f}", in_ms(duration)); }

const char* region_name(const Observation& seen) {
  return seen.entry.key.region == kSealedRegion ? "sealed" : "shared";
}

const char* outcome(const Observation& seen) {
  if (seen.status == FF_WRITE_UNKNOWN) return "unknown";
  if (seen.status != FF_OK) return "error";
  if (seen.entry.kind == OperationKind::kAudit) return "audit";
  return seen.is_write() ? "written" : "read";
}

// The operations that ended after a fault began, and before the next did.
struct Aftermath {
  std::array<Nanos, 2> longest_ns{};  // Shared, sealed.
  std::uint64_t errors = 0;
};

struct SlowRequest {
  Nanos duration_ns;
  const Observation* seen;
};

struct Delays {
  std::vector<Aftermath> by_fault;
  std::vector<SlowRequest> slowest;  // In failovers. Slowest first.

  void add(const std::vector<FaultRecord>& faults, const Observation& seen) {
    const auto next = std::ranges::upper_bound(faults, seen.entry.end, {}, &FaultRecord::start);
    if (next == faults.begin()) return;
    const std::size_t index = next - faults.begin() - 1;
    // What was already waiting is charged to this fault only from its start.
    const Nanos duration = seen.entry.end - std::max(seen.entry.start, faults[index].start);
    Nanos& longest = by_fault[index].longest_ns[seen.entry.key.region - 1];
    longest = std::max(longest, duration);
    by_fault[index].errors += seen.status != FF_OK ? 1 : 0;
    if (faults[index].kind != Nemesis::kServerKill) return;
    slowest.insert(
        std::ranges::upper_bound(slowest, duration, std::greater{}, &SlowRequest::duration_ns),
        {duration, &seen});
    if (slowest.size() > kSlowestShown) slowest.pop_back();
  }
};

Table kinds_table(const std::vector<FaultRecord>& faults, const Delays& delays) {
  std::map<std::string, std::vector<std::size_t>> by_kind;
  for (std::size_t i = 0; i < faults.size(); ++i) by_kind[faults[i].kind].push_back(i);
  Table table{.rows = {{"fault", "times", "shared ms: median", "worst", "sealed ms: median",
                        "worst", "errors"}}};
  for (const auto& [kind, indexes] : by_kind) {
    auto& row = table.rows.emplace_back(std::vector{kind, std::to_string(indexes.size())});
    for (const std::size_t region : {0, 1}) {
      std::vector<Nanos> waits;
      for (const std::size_t i : indexes) waits.push_back(delays.by_fault[i].longest_ns[region]);
      std::ranges::sort(waits);
      row.insert(row.end(), {ms_text(waits[waits.size() / 2]), ms_text(waits.back())});
    }
    std::uint64_t errors = 0;
    for (const std::size_t i : indexes) errors += delays.by_fault[i].errors;
    row.push_back(std::to_string(errors));
  }
  return table;
}

Table slowest_table(const Delays& delays) {
  Table table{.rows = {{"slowest in a failover", "outcome", "ms"}}, .label_columns = 2};
  for (const auto& [duration, seen] : delays.slowest) {
    table.rows.push_back({fmt::format("job {}, {} block {}", seen->entry.client, region_name(*seen),
                                      seen->entry.key.block),
                          outcome(*seen), ms_text(duration)});
  }
  return table;
}

LinePlot waits_plot(const Delays& delays) {
  LinePlot plot{.title = "The longest request after each fault",
                .x_label = "fault",
                .y_label = "ms",
                .series = {{"shared"}, {"sealed"}},
                .log_y = true};
  for (std::size_t i = 0; i < delays.by_fault.size(); ++i) {
    for (const std::size_t region : {0, 1}) {
      plot.series[region].points.emplace_back(i + 1, in_ms(delays.by_fault[i].longest_ns[region]));
    }
  }
  return plot;
}

}  // namespace

void add_safety(const Testimony& testimony, CaseResult& result) {
  std::vector<HistoryEntry> history;
  std::map<std::string, double> counts;
  std::set<BlockKey> unreadable;
  for (const Witness& witness : testimony.witnesses) {
    for (const Observation& seen : witness.seen()) {
      if (seen.status == FF_OK || seen.is_write()) history.push_back(seen.entry);
      ++counts[outcome(seen)];
      if (seen.status == FF_DATA_LOST || seen.status == FF_CORRUPT ||
          (seen.status != FF_OK && seen.entry.kind == OperationKind::kAudit)) {
        unreadable.insert(seen.entry.key);
      }
    }
  }
  std::uint64_t unreadable_rows = 0;
  for (const RowWitness& witness : testimony.row_witnesses) {
    history.insert(history.end(), witness.history().begin(), witness.history().end());
    counts["row updates"] += static_cast<double>(witness.updates());
    unreadable_rows += witness.unreadable();
  }
  const Verdict verdict = check_linearizable(std::move(history));
  result.figures.insert(
      result.figures.end(),
      {{"wrong_reads", static_cast<double>(verdict.wrong_reads), Better::kLower, 0},
       {"lost_writes",
        static_cast<double>(verdict.lost_writes + unreadable.size() + unreadable_rows),
        Better::kLower, 0},
       {"faults", static_cast<double>(testimony.faults.size()), Better::kHigher},
       // A run in which nothing worked would have no wrong answer either.
       {"reads", counts["read"], Better::kHigher, 1},
       {"writes", counts["written"], Better::kHigher, 1},
       {"row_updates", counts["row updates"], Better::kHigher, 1},
       {"unknown_writes", counts["unknown"]},
       {"errors", counts["error"]}});
  if (verdict.explanations.empty()) return;
  Table& table = result.tables.emplace_back(Table{.rows = {{"violations"}}});
  for (const std::string& explanation : verdict.explanations) table.rows.push_back({explanation});
}

void add_delays(const Testimony& testimony, Nanos slowdown, CaseResult& result) {
  Delays delays{.by_fault = std::vector<Aftermath>(testimony.faults.size())};
  for (const Witness& witness : testimony.witnesses) {
    const WitnessSpec& spec = witness.spec();
    if (spec.habit == Habit::kAudit || spec.timeout_ms < testimony.patient_ms) continue;
    for (const Observation& seen : witness.seen()) delays.add(testimony.faults, seen);
  }
  Aftermath worst;
  for (std::size_t i = 0; i < testimony.faults.size(); ++i) {
    if (testimony.faults[i].kind != Nemesis::kServerKill) continue;
    std::ranges::transform(worst.longest_ns, delays.by_fault[i].longest_ns,
                           worst.longest_ns.begin(), std::ranges::max);
    worst.errors += delays.by_fault[i].errors;
  }
  const auto scale = static_cast<double>(slowdown);
  result.figures.insert(
      result.figures.end(),
      {{.key = "failover_ms", .value = in_ms(worst.longest_ns[0]), .target = 500 * scale},
       {.key = "sealed_failover_ms", .value = in_ms(worst.longest_ns[1]), .target = 20 * scale},
       {.key = "failover_errors", .value = static_cast<double>(worst.errors), .target = 0}});
  result.tables.push_back(kinds_table(testimony.faults, delays));
  result.tables.push_back(slowest_table(delays));
  result.plots.push_back(waits_plot(delays));
}

void write_record(const Testimony& testimony, const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  auto operations = fmt::output_file((directory / "operations.csv").string());
  operations.print("job,op,region,block,start_ns,end_ns,version,outcome\n");
  for (const Witness& witness : testimony.witnesses) {
    for (const Observation& seen : witness.seen()) {
      const HistoryEntry& entry = seen.entry;
      operations.print("{},{},{},{},{},{},{},{}\n", entry.client, seen.is_write() ? 'w' : 'r',
                       region_name(seen), entry.key.block, entry.start, entry.end, entry.value,
                       outcome(seen));
    }
  }
  operations.close();
  auto faults = fmt::output_file((directory / "faults.csv").string());
  faults.print("fault,victims,start_ns,end_ns\n");
  for (const FaultRecord& fault : testimony.faults) {
    faults.print("\"{}\",{},{},{}\n", fault.kind, fault.victims, fault.start, fault.end);
  }
  faults.close();
}

}  // namespace ff
