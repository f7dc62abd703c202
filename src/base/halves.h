// The 16-bit floats. They are added as 32-bit ones and rounded to even, as NumPy and PyTorch do.
#pragma once

#include <bit>
#include <cstdint>

namespace ff {

struct Float16 {
  static constexpr std::uint32_t kSignBit = 0x80000000;
  static constexpr std::uint32_t kInfinity = 0x7f800000;
  static constexpr int kShift = 13;
  static constexpr std::uint32_t kRebias = (127 - 15) << 23;

  static float widen(std::uint32_t half) {
    const std::uint32_t size = half & 0x7fff;
    std::uint32_t bits = (size << kShift) + kRebias;
    if (size >= 0x7c00) bits |= kInfinity;
    if (size < 0x400) bits = std::bit_cast<std::uint32_t>(static_cast<float>(size) * 0x1p-24F);
    return std::bit_cast<float>(bits | (half << 16 & kSignBit));
  }
  static std::uint32_t narrow(std::uint32_t bits) {
    const std::uint32_t size = bits & ~kSignBit;
    std::uint32_t half = (size - kRebias + 0xfff + (size >> kShift & 1)) >> kShift;
    if (size >= std::bit_cast<std::uint32_t>(0x1p16F)) half = size > kInfinity ? 0x7e00 : 0x7c00;
    if (size < std::bit_cast<std::uint32_t>(0x1p-14F)) {
      // Beside one half, a float's last place is that of a subnormal.
      half = std::bit_cast<std::uint32_t>(std::bit_cast<float>(size) + 0.5F) & 0x7ff;
    }
    return half | (bits & kSignBit) >> 16;
  }
};

struct Bfloat16 {
  static float widen(std::uint32_t half) { return std::bit_cast<float>(half << 16); }
  // A sum that is NaN has no low bits to round.
  static std::uint32_t narrow(std::uint32_t bits) {
    return (bits + 0x7fff + (bits >> 16 & 1)) >> 16;
  }
};

}  // namespace ff
