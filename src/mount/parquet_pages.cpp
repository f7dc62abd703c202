#include "mount/parquet_pages.h"

#include <absl/cleanup/cleanup.h>

#include "mount/read_buffer.h"
#include "predict/parquet_layout.h"

namespace ff::mount {
namespace {

// Most footers fit. An engine's own first read is of up to 64 KiB, and is fetched with them.
constexpr std::uint64_t kLeastTailBytes = 8 << 10;
constexpr std::uint64_t kMostTailBytes = 128 << 10;
// A reader that has gone on from each fill to the next gets this part of its run at once.
constexpr std::uint64_t kRunShare = 4;

// False if some of it is lost or damaged.
bool read_if_sound(const OpenVersion& version, std::uint64_t offset, std::span<std::byte> out) try {
  read_version(version, offset, out, Caching::kElsewhere);
  return true;
} catch (const fairfetch::Error& error) {
  if (error.status() != FF_DATA_LOST && error.status() != FF_CORRUPT) throw;
  return false;
}

// The last bytes of a file.
class Tail {
 public:
  // With no layout if those can't be read, or make no sense.
  std::optional<ParquetLayout> read_layout(const OpenVersion& version, std::uint64_t asked_from) {
    const std::uint64_t size = version.info().size_bytes;
    begin_ = size;
    std::uint64_t from = size - std::min(size, kLeastTailBytes);
    if (size - asked_from <= kMostTailBytes) from = std::min(from, asked_from);
    if (size <= ParquetLayout::kTrailerBytes || !extend_to(version, from)) return std::nullopt;
    const auto footer =
        ParquetLayout::find_footer(Bytes(bytes_).last(ParquetLayout::kTrailerBytes), size);
    if (!footer || !extend_to(version, *footer)) return std::nullopt;
    return ParquetLayout::parse(find({0, *footer, size - ParquetLayout::kTrailerBytes}), *footer);
  }

  // Empty unless it has all of them.
  [[nodiscard]] Bytes find(const ChunkCache::Range& range) const {
    if (bytes_.empty() || range.begin < begin_) return {};
    return Bytes(bytes_).subspan(range.begin - begin_, range.end - range.begin);
  }

 private:
  bool extend_to(const OpenVersion& version, std::uint64_t offset) {
    const std::uint64_t begin = offset / kBlockBytes * kBlockBytes;
    if (begin >= begin_) return true;
    std::vector<std::byte> before(begin_ - begin);
    if (!read_if_sound(version, begin, before)) return false;
    bytes_.insert(bytes_.begin(), before.begin(), before.end());
    begin_ = begin;
    return true;
  }

  std::uint64_t begin_ = 0;
  std::vector<std::byte> bytes_;
};

std::vector<std::uint64_t> cuts_of(const std::optional<ParquetLayout>& layout) {
  std::vector<std::uint64_t> cuts;
  if (!layout) return cuts;
  for (const ColumnChunk& chunk : layout->chunks()) cuts.push_back(chunk.begin);
  cuts.push_back(layout->footer_begin());
  return cuts;
}

// A lost block must not fail the read of another.
Bytes fetch(const OpenVersion& version, const ChunkCache::Range& range, std::size_t asked_bytes) {
  const std::span all = read_buffer(range.end - range.begin);
  if (all.size() > asked_bytes && read_if_sound(version, range.begin, all)) return all;
  read_version(version, range.begin, all.first(asked_bytes), Caching::kElsewhere);
  return all.first(asked_bytes);
}

}  // namespace

ParquetPages::ParquetPages(std::uint64_t local_bytes, std::function<std::uint64_t()> spare_bytes,
                           CacheLoan::Lender lender, Kernel kernel)
    : spare_bytes_(std::move(spare_bytes)),
      kernel_(std::move(kernel)),
      chunks_(local_bytes, getpagesize()),
      loan_(
          local_bytes, std::move(lender),
          {[this] { return chunks_.held_bytes(); }, std::bind_front(&ParquetPages::shrink, this)}) {
}

void ParquetPages::read(OpenFile& file, ChunkCache::Range asked, Answer answer) {
  const OpenVersion& version = *file.version;
  const std::uint64_t size = version.info().size_bytes;
  if (asked.begin >= size) return answer({});
  asked.end = std::min(asked.end, size);
  const std::size_t asked_bytes = asked.end - asked.begin;
  const std::uint64_t run_bytes = asked.begin == file.run_end ? file.run_bytes.load() : 0;

  Tail tail;
  std::optional<ChunkCache::Fill> fill;
  while (!(fill = chunks_.begin_fill(asked, run_bytes / kRunShare))) {
    tail = {};
    chunks_.add_file(asked.file, size, cuts_of(tail.read_layout(version, asked.begin)));
  }
  Bytes bytes = fill->copy.empty() ? tail.find(fill->range) : fill->copy;
  {
    const absl::Cleanup end = [&] { chunks_.end_fill(*fill, bytes); };
    if (!fill->copy.empty()) check_readable(version);
    if (bytes.empty()) bytes = fetch(version, fill->range, asked_bytes);
    file.run_end = asked.begin + bytes.size();
    file.run_bytes = run_bytes + bytes.size();
    const ChunkCache::Range rest{asked.file, asked.end, asked.begin + bytes.size()};
    if (rest.begin < rest.end)
      unless_stopped([&] { kernel_.push(rest, bytes.subspan(asked_bytes)); });
  }
  answer(bytes.first(asked_bytes));
  loan_.note_borrowers_use(bytes.size());
  shrink(loan_.bytes());
}

void ParquetPages::shrink(std::uint64_t lent_bytes) try {
  for (const auto& pages : chunks_.shrink_to(spare_bytes_() + lent_bytes))
    unless_stopped([&] { kernel_.drop(pages); });
} catch (const std::bad_alloc&) {
  return;  // The read has been answered.
}

void ParquetPages::unless_stopped(absl::FunctionRef<void()> call) {
  ++calls_;
  const absl::Cleanup end = [&] { --calls_; };
  if (!has_stopped_) call();
}

void ParquetPages::stop() {
  has_stopped_ = true;
  while (calls_ != 0) std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

}  // namespace ff::mount
