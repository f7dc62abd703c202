// One axis of numbers, wherever it lies and whatever its dtype. The graph kernels read only through
// this, and only in batches of ranges, so that they wait once for many values: for the network if
// it is a table, and for memory if it is local.
#pragma once

#include <fairfetch/rows.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <span>
#include <vector>

#include "long_call.h"

using Id = std::int64_t;

struct Range {
  [[nodiscard]] Id count() const { return end - begin; }

  Id begin;
  Id end;
};

// As in _graphs/csr.py. At most one of the first three is set.
struct Array {
  const std::byte* data;
  ff_region* region;
  PyObject* reader;  // reader(places' address, count, output's address) copies single values.
  Id stride;         // Of `data`, in bytes.
  Id offset;         // Of the first value in `region`, in bytes.
  Id length;
  Id item_bytes;
  char kind;  // NumPy's letter.
  bool is_swapped;
};

// Each thread has its own.
class Column {
 public:
  // A longer range is delivered in several parts.
  static constexpr Id kPartValues = 256;
  // The least that a table moves, or memory does.
  static constexpr Id kLineBytes = 64;

  Column(const Array& array, LongCall& call) : array_(array), call_(call) {}

  [[nodiscard]] Id length() const { return array_.length; }
  [[nodiscard]] bool is_local() const { return array_.data != nullptr; }
  [[nodiscard]] Id values_per_line() const { return kLineBytes / array_.item_bytes; }

  // The integers at these places, which lie within the column. They may take the places' room.
  void gather(std::span<const Id> places, Id* values);

  // Calls use(index of the range, place of the first value, values) for each part of each range, in
  // order. The ranges lie within the column. Memory is bounded, however long they are.
  template <typename Value, typename Use>
  void read(std::span<const Range> ranges, const Use& use) {
    with_loader<Value>([&](const auto& load) { read_with<Value>(load, ranges, use); });
  }

 private:
  static constexpr std::size_t kLookAhead = 16;  // Ranges whose loads are under way.
  static constexpr Id kValuesPerCheck = 1 << 18;

  struct Place {
    std::size_t index = 0;
    Id done = 0;  // Values of that range.
  };
  // One call's worth of ranges, whose values arrive back to back.
  struct Batch {
    Place end;
    std::vector<std::uint64_t> starts;
    std::vector<std::uint64_t> stops;
    std::vector<std::byte> bytes;
    // Last, so that it is given up before its bytes are.
    std::unique_ptr<ff_reading, decltype(&ff_reading_free)> reading{nullptr, ff_reading_free};
  };

  // Calls use(load), where load(bytes) gives the value that is stored there.
  template <typename Value, typename Use>
  void with_loader(const Use& use) const {
    const auto is = [&]<typename Stored>(char kind, Stored /*any*/) {
      if (array_.is_swapped || array_.kind != kind || array_.item_bytes != sizeof(Stored)) {
        return false;
      }
      use([](const std::byte* bytes) {
        Stored stored;
        std::memcpy(&stored, bytes, sizeof stored);
        return static_cast<Value>(stored);
      });
      return true;
    };
    if (is('i', std::int32_t{}) || is('u', std::uint32_t{}) || is('i', std::int64_t{})) return;
    if constexpr (std::is_floating_point_v<Value>) {
      if (is('f', float{}) || is('f', double{})) return;
    }
    use([this](const std::byte* bytes) {
      Value value{};
      convert(bytes, value);
      return value;
    });
  }

  template <typename Value, typename Load, typename Use>
  void read_with(const Load& load, std::span<const Range> ranges, const Use& use) {
    std::array<Value, kPartValues> values;
    const Id stride = array_.stride;
    const auto deliver = [&](std::size_t index, Range range, const std::byte* bytes) {
      for (Id first = range.begin; first < range.end; first += kPartValues) {
        const Id count = std::min(kPartValues, range.end - first);
        for (Id i = 0; i < count; ++i, bytes += stride) values[i] = load(bytes);
        use(index, first, std::span<const Value>(values.data(), count));
        if (count == kPartValues && (first - range.begin) % kValuesPerCheck == 0) call_.check();
      }
    };
    call_.check();
    if (!is_local()) return read_far(ranges, deliver);
    const auto address = [data = array_.data, stride](Id place) { return data + place * stride; };
    for (std::size_t i = 0; i < ranges.size(); ++i) {
      const Range coming = ranges[std::min(i + kLookAhead, ranges.size() - 1)];
      __builtin_prefetch(address(coming.begin));
      __builtin_prefetch(address(coming.begin + coming.count() / 2));  // A group may span three.
      __builtin_prefetch(address(coming.end - 1));
      deliver(i, ranges[i], address(ranges[i].begin));
    }
  }

  template <typename Deliver>
  void read_far(std::span<const Range> ranges, const Deliver& deliver) {
    for (Place next; next.index < ranges.size(); call_.check()) {
      const Batch& batch = fetch(ranges, next);
      const std::byte* bytes = batch.bytes.data();
      for (; next.index < batch.end.index; next = {next.index + 1}) {
        const Range rest{ranges[next.index].begin + next.done, ranges[next.index].end};
        deliver(next.index, rest, bytes);
        bytes += std::max<Id>(rest.count(), 0) * array_.item_bytes;
      }
      if (batch.end.done == 0) continue;
      const Id begin = ranges[next.index].begin;
      deliver(next.index, {begin + next.done, begin + batch.end.done}, bytes);
      next = batch.end;
    }
  }

  // Gives the batch that begins there. The one after it may then be on its way.
  const Batch& fetch(std::span<const Range> ranges, Place begin);
  void plan(Batch& batch, std::span<const Range> ranges, Place begin) const;
  [[nodiscard]] ff_rows rows_of(Batch& batch) const;
  void read_now(const ff_rows& rows);
  void require(ff_status status) const;
  // For the rarer dtypes.
  void convert(const std::byte* bytes, Id& value) const;
  void convert(const std::byte* bytes, double& value) const;

  const Array array_;
  LongCall& call_;
  Batch present_;
  Batch coming_;
};
