// Reads ahead in Parquet files, by their layouts. Chunks vary in length, so the agent's predictors,
// which match addresses, run past their ends and miss their beginnings.
//
// A reader that has begun a chunk reads the rest of it. A query reads the same columns of each row
// group, in file after file. And one that has gone from a group to the next goes on.
#pragma once

#include <array>
#include <bitset>
#include <mutex>

#include "predict/parquet_layout.h"

namespace ff {

// The stream of the reads for which it answers. The agent's predictors pass them over.
inline constexpr std::uint32_t kForeseenStream = 0xbfffffff;

// Thread-safe. One serves all the files of a process.
class ColumnReadahead {
 public:
  struct Range {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;

    bool operator==(const Range&) const = default;
  };
  using Ranges = std::vector<Range>;

  explicit ColumnReadahead(std::size_t cache_blocks);

  // What is likely to be read after this, the most urgent first. Empty if the read ignores the
  // layout, as a copy of the whole file does.
  std::optional<Ranges> foresee(RegionId file, const ParquetLayout& layout, Range read);

 private:
  using Columns = std::bitset<1024>;  // Those of a wider table share bits.

  // One query's reads of one row group.
  struct Visit {
    RegionId file = 0;
    std::uint32_t group = 0;
    std::uint32_t first_column = 0;
    Columns columns;
  };

  // The reader has begun these chunks, of one group.
  void note_beginning(RegionId file, const ParquetLayout& layout,
                      std::span<const ColumnChunk> begun, bool reads_by_page, Ranges& ranges);
  // These two need the mutex. The latest visit has age 0.
  Visit& visit_aged(std::size_t age) { return visits_[(visit_count_ - 1 - age) % visits_.size()]; }
  [[nodiscard]] Columns columns_read_with(std::uint32_t first_column);

  const std::uint64_t window_bytes_;  // For one chunk.

  std::mutex mutex_;
  std::array<Visit, 64> visits_;  // A ring, with room for one for each of an engine's threads.
  std::size_t visit_count_ = 0;
};

}  // namespace ff
