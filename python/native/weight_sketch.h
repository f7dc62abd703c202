// A local copy of far weights, in 4 to 10 bits each, which settles most draws without them.
//
// A draw is a point among the running sums of one group's weights. Cut a group of n edges into
// n << low_bits equal cells. The sketch has the cell in which each edge begins, in Elias and Fano's
// code. If no edge begins in the point's cell, that tells the very edge that the weights would. So
// it changes no result, and whatever the weights are, one draw in 2^low_bits must still read them.
//
// Each kEdgesPerMark edges have a record: two *high* bits for each edge, and then `low_bits` for
// each. Among a group's high bits, edge i sets bit i - 1 + (its cell >> low_bits), and the last bit
// says that the group has a sketch at all.
#pragma once

#include <atomic>
#include <bit>
#include <cmath>

#include "column.h"

// As in _graphs/csr.py.
struct WeightSketch {
  static constexpr Id kEdgesPerRecord = 32;
  static constexpr Id kMostLowBits = 8;
  static constexpr Id kUnsettled = -1;

  [[nodiscard]] std::uint32_t* record_of(Id edge) const {
    return words + edge / kEdgesPerRecord * (2 + low_bits);
  }

  // The group lies within one record. Other threads may add the record's other groups.
  void add(Id first, std::span<const double> weights) const {
    const Id count = std::ssize(weights);
    const Id offset = first % kEdgesPerRecord;
    std::array<double, kEdgesPerRecord> before;
    double total = 0;
    for (Id i = 0; i < count; ++i) total = (before[i] = total) + weights[i];
    const Id cells = count << low_bits;
    const double scale = static_cast<double>(cells) / total;
    if (!std::isfinite(scale)) return;

    std::array<std::uint32_t, 2 + kMostLowBits + 1> record{};
    std::uint64_t high = std::uint64_t{1} << (2 * count - 1);
    std::uint64_t lows = 0;  // From the start of word `full`.
    Id full = 2 + (offset + 1) * low_bits / 32;
    Id used = (offset + 1) * low_bits % 32;
    for (Id i = 1; i < count; ++i) {
      const Id cell = std::min(static_cast<Id>(before[i] * scale), cells - 1);
      high |= std::uint64_t{1} << (i - 1 + (cell >> low_bits));
      lows |= static_cast<std::uint64_t>(cell & low_mask()) << used;
      record[full] = static_cast<std::uint32_t>(lows);
      used += low_bits;
      lows >>= used & 32;
      full += used / 32;
      used %= 32;
    }
    record[full] = static_cast<std::uint32_t>(lows);
    high <<= 2 * offset;
    std::memcpy(record.data(), &high, sizeof high);
    std::uint32_t* const shared = record_of(first);
    for (Id i = 0; i < 2 + low_bits; ++i) {
      if (record[i] != 0) std::atomic_ref(shared[i]).fetch_or(record[i], std::memory_order_relaxed);
    }
  }

  // The edge that lies at this share of the group's weight, or kUnsettled.
  [[nodiscard]] Id find(Range group, double share) const {
    constexpr double kRounding = 1e-6;  // Far more than a cell's ends can be off by.
    const Id count = group.count();
    if (count <= 0 || !(share > 0 && share < 1)) return kUnsettled;
    const Id offset = group.begin % kEdgesPerRecord;
    const auto* record = reinterpret_cast<const std::byte*>(record_of(group.begin));
    const std::uint64_t high = load<std::uint64_t>(record) >> 2 * offset;
    const double place = share * static_cast<double>(count << low_bits);
    const auto cell = static_cast<Id>(place);
    const bool is_clear = std::abs(place - static_cast<double>(cell) - 0.5) < 0.5 - kRounding;
    if (!is_clear || (high >> (2 * count - 1) & 1) == 0) return kUnsettled;

    Id bit = after_ones(~high, cell >> low_bits);
    Id passed = bit - (cell >> low_bits);
    for (; (high >> bit & 1) != 0; ++bit, ++passed) {
      const Id at = 64 + (offset + passed + 1) * low_bits;
      const Id low = load<std::uint16_t>(record + at / 8) >> at % 8 & low_mask();
      if (low == (cell & low_mask())) return kUnsettled;
      if (low > (cell & low_mask())) break;
    }
    return group.begin + passed;
  }

  std::uint32_t* words;  // Null if there is none. One spare word follows the last record.
  Id low_bits;

 private:
  static_assert(std::endian::native == std::endian::little);

  [[nodiscard]] Id low_mask() const { return (Id{1} << low_bits) - 1; }

  template <typename Word>
  static Word load(const std::byte* bytes) {
    Word word;
    std::memcpy(&word, bytes, sizeof word);
    return word;
  }

  // The length of the shortest run of lowest bits that has `count` ones, with no branch.
  static Id after_ones(std::uint64_t bits, Id count) {
    constexpr std::uint64_t kBytes = 0x0101010101010101;
    // How many of these bytes, each at most 64, are below `bound`.
    const auto below = [](std::uint64_t bytes, std::uint64_t bound) {
      return (~((bytes | kBytes << 7) - bound * kBytes) >> 7 & kBytes) * kBytes >> 56;
    };
    std::uint64_t ones = bits - (bits >> 1 & 0x55 * kBytes);
    ones = (ones & 0x33 * kBytes) + (ones >> 2 & 0x33 * kBytes);
    const std::uint64_t up_to_byte = ((ones + (ones >> 4)) & 0x0f * kBytes) * kBytes;
    const std::uint64_t shift = 8 * below(up_to_byte, count);
    const std::uint64_t spread = (bits >> shift & 0xff) * kBytes & 0x8040201008040201;
    const std::uint64_t up_to_bit = ((spread + 0x7f * kBytes) >> 7 & kBytes) * kBytes;
    const std::uint64_t rest = count - (up_to_byte << 8 >> shift & 0xff);
    return static_cast<Id>(shift + below(up_to_bit, rest)) + (count > 0 ? 1 : 0);
  }
};
