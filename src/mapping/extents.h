#pragma once

#include <cstddef>
#include <map>
#include <optional>

namespace ff::paging {

// Hands out ranges of offsets, the lowest that fits first. It keeps nothing inside the ranges.
class Extents {
 public:
  Extents() = default;
  explicit Extents(std::size_t size) : free_{{0, size}} {}

  // `alignment` is a power of two.
  std::optional<std::size_t> take(std::size_t size, std::size_t alignment);
  // False unless all of the range is free.
  bool take_at(std::size_t start, std::size_t size);
  // Takes whatever is free of the range.
  void remove(std::size_t start, std::size_t size);
  // Parts of the range may be free already.
  void give_back(std::size_t start, std::size_t size);

  [[nodiscard]] bool covers(std::size_t start, std::size_t size) const;
  [[nodiscard]] bool overlaps(std::size_t start, std::size_t size) const;
  // From start to end. None touches another.
  [[nodiscard]] const std::map<std::size_t, std::size_t>& ranges() const { return free_; }
  [[nodiscard]] std::size_t free_size() const;
  // The length of the free range that begins at `start`, or 0.
  [[nodiscard]] std::size_t free_from(std::size_t start) const;

 private:
  std::map<std::size_t, std::size_t> free_;
};

}  // namespace ff::paging
