// The C ABI's reads of rows from many regions.
#include <mutex>

#include "client/c_api.h"
#include "client/ranges.h"
#include "fairfetch/rows.h"

using ff::guarded;
using ff::require;

namespace {

std::span<const ff_rows> checked(const ff_rows* parts, size_t count) {
  if (count != 0) require(parts);
  for (const ff_rows& part : std::span(parts, count)) {
    require(part.region);
    if (part.region->job != parts->region->job) {
      ff::fail(FF_INVALID, "the regions of one call must be open in one job");
    }
    if (part.count == 0 || part.row_bytes == 0) continue;
    require(part.ids);
    const ff::RegionHandle& region = *part.region->handle;
    const std::uint64_t size = region.size_bytes;
    const std::uint64_t rows = (size - std::min(size, part.first_byte)) / part.row_bytes;
    for (std::size_t at = 0; at < part.count; ++at) {
      if (part.stops != nullptr && part.stops[at] < part.ids[at]) {
        ff::fail(FF_INVALID, "range {} stops before it starts", at);
      }
      if (part.stops != nullptr ? part.stops[at] > rows : part.ids[at] >= rows) {
        ff::fail(FF_OUT_OF_RANGE, "row {} is out of range: region '{}' has {} rows",
                 part.stops != nullptr ? part.stops[at] - 1 : part.ids[at], region.name, rows);
      }
    }
  }
  return {parts, count};
}

// Calls visit(offsets, length) for each run of equally long ranges.
template <typename Visit>
void for_each_run(const ff_rows& part, Visit visit) {
  const auto length_of = [&](std::size_t at) {
    return part.row_bytes * (part.stops != nullptr ? part.stops[at] - part.ids[at] : 1);
  };
  std::vector<std::uint64_t> offsets;
  for (std::size_t at = 0; at < part.count && part.row_bytes != 0; ++at) {
    offsets.push_back(part.first_byte + part.ids[at] * part.row_bytes);
    if (at + 1 < part.count && length_of(at + 1) == length_of(at)) continue;
    if (length_of(at) != 0) visit(offsets, length_of(at));
    offsets.clear();
  }
}

ff::Cursor& cursor_of(const ff_rows& part) {
  ff::Cursor& cursor = part.region->job->client.cursor();
  cursor.follow_if_replaced();
  return cursor;
}

}  // namespace

struct ff_reading {
  std::vector<ff_rows> parts;
  std::list<std::vector<std::uint64_t>> numbers;
  std::once_flag once;
  ff_status status = FF_PENDING;
  std::string error;
};

ff_status ff_read_rows(const ff_rows* parts, size_t count) {
  return guarded([&] {
    for (const ff_rows& part : checked(parts, count)) {
      auto* out = static_cast<std::byte*>(part.data);
      for_each_run(part, [&](ff::Numbers offsets, std::size_t length) {
        require(out);
        gather(cursor_of(part), part.region->handle, offsets, length, out);
        out += offsets.size() * length;
      });
    }
  });
}

ff_status ff_hint_rows(const ff_rows* parts, size_t count) {
  return guarded([&] {
    for (const ff_rows& part : checked(parts, count)) {
      for_each_run(part, [&](ff::Numbers offsets, std::size_t length) {
        hint_ranges(cursor_of(part), part.region->handle, offsets, length);
      });
    }
  });
}

ff_status ff_read_rows_start(const ff_rows* parts, size_t count, ff_reading** reading) {
  return guarded([&] {
    require(reading);
    if (const ff_status status = ff_hint_rows(parts, count); status != FF_OK) return status;
    auto started = std::make_unique<ff_reading>();
    for (ff_rows part : std::span(parts, count)) {
      for (const std::uint64_t** list : {&part.ids, &part.stops}) {
        if (*list == nullptr) continue;
        *list = started->numbers.emplace_back(*list, *list + part.count).data();
      }
      started->parts.push_back(part);
    }
    *reading = started.release();
    return FF_OK;
  });
}

ff_status ff_reading_wait(ff_reading* reading) {
  return guarded([&] {
    require(reading);
    std::call_once(reading->once, [&] {
      reading->status = ff_read_rows(reading->parts.data(), reading->parts.size());
      if (reading->status != FF_OK) reading->error = ff_last_error();
    });
    if (reading->status != FF_OK) ff::fail(reading->status, "{}", reading->error);
  });
}

ff_status ff_reading_await(ff_reading* reading, uint32_t /*timeout_ms*/) {
  return ff_reading_wait(reading);
}

void ff_reading_free(ff_reading* reading) { delete reading; }
