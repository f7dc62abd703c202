// Any file may claim to be a Parquet file.
#include "fuzz/require.h"
#include "predict/columns.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  constexpr std::uint64_t kFooterBegin = 1 << 24;
  const auto layout = ff::ParquetLayout::parse(std::as_bytes(std::span(data, size)), kFooterBegin);
  if (!layout) return 0;
  ff::ColumnReadahead readahead(1024);
  for (const ff::ColumnChunk& chunk : layout->chunks()) {
    const auto ahead = readahead.foresee(1, *layout, {chunk.begin, chunk.begin + size});
    for (const auto& [begin, end] : ahead.value_or(ff::ColumnReadahead::Ranges()))
      ff::require(begin < end && end <= kFooterBegin);
  }
  return 0;
}
