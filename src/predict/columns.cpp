// What it fetches:
// - After a read that ends inside a column chunk: the rest of that chunk, up to a 128th of the
//   cache ahead, and 4 MiB at most.
// - After a read that begins a row group with a page's header, as DuckDB's does: the other columns
//   that the last two row groups were read for, in whichever file.
// - After a read that begins the row group after the one before: the same columns of the next.
//
// The footer is taken from the program's own reads, or prefetched if the name ends in `.parquet`.
// No read waits for it, and a file whose footer makes no sense is read as any other.
#include "predict/columns.h"

#include <algorithm>

namespace ff {
namespace {

// Many threads each read several chunks, and an eighth of the cache can wait for its first use.
constexpr std::size_t kWindowsInCache = 128;
constexpr std::uint64_t kLeastWindowBytes = 16 * kBlockBytes;
constexpr std::uint64_t kMostWindowBytes = 4 << 20;
constexpr std::uint64_t kWindowsForGroup = 4;
// A mapping's reads are whole pages, and so stick out of their chunks.
constexpr std::uint64_t kOverhangBytes = kBlockBytes;
// A column is expected if all of so many visits have read it. So a new query wastes one guess.
constexpr int kAgreeingVisits = 2;

bool is_near(std::uint64_t one, std::uint64_t other) {
  return std::max(one, other) - std::min(one, other) < kOverhangBytes;
}

}  // namespace

ColumnReadahead::ColumnReadahead(std::size_t cache_blocks)
    : window_bytes_(std::clamp(cache_blocks / kWindowsInCache * kBlockBytes, kLeastWindowBytes,
                               kMostWindowBytes)) {}

std::optional<ColumnReadahead::Ranges> ColumnReadahead::foresee(RegionId file,
                                                                const ParquetLayout& layout,
                                                                Range read) {
  std::span chunks = layout.chunks_in(read.begin, read.end);
  if (read.end > layout.footer_begin() || chunks.empty()) return Ranges();
  if (chunks.size() > 1 && chunks.front().begin < read.begin &&
      is_near(read.begin, chunks.front().end))
    chunks = chunks.subspan(1);
  if (chunks.size() > 1 && read.end < chunks.back().end && is_near(read.end, chunks.back().begin))
    chunks = chunks.first(chunks.size() - 1);
  const ColumnChunk& last = chunks.back();
  if (chunks.size() > 1 && !is_near(read.begin, chunks.front().begin) &&
      !is_near(read.end, last.end))
    return std::nullopt;

  // The window is filled up again at each half, which takes no state.
  Ranges ranges;
  const auto half_of = [&](std::uint64_t at) { return (at - last.begin) * 2 / window_bytes_; };
  if (read.end < last.end && (read.begin <= last.begin || half_of(read.begin) != half_of(read.end)))
    ranges.push_back({read.end, std::min(read.end + window_bytes_, last.end)});

  if (chunks.front().begin < read.begin) chunks = chunks.subspan(1);
  if (!chunks.empty() && chunks.front().group == last.group) {
    const bool reads_by_page = read.end - read.begin <= kBlockBytes;
    note_beginning(file, layout, chunks, reads_by_page, ranges);
  }
  return ranges;
}

ColumnReadahead::Columns ColumnReadahead::columns_read_with(std::uint32_t first_column) {
  Columns common = ~Columns();
  int found = 0;
  for (std::size_t age = 0; age < std::min(visit_count_, visits_.size()); ++age) {
    if (visit_aged(age).first_column != first_column) break;
    common &= visit_aged(age).columns;
    if (++found == kAgreeingVisits) return common;
  }
  return {};
}

// An engine that reads whole chunks asks for a group's all at once, and would only overtake a
// guess.
void ColumnReadahead::note_beginning(RegionId file, const ParquetLayout& layout,
                                     std::span<const ColumnChunk> begun, bool reads_by_page,
                                     Ranges& ranges) {
  const ColumnChunk& first = begun.front();
  const auto bit_of = [](const ColumnChunk& chunk) { return chunk.column % Columns().size(); };
  Columns read;
  for (const ColumnChunk& chunk : begun) read.set(bit_of(chunk));

  std::unique_lock lock(mutex_);
  std::optional<Columns> of_group_before;
  for (std::size_t age = 0; age < std::min(visit_count_, visits_.size()); ++age) {
    Visit& visit = visit_aged(age);
    if (visit.file != file) continue;
    if (visit.group + 1 == first.group && visit.first_column == first.column && !of_group_before)
      of_group_before = visit.columns;
    if (visit.group != first.group) continue;
    if (visit.columns[bit_of(first)]) break;  // That was an earlier query's.
    visit.columns |= read;
    return;
  }
  const Columns of_this_group = reads_by_page ? columns_read_with(first.column) & ~read : Columns();
  visits_[visit_count_++ % visits_.size()] = {file, first.group, first.column, read};
  lock.unlock();

  const auto add = [&](std::uint32_t group, const Columns& columns) {
    if (columns.none()) return;
    const std::uint64_t most_bytes =
        std::min(window_bytes_, kWindowsForGroup * window_bytes_ / columns.count());
    for (const ColumnChunk& chunk : layout.chunks_of(group)) {
      if (columns[bit_of(chunk)])
        ranges.push_back({chunk.begin, std::min(chunk.end, chunk.begin + most_bytes)});
    }
  };
  add(first.group, of_this_group);
  if (of_group_before) add(first.group + 1, *of_group_before);
}

}  // namespace ff
