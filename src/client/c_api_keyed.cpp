// The C ABI's keyed tables.
#include <cmath>

#include "client/keyed/listing.h"
#include "client/keyed/numbered_parts.h"
#include "client/keyed/table.h"

using ff::fail;
using ff::guarded;
using ff::pass_on;
using ff::require;
using ff::keyed::Header;
using ff::keyed::Layout;
using ff::keyed::NumberedParts;
using ff::keyed::Table;

namespace {

constexpr std::uint32_t kMostColumns = ff::kBlockBytes / sizeof(float);

bool are_sound(const ff_keyed_rows& rows) {
  return rows.columns >= 1 && rows.columns <= kMostColumns && rows.scale >= 0 &&
         std::isfinite(rows.scale);
}

Table& table_of(const ff_region* region) {
  require(region);
  if (!region->keyed) fail(FF_INVALID, "region '{}' needs ff_use_keys", region->handle->name);
  return *region->keyed;
}

}  // namespace

ff_status ff_create_keyed(ff_job* job, const char* name, const ff_region_options* options,
                          const ff_keyed_rows* rows, uint32_t min_servers, ff_region** region) {
  return guarded([&] {
    require(rows, region);
    ff_region_options own = options != nullptr ? *options : ff_region_options{};
    if (!are_sound(*rows)) {
      fail(FF_INVALID, "a keyed table needs 1 to {} columns and a finite scale of 0 or more",
           kMostColumns);
    }
    if (own.kind == FF_REGION_SEALED) fail(FF_INVALID, "only a snapshot can seal a keyed table");
    own.size_bytes = ff::keyed::kFirstBlocks * Layout::block_bytes_for(*rows);
    ff_region* made = nullptr;
    pass_on(ff_create_wide(job, name, &own, rows->columns * sizeof(float), min_servers, &made));
    std::unique_ptr<ff_region, void (*)(ff_region*)> owned(made, ff_close);
    const Header header{.rows = *rows, .salt = ff::keyed::fresh_seed()};
    const std::uint64_t start = 0;
    pass_on(ff_scatter(made, &start, 1, sizeof header, &header));
    made->keyed = std::make_shared<Table>(*made, header);
    if (own.kind == FF_REGION_SHARED) pass_on(ff_publish(made));
    *region = owned.release();
  });
}

ff_status ff_use_keys(ff_region* region, ff_keyed_rows* rows) {
  return guarded([&] {
    require(region, rows);
    if (!region->keyed) {
      const ff::RegionHandle& handle = *region->handle;
      Header header{.magic = {}};
      if (const std::uint64_t start = 0; handle.size_bytes >= sizeof header) {
        pass_on(ff_gather(region, &start, 1, sizeof header, &header));
      }
      if (header.magic != Header::kMagic || !are_sound(header.rows)) {
        fail(FF_INVALID, "region '{}' is not a keyed table", handle.name);
      }
      const std::size_t block = Layout::block_bytes_for(header.rows);
      if (handle.kind != ff::RegionKind::kSealed &&
          (handle.layout.block_bytes() != block || handle.layout.first_block_bytes() != block)) {
        fail(FF_INVALID,
             "region '{}' has a keyed table's bytes, but its blocks are not padded for "
             "rows of {} bytes",
             handle.name, header.rows.columns * sizeof(float));
      }
      region->keyed = std::make_shared<Table>(*region, header);
    }
    *rows = region->keyed->layout.rows();
  });
}

ff_status ff_make_rows(const ff_rows* parts, size_t count) {
  return guarded([&] {
    if (count != 0) require(parts);
    if (!ff::keyed::have_keys({parts, count})) return;
    const NumberedParts made({parts, count}, NumberedParts::kMake);
  });
}

ff_status ff_find_keys(ff_region* region, const uint64_t* keys, size_t count, uint64_t* numbers) {
  return guarded([&] {
    const ff_rows part{region, 0, table_of(region).layout.row_bytes(), keys, nullptr, count};
    if (count != 0) require(numbers);
    // Known keys need no read, which alone would show that the table has been deleted.
    const std::uint64_t start = table_of(region).layout.block_bytes();
    std::byte any{};
    pass_on(ff_gather(region, &start, 1, sizeof any, &any));
    std::copy_n(NumberedParts({&part, 1}, NumberedParts::kZero).data()->ids, count, numbers);
  });
}

ff_status ff_list_keys(ff_region* region, uint64_t** keys, size_t* count) {
  return guarded([&] {
    require(count);
    Table& table = table_of(region);
    std::vector<std::uint64_t> all;
    *count = 0;
    ff::keyed::Listing listing(table.layout, [&](std::span<const std::uint64_t> some) {
      *count += some.size();
      if (keys != nullptr) all.insert(all.end(), some.begin(), some.end());
    });
    ff::keyed::run({{&table, &listing}});
    if (keys != nullptr) std::ranges::copy(all, *keys = new std::uint64_t[all.size()]);
  });
}

// NOLINTNEXTLINE(readability-non-const-parameter): it frees them.
void ff_free_keys(uint64_t* keys) { delete[] keys; }
