// The loops of an embedding lookup: numbering the distinct ids, pooling rows, summing gradients.
// They know neither Python nor where the rows come from. bag_lookups.cpp joins them to both.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <vector>

#include "protocol/bag_sums.h"

// An array that is not zeroed, and that keeps its memory from one use to the next.
template <typename Item>
class Buffer {
 public:
  // The content is lost.
  Item* make_room(std::size_t count) {
    if (count > capacity_) {
      capacity_ = 0;
      items_.reset();
      items_ = std::make_unique_for_overwrite<Item[]>(count + count / 4);
      capacity_ = count + count / 4;
    }
    return data();
  }
  [[nodiscard]] Item* data() const { return items_.get(); }

 private:
  std::unique_ptr<Item[]> items_;
  std::size_t capacity_ = 0;
};

// A caller's array of int32 or int64. Another thread may change it, so each is read only once.
struct Integers {
  const void* data = nullptr;
  std::size_t count = 0;
  bool is_wide = true;

  std::int64_t operator[](std::size_t at) const {
    return is_wide ? static_cast<const volatile std::int64_t*>(data)[at]
                   : static_cast<const volatile std::int32_t*>(data)[at];
  }
  void copy(std::size_t first, std::span<std::uint64_t> out) const {
    if (is_wide) {
      std::copy_n(static_cast<const std::uint64_t*>(data) + first, out.size(), out.data());
    } else {
      std::copy_n(static_cast<const std::int32_t*>(data) + first, out.size(), out.data());
    }
  }
};

using ff::Matrix;

// As in _torch/pooling.py.
enum class Pooling : std::uint8_t {
  kNone,  // Each id is a bag, whose row is copied, whatever its elements are.
  kSum,
  kMean,
};

// What the caller says of one table's bags.
struct BagsGiven {
  Integers ids;
  std::size_t bags = 0;
  Integers offsets;  // Where each bag starts, and perhaps where the last ends. None: equal bags.
  const double* weights = nullptr;  // One for each id, or none.
  std::int64_t padding = -1;        // An id that is left out.
  Pooling pooling = Pooling::kSum;
  std::uint64_t table_rows = 0;  // All ones if it is keyed, and any 64 bits are an id.
  std::size_t row_bytes = 0;
  std::size_t width = 0;
  ff_element element = FF_FLOAT32;  // Sums are of float64 for FF_FLOAT64, and else of float32.
};

// A hash table of ids that needs no clearing between uses.
class IdCells {
 public:
  // A cell holds `base` plus an id's number, or something lower if it is free.
  struct View {
    std::uint32_t* cells;
    std::uint32_t base;
  };
  View take(std::size_t cells, std::size_t most_ids);

 private:
  std::vector<std::uint32_t> cells_;
  std::uint32_t next_base_ = 1;
};

// One table's bags, checked and copied. It can be filled again.
class Bags {
 public:
  static constexpr std::size_t kMostIds = std::size_t{1} << 30;

  // Both throw std::out_of_range for a bad id, and std::runtime_error for bad offsets.
  // After `number`, the rows to pool are those of `distinct`, and after `copy` the whole table,
  // which must have fewer than 2^32.
  void number(const BagsGiven& given, IdCells& cells);
  void copy(const BagsGiven& given);

  // In the order of their first use.
  [[nodiscard]] std::span<const std::uint64_t> distinct() const {
    return {distinct_.data(), distinct_count_};
  }
  [[nodiscard]] std::size_t count() const { return given_.bags; }
  [[nodiscard]] std::size_t width() const { return given_.width; }
  [[nodiscard]] bool has_wide_sums() const { return given_.element == FF_FLOAT64; }
  [[nodiscard]] ff::BagLists lists() const;
  // Whether ff_bags can describe them, but for a mean's division.
  [[nodiscard]] bool are_plain_sums() const {
    return given_.pooling != Pooling::kNone && given_.weights == nullptr;
  }

  // `out` has a row for each bag.
  void pool(Matrix rows, Matrix out) const;
  // Divides each bag's vector by its length, if they are means.
  void divide(Matrix of_bags) const;
  // Gives each distinct row the sum of its bags' gradients. Only after `number`.
  void sum_gradients(Matrix of_bags, Matrix of_rows) const;

 private:
  void begin(const BagsGiven& given);
  void read_starts();
  void finish(std::uint64_t padding_place);

  BagsGiven given_;  // Its pointers are only good while the bags are filled.
  Buffer<std::uint32_t> places_;
  Buffer<std::uint32_t> starts_;
  Buffer<double> weights_;
  Buffer<std::uint64_t> distinct_;
  std::size_t distinct_count_ = 0;
};
