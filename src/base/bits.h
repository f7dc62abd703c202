// Sets of up to 64 places, as the bits of a word.
#pragma once

#include <bit>
#include <cstdint>

namespace ff {

// `count` is from 1 to 64.
constexpr std::uint64_t first_bits(std::size_t count) { return ~std::uint64_t{0} >> (64 - count); }

template <typename Visit>
void for_each_bit(std::uint64_t bits, Visit visit) {
  for (; bits != 0; bits &= bits - 1) visit(std::countr_zero(bits));
}

// Those of `bits` for which `holds` is true. It adds no branch for the processor to guess.
template <typename Holds>
std::uint64_t bits_where(std::uint64_t bits, Holds holds) {
  std::uint64_t result = 0;
  for_each_bit(bits, [&](int at) { result |= std::uint64_t{holds(at)} << at; });
  return result;
}

}  // namespace ff
