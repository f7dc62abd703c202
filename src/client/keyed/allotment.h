// Takes room in a keyed table for one process's own use, by a swap of the table's Space.
#pragma once

#include "client/keyed/task.h"

namespace ff::keyed {

// Places that belong to one process, and that the index doesn't refer to.
struct Spares {
  std::vector<Place> rows;
  std::vector<Place> buckets;
  std::uint64_t made = 0;  // Rows so far. Who has made many takes more room ahead.

  void add(const Spares& more);
};

struct Needs {
  std::size_t rows = 0;
  std::size_t buckets = 0;
  std::uint32_t last_number = 0;  // Of the buckets that are to be in the directory.
};

class Allotment : public Task {
 public:
  // It ends once `spares` meet the needs. No other allotment may have this mark.
  Allotment(Layout& layout, Spares& spares, const Needs& needs, std::uint64_t mark)
      : layout_(layout), spares_(spares), needs_(needs), mark_(mark) {}

  Accesses advance() override;

 private:
  enum class Next : std::uint8_t { kBegin, kRead, kPlan, kSwap };

  [[nodiscard]] bool has_enough() const;
  void plan();
  std::uint32_t take_blocks(std::uint64_t count);
  void take(std::size_t count, Place& next, std::uint32_t per_block, std::vector<Place>& out);

  Layout& layout_;
  Spares& spares_;
  const Needs needs_;
  const std::uint64_t mark_;
  Next next_ = Next::kBegin;
  struct {
    Space seen;
    Space desired;
  } swap_;
  Spares hoped_;
};

}  // namespace ff::keyed
