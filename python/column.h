// One axis of numbers, wherever it lies and whatever its dtype. The graph kernels read only through
// this, and only in batches of ranges, so that they wait once for many values: for the network if
// it is a table, and for memory if it is local.
#pragma once

#include <fairfetch/fairfetch.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <span>
#include <vector>

#include "long_call.h"

using Id = std::int64_t;

struct Range {
  [[nodiscard]] Id count() const { return end - begin; }

  Id begin;
  Id end;
};

// As in _csr.py. At most one of the first three is set.
struct Array {
  const std::byte* data;
  ff_region* region;
  PyObject* reader;  // reader(offsets' address, count, output's address) copies single values.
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

  // A table's ranges move in aligned pieces of at least `piece_values`, which is a power of two.
  Column(const Array& array, LongCall& call, Id piece_values = 1)
      : array_(array),
        call_(call),
        piece_bytes_(std::max(kLineBytes, piece_values * array.item_bytes)) {}

  [[nodiscard]] Id length() const { return array_.length; }
  [[nodiscard]] bool is_local() const { return array_.data != nullptr; }
  [[nodiscard]] Id values_per_line() const { return kLineBytes / array_.item_bytes; }

  // Calls use(index of the range, place of the first value, values) for each part of each range, in
  // order. The ranges lie within the column. Memory is bounded, however long they are.
  template <typename Value, typename Use>
  void read(std::span<const Range> ranges, const Use& use) {
    const bool is_plain = !array_.is_swapped && array_.stride == array_.item_bytes;
    const auto is = [&](char kind, Id bytes) {
      return is_plain && array_.kind == kind && array_.item_bytes == bytes;
    };
    if (is('i', 4)) return read_as<std::int32_t, Value>(ranges, use);
    if (is('u', 4)) return read_as<std::uint32_t, Value>(ranges, use);
    if (is('i', 8)) return read_as<std::int64_t, Value>(ranges, use);
    if constexpr (std::is_floating_point_v<Value>) {
      if (is('f', 4)) return read_as<float, Value>(ranges, use);
      if (is('f', 8)) return read_as<double, Value>(ranges, use);
    }
    read_as<void, Value>(ranges, use);
  }

 private:
  static constexpr std::size_t kLookAhead = 16;  // Ranges whose loads are under way.
  static constexpr Id kValuesPerCheck = 1 << 18;

  // All or some of one range, and where its bytes are.
  struct Part {
    std::size_t index;
    Range range;
    std::size_t at;
    bool is_in_blocks;
  };

  // Aligned pieces of one size that cover some parts, since ff_gather's ranges have one length.
  struct Cover {
    // Where the first of these bytes will be in `bytes`.
    std::size_t add(Range wanted);

    int shift = 0;  // The size is 2 to this power.
    std::vector<std::uint64_t> offsets;
    std::vector<std::byte> bytes;
  };

  template <typename Stored, typename Value, typename Use>
  void read_as(std::span<const Range> ranges, const Use& use) {
    std::array<Value, kPartValues> values;
    const auto deliver = [&](std::size_t index, Range range, const std::byte* bytes) {
      for (Id first = range.begin; first < range.end; first += kPartValues) {
        const Id count = std::min(kPartValues, range.end - first);
        for (Id i = 0; i < count; ++i) {
          if constexpr (std::is_void_v<Stored>) {
            convert(bytes, values[i]);
            bytes += array_.stride;
          } else {
            Stored stored;
            std::memcpy(&stored, bytes, sizeof stored);
            values[i] = static_cast<Value>(stored);
            bytes += sizeof stored;
          }
        }
        use(index, first, std::span<const Value>(values.data(), count));
        if (count == kPartValues && (first - range.begin) % kValuesPerCheck == 0) call_.check();
      }
    };
    call_.check();
    if (!is_local()) {
      for (Place next; next.index < ranges.size(); call_.check()) {
        for (const Part& part : fetch(ranges, next)) {
          deliver(part.index, part.range, &(part.is_in_blocks ? blocks_ : pieces_).bytes[part.at]);
        }
      }
      return;
    }
    const auto address = [data = array_.data, stride = array_.stride](Id place) {
      return data + place * stride;
    };
    for (std::size_t i = 0; i < ranges.size(); ++i) {
      const Range coming = ranges[std::min(i + kLookAhead, ranges.size() - 1)];
      __builtin_prefetch(address(coming.begin));
      __builtin_prefetch(address(coming.begin + coming.count() / 2));  // A group may span three.
      __builtin_prefetch(address(coming.end - 1));
      deliver(i, ranges[i], address(ranges[i].begin));
    }
  }

  struct Place {
    std::size_t index = 0;
    Id done = 0;  // Values of that range.
  };

  // Reads as much as one batch holds, from `next`, which it moves on.
  std::span<const Part> fetch(std::span<const Range> ranges, Place& next);
  void gather(Cover& cover);
  [[nodiscard]] Range bytes_of(Range range) const;
  // For the rarer dtypes.
  void convert(const std::byte* bytes, Id& value) const;
  void convert(const std::byte* bytes, double& value) const;

  const Array array_;
  LongCall& call_;
  const Id piece_bytes_;
  std::vector<Part> parts_;
  Cover pieces_;
  Cover blocks_;
};
