// The C ABI's pins. The agent sets pages aside for a pinned region, and reading it fills them.
#include "client/c_api.h"

namespace {

bool declare(const ff_region* region, ff::JobVerb verb) {
  ff::require(region);
  return region->job->client.link().declare({.verb = verb, .handle = region->handle->number});
}

// A miss in a pinned region brings its whole block.
ff_status read_a_byte_of_each_block(ff_region* region) {
  constexpr std::size_t kAtOnce = 1024;
  const ff::RegionHandle& handle = *region->handle;
  std::array<std::uint64_t, kAtOnce> offsets;
  std::array<std::byte, kAtOnce> bytes;
  ff_status status = FF_OK;
  for (std::uint64_t block = 0, end = handle.blocks; block < end && status == FF_OK;) {
    std::size_t count = 0;
    while (count < kAtOnce && block < end) offsets[count++] = handle.layout.start_of(block++);
    status = ff_gather(region, offsets.data(), count, 1, bytes.data());
  }
  return status;
}

// It leaves the message of the failure before it.
void take_back(const ff_region* region) noexcept try {
  const ff::NoCancellation uncancelled;
  declare(region, ff::JobVerb::kUnpin);
} catch (const std::exception&) {
  return;  // The pin has gone with its region or its agent, or a slow agent will come to this.
}

}  // namespace

ff_status ff_pin(ff_region* region) {
  bool is_new = false;
  ff_status status = ff::guarded([&] { is_new = declare(region, ff::JobVerb::kPin); });
  if (status == FF_OK) status = read_a_byte_of_each_block(region);
  if (status != FF_OK && is_new) take_back(region);
  return status;
}

ff_status ff_unpin(ff_region* region) {
  return ff::guarded([&] { declare(region, ff::JobVerb::kUnpin); });
}
