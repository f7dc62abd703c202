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
constexpr std::uint64_t kChunkPages = (128 << 20) / kBlockBytes;

// A failure ends the program, and the agent waits for a controller for less than the timeout. A try
// that has taken all of that has waited for the agent itself.
fairfetch::Region create_chunk(const fairfetch::Job& job) {
  constexpr Nanos kTimeout = kDefaultTimeoutMs * kMillisecond;
  for (const Nanos start = clock_now();;
       std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
    const Nanos tried_at = clock_now();
    try {
      return create_scratch_region(job, kChunkPages * kBlockBytes);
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

Swap::Swap(fairfetch::Job job) : job_(std::move(job)), chunk_pages_(kChunkPages) {}

Swap::Swap(fairfetch::Job job, fairfetch::Region region)
    : job_(std::move(job)),
      chunk_pages_(region.info().blocks),
      is_sealed_(region.info().kind == FF_REGION_SEALED),
      chunks_(1) {
  chunks_[0].push_back({std::move(region), SparseArray<Block>()});
}

Location Swap::locate(PageIndex page, Plane plane) const {
  return {chunks_[page / chunk_pages_][plane - 1].region.get(), page % chunk_pages_};
}

Swap::Block& Swap::block(PageIndex page, Plane plane) {
  return chunks_[page / chunk_pages_][plane - 1].blocks.at(page % chunk_pages_);
}

bool Swap::is_written(PageIndex page, Plane plane) const {
  return chunks_[page / chunk_pages_][plane - 1].blocks.get(page % chunk_pages_).is_written;
}

Plane Swap::find(PageIndex page, const Fingerprint& content) const {
  if (page / chunk_pages_ >= chunks_.size()) return kNoPlane;
  Plane plane = 1;
  for (const Stored& stored : chunks_[page / chunk_pages_]) {
    const Block& held = stored.blocks.get(page % chunk_pages_);
    if (held.holders != 0 && held.content == content) return plane;
    ++plane;
  }
  return kNoPlane;
}

Plane Swap::claim(PageIndex page, Plane held, const Fingerprint& content) {
  release(page, held);
  const std::size_t chunk = page / chunk_pages_;
  if (chunk >= chunks_.size()) chunks_.resize(chunk + 1);
  std::vector<Stored>& planes = chunks_[chunk];

  Plane plane = 1;
  while (plane <= planes.size() && block(page, plane).holders != 0) ++plane;
  if (plane > planes.size()) {
    planes.push_back({create_chunk(job_), SparseArray<Block>()});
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
