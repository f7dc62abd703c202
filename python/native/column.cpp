#include "column.h"

#include <bit>
#include <cmath>
#include <utility>

namespace {

constexpr Id kBatchBytes = 2 << 20;
// All of a round of walkers. Parts of one are slower, since one thread moves all started reads.
constexpr std::size_t kBatchRanges = 1 << 16;

double from_half(Id bits) {
  const int exponent = bits >> 10 & 31;
  const Id fraction = bits & 1023;
  double size = std::ldexp(exponent == 0 ? 2 * fraction : 1024 + fraction, exponent - 25);
  if (exponent == 31) size = fraction == 0 ? INFINITY : NAN;
  return bits >> 15 == 0 ? size : -size;
}

void make_room(std::vector<std::byte>& bytes, std::size_t size) {
  if (bytes.size() < size) bytes.resize(size);
}

}  // namespace

void Column::gather(std::span<const Id> places, Id* values) {
  call_.check();
  if (places.empty()) return;
  const Id stride = array_.stride;
  if (is_local()) {
    return with_loader<Id>([&, data = array_.data](const auto& load) {
      for (std::size_t i = 0; i < places.size(); ++i) {
        __builtin_prefetch(data + places[std::min(i + 2 * kLookAhead, places.size() - 1)] * stride);
        values[i] = load(data + places[i] * stride);
      }
    });
  }
  make_room(present_.bytes, places.size() * stride);
  ff_rows rows = rows_of(present_);
  rows.ids = reinterpret_cast<const std::uint64_t*>(places.data());
  rows.stops = nullptr;
  rows.count = places.size();
  read_now(rows);
  with_loader<Id>([&, data = present_.bytes.data()](const auto& load) {
    for (Id i = 0, count = std::ssize(places); i < count; ++i) values[i] = load(data + i * stride);
  });
}

const Column::Batch& Column::fetch(std::span<const Range> ranges, Place begin) {
  if (coming_.reading) {
    std::swap(present_, coming_);
    require(ff_reading_wait(present_.reading.get()));
    present_.reading.reset();
  } else {
    plan(present_, ranges, begin);
    read_now(rows_of(present_));
  }
  if (array_.region != nullptr && present_.end.index < ranges.size()) {
    plan(coming_, ranges, present_.end);
    const ff_rows rows = rows_of(coming_);
    ff_reading* started = nullptr;
    require(ff_read_rows_start(&rows, 1, &started));
    coming_.reading.reset(started);
  }
  return present_;
}

// Ranges that follow each other become one. A batch ends only where a part does, so that a range
// comes in the same parts wherever the column lies.
void Column::plan(Batch& batch, std::span<const Range> ranges, Place begin) const {
  batch.starts.clear();
  batch.stops.clear();
  const Id most_values = kBatchBytes / array_.item_bytes;
  const std::size_t last = std::min(begin.index + kBatchRanges, ranges.size());
  Id values = 0;
  Place next = begin;
  for (Id before = -1; next.index < last && values < most_values;) {
    const Range whole = ranges[next.index];
    const Id first = whole.begin + next.done;
    const Id parts = (most_values - values + kPartValues - 1) / kPartValues;
    const Id stop = std::min(whole.end, first + parts * kPartValues);
    next = stop == whole.end ? Place{next.index + 1} : Place{next.index, stop - whole.begin};
    if (stop <= first) continue;
    values += stop - first;
    if (first == std::exchange(before, stop)) {
      batch.stops.back() = stop;
    } else {
      batch.starts.push_back(first);
      batch.stops.push_back(stop);
    }
  }
  batch.end = next;
  make_room(batch.bytes, values * array_.item_bytes);
}

ff_rows Column::rows_of(Batch& batch) const {
  return {.region = array_.region,
          .first_byte = static_cast<std::uint64_t>(array_.offset),
          .row_bytes = static_cast<std::uint64_t>(array_.item_bytes),
          .ids = batch.starts.data(),
          .stops = batch.stops.data(),
          .count = batch.starts.size(),
          .data = batch.bytes.data()};
}

void Column::read_now(const ff_rows& rows) {
  if (rows.count == 0) return;
  if (array_.reader == nullptr) return require(ff_read_rows(&rows, 1));
  std::vector<std::uint64_t> places;
  for (std::size_t i = 0; i < rows.count; ++i) {
    const std::uint64_t stop = rows.stops == nullptr ? rows.ids[i] + 1 : rows.stops[i];
    for (std::uint64_t place = rows.ids[i]; place < stop; ++place) places.push_back(place);
  }
  call_.with_gil([&] {
    PyObject* none = PyObject_CallFunction(array_.reader, "NnN", PyLong_FromVoidPtr(places.data()),
                                           std::ssize(places), PyLong_FromVoidPtr(rows.data));
    Py_DecRef(none);
    return none != nullptr;
  });
}

void Column::require(ff_status status) const {
  if (status != FF_OK) call_.fail_with(status);
}

void Column::convert(const std::byte* bytes, Id& value) const {
  std::uint64_t bits = 0;
  for (Id i = 0; i < array_.item_bytes; ++i) {
    bits = bits << 8 |
           static_cast<std::uint8_t>(bytes[array_.is_swapped ? i : array_.item_bytes - 1 - i]);
  }
  const int spare_bits = 64 - 8 * array_.item_bytes;
  value = array_.kind == 'i' ? static_cast<Id>(bits << spare_bits) >> spare_bits
                             : static_cast<Id>(bits);
}

void Column::convert(const std::byte* bytes, double& value) const {
  Id bits = 0;
  convert(bytes, bits);
  if (array_.kind == 'i') {
    value = static_cast<double>(bits);
  } else if (array_.kind != 'f') {
    value = static_cast<double>(static_cast<std::uint64_t>(bits));
  } else if (array_.item_bytes == 2) {
    value = from_half(bits);
  } else if (array_.item_bytes == 4) {
    value = std::bit_cast<float>(static_cast<std::uint32_t>(bits));
  } else {
    value = std::bit_cast<double>(bits);
  }
}
