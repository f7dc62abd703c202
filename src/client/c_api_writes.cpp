// The C ABI's writes of rows and of byte ranges.
#include <absl/cleanup/cleanup.h>

#include "client/c_api_rows.h"
#include "client/keyed/calls.h"
#include "client/scatter.h"

using ff::guarded;
using ff::PatchOp;
using ff::require;

namespace {

PatchOp addition_of(int element) {
  using enum PatchOp;
  constexpr std::array kOps{kAddInt8,    kAddInt8,     kAddInt16,   kAddInt16,
                            kAddInt32,   kAddInt32,    kAddInt64,   kAddInt64,
                            kAddFloat16, kAddBfloat16, kAddFloat32, kAddFloat64};
  if (element < FF_INT8 || element > FF_FLOAT64)
    ff::fail(FF_INVALID, "unknown element type {}", element);
  return kOps[element - FF_INT8];
}

void write_all(ff_job& job, std::span<const ff::RowWrite> writes) {
  ff::Cursor& cursor = job.client.cursor();
  cursor.follow_if_replaced();
  scatter(cursor, writes);
}

void update_rows(std::span<const ff_rows> parts, absl::FunctionRef<PatchOp(size_t)> op_of) {
  if (parts.empty()) return;
  require(parts.data());
  if (ff::keyed::have_keys(parts.data(), parts.size())) {
    return ff::keyed::write_rows(parts, [&](auto numbered) { update_rows(numbered, op_of); });
  }
  std::vector<ff::RowWrite> writes;
  writes.reserve(parts.size());
  for (const ff_rows& rows : parts) {
    const ff::RowPart ranges = ff::checked_part(rows, parts.front(), /*needs_data=*/true);
    writes.push_back({rows.region->handle, ranges, static_cast<const std::byte*>(rows.data),
                      op_of(writes.size())});
  }
  write_all(*parts.front().region->job, writes);
}

void update_ranges(ff_region* region, ff::Numbers offsets, size_t length, const void* data,
                   PatchOp op) {
  require(region);
  if (length == 0) offsets = {};
  if (!offsets.empty()) require(offsets.data(), data);
  region->handle->check(offsets, op == PatchOp::kSwap ? length / 2 : length);
  const ff::RowWrite write{region->handle,
                           {.region = &region->handle->info(), .row_bytes = length, .ids = offsets},
                           static_cast<const std::byte*>(data),
                           op};
  write_all(*region->job, {&write, 1});
}

}  // namespace

ff_status ff_scatter(ff_region* region, const uint64_t* offsets, size_t count, size_t length,
                     const void* data) {
  return guarded([&] { update_ranges(region, {offsets, count}, length, data, PatchOp::kSet); });
}

// For the Python package's appends alone. It is ff_scatter of one range, none of which takes effect
// after that time of CLOCK_BOOTTIME, whichever process is paused meanwhile.
extern "C" FF_API ff_status ff_scatter_before(ff_region* region, int64_t fence_ns, uint64_t offset,
                                              size_t length, const void* data) {
  return guarded([&] {
    require(region);
    ff::Cursor& cursor = region->job->client.cursor();
    cursor.set_fence(fence_ns);
    const absl::Cleanup lift = [&] { cursor.set_fence(ff::kNever); };
    update_ranges(region, {&offset, 1}, length, data, PatchOp::kSet);
  });
}

ff_status ff_scatter_add(ff_region* region, const uint64_t* offsets, size_t count, size_t length,
                         const void* data, ff_element element) {
  return guarded([&] {
    update_ranges(region, {offsets, count}, length, data, addition_of(element));
  });
}

ff_status ff_compare_swap(ff_region* region, uint64_t offset, size_t length, const void* expected,
                          const void* desired) {
  return guarded([&] {
    require(region, expected, desired);
    const ff::ByteLayout layout = region->handle->layout;
    region->handle->check({&offset, 1}, length);
    if (length > (layout.start_of(layout.block_of(offset) + 1) - offset) / 2) {
      ff::fail(FF_INVALID, "can't swap at offset {}: twice {} bytes would lie in two blocks",
               offset, length);
    }
    std::array<std::byte, ff::kBlockBytes> both;
    std::memcpy(both.data(), expected, length);
    std::memcpy(&both[length], desired, length);
    update_ranges(region, {&offset, 1}, 2 * length, both.data(), PatchOp::kSwap);
  });
}

ff_status ff_write_rows(const ff_rows* parts, size_t count) {
  return guarded([&] {
    update_rows({parts, count}, [](size_t /*part*/) { return PatchOp::kSet; });
  });
}

ff_status ff_add_rows(const ff_rows* parts, size_t count, const ff_element* elements) {
  return guarded([&] {
    if (count != 0) require(elements);
    update_rows({parts, count}, [&](size_t part) { return addition_of(elements[part]); });
  });
}
