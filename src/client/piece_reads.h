// Reads and hints of ranges as pieces: many lookups at once, and one request for all that miss.
#pragma once

#include "client/batch.h"

namespace ff {

// What a read does about pieces that are not cached.
enum class Fetching : std::uint8_t { kPieces, kNone };

struct Leftover {
  // Places in the offsets, in order, of the ranges that must be read from whole blocks: because the
  // block is cached or on its way, or because the piece was not fetched, or was skipped.
  std::vector<std::size_t> places;
  Nanos deadline = kNever;  // The call's, if it has waited.
};

// The ranges lie in the region, and are shorter than a block.
Leftover gather_pieces(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers offsets,
                       std::size_t length, std::byte* out, Fetching fetching);
void hint_pieces(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers offsets,
                 std::size_t length);

}  // namespace ff
