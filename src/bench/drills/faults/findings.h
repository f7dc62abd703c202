// What the witnesses' records say about a run.
#pragma once

#include "bench/drills/drill.h"
#include "bench/drills/faults/nemesis.h"
#include "bench/drills/faults/row_witness.h"

namespace ff {

struct Testimony {
  std::deque<Witness> witnesses;
  RowTable rows{kRowRegion, kRowBands, kBandRows};
  std::deque<RowWitness> row_witnesses;
  std::vector<FaultRecord> faults;
  // A witness with a shorter timeout than this is there to cause unknown writes, and isn't timed.
  std::uint32_t patient_ms = 0;
};

void add_safety(const Testimony& testimony, CaseResult& result);
// `slowdown` stretches the targets as it did the cluster's timeouts.
void add_delays(const Testimony& testimony, Nanos slowdown, CaseResult& result);
// Writes operations.csv and faults.csv.
void write_record(const Testimony& testimony, const std::filesystem::path& directory);

}  // namespace ff
