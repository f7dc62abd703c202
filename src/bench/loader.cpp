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

constexpr std::size_t kMaxLoaders = 64;
constexpr std::uint64_t kBatchBlocks = 256;

// A scenario's own names may hold characters that the catalog refuses.
std::string short_name(std::size_t index) { return fmt::format("region-{}", index); }

std::string owner_name(std::uint32_t owner) {
  return owner == 0 ? "default" : fmt::format("owner-{}", owner);
}

// Named in each job, or $FAIRFETCH_CREDENTIAL, which is for another cluster, would be used.
std::string default_credential(const LocalCluster& cluster) {
  std::string credential;
  std::ifstream(cluster.directory() / "credential") >> credential;
  return credential;
}

// Returns its credential. The default tenant audits every owner's regions.
std::string add_owner(LocalCluster& cluster, std::uint32_t owner) {
  if (owner == 0) return default_credential(cluster);
  std::string credential = cluster.add_tenant(owner_name(owner));
  cluster.grant(owner_name(owner), "*", owner_name(0), false);
  return credential;
}

fairfetch::Job attach_loader(const LocalCluster& cluster, const std::string& credential,
                             std::size_t node, std::uint32_t timeout_ms = 60'000) {
  return fairfetch::Job({.directory = cluster.directory().c_str(),
                         .node = static_cast<std::uint32_t>(node),
                         .credential = credential.c_str(),
                         .name = "loader",
                         .cache_blocks = kBatchBlocks,
                         .prefetch = FF_PREFETCH_OFF,
                         .timeout_ms = timeout_ms});
}

fairfetch::Region create_region(const fairfetch::Job& loader, const RegionSpec& spec,
                                std::size_t index) {
  try {
    return loader.create_hidden(short_name(index),
                                {.size_bytes = spec.blocks * kBlockBytes,
                                 .kind = spec.sealed ? FF_REGION_SEALED : FF_REGION_SHARED,
                                 .pinned = spec.server != kNoServer ? 1 : 0,
                                 .server = spec.server},
                                0, spec.min_servers);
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

void load_regions(LocalCluster& cluster, const std::vector<RegionSpec>& regions) {
  const std::size_t nodes = std::min({regions.size(), cluster.config().nodes.size(), kMaxLoaders});
  std::map<std::uint32_t, std::string> credentials;
  std::map<std::uint32_t, std::map<std::size_t, fairfetch::Job>> loaders;  // By owner and node.
  for (std::size_t i = 0; i < regions.size(); ++i) {
    const std::uint32_t owner = regions[i].owner;
    if (!credentials.contains(owner)) credentials[owner] = add_owner(cluster, owner);
    if (!loaders[owner].contains(i % nodes))
      loaders[owner].emplace(i % nodes, attach_loader(cluster, credentials[owner], i % nodes));
  }
  const std::size_t threads = std::max<std::size_t>(2 * nodes, 4);
  std::vector<std::optional<fairfetch::Region>> created(regions.size());
  parallel_for(regions.size(), threads, [&](std::size_t i) {
    throw_if_interrupted();
    created[i] = create_region(loaders.at(regions[i].owner).at(i % nodes), regions[i], i);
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
    regions[i].sealed ? created[i]->seal() : created[i]->publish();
  });
  // Loading ends here, and what follows has the links to itself.
  for (const auto& [owner, jobs] : loaders) jobs.begin()->second.sync();
}

std::uint64_t audit_blocks(const LocalCluster& cluster, const std::vector<RegionSpec>& regions,
                           const std::vector<BlockKey>& keys, ReadChecker& checker,
                           std::uint32_t timeout_ms) {
  std::map<RegionId, std::set<std::uint64_t>> wanted;
  for (const BlockKey key : keys) wanted[key.region].insert(key.block);
  const fairfetch::Job auditor = attach_loader(cluster, default_credential(cluster), 0, timeout_ms);
  std::vector<std::byte> data(kBatchBlocks * kBlockBytes);
  std::uint64_t wrong = 0;
  for (const auto& [id, blocks] : wanted) {
    const fairfetch::Region region =
        auditor.open(loaded_region_name(id - 1, regions[id - 1].owner));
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

std::string loaded_region_name(std::size_t index, std::uint32_t owner) {
  return fmt::format("{}/{}", owner_name(owner), short_name(index));
}

std::string add_guest(LocalCluster& cluster, const std::string& name, double weight,
                      const std::set<std::uint32_t>& owners) {
  std::string credential = cluster.add_tenant(name, weight);
  for (const std::uint32_t owner : owners) cluster.grant(owner_name(owner), "*", name, true);
  return credential;
}

}  // namespace ff
