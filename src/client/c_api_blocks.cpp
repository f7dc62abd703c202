// The C ABI's reads, writes and hints.
#include "client/batch.h"
#include "client/c_api.h"
#include "client/spared_ids.h"

using ff::guarded;
using ff::kBlockBytes;
using ff::require;

namespace {

ff::Cursor& cursor_of(ff_region* region) {
  ff::Cursor& cursor = region->job->client.cursor();
  cursor.follow_if_replaced();
  return cursor;
}

std::span<std::byte> block_at(void* memory) {
  return {static_cast<std::byte*>(memory), kBlockBytes};
}

// An empty batch needs no arrays.
template <typename Buffer>
ff::Numbers numbers(ff_region* region, const uint64_t* values, size_t count, Buffer* buffer) {
  require(region);
  if (count != 0) require(values, buffer);
  return {values, count};
}

}  // namespace

ff_status ff_read_start(ff_region* region, uint64_t block, void* out, ff_ticket* ticket) {
  return guarded([&] {
    require(region, out, ticket);
    const auto pending = cursor_of(region).start_read(region->handle, region->handle->key(block),
                                                      block_at(out).data());
    if (pending) *ticket = *pending;
    return pending ? FF_PENDING : FF_OK;
  });
}

ff_status ff_write_start(ff_region* region, uint64_t block, const void* data, ff_ticket* ticket) {
  return guarded([&] {
    require(region, data, ticket);
    *ticket = cursor_of(region).start_write(region->handle, region->handle->key(block),
                                            {static_cast<const std::byte*>(data), kBlockBytes});
    return FF_PENDING;
  });
}

ff_status ff_poll(ff_job* job, ff_ticket ticket) {
  return guarded([&] {
    require(job);
    return job->client.cursor().poll(ticket) ? FF_OK : FF_PENDING;
  });
}

ff_status ff_wait(ff_job* job, ff_ticket ticket) {
  return guarded([&] {
    require(job);
    job->client.cursor().wait(ticket);
  });
}

ff_status ff_read(ff_region* region, uint64_t block, void* out) {
  ff_ticket ticket = 0;
  const ff_status status = ff_read_start(region, block, out, &ticket);
  return status == FF_PENDING ? ff_wait(region->job, ticket) : status;
}

ff_status ff_write(ff_region* region, uint64_t block, const void* data) {
  ff_ticket ticket = 0;
  const ff_status status = ff_write_start(region, block, data, &ticket);
  return status == FF_PENDING ? ff_wait(region->job, ticket) : status;
}

ff_status ff_read_batch(ff_region* region, const uint64_t* blocks, size_t count, void* out) {
  return guarded([&] {
    const auto list = numbers(region, blocks, count, out);
    ff::SparedIds spared;
    spared.add_output(out, count * ff::kBlockBytes);
    read_batch(cursor_of(region), region->handle, spared.spare(list), static_cast<std::byte*>(out));
  });
}

ff_status ff_write_batch(ff_region* region, const uint64_t* blocks, size_t count,
                         const void* data) {
  return guarded([&] {
    const auto list = numbers(region, blocks, count, data);
    write_batch(cursor_of(region), region->handle, list, static_cast<const std::byte*>(data));
  });
}

ff_status ff_hint(ff_region* region, const uint64_t* blocks, size_t count) {
  return guarded([&] {
    const auto list = numbers(region, blocks, count, blocks);
    cursor_of(region).hint(*region->handle, list);
  });
}

ff_status ff_peek(ff_region* region, uint64_t block, void* out) {
  return guarded([&] {
    require(region);
    std::byte unused{};
    const auto into = out != nullptr ? block_at(out) : std::span(&unused, 0);
    const ff::RegionHandle& handle = *region->handle;
    return cursor_of(region).peek(handle.key(block), into) ? FF_OK : FF_PENDING;
  });
}

ff_status ff_touch(ff_region* region, uint64_t block) {
  return guarded([&] {
    require(region);
    cursor_of(region).touch(*region->handle, region->handle->key(block));
  });
}

ff_status ff_pass(ff_region* region, uint64_t block) {
  return guarded([&] {
    require(region);
    cursor_of(region).pass(region->handle->key(block));
  });
}

void ff_set_stream(uint32_t stream) { ff::set_thread_stream(stream); }
