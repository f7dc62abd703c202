// Works a drill's figures and plots out from the readers' logs and the daemons' tallies.
#pragma once

#include "base/histogram.h"
#include "bench/drills/actors.h"
#include "bench/drills/drill.h"
#include "bench/link_recorder.h"
#include "checkers/share.h"

namespace ff {

// Of the demand reads that were due in the periods. A failed one counts as endless.
Histogram demand_waits(const std::vector<const Reader*>& readers, const Periods& periods);

// What a daemon's wire carried, in Gb/s.
struct Traffic {
  double all = 0;
  double demand = 0;
  double prefetch = 0;
  double rebuild = 0;
};
// With a tenant, `demand` and `prefetch` are its alone.
Traffic traffic_in(const Timeline& timeline, const Periods& periods,
                   std::optional<TenantId> tenant = {});

// The times with prefetching off, with it on, and with it off again as a measure of the noise.
struct Slices {
  Periods baseline;
  Periods loaded;
  Periods control;
};

// Compares demand p99s, a row for each tenant or pool of tenants.
class P99Comparison {
 public:
  P99Comparison();

  void add(const std::string& name, const std::vector<const Reader*>& readers,
           const Slices& slices);
  void add(const Reader& reader, const Slices& slices) {
    add(reader.spec().name, {&reader}, slices);
  }
  // Adds the table, the worst ratio with its two p99s, and the control's worst ratio.
  void report(double target, CaseResult& result) const;

 private:
  Table table_;
  double worst_ = 0;
  double worst_off_us_ = 0;
  double worst_on_us_ = 0;
  double worst_control_ = 0;
};

// Shares are promised only on a full link, and a scheduler that idles it is no use.
Figure utilization_figure(double utilization);
// The least part of its contender for which any of these jobs had prefetches waiting.
double backlogged_part(const std::vector<Prefetcher*>& jobs, Period contender);
Figure backlog_figure(double part);
void report_share_errors(const ShareErrors& errors, CaseResult& result);
// On the link of server 0, for tenants whose jobs were backlogged in each of these periods.
void report_shares(const LinkRecord& record, const std::vector<Guest>& tenants,
                   const std::vector<Prefetcher*>& jobs, const Periods& busy, CaseResult& result);

LinePlot traffic_plot(const std::string& title, const Timeline& timeline, Nanos origin);
LinePlot p99_plot(const std::vector<const Reader*>& readers, Period whole, Nanos bin_ns);

}  // namespace ff
