#include "client/parquet_footer.h"

namespace ff {
namespace {

// For all of a process's open files: 48 MiB. Those that come later are read as any other file.
constexpr std::size_t kMostKeptChunks = 2 << 20;

std::atomic<std::size_t> kept_chunks = 0;

}  // namespace

ParquetFooter::~ParquetFooter() {
  const std::unique_ptr<const ParquetLayout> own(layout_);
  if (own) kept_chunks -= own->chunks().size();
}

void ParquetFooter::take_trailer(Bytes trailer, std::uint64_t file_bytes) {
  const auto found = ParquetLayout::find_footer(trailer, file_bytes);
  if (!found) {
    is_settled_ = true;
  } else if (begin_.exchange(*found) == kUnknown) {
    has_asked_ = false;
  }
}

void ParquetFooter::take_footer(Bytes footer) {
  if (is_settled_.exchange(true)) return;
  auto parsed = ParquetLayout::parse(footer, begin_);
  if (!parsed || kept_chunks + parsed->chunks().size() > kMostKeptChunks) return;
  layout_ = new ParquetLayout(std::move(*parsed));
  kept_chunks += layout()->chunks().size();
}

}  // namespace ff
