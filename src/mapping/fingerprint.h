// Pages are mapped writable, and one is dirty if its hash has changed when it leaves. Finding that
// out from a write fault would cost many times as much.
#pragma once

#include <array>

#include "base/types.h"

namespace ff::paging {

using PageContent = std::array<std::byte, kBlockBytes>;
using Fingerprint = std::array<std::uint64_t, 2>;

inline constexpr PageContent kZeroPage{};
inline constexpr Fingerprint kAllZeros{};  // Of kZeroPage, under any seed.

// The seed is random, so that no input to the program can make a changed page look clean.
Fingerprint fingerprint(Bytes page, std::uint64_t seed);

}  // namespace ff::paging
