// What a restore reads of a region to learn what it holds, and whether it is whole.
#pragma once

#include "client/cut_calls.h"
#include "table/npy_header.h"

namespace ff {

// Only a write of the whole block brings such a block back.
constexpr bool is_loss(ff_status status) { return status == FF_DATA_LOST || status == FF_CORRUPT; }

// Whether both are copies of one region, or one is of the other. They then have the same kind of
// rows, which the catalog can so tell when a header is lost. A copy is placed like its original.
inline bool are_related(const RegionInfo& one, const RegionInfo& other) {
  return one.hashed_id() == other.hashed_id();
}

// Leaves alone what lies beyond the region.
ff_status read_at(ff_region& region, std::uint64_t offset, std::span<std::byte> out);
void write_at(ff_region& region, std::uint64_t offset, Bytes bytes);

// `header` is empty unless the region is a .npy file of rows that have bytes.
ff_status read_npy_header(ff_region& region, std::optional<NpyHeader>& header);
// Of any .npy file. Otherwise 0.
std::size_t npy_header_bytes(ff_region& region);

// A shard's loss shows in any block of an extent, unless that has been written since.
enum class Probing : std::uint8_t { kEachExtent, kEachBlock };
// Reads among the bytes before `end`, and gives the first failure.
ff_status probe(ff_region& region, std::uint64_t end, Probing probing);

}  // namespace ff
