#pragma once

#include <gmock/gmock.h>

#include <array>
#include <numeric>
#include <vector>

#include "client/c_api.h"
#include "fails.h"
#include "fairfetch/fairfetch.hpp"
#include "test_cluster.h"

namespace ff {

// A block whose every word holds one value.
struct Stamped {
  explicit Stamped(std::uint64_t value = 0) { words.fill(value); }

  [[nodiscard]] std::span<std::byte> bytes() { return std::as_writable_bytes(std::span(words)); }
  // The value, or the largest one if the words differ.
  [[nodiscard]] std::uint64_t value() const {
    return words == Stamped(words[0]).words ? words[0] : ~std::uint64_t{0};
  }

  std::array<std::uint64_t, kBlockBytes / sizeof(std::uint64_t)> words{};
};

inline std::uint64_t read(const fairfetch::Region& region, std::uint64_t block) {
  Stamped out(1);
  region.read(block, out.bytes());
  return out.value();
}

inline void write(const fairfetch::Region& region, std::uint64_t block, std::uint64_t value) {
  region.write(block, Stamped(value).bytes());
}

inline std::vector<std::uint64_t> first_blocks(std::size_t count) {
  std::vector<std::uint64_t> blocks(count);
  std::iota(blocks.begin(), blocks.end(), 0);
  return blocks;
}

// Gives block n the value base + n.
inline void load(const fairfetch::Region& region, std::uint64_t base) {
  const auto blocks = first_blocks(region.info().blocks);
  std::vector<Stamped> data;
  data.reserve(blocks.size());
  for (const std::uint64_t block : blocks) data.emplace_back(base + block);
  region.write(blocks, std::as_bytes(std::span(data)));
}

inline Attachment& attachment_of(const fairfetch::Job& job) {
  return *job.get()->client.link().attachment();
}

class ClusterTest : public testing::Test {
 protected:
  explicit ClusterTest(const LocalOptions& options = small_cluster()) : cluster(options) {}

  static LocalOptions small_cluster() {
    // Tests run side by side, so no thread may keep a core.
    const CpuOptions cpu{.bulk_threads = 1, .planner_threads = 1, .spin = false, .partitions = 3};
    const CpuOptions server_cpu{.bulk_threads = 1, .spin = false, .demand_threads = 2};
    return {.servers = 3, .nodes = 3, .server_cpu = server_cpu, .agent_cpu = cpu};
  }

  fairfetch::Job attach(std::uint32_t node, ff_job_options options = {}) {
    options.directory = cluster.directory().c_str();
    options.node = node;
    if (options.cache_blocks == 0) options.cache_blocks = 1024;
    if (options.timeout_ms == 0 && !is_timed()) options.timeout_ms = 60'000;
    return fairfetch::Job(options);
  }
  static fairfetch::Region create(const fairfetch::Job& job, const std::string& name,
                                  std::uint64_t blocks, ff_region_kind kind = FF_REGION_SHARED) {
    return job.create(name, {.size_bytes = blocks * kBlockBytes, .kind = kind});
  }

  TestCluster cluster;
};

}  // namespace ff
