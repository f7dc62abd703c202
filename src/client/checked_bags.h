// A caller's bags, copied and checked, since another thread may change them.
#pragma once

#include <vector>

#include "fairfetch/bags.h"
#include "protocol/bag_sums.h"

namespace ff {

class CheckedBags {
 public:
  // They are bags of so many rows. It keeps its memory from one use to the next.
  void assign(const ff_bags& bags, std::size_t rows, std::size_t row_bytes, ff_element element);

  [[nodiscard]] BagLists lists() const {
    return {.places = places_.data(),
            .starts = starts_.data(),
            .bags = starts_.size() - 1,
            .width = width_};
  }
  [[nodiscard]] Matrix vectors() const { return vectors_; }

 private:
  std::vector<std::uint32_t> places_;
  std::vector<std::uint32_t> starts_;
  std::size_t width_ = 0;
  Matrix vectors_;
};

}  // namespace ff
