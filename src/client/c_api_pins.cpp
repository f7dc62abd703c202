// The C ABI's pins. The agent sets pages aside for a pinned region, and reading it fills them.
#include "client/c_api_pins.h"

#include "client/forks.h"
#include "fairfetch/rows.h"

namespace {

// Returns what it was before.
bool set_pinned(ff_region& region, bool has_pinned) {
  const ff::ForkGuard guard;
  return std::exchange(region.has_pinned, has_pinned);
}

// The openings of ff_open_cached share a handle.
bool is_pinned_by_any_opening(const ff_region& region) {
  const ff::ForkGuard guard;
  return std::ranges::any_of(region.job->regions, [&](const ff_region& each) {
    return each.has_pinned && each.handle == region.handle;
  });
}

void unpin(ff_region& region, bool awaits_agent) {
  ff::AgentLink& link = region.job->client.link();
  set_pinned(region, false);
  if (is_pinned_by_any_opening(region)) return;
  const ff::JobCall request{.verb = ff::JobVerb::kUnpin, .handle = region.handle->number};
  if (awaits_agent) link.call(request, link.call_deadline());
  link.declare(request);
}

// It leaves the message of an earlier failure as it is.
void try_to_unpin(ff_region& region) noexcept try {
  const ff::CallScope scope;
  unpin(region, /*awaits_agent=*/false);
} catch (const std::exception&) {
  return;  // The pin has gone with its region or its agent, or else goes with its handle.
}

// A miss in a pinned region brings its whole block.
ff_status read_a_byte_of_each_block(ff_region* region, std::uint64_t end) {
  constexpr std::size_t kAtOnce = 1024;
  const ff::RegionHandle& handle = *region->handle;
  std::array<std::uint64_t, kAtOnce> offsets;
  std::array<std::byte, kAtOnce> bytes;
  ff_status status = FF_OK;
  for (std::uint64_t block = 0; block < end && status == FF_OK;) {
    std::size_t count = 0;
    while (count < kAtOnce && block < end) offsets[count++] = handle.layout.start_of(block++);
    status = ff_gather(region, offsets.data(), count, 1, bytes.data());
  }
  return status;
}

}  // namespace

void ff::end_shared_pin(ff_region& region) noexcept {
  if (set_pinned(region, false) && region.handle->users > 1) try_to_unpin(region);
}

void ff::refill_pin(ff_region& region) noexcept try {
  if (region.handle->kind != RegionKind::kSealed) return;
  const auto agent = region.job->client.link().attachment();
  const std::span<PinnedBlock> blocks = agent->rows().pinned(region.handle->id);
  if (!blocks.empty() && blocks.front().is_kept == 0)
    read_a_byte_of_each_block(&region, blocks.size());
} catch (const std::exception&) {
  return;  // It has no agent, and so no pin.
}

ff_status ff_pin(ff_region* region) { return ff_pin_up_to(region, UINT64_MAX); }

// The size goes with the pin, so that a forked worker which repeats it does not begin a larger one.
ff_status ff_pin_up_to(ff_region* region, uint64_t end_byte) {
  bool is_new = false;
  std::uint64_t blocks = 0;
  ff_status status = ff::guarded([&] {
    ff::require(region);
    const ff::RegionHandle& handle = *region->handle;
    handle.refresh_size(0);
    const std::uint64_t size_bytes = std::min<std::uint64_t>(end_byte, handle.size_bytes);
    region->job->client.link().declare(
        {.verb = ff::JobVerb::kPin, .handle = handle.number, .size_bytes = size_bytes});
    blocks = handle.layout.blocks_for(size_bytes);
    is_new = !set_pinned(*region, true);
  });
  if (status == FF_OK) status = read_a_byte_of_each_block(region, blocks);
  if (status != FF_OK && is_new) try_to_unpin(*region);
  return status;
}

ff_status ff_unpin(ff_region* region) {
  return ff::guarded([&] {
    ff::require(region);
    unpin(*region, /*awaits_agent=*/true);
  });
}
