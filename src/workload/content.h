// Content for benchmarks: every word of a block or a row follows from its key and version.
#pragma once

#include <optional>

#include "base/types.h"

namespace ff {

// Blocks are a whole number of 8-byte words, two at least. Loading writes version 0.
void fill_block(std::span<std::byte> block, BlockKey key, std::uint64_t version);

// Version 0 of a block, or of the rows that lie in it unless `row_bytes` is 0.
void fill_loaded(std::span<std::byte> block, BlockKey key, std::size_t row_bytes);

// The version that the block holds, or nothing if any word is not as fill_block wrote it.
std::optional<std::uint64_t> version_of(Bytes block, BlockKey key);

}  // namespace ff
