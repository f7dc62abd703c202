// Fills one server's block store, and measures its bookkeeping and its longest pauses. Blocks are
// 16 bytes long, so that the 134 million of a 512 GiB server fit in 8 GiB.
#include <fmt/core.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "protocol/region.h"
#include "server/block_store.h"

namespace ff {
namespace {

constexpr std::size_t kShards = 64;  // That a server of a large cluster has a copy of.

// In processor time, which a busy machine does not stretch.
class LongestStep {
 public:
  template <typename Step>
  void run(Step step) {
    const std::clock_t start = std::clock();
    step();
    longest_ = std::max(longest_, std::clock() - start);
  }
  [[nodiscard]] double ms() const { return 1e3 * static_cast<double>(longest_) / CLOCKS_PER_SEC; }

 private:
  std::clock_t longest_ = 0;
};

double resident_bytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return 1024.0 * static_cast<double>(usage.ru_maxrss);
}

template <typename Drop>
double longest_while_dropping(BlockStore& store, Drop drop) {
  LongestStep longest;
  longest.run(drop);
  while (store.is_sweeping()) longest.run([&] { store.sweep(); });
  return longest.ms();
}

void measure(std::uint32_t blocks) {
  const std::array<std::byte, 16> data{};
  const RegionInfo region{.id = 1};
  BlockStore store(blocks, data.size(), [] {});
  const double before = resident_bytes();
  LongestStep filling;
  for (std::uint32_t first = 0; first + kExtentBlocks <= blocks; first += kExtentBlocks) {
    filling.run([&] {
      for (BlockKey key{region.id, first}; key.block < first + kExtentBlocks; ++key.block) {
        store.apply(region.shard_of(key.block, kShards),
                    {.key = key, .version = {1, 1}, .data = data});
      }
    });
  }
  const double bytes = (resident_bytes() - before) / blocks - data.size();
  fmt::print("{} blocks: {:.1f} bytes of bookkeeping each, {:.2f}% of 4 KB\n", blocks, bytes,
             100 * bytes / kBlockBytes);
  fmt::print("longest pause while filling: {:.1f} ms\n", filling.ms());
  fmt::print("  dropping a shard: {:.1f} ms\n",
             longest_while_dropping(store, [&] { store.drop_shard(0); }));
  ClusterMap without_region;
  without_region.deleted.add({1, region.id + 1});
  fmt::print("  deleting all the rest: {:.1f} ms\n",
             longest_while_dropping(store, [&] { store.drop_deleted_regions(without_region); }));
}

}  // namespace
}  // namespace ff

int main(int argc, char** argv) {
  CLI::App app("Measures a block store's bookkeeping and its longest pauses");
  std::uint32_t blocks = 0;
  app.add_option("blocks", blocks, "134217728 for 512 GiB")
      ->required()
      ->check(CLI::Range(1U << 16, 1U << 30));
  CLI11_PARSE(app, argc, argv);
  ff::measure(blocks);
}
