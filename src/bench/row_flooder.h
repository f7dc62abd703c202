#pragma once

#include "bench/drills/actors.h"
#include "workload/row_flood.h"

namespace ff {

// A RowFlood on real processes. It checks what it reads against what was loaded.
class RowFlooder {
 public:
  RowFlooder(const ReaderSpec& spec, const RegionSpec& table, double accuracy);

  void step(Nanos now);
  [[nodiscard]] std::uint64_t wrong_reads() const { return wrong_reads_; }

 private:
  [[nodiscard]] bool is_cached(std::uint32_t row) const;

  RegionId key_region_;
  std::size_t row_bytes_;
  fairfetch::Job job_;
  fairfetch::Region table_;
  RowFlood flood_;
  Rows reads_;
  Rows hints_;
  std::vector<std::byte> bytes_;
  std::uint64_t wrong_reads_ = 0;
};

}  // namespace ff
