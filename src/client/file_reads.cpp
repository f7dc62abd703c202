#include "client/file_reads.h"

#include <absl/cleanup/cleanup.h>

#include "client/batch.h"
#include "client/block_reads.h"
#include "client/c_api_rows.h"
#include "client/c_api_versions.h"
#include "client/ranges.h"

namespace ff {
namespace {

using FileRange = ColumnReadahead::Range;

// A smaller cache would lose what is read ahead before its use.
constexpr std::size_t kLeastBlocksToReadAhead = 256;

bool may_be_parquet(const Cursor& cursor, const RegionHandle& region) {
  const Attachment& agent = cursor.agent();
  return region.info().sealed_epoch != 0 && !region.layout.is_padded() &&
         region.size_bytes > ParquetLayout::kTrailerBytes && agent.policy() == FF_PREFETCH_AUTO &&
         agent.cache_blocks() >= kLeastBlocksToReadAhead && agent.rows().pinned(region.id).empty();
}

// Leaves out the blocks that are cached or on their way, and those before `first_block`.
void add_absent_blocks(const Cursor& cursor, const RegionHandle& region, FileRange range,
                       std::uint64_t first_block, std::vector<std::uint64_t>& blocks) {
  for (auto block = first_block; block * kBlockBytes < range.end; ++block) {
    if (cursor.agent().cache().find(region.key(block)) == kNoEntry) blocks.push_back(block);
  }
}

// The bytes of one read, and the cache.
class BytesAtHand {
 public:
  BytesAtHand(Cursor& cursor, RegionHandle& region, std::uint64_t offset, Bytes read)
      : cursor_(cursor), region_(region), offset_(offset), read_(read) {}

  [[nodiscard]] bool has_read(FileRange range) const {
    return offset_ <= range.begin && range.end <= offset_ + read_.size();
  }
  // Empty if some are not at hand. The first time, it hints those, unless the program is at them.
  Bytes get(FileRange range) {
    if (has_read(range)) return read_.subspan(range.begin - offset_, range.end - range.begin);
    std::vector<std::uint64_t> absent;
    add_absent_blocks(cursor_, region_, range, range.begin / kBlockBytes, absent);
    if (absent.empty()) return copy(range);
    const bool is_near = offset_ + read_.size() > range.begin;
    if (!is_near && region_.parquet.may_ask()) cursor_.hint(region_, absent);
    return {};
  }

 private:
  Bytes copy(FileRange range) {
    copied_.resize(range.end - range.begin);
    std::byte* next = copied_.data();
    bool is_whole = cursor_.has_permit();
    ByteLayout().for_each_part(
        range.begin, copied_.size(), [&](auto block, auto within, auto size) {
          is_whole = is_whole && cursor_.look_up(region_.key(block), within, {next, size});
          next += size;
        });
    return is_whole ? Bytes(copied_) : Bytes();
  }

  Cursor& cursor_;
  RegionHandle& region_;
  std::uint64_t offset_;
  Bytes read_;
  std::vector<std::byte> copied_;
};

// An engine that has kept a footer from an earlier opening never reads it, so the name counts too.
void look_for_footer(RegionHandle& region, BytesAtHand bytes) noexcept try {
  ParquetFooter& footer = region.parquet;
  const FileRange trailer{region.size_bytes - ParquetLayout::kTrailerBytes, region.size_bytes};
  if (footer.begin() == ParquetFooter::kUnknown) {
    if (!bytes.has_read(trailer) && !region.name.ends_with(".parquet")) return;
    const Bytes found = bytes.get(trailer);
    if (!found.empty()) footer.take_trailer(found, trailer.end);
    if (footer.begin() == ParquetFooter::kUnknown) return;
  }
  const Bytes found = bytes.get({footer.begin(), trailer.begin});
  if (!found.empty()) footer.take_footer(found);
} catch (const std::exception&) {
  return;  // The read has succeeded.
}

void read_foreseen(Cursor& cursor, const std::shared_ptr<RegionHandle>& region,
                   std::uint64_t offset, std::span<std::byte> out,
                   std::span<const FileRange> ahead) {
  std::vector<std::uint64_t> blocks;
  for (const FileRange& range : ahead) {
    const bool follows_read = range.begin == offset + out.size();
    const std::uint64_t first = (range.begin + (follows_read ? kBlockBytes - 1 : 0)) / kBlockBytes;
    add_absent_blocks(cursor, *region, range, first, blocks);
  }
  if (!blocks.empty()) cursor.hint(*region, blocks);
  cursor.use_stream(kForeseenStream);
  cursor.begin_gather();
  const absl::Cleanup count = [&] { cursor.end_gather(1); };
  gather_blocks(cursor, region, {&offset, 1}, out.size(), out.data());
}

}  // namespace

void read_one_range(ClientJob& job, Cursor& cursor, const std::shared_ptr<RegionHandle>& region,
                    std::uint64_t offset, std::span<std::byte> out) {
  const ParquetLayout* layout = region->parquet.layout();
  const bool is_other = layout == nullptr && region->parquet.is_settled();
  if (is_other || !may_be_parquet(cursor, *region)) return read_ranges(cursor);
  if (layout == nullptr) {
    read_ranges(cursor);
    return look_for_footer(*region, {cursor, *region, offset, out});
  }
  const auto ahead = job.columns().foresee(region->id, *layout, {offset, offset + out.size()});
  ahead ? read_foreseen(cursor, region, offset, out, *ahead) : read_ranges(cursor);
}

ff_status check_readable(const ff_region& region) {
  const ff_status status = guarded([&] {
    Cursor& cursor = begin_rows_call(&region);
    const RegionHandle& handle = *region.handle;
    if (handle.size_bytes == 0) return;
    const std::uint64_t block = handle.layout.block_of(handle.size_bytes - 1);
    std::byte unused{};
    handle.check({&block, 1});
    if (cursor.peek(handle.key(block), {&unused, 1})) return;
    cursor.use_stream(kForeseenStream);
    BlockReads reads(cursor, region.handle);
    reads.add(block, 0, 1, &unused);
    reads.finish();
  });
  return status == FF_DATA_LOST || status == FF_CORRUPT ? FF_OK : status;
}

ff_status read_for_other_cache(const ff_region& region, std::uint64_t offset,
                               std::span<std::byte> out) {
  return guarded([&] {
    Cursor& cursor = begin_rows_call(&region);
    region.handle->check({&offset, 1}, out.size());
    cursor.use_stream(kForeseenStream);
    cursor.begin_gather();
    cursor.call_counts().add_part(*region.handle, out.size());
    const absl::Cleanup count = [&] { cursor.end_gather(1); };
    BlockReads reads(cursor, region.handle);
    reads.pass_cache_by();
    std::byte* next = out.data();
    region.handle->layout.for_each_part(offset, out.size(), [&](auto block, auto at, auto size) {
      reads.add(block, at, size, std::exchange(next, next + size));
    });
    reads.finish();
  });
}

}  // namespace ff
