#include "files/keyed_files.h"

#include <cstring>

#include "client/keyed/table.h"

namespace ff {

std::size_t keyed_block_bytes(Bytes start) {
  keyed::Header header;
  if (start.size() < sizeof header) return 0;
  std::memcpy(&header, start.data(), sizeof header);
  return header.is_sound() ? header.block_bytes : 0;
}

std::optional<std::uint64_t> count_index_changes(const fairfetch::Region& region) {
  std::uint64_t changes = 0;
  const ff_status status = guarded([&] {
    const auto table = keyed::open_table(*region.get());
    const auto begin = [&] {
      keyed::Space space;
      keyed::perform(std::array{keyed::TableAccess{table.get(), keyed::reading_of(space)}});
      changes = space.turn;
    };
    visit_buckets(*table, begin, [&](const keyed::Bucket& bucket) { changes += bucket.swaps; });
  });
  if (status == FF_INVALID || status == FF_CORRUPT || status == FF_OUT_OF_RANGE)
    return std::nullopt;
  require_ok(status);
  return changes;
}

}  // namespace ff
