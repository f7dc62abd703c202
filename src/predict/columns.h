// A query reads the same columns of each row group, in file after file, and each open file is a
// stream. So a new stream probably reads what the last ones did, counted from
// its first read. Columns vary in length, so the other sources, which match addresses, miss that.
#pragma once

#include <array>

#include "predict/predictor.h"

namespace ff {

class Columns {
 public:
  explicit Columns(std::size_t cache_blocks);

  // It must see every read. `price` is what a wasted fetch costs, in misses.
  void observe(const Access& access, float price, std::vector<BlockKey>& proposals);
  // The same, with no guesses. True if the read is its stream's first, and one to guess from.
  bool note(const Access& access);
  [[nodiscard]] std::size_t memory_bytes() const { return visits_.size() * sizeof(Visit); }

 private:
  // Of blocks, counted from the visit's first.
  struct Run {
    std::int64_t begin = 0;
    std::int64_t end = 0;
  };
  // One stream's reads of its first region.
  struct Visit {
    std::uint32_t stream = 0;
    BlockKey first;
    std::uint64_t number = 0;  // 0 for one that is neither learned from nor foreseen.
    std::uint32_t count = 0;
    std::array<Run, 12> places;  // Later runs are left out.

    [[nodiscard]] std::span<const Run> runs() const { return std::span(places).first(count); }
    void add(std::int64_t block);
    [[nodiscard]] std::int64_t blocks_shared_with(const Visit& other) const;
  };

  Visit& visit_of(std::uint32_t stream);

  std::size_t most_blocks_;    // For one visit.
  std::vector<Visit> visits_;  // By stream.
  std::uint64_t last_number_ = 0;
};

}  // namespace ff
