#include "bench/drills/evidence.h"

#include <algorithm>

#include "report/results.h"

namespace ff {
namespace {

constexpr Nanos kPlotBinNs = 20 * kMillisecond;

// Adds `part` of a tally's totals, in bits.
void add_bits(const Tally& tally, std::optional<TenantId> only, double part, Traffic& sum) {
  const auto bits = [&](std::uint64_t bytes) { return part * static_cast<double>(bytes) * 8; };
  sum.all += bits(tally.wire_bytes);
  sum.rebuild += bits(tally.rebuild_bytes);
  for (const TenantTally& tenant : tally.tenants) {
    if (only && tenant.tenant != *only) continue;
    sum.demand += bits(tenant.demand_bytes);
    sum.prefetch += bits(tenant.prefetch_bytes);
  }
}

void record_wait(const RecordedAccess& read, Histogram& waits) {
  if (read.outcome == AccessOutcome::kHit) return;
  waits.record(read.outcome == AccessOutcome::kError ? kNever : read.end_ns - read.start_ns);
}

}  // namespace

Histogram demand_waits(const std::vector<const Reader*>& readers, const Periods& periods) {
  Histogram waits;
  for (const Reader* reader : readers) {
    for (const RecordedAccess& read : reader->log()) {
      if (contains(periods, read.start_ns)) record_wait(read, waits);
    }
  }
  return waits;
}

Traffic traffic_in(const Timeline& timeline, const Periods& periods,
                   std::optional<TenantId> tenant) {
  const double per_ns = 1 / static_cast<double>(total_length(periods));
  Traffic traffic;
  const auto add_at = [&](Nanos at, double factor) {
    const Blend blend = blend_at(timeline, at);
    add_bits(*blend.before, tenant, factor * (1 - blend.part), traffic);
    add_bits(*blend.after, tenant, factor * blend.part, traffic);
  };
  for (const Period& period : periods) {
    add_at(period.until, per_ns);
    add_at(period.from, -per_ns);
  }
  return traffic;
}

P99Comparison::P99Comparison()
    : table_{.rows = {{"demand reads of", "count", "p50 off", "p50 on", "p99 off", "p99 on (us)",
                       "ratio", "control", "p99.9 off", "p99.9 on", "longest on"}}} {}

void P99Comparison::add(const std::string& name, const std::vector<const Reader*>& readers,
                        const Slices& slices) {
  const Histogram off = demand_waits(readers, slices.baseline);
  const Histogram on = demand_waits(readers, slices.loaded);
  // A tenant that began no read in a slice was stuck in an earlier one.
  const double ratio = off.count() == 0 || on.count() == 0
                           ? std::numeric_limits<double>::infinity()
                           : on.quantile_us(0.99) / off.quantile_us(0.99);
  const double control =
      demand_waits(readers, slices.control).quantile_us(0.99) / off.quantile_us(0.99);
  if (ratio > worst_) {
    worst_ = ratio;
    worst_off_us_ = off.quantile_us(0.99);
    worst_on_us_ = on.quantile_us(0.99);
  }
  worst_control_ = std::max(worst_control_, control);
  const auto us = [](const Histogram& waits, double fraction) {
    return fmt::format("{:.1f}", waits.quantile_us(fraction));
  };
  table_.rows.push_back({name, std::to_string(on.count()), us(off, 0.5), us(on, 0.5), us(off, 0.99),
                         us(on, 0.99), fmt::format("{:.2f}", ratio), fmt::format("{:.2f}", control),
                         us(off, 0.999), us(on, 0.999), us(on, 1)});
}

void P99Comparison::report(double target, CaseResult& result) const {
  result.tables.push_back(table_);
  result.figures.push_back({"p99_ratio", worst_, Better::kLower, 1.5, target});
  result.figures.push_back({"p99_off_us", worst_off_us_});
  result.figures.push_back({"p99_on_us", worst_on_us_});
  result.figures.push_back({"control_p99_ratio", worst_control_});
}

Figure utilization_figure(double utilization) {
  return {"link_utilization", utilization, Better::kHigher, 0.9};
}

double backlogged_part(const std::vector<Prefetcher*>& jobs, Period contender) {
  Nanos longest_dry = 0;
  for (const Prefetcher* job : jobs) {
    Nanos dry = 0;
    for (const Period& period : job->dry_periods()) {
      dry += std::max<Nanos>(
          std::min(period.until, contender.until) - std::max(period.from, contender.from), 0);
    }
    longest_dry = std::max(longest_dry, dry);
  }
  return 1 - static_cast<double>(longest_dry) / static_cast<double>(contender.length());
}

Figure backlog_figure(double part) { return {"backlogged_part", part, Better::kHigher, 0.95}; }

void report_share_errors(const ShareErrors& errors, CaseResult& result) {
  if (errors.windows == 0) fail(FF_INVALID, "the drill was too short to judge a share");
  result.figures.push_back({"share_error", errors.promised, Better::kLower, 0.1});
  result.figures.push_back({"large_share_error", errors.large, Better::kLower, {}, 0.03});
  result.figures.push_back(
      {"small_share_error_blocks", errors.small_blocks, Better::kLower, {}, 2});
}

void report_shares(const LinkRecord& record, const std::vector<Guest>& tenants,
                   const std::vector<Prefetcher*>& jobs, const Periods& busy, CaseResult& result) {
  const std::vector<Timeline> uses = uses_of_blocks_from(0, record.agents);
  ShareErrors errors;
  double backlogged = 1;
  for (const Period& period : busy) {
    std::vector<Contender> contenders;
    contenders.reserve(tenants.size());
    for (const Guest& tenant : tenants) {
      contenders.push_back({tenant.id, tenant.weight, period.from, period.until});
    }
    errors.merge(ShareLedger(record.servers[0], uses, contenders).errors());
    backlogged = std::min(backlogged, backlogged_part(jobs, period));
  }
  report_share_errors(errors, result);
  result.figures.push_back(backlog_figure(backlogged));
}

LinePlot traffic_plot(const std::string& title, const Timeline& timeline, Nanos origin) {
  LinePlot plot{title, "seconds", "Gb/s", {{"prefetch"}, {"demand"}, {"rebuild"}}};
  for (Nanos at = origin; at + kPlotBinNs <= timeline.back().at; at += kPlotBinNs) {
    const Traffic traffic = traffic_in(timeline, {{at, at + kPlotBinNs}});
    const double seconds = to_seconds(at - origin);
    // Rounding can leave an idle bin just below zero, which would stretch the axis.
    plot.series[0].points.emplace_back(seconds, std::max(traffic.prefetch, 0.0));
    plot.series[1].points.emplace_back(seconds, std::max(traffic.demand, 0.0));
    plot.series[2].points.emplace_back(seconds, std::max(traffic.rebuild, 0.0));
  }
  if (timeline.back().rebuild_bytes == 0) plot.series.pop_back();
  return plot;
}

LinePlot p99_plot(const std::vector<const Reader*>& readers, Period whole, Nanos bin_ns) {
  LinePlot plot{"Demand p99", "seconds", "us"};
  plot.log_y = true;
  for (const Reader* reader : readers) {
    std::vector<Histogram> bins(whole.length() / bin_ns);
    for (const RecordedAccess& read : reader->log()) {
      const auto bin = static_cast<std::size_t>((read.start_ns - whole.from) / bin_ns);
      if (bin < bins.size()) record_wait(read, bins[bin]);
    }
    auto& series = plot.series.emplace_back();
    series.name = reader->spec().name;
    for (std::size_t bin = 0; bin < bins.size(); ++bin) {
      if (bins[bin].count() == 0) continue;
      series.points.emplace_back(to_seconds(static_cast<Nanos>(bin) * bin_ns),
                                 bins[bin].quantile_us(0.99));
    }
  }
  return plot;
}

}  // namespace ff
