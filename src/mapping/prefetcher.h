// Chooses the pages to fetch ahead for one process, under one policy.
#pragma once

#include "mapping/lookahead.h"
#include "mapping/pointers.h"

namespace ff::paging {

class Prefetcher {
 public:
  // `policy` is not FF_PREFETCH_OFF. `local_pages` of the process's pages fit in local memory.
  // `view` must outlive it.
  Prefetcher(ff_prefetch policy, const ProgramView& view, std::size_t local_pages);

  // For a fault on a page that is in far memory, or is being `fetched` from there. `residency`
  // holds every page that needs no fetch.
  Plan on_fault(const Fault& fault, bool fetched, Nanos now, const Residency& residency);

 private:
  bool has_streams_;  // The other policies are only their predictors.
  Lookahead lookahead_;
  Streams streams_;
  PointerSearch pointers_;
};

}  // namespace ff::paging
