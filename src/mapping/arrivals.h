// One process's prefetched pages, from the hint until they are mapped or read.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "mapping/page_table.h"
#include "mapping/paging.h"
#include "mapping/plan.h"

namespace ff::paging {

class Arrivals {
 public:
  // Its fills are `blank` but for their pages.
  Arrivals(Paging& paging, PageTable& table, const FillTask& blank)
      : paging_(paging), table_(table), blank_(blank) {}

  // Sends hints for those of the pages that are kFar.
  void request(const Plan& plan, Nanos now);
  // Has the pages that have come mapped, or parks them if they are markers. Returns whether any
  // had.
  bool advance(Nanos now);
  // For a fault on a page that is kHinted or kParked. Returns the content of a parked one.
  std::unique_ptr<PageContent> claim(PageIndex page);

  [[nodiscard]] std::size_t awaited() const { return awaited_.size(); }
  void abandon() { awaited_.clear(); }

 private:
  struct Awaited {
    PageIndex page;
    Nanos deadline;
  };
  struct Marker {
    std::uint32_t stands_for = 0;
    std::uint64_t serial = 0;  // Among those parked.
    std::unique_ptr<PageContent> content;
  };

  bool take(PageIndex page);
  void add_to_run(PageIndex page, Location from);
  void end_run();
  void drop_oldest_parked();
  bool pays_use();

  Paging& paging_;
  PageTable& table_;
  FillTask blank_;
  FillTask run_;
  Nanos last_unheld_ = 0;  // When no run was left to grow.
  std::vector<Awaited> awaited_;
  absl::flat_hash_map<PageIndex, Marker> markers_;
  std::deque<std::pair<PageIndex, std::uint64_t>> parked_;  // With their serials, the oldest first.
  std::uint64_t last_serial_ = 0;
  // A page has long left the job's cache when it turns out to be used, so the agent is told of a
  // use of one that is arriving instead.
  std::size_t uses_owed_ = 0;
};

}  // namespace ff::paging
