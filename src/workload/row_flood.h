// What a flooder of a table does: it hints rows without end, and reads a part of those that arrive.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <numbers>
#include <numeric>

#include "workload/row_job.h"

namespace ff {

class RowFlood {
 public:
  // Its hints wait for an eighth of its cache, which must be smaller than the table.
  RowFlood(const RegionSpec& table, std::size_t cache_blocks, double accuracy)
      : rows_(table.units()),
        depth_(cache_blocks / 8 * kBlockBytes / table.row_bytes),
        accuracy_(accuracy),
        stride_(static_cast<std::uint64_t>(static_cast<double>(rows_) / std::numbers::phi)) {
    while (std::gcd(stride_, rows_) != 1) ++stride_;
  }

  // Sets `reads` to cached rows that it is to read now, and `hints` to those to hint after that.
  template <typename IsCached>
  void step(Nanos now, IsCached is_cached, Rows& reads, Rows& hints) {
    reads.clear();
    hints.clear();
    ++steps_;
    for (; !waiting_.empty(); waiting_.pop_front()) {
      if (is_cached(waiting_.front().row)) {
        arrival_at_ = now;
        if ((reads_owed_ += accuracy_) < 1) continue;
        --reads_owed_;
        reads.push_back(waiting_.front().row);
      } else if (!seems_dropped(now, is_cached)) {
        break;
      }
    }
    if (waiting_.size() + kLeastHints > depth_) return;
    for (std::size_t tries = waiting_.size(); tries < depth_; ++tries) {
      last_ = (last_ + stride_) % rows_;
      if (is_cached(last_)) continue;
      hints.push_back(last_);
      waiting_.push_back({hints.back(), now});
    }
  }

 private:
  static constexpr std::size_t kLeastHints = 64;  // Enough to fill a message.
  // Nothing tells a program that a hint was dropped.
  static constexpr Nanos kGivenUpNs = 400 * kMillisecond;

  struct Hinted {
    std::uint32_t row = 0;
    Nanos at = 0;
  };

  template <typename IsCached>
  [[nodiscard]] bool seems_dropped(Nanos now, IsCached is_cached) const {
    const Nanos waited_ns = now - waiting_.front().at;
    if (std::min(waited_ns, now - arrival_at_) > kGivenUpNs) return true;
    // Whether it has been overtaken. Each step looks at other rows, since those may be lost too.
    return std::ranges::any_of(std::array{64, 32, 16, 8, 4, 2}, [&](std::size_t part) {
      return is_cached(waiting_[(waiting_.size() / part + steps_ % 16) % waiting_.size()].row);
    });
  }

  std::uint64_t rows_;
  std::size_t depth_;
  double accuracy_;
  std::uint64_t stride_;  // It visits every row, and no two neighbours in turn.
  std::uint64_t last_ = 0;
  std::size_t steps_ = 0;
  double reads_owed_ = 0;
  Nanos arrival_at_ = 0;
  std::deque<Hinted> waiting_;
};

}  // namespace ff
