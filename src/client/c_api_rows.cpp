// The C ABI's reads and hints of rows and of byte ranges.
#include "client/c_api_rows.h"

#include <absl/container/inlined_vector.h>

#include "client/batch.h"
#include "client/file_reads.h"
#include "client/forks.h"
#include "client/keyed/calls.h"
#include "client/ranges.h"
#include "client/spared_ids.h"

using ff::fail;
using ff::guarded;
using ff::require;
using ff::keyed::have_keys;

struct ff_reading {
  std::uint32_t forks = ff::fork_count();
  std::shared_ptr<ff::StartedReading> started;  // Null if it has nothing to read.
  std::function<void()> finish;                 // If it has keys.
};

namespace {

// How many of the first rows hold all that are wanted.
std::uint64_t rows_needed(const ff_rows& rows) {
  const ff::Numbers ids(rows.ids, rows.count);
  if (rows.stops == nullptr) return std::min(std::ranges::max(ids), UINT64_MAX - 1) + 1;
  for (std::size_t at = 0; at < ids.size(); ++at) {
    if (rows.stops[at] >= ids[at]) continue;
    fail(FF_INVALID, "range {} stops before it starts", at);
  }
  return std::ranges::max(ff::Numbers(rows.stops, rows.count));
}

void check_range(const ff_rows& rows) {
  const ff::RegionHandle& region = *rows.region->handle;
  const std::uint64_t needed = rows_needed(rows);
  const auto rows_there = [&] {
    const std::uint64_t size = region.size_bytes;
    return (size - std::min(size, rows.first_byte)) / rows.row_bytes;
  };
  if (needed <= rows_there()) return;
  region.refresh_size(rows.first_byte + needed * rows.row_bytes);
  if (needed <= rows_there()) return;
  fail(FF_OUT_OF_RANGE, "row {} is out of range: region '{}' has {} rows",
       rows.stops == nullptr ? std::ranges::max(ff::Numbers(rows.ids, rows.count)) : needed - 1,
       region.name, rows_there());
}

// Checks the parts, and gives them to the thread's cursor. Null if there are none. A hint has no
// output, and so no `spared`.
ff::Cursor* take_parts(std::span<const ff_rows> parts, ff::SparedIds* spared,
                       const std::uint8_t* will_change = nullptr) {
  if (parts.empty()) return nullptr;
  require(parts.data());
  ff::Cursor& cursor = ff::begin_rows_call(parts.front().region);
  absl::InlinedVector<ff::RowPart, 4> checked;
  checked.reserve(parts.size());
  for (const ff_rows& rows : parts) {
    checked.push_back(ff::checked_part(rows, parts.front(), spared != nullptr));
    if (spared != nullptr) spared->add_output(rows.data, checked.back().bytes());
  }
  for (std::size_t at = 0; at < parts.size(); ++at) {
    ff::RowPart& part = checked[at];
    if (part.ids.empty()) continue;
    part.is_uncached =
        will_change != nullptr && will_change[at] != 0 && part.region->sealed_epoch == 0;
    if (spared != nullptr) {
      part.ids = spared->spare(part.ids);
      if (part.stops != nullptr) part.stops = spared->spare({part.stops, part.ids.size()}).data();
    }
    cursor.rows().parts().add(part, parts[at].region->handle);
  }
  return &cursor;
}

ff::Cursor& take_ranges(const ff_region* region, ff::Numbers offsets, size_t length, void* out) {
  ff::Cursor& cursor = ff::begin_rows_call(region);
  if (offsets.empty() || length == 0) return cursor;
  require(offsets.data());
  region->handle->check(offsets, length);
  cursor.rows().parts().add({.region = &region->handle->info(),
                             .row_bytes = length,
                             .ids = offsets,
                             .at = ff::CopyRows::place_of(out)},
                            region->handle);
  return cursor;
}

ff::StartedReading* started(const ff_reading* reading) {
  require(reading);
  if (reading->forks != ff::fork_count())
    fail(FF_INVALID, "this reading was started before a fork");
  return reading->started.get();
}

}  // namespace

ff::Cursor& ff::begin_rows_call(const ff_region* region) {
  require(region);
  ff::Cursor& cursor = region->job->client.cursor();
  cursor.follow_if_replaced();
  cursor.rows().parts().clear();
  return cursor;
}

ff::RowPart ff::checked_part(const ff_rows& rows, const ff_rows& first, bool needs_data) {
  require(rows.region);
  if (rows.region->job != first.region->job) {
    fail(FF_INVALID, "the regions of one call must be open in one job");
  }
  if (rows.region->keyed) {
    fail(FF_INVALID, "this call doesn't take keyed table '{}'", rows.region->handle->name);
  }
  if (rows.count == 0 || rows.row_bytes == 0) return {.region = &rows.region->handle->info()};
  require(rows.ids);
  check_range(rows);
  const RowPart part{.region = &rows.region->handle->info(),
                     .first_byte = rows.first_byte,
                     .stride = rows.row_bytes,
                     .row_bytes = rows.row_bytes,
                     .ids = {rows.ids, rows.count},
                     .stops = rows.stops,
                     .at = CopyRows::place_of(rows.data)};
  if (needs_data && rows.data == nullptr && part.bytes() != 0) require(rows.data);
  return part;
}

ff_status ff_gather(ff_region* region, const uint64_t* offsets, size_t count, size_t length,
                    void* out) {
  return guarded([&] {
    if (count != 0 && length != 0) require(out);
    ff::SparedIds spared;
    spared.add_output(out, count * length);
    ff::Numbers starts(offsets, count);
    if (offsets != nullptr) starts = spared.spare(starts);
    ff::Cursor& cursor = take_ranges(region, starts, length, out);
    if (count != 1 || length == 0) return read_ranges(cursor);
    read_one_range(region->job->client, cursor, region->handle, starts.front(),
                   {static_cast<std::byte*>(out), length});
  });
}

ff_status ff_hint_ranges(ff_region* region, const uint64_t* offsets, size_t count, size_t length) {
  return guarded([&] { hint_ranges(take_ranges(region, {offsets, count}, length, nullptr)); });
}

ff_status ff_read_rows(const ff_rows* parts, size_t count) {
  return ff_read_rows_to_change(parts, count, nullptr);
}

ff_status ff_read_rows_to_change(const ff_rows* parts, size_t count, const uint8_t* will_change) {
  if (have_keys(parts, count)) {
    return guarded([&] { return ff::keyed::read_rows({parts, count}, will_change); });
  }
  return guarded([&] {
    ff::SparedIds spared;
    if (ff::Cursor* cursor = take_parts({parts, count}, &spared, will_change)) read_ranges(*cursor);
  });
}

ff_status ff_hint_rows(const ff_rows* parts, size_t count) {
  if (have_keys(parts, count)) return guarded([&] { return ff::keyed::hint_rows({parts, count}); });
  return guarded([&] {
    if (ff::Cursor* cursor = take_parts({parts, count}, nullptr)) hint_ranges(*cursor);
  });
}

ff_status ff_demand_reads(ff_job* job, uint64_t* count) {
  return guarded([&] {
    require(job, count);
    *count = job->client.demand_reads();
  });
}

ff_status ff_read_rows_start(const ff_rows* parts, size_t count, ff_reading** reading) {
  return guarded([&] {
    require(reading);
    if (have_keys(parts, count)) {
      auto finish = ff::keyed::start_rows({parts, count}, reading);
      return finish.swap((*reading)->finish);
    }
    auto made = std::make_unique<ff_reading>();
    ff::SparedIds spared;
    if (ff::Cursor* cursor = take_parts({parts, count}, &spared))
      made->started = start_ranges(*cursor);
    *reading = made.release();
  });
}

ff_status ff_reading_await(ff_reading* reading, uint32_t timeout_ms) {
  return guarded([&] {
    ff::StartedReading* const own = started(reading);
    if (own != nullptr && !own->await(ff::clock_now() + timeout_ms * ff::kMillisecond)) {
      return FF_PENDING;
    }
    if (reading->finish) reading->finish();
    return FF_OK;
  });
}

ff_status ff_reading_wait(ff_reading* reading) {
  return guarded([&] {
    ff::StartedReading* const own = started(reading);
    if (own == nullptr) return;
    own->hurry();
    own->await(ff::kNever);
    if (reading->finish) reading->finish();
  });
}

uint64_t ff_region_reopenings(const ff_region* region) {
  return region != nullptr ? region->handle->reopenings.load() : 0;
}

// A child leaves its copy of the parent's alone. See forks.h.
void ff_reading_free(ff_reading* reading) {
  if (reading == nullptr || reading->forks != ff::fork_count()) return;
  const ff::CallScope scope;
  if (reading->started) reading->started->cancel("the reading was freed");
  delete reading;
}
