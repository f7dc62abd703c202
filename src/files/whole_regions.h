// Copies all of a region's bytes in or out. Failures throw.
#pragma once

#include <functional>

#include "base/types.h"
#include "fairfetch/fairfetch.hpp"

namespace ff {

// Several threads may call it at once.
using ByteSource = std::function<void(std::uint64_t offset, std::span<std::byte> out)>;

void load_region(const fairfetch::Region& region, const ByteSource& source);
// In order. Returns how many bytes it had. It ends early on an interrupt: see catch_interrupts.
std::uint64_t unload_region(const fairfetch::Region& region,
                            const std::function<void(Bytes)>& append);

// How much of its start to read before its size and the rest, since a table's header counts rows.
std::size_t head_bytes(const fairfetch::Region& region);

}  // namespace ff
