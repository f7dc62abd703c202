#include "workload/read_checker.h"

#include <array>

#include "base/error.h"
#include "workload/content.h"

namespace ff {

ReadChecker::ReadChecker(const std::vector<RegionSpec>& regions, std::uint64_t max_writes) {
  if (max_writes >= std::numeric_limits<Version>::max()) {
    fail(FF_LIMIT, "{} writes are too many to check in one run", max_writes);
  }
  for (const RegionSpec& region : regions) {
    row_bytes_.push_back(region.row_bytes);
    floors_.emplace_back(region.sealed ? 0 : region.units());
  }
  first_after_ = std::vector<std::atomic<Version>>(max_writes + 1);
  first_after_[0] = 1;
}

ReadChecker::Version ReadChecker::begin_write(BlockKey key, std::span<std::byte> block) {
  const Version version = next_version_++;
  if (version >= first_after_.size()) fail(FF_INTERNAL, "more writes than the checker expects");
  fill_block(block, key, version);
  return version;
}

void ReadChecker::acknowledge_write(BlockKey key, Version version) {
  first_after_[version] = next_version_.load();
  raise_floor(key, version);
}

ReadChecker::Verdict ReadChecker::end_read(BlockKey key, Version floor, Bytes block) {
  const std::optional<std::uint64_t> version = version_of(block, key);
  if (!version) return Verdict::kWrongContent;
  if (*version == floor) return Verdict::kRight;
  if (*version >= next_version_ || floors_[key.region - 1].empty()) return Verdict::kWrongContent;
  const Version first_after = first_after_[*version];
  if (first_after != 0 && first_after <= floor) return Verdict::kStale;
  raise_floor(key, static_cast<Version>(*version));
  return Verdict::kRight;
}

bool ReadChecker::audit(BlockKey key, Bytes block) {
  const std::size_t row_bytes = row_bytes_[key.region - 1];
  if (row_bytes == 0) return end_read(key, begin_read(key), block) == Verdict::kRight;
  if (kBlockBytes % row_bytes != 0) {  // Rows that span blocks are never written.
    std::array<std::byte, kBlockBytes> loaded;
    fill_loaded(loaded, key, row_bytes);
    return std::ranges::equal(block, loaded);
  }
  BlockKey row{key.region, static_cast<std::uint32_t>(key.block * (kBlockBytes / row_bytes))};
  for (std::size_t at = 0; at < kBlockBytes; at += row_bytes, ++row.block) {
    if (end_read(row, begin_read(row), block.subspan(at, row_bytes)) != Verdict::kRight)
      return false;
  }
  return true;
}

void ReadChecker::raise_floor(BlockKey key, Version version) {
  std::atomic<Version>& floor = floors_[key.region - 1][key.block];
  Version seen = floor.load();
  while (seen < version && !floor.compare_exchange_weak(seen, version)) {
  }
}

}  // namespace ff
