#include "bags.h"

#include <algorithm>
#include <array>
#include <bit>
#include <stdexcept>
#include <string>

#include "base/expect.h"

using ff::kRowsAhead;

namespace {

// So few cells are taken that the search for one hardly ever makes a second step.
constexpr std::size_t kCellsPerId = 3;
constexpr std::size_t kLeastCells = 4096;
constexpr std::size_t kRunIds = 128;
constexpr std::uint32_t kPadding = ~0U;  // In place of its number.

[[noreturn]] void refuse_id(std::int64_t id, std::uint64_t rows) {
  throw std::out_of_range("id " + std::to_string(id) + " is not from 0 to " +
                          std::to_string(static_cast<std::int64_t>(rows) - 1));
}

std::uint64_t checked(std::int64_t id, std::uint64_t rows) {
  if (static_cast<std::uint64_t>(id) >= rows && rows != UINT64_MAX) refuse_id(id, rows);
  return id;
}

}  // namespace

IdCells::View IdCells::take(std::size_t cells, std::size_t most_ids) {
  if (cells > cells_.size() || most_ids > UINT32_MAX - next_base_) {
    cells_.assign(std::max(cells, cells_.size()), 0);
    next_base_ = 1;
  }
  next_base_ += most_ids;
  return {cells_.data(), static_cast<std::uint32_t>(next_base_ - most_ids)};
}

void Bags::begin(const BagsGiven& given) {
  if (std::max(given.ids.count, given.bags) > kMostIds) {
    throw std::invalid_argument("a batch may have " + std::to_string(kMostIds) + " ids or bags");
  }
  given_ = given;
  distinct_count_ = 0;
  read_starts();
  places_.make_room(given_.ids.count + kRowsAhead);
  if (given.weights == nullptr) return;
  std::copy_n(given.weights, given_.ids.count, weights_.make_room(given_.ids.count));
}

void Bags::read_starts() {
  const auto ids = static_cast<std::int64_t>(given_.ids.count);
  const std::size_t bags = given_.bags;
  std::uint32_t* const starts = starts_.make_room(bags + 1);
  if (given_.offsets.count == 0) {
    const std::size_t length = bags == 0 ? 0 : given_.ids.count / bags;
    for (std::size_t bag = 0; bag <= bags; ++bag) starts[bag] = bag * length;
    return;
  }
  starts[bags] = ids;
  for (std::size_t bag = 0; bag < given_.offsets.count; ++bag) {
    const std::int64_t start = given_.offsets[bag];
    if (bag == 0 ? start != 0 : start < starts[bag - 1] || start > ids) {
      throw std::runtime_error("offsets[" + std::to_string(bag) + "] is " + std::to_string(start) +
                               ", but offsets must start at 0, never fall, and stay within the " +
                               std::to_string(ids) + " ids");
    }
    starts[bag] = start;
  }
  if (starts[bags] != ids) {
    throw std::runtime_error("with include_last_offset, offsets must end at " +
                             std::to_string(ids) + ", with the ids");
  }
}

// Ids are taken a run at a time: one pass checks them and starts to load their cells, and another
// numbers them. Whether an id is new is hard to predict, so nothing branches on it: the id is first
// put where it would go if it were, and a free cell stands for that place.
void Bags::number(const BagsGiven& given, IdCells& cells) {
  begin(given);
  const Integers ids = given_.ids;  // Copies, which stay in registers across stores.
  const std::uint64_t rows = given.table_rows;
  const auto padding = static_cast<std::uint64_t>(given.padding);
  const std::size_t size = std::bit_ceil(std::max(kCellsPerId * ids.count, kLeastCells));
  const int shift = std::countl_zero(size) + 1;
  const auto [table, base] = cells.take(size, ids.count);
  std::uint64_t* const distinct = distinct_.make_room(std::min(ids.count, rows) + 1);
  std::uint32_t count = 0;
  std::array<std::uint64_t, kRunIds> run;
  std::array<std::uint32_t, kRunIds> homes;
  for (std::size_t first = 0; first < ids.count; first += kRunIds) {
    const std::size_t length = std::min(kRunIds, ids.count - first);
    ids.copy(first, {run.data(), length});
    for (std::size_t at = 0; at < length; ++at) {
      constexpr std::uint64_t kFactor = 0x9e3779b97f4a7c15;
      const std::uint64_t id = checked(run[at], rows);
      const std::uint64_t product = id * kFactor;
      // A small table has a cell for each row.
      homes[at] = rows <= size ? id : (product ^ product >> 32) * kFactor >> shift;
      ff::expect_read(&table[homes[at]]);
    }
    std::uint32_t* const places = places_.data() + first;
    for (std::size_t at = 0; at < length; ++at) {
      const std::uint64_t id = run[at];
      if (id == padding && static_cast<std::int64_t>(padding) >= 0) [[unlikely]] {
        places[at] = kPadding;
        continue;
      }
      distinct[count] = id;
      std::size_t cell = homes[at];
      std::uint32_t place = 0;
      while (distinct[place = std::min(table[cell] - base, count)] != id) [[unlikely]] {
          cell = (cell + 1) & (size - 1);
        }
      table[cell] = base + place;
      places[at] = place;
      count += place == count ? 1 : 0;
    }
  }
  distinct_count_ = count;
  finish(kPadding);
}

void Bags::copy(const BagsGiven& given) {
  begin(given);
  const Integers ids = given_.ids;
  std::uint32_t* const places = places_.data();
  for (std::size_t at = 0; at < ids.count; ++at) places[at] = checked(ids[at], given.table_rows);
  finish(given.padding);
}

void Bags::finish(std::uint64_t padding_place) {
  std::uint32_t* const places = places_.data();
  std::uint32_t* const starts = starts_.data();
  for (std::size_t bag = 0, at = 0, kept = 0; given_.padding >= 0 && bag < given_.bags; ++bag) {
    for (; at < starts[bag + 1]; ++at) {
      if (given_.weights != nullptr) weights_.data()[kept] = weights_.data()[at];
      places[kept] = places[at];
      kept += places[at] == padding_place ? 0 : 1;
    }
    starts[bag + 1] = kept;
  }
  std::fill_n(places + starts[given_.bags], kRowsAhead, 0);
}

ff::BagLists Bags::lists() const {
  return {places_.data(), starts_.data(), given_.weights == nullptr ? nullptr : weights_.data(),
          given_.bags,    given_.width,   given_.pooling == Pooling::kMean};
}

void Bags::pool(Matrix rows, Matrix out) const {
  if (given_.pooling != Pooling::kNone) return sum_rows(lists(), given_.element, rows, out);
  const std::uint32_t* const places = places_.data();
  for (std::size_t at = 0; at < given_.bags && given_.row_bytes != 0; ++at) {
    ff::expect_bytes({rows[places[at + kRowsAhead]], given_.row_bytes});
    std::memcpy(out[at], rows[places[at]], given_.row_bytes);
  }
}

void Bags::divide(Matrix of_bags) const {
  const std::uint32_t* const starts = starts_.data();
  const auto divide_as = [&]<typename Real>(Real /*unused*/) {
    for (std::size_t bag = 0; bag < given_.bags; ++bag) {
      const auto length = static_cast<Real>(std::max(starts[bag + 1] - starts[bag], 1U));
      for (Real& each : std::span(reinterpret_cast<Real*>(of_bags[bag]), width())) each /= length;
    }
  };
  if (given_.pooling == Pooling::kMean) has_wide_sums() ? divide_as(0.0) : divide_as(0.0F);
}

void Bags::sum_gradients(Matrix of_bags, Matrix of_rows) const {
  sum_row_gradients(lists(), has_wide_sums(), of_bags, of_rows);
}
