#include "mapping/swap.h"

#include <random>
#include <thread>

#include "base/clock.h"
#include "base/error.h"
#include "base/types.h"
#include "protocol/job_control.h"

namespace ff::paging {
namespace {

// Creating a region stalls the pager for milliseconds, and reserves all of its room.
constexpr std::uint64_t kRegionBlocks = (128 << 20) / kBlockBytes;
// A process takes this much for a lone page, and a run of pages that are mapped together ends here.
constexpr std::uint64_t kChunkPages = (512 << 10) / kBlockBytes;

// A failure ends the program, and the agent waits for a controller for less than the timeout. A try
// that has taken all of that has waited for the agent itself.
fairfetch::Region create_region(const fairfetch::Job& job) {
  constexpr Nanos kTimeout = kDefaultTimeoutMs * kMillisecond;
  for (const Nanos start = clock_now();;
       std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
    const Nanos tried_at = clock_now();
    try {
      return create_scratch_region(job, kRegionBlocks * kBlockBytes);
    } catch (const fairfetch::Error& error) {
      const Nanos now = clock_now();
      if (error.status() != FF_UNAVAILABLE || now - tried_at >= kTimeout ||
          now - start >= 2 * kTimeout)
        throw;
    }
  }
}

}  // namespace

fairfetch::Region create_scratch_region(const fairfetch::Job& job, std::uint64_t size_bytes) {
  std::random_device random;
  return job.create(fmt::format("pages-{:08x}{:08x}", random(), random()),
                    {.size_bytes = size_bytes, .kind = FF_REGION_PRIVATE});
}

Swap::Swap(fairfetch::Job job)
    : job_(std::move(job)), region_blocks_(kRegionBlocks), chunk_pages_(kChunkPages) {}

Swap::Swap(fairfetch::Job job, fairfetch::Region region)
    : job_(std::move(job)),
      region_blocks_(region.info().blocks),
      chunk_pages_(region_blocks_),
      is_sealed_(region.info().kind == FF_REGION_SEALED),
      used_blocks_(region_blocks_) {
  regions_.push_back({std::move(region), SparseArray<Block>()});
  chunks_.at(0).push_back(0);
}

std::pair<std::size_t, std::uint64_t> Swap::place(PageIndex page, Plane plane) const {
  const std::uint64_t at = chunks_.get(page / chunk_pages_)[plane - 1] + page % chunk_pages_;
  return {at / region_blocks_, at % region_blocks_};
}

Location Swap::locate(PageIndex page, Plane plane) const {
  const auto [region, at] = place(page, plane);
  return {regions_[region].region.get(), at};
}

const Swap::Block& Swap::block(PageIndex page, Plane plane) const {
  const auto [region, at] = place(page, plane);
  return regions_[region].blocks.get(at);
}

Swap::Block& Swap::block(PageIndex page, Plane plane) {
  const auto [region, at] = place(page, plane);
  return regions_[region].blocks.at(at);
}

bool Swap::is_written(PageIndex page, Plane plane) const { return block(page, plane).is_written; }

Plane Swap::find(PageIndex page, const Fingerprint& content) const {
  const auto planes = static_cast<Plane>(chunks_.get(page / chunk_pages_).size());
  for (Plane plane = 1; plane <= planes; ++plane) {
    const Block& held = block(page, plane);
    if (held.holders != 0 && held.content == content) return plane;
  }
  return kNoPlane;
}

Plane Swap::claim(PageIndex page, Plane held, const Fingerprint& content) {
  release(page, held);
  std::vector<std::uint64_t>& planes = chunks_.at(page / chunk_pages_);

  Plane plane = 1;
  while (plane <= planes.size() && block(page, plane).holders != 0) ++plane;
  if (plane > planes.size()) {
    if (used_blocks_ == regions_.size() * region_blocks_) {
      regions_.push_back({create_region(job_), SparseArray<Block>()});
    }
    planes.push_back(std::exchange(used_blocks_, used_blocks_ + chunk_pages_));
  }
  block(page, plane) = {.content = content, .holders = 1};
  return plane;
}

void Swap::share(PageIndex page, Plane plane) {
  if (plane != kNoPlane && !is_sealed_) ++block(page, plane).holders;
}

void Swap::release(PageIndex page, Plane plane) {
  if (plane != kNoPlane && !is_sealed_) --block(page, plane).holders;
}

}  // namespace ff::paging
