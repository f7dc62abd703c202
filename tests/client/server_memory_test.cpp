// A server whose process gets no more memory. A sanitizer's own mappings can't live with that.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
#include <sys/resource.h>

#include "client/cluster_fixture.h"
#include "runtime/control/wait_until.h"

namespace ff {
namespace {

TEST(ServerOutOfMemory, RefusesCallsAndKeepsItsBlocks) {
  // Each extent that is read takes over 1 KB of the server's heap, and none of its capacity.
  constexpr std::uint64_t kExtents = 400'000;
  constexpr std::uint64_t kExtentBytes = kExtentBlocks * kBlockBytes;
  const CpuOptions cpu{.bulk_threads = 0, .planner_threads = 0, .spin = false};
  LocalCluster cluster({.servers = 1,
                        .nodes = 1,
                        .capacity_blocks = kExtents * kExtentBlocks * 9 / 8,
                        .server_cpu = cpu,
                        .agent_cpu = cpu});
  const fairfetch::Job job(
      {.directory = cluster.directory().c_str(), .cache_blocks = 64, .timeout_ms = 3000});
  const auto region = job.create("data", {.size_bytes = kExtents * kExtentBytes});
  write(region, 1, 77);

  const pid_t server = cluster.pid(Role::kServer, 0);
  rlimit limit{kBlockBytes, RLIM_INFINITY};
  ASSERT_EQ(prlimit(server, RLIMIT_DATA, &limit, nullptr), 0);
  std::vector<std::uint64_t> offsets(1000);
  std::vector<std::uint64_t> out(offsets.size());
  ff_status status = FF_OK;
  for (std::uint64_t extent = 0; extent < kExtents && status == FF_OK;) {
    for (std::uint64_t& offset : offsets) offset = extent++ * kExtentBytes;
    status = ff_gather(region.get(), offsets.data(), offsets.size(), sizeof out[0], out.data());
  }
  EXPECT_EQ(status, FF_TIMEOUT);

  limit.rlim_cur = RLIM_INFINITY;
  ASSERT_EQ(prlimit(server, RLIMIT_DATA, &limit, nullptr), 0);
  Stamped block;
  ASSERT_TRUE(wait_until(30 * kSecond, [&] { return ff_read(region.get(), 1, &block) == FF_OK; }));
  EXPECT_EQ(block.value(), 77);
  write(region, 1, 78);
}

}  // namespace
}  // namespace ff
#endif
