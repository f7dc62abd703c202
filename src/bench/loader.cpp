#include "bench/loader.h"

#include <fstream>
#include <map>
#include <numeric>
#include <set>

#include "base/error.h"
#include "base/interrupt.h"
#include "base/parallel.h"
#include "bench/progress.h"
#include "workload/content.h"

namespace ff {
namespace {

constexpr const char* kOwner = "default";
constexpr std::size_t kMaxLoaders = 64;
constexpr std::uint64_t kBatchBlocks = 256;

// A scenario's own names may hold characters that the catalog refuses.
std::string short_name(std::size_t index) { return fmt::format("region-{}", index); }

std::vector<fairfetch::Job> attach_loaders(const LocalCluster& cluster, std::size_t most,
                                           std::uint32_t timeout_ms = 60'000) {
  // Named here, or $FAIRFETCH_CREDENTIAL, which is for another cluster, would be used.
  std::string credential;
  std::ifstream(cluster.directory() / "credential") >> credential;
  std::vector<fairfetch::Job> loaders;
  while (loaders.size() < std::min({most, cluster.config().nodes.size(), kMaxLoaders})) {
    loaders.emplace_back(ff_job_options{.directory = cluster.directory().c_str(),
                                        .node = static_cast<std::uint32_t>(loaders.size()),
                                        .credential = credential.c_str(),
                                        .name = "loader",
                                        .cache_blocks = kBatchBlocks,
                                        .prefetch = FF_PREFETCH_OFF,
                                        .timeout_ms = timeout_ms});
  }
  return loaders;
}

fairfetch::Region create_region(const fairfetch::Job& loader, const RegionSpec& spec,
                                std::size_t index) {
  try {
    return loader.create(short_name(index),
                         {.size_bytes = spec.blocks * kBlockBytes,
                          .kind = spec.sealed ? FF_REGION_SEALED : FF_REGION_SHARED,
                          .pinned = spec.server != kNoServer ? 1 : 0,
                          .server = spec.server});
  } catch (const Error& error) {
    fail(error.status(), "cannot create region '{}': {}", spec.name, error.what());
  }
}

void write_batch(const fairfetch::Region& region, const RegionSpec& spec, BlockKey first) {
  const std::uint64_t count = std::min(kBatchBlocks, spec.blocks - first.block);
  thread_local std::vector<std::byte> data;
  data.resize(count * kBlockBytes);
  std::vector<std::uint64_t> blocks(count);
  std::iota(blocks.begin(), blocks.end(), first.block);
  for (std::uint32_t i = 0; i < count; ++i) {
    fill_loaded(std::span(data).subspan(i * kBlockBytes, kBlockBytes),
                {first.region, first.block + i}, spec.row_bytes);
  }
  region.write(blocks, data);
}

}  // namespace

void load_regions(const LocalCluster& cluster, const std::vector<RegionSpec>& regions) {
  const std::vector<fairfetch::Job> loaders = attach_loaders(cluster, regions.size());
  const std::size_t threads = std::max<std::size_t>(2 * loaders.size(), 4);
  std::vector<std::optional<fairfetch::Region>> created(regions.size());
  parallel_for(regions.size(), threads, [&](std::size_t i) {
    throw_if_interrupted();
    created[i] = create_region(loaders[i % loaders.size()], regions[i], i);
  });

  std::vector<BlockKey> batches;
  for (RegionId key = 1; key <= regions.size(); ++key) {
    for (std::uint64_t block = 0; block < regions[key - 1].blocks; block += kBatchBlocks) {
      batches.push_back({key, static_cast<std::uint32_t>(block)});
    }
  }
  std::ranges::stable_sort(batches, {}, &BlockKey::block);  // Keeps every loader busy.
  Progress progress("loading", batches.size());
  parallel_for(batches.size(), threads, [&](std::size_t i) {
    throw_if_interrupted();
    const std::size_t index = batches[i].region - 1;
    write_batch(*created[index], regions[index], batches[i]);
    progress.report(i);
  });

  parallel_for(regions.size(), threads, [&](std::size_t i) {
    if (regions[i].sealed) created[i]->seal();
  });
  loaders.front().sync();  // Loading ends here, and what follows has the links to itself.
}

std::uint64_t audit_blocks(const LocalCluster& cluster, const std::vector<BlockKey>& keys,
                           ReadChecker& checker, std::uint32_t timeout_ms) {
  std::map<RegionId, std::set<std::uint64_t>> regions;
  for (const BlockKey key : keys) regions[key.region].insert(key.block);
  const fairfetch::Job auditor = attach_loaders(cluster, 1, timeout_ms).front();
  std::vector<std::byte> data(kBatchBlocks * kBlockBytes);
  std::uint64_t wrong = 0;
  for (const auto& [id, blocks] : regions) {
    const fairfetch::Region region = auditor.open(short_name(id - 1));
    const std::vector<std::uint64_t> all(blocks.begin(), blocks.end());
    for (std::size_t first = 0; first < all.size(); first += kBatchBlocks) {
      throw_if_interrupted();
      const auto batch = std::span(all).subspan(first, std::min(kBatchBlocks, all.size() - first));
      region.read(batch, std::span(data).first(batch.size() * kBlockBytes));
      for (std::size_t i = 0; i < batch.size(); ++i) {
        const BlockKey key{id, static_cast<std::uint32_t>(batch[i])};
        const Bytes block = std::span(data).subspan(i * kBlockBytes, kBlockBytes);
        if (!checker.audit(key, block)) ++wrong;
      }
    }
  }
  return wrong;
}

std::string loaded_region_name(std::size_t index) {
  return fmt::format("{}/{}", kOwner, short_name(index));
}

std::string add_guest(LocalCluster& cluster, const std::string& name, double weight) {
  std::string credential = cluster.add_tenant(name, weight);
  cluster.grant(kOwner, "*", name, true);
  return credential;
}

}  // namespace ff
