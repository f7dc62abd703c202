// Many reads or writes at once, kept in flight together. Arguments are checked before any starts.
#pragma once

#include "client/cursor.h"

namespace ff {

using Numbers = std::span<const std::uint64_t>;

// A batch has one timeout, which starts again each time so many bytes have crossed the network. So
// a small one ends on time however often it stalls, and a large one may take any time.
inline constexpr std::size_t kBytesPerTimeout = 256 * kBlockBytes;

void read_batch(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers blocks,
                std::byte* out);
void write_batch(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers blocks,
                 const std::byte* data);
// From whole blocks. The ranges have been checked. A call that has waited before has a deadline.
void gather_blocks(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers offsets,
                   std::size_t length, std::byte* out, Nanos deadline = kNever);

}  // namespace ff
