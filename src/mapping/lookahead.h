// Runs a predictor over page faults. Pure policy.
//
// Its proposals are cut into runs of neighbours, each with a marker. A fault on a marker shows that
// the program has come through the pages that lead up to it, and the predictor hears of those.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <random>

#include "mapping/plan.h"

namespace ff::paging {

class Lookahead {
 public:
  // How far a program has come through neighbouring pages, and which way: 1 or -1.
  struct Streak {
    std::size_t pages = 0;
    int direction = 0;
  };

  // It keeps track of `max_pages` fetched pages at most.
  Lookahead(std::unique_ptr<Predictor> predictor, PageIndex pages, std::size_t max_pages);

  // For a fault on a page that is in far memory, or is being `fetched` from there. `residency`
  // holds every page that needs no fetch.
  Streak on_fault(const Fault& fault, bool fetched, Nanos now, const Residency& residency,
                  Plan& plan);

 private:
  // A fetched page that the predictor has not heard of again.
  struct Ahead {
    std::uint64_t serial = 0;
    int direction = 0;             // Of its run: 1 or -1. Zero until it has one.
    std::uint32_t marker_for = 0;  // For a marker, the number of pages that it stands for.
    bool sampled = false;          // Some marker stands for it.
  };
  class WithAccepted;

  [[nodiscard]] std::vector<PageIndex> trail_to(PageIndex page, int direction,
                                                const Residency& residency) const;
  void observe(const Fault& fault, Outcome outcome, Nanos time, const Residency& residency);
  void accept(PageIndex page, const Residency& residency);
  [[nodiscard]] std::vector<PageIndex> chain_behind(PageIndex page, int direction) const;
  void form_runs(PageIndex fault);
  void form_run(std::span<const PageIndex> pages, PageIndex fault);
  void forget_oldest();

  std::unique_ptr<Predictor> predictor_;
  PageIndex pages_;
  std::size_t max_pages_;
  std::minstd_rand random_;
  Nanos last_fault_ = 0;
  absl::flat_hash_map<PageIndex, Ahead> ahead_;
  std::deque<PageIndex> by_serial_;
  std::uint64_t first_serial_ = 0;
  std::uint64_t first_accepted_ = 0;  // The serial at which this fault's proposals begin.
  std::vector<BlockKey> proposals_;
  Plan accepted_;
};

}  // namespace ff::paging
