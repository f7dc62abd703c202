// No tenant can take all that a node has.
#include <sys/resource.h>
#include <sys/stat.h>

#include <future>
#include <latch>

#include "admin/wait_until.h"
#include "agent_daemon/attached_job.h"
#include "client/child.h"
#include "client/cluster_fixture.h"

namespace ff {
namespace {

TEST(Allowance, LeavesSomeForTheNextAndTakesBackAllThatFittedInAnyOrder) {
  Allowance before(1024, 0.75);
  const std::array<std::uint64_t, 3> most{768, 192, 48};
  for (TenantId tenant = 0; tenant < most.size(); ++tenant) {
    ASSERT_EQ(before.room(tenant, false), most[tenant]);
    before.take(tenant, most[tenant]);
    EXPECT_EQ(before.room(tenant, false), 0);
  }
  EXPECT_EQ(before.room(0, true), 0);
  before.give_back(0, 768);
  EXPECT_EQ(before.room(1, false), 732 - 192);

  Allowance after(1024, 0.75);
  for (const TenantId tenant : {2, 1, 0}) {
    EXPECT_GE(after.room(tenant, true), most[tenant]);
    EXPECT_TRUE(after.take(tenant, most[tenant], true));
  }
}

class Node {
 public:
  explicit Node(std::uint64_t cache_limit_blocks)
      : cluster_({.servers = 1,
                  .nodes = 1,
                  .cache_limit_blocks = cache_limit_blocks,
                  .agent_cpu = CpuOptions{.partitions = 1}}) {}

  // Attaches until it is refused.
  std::vector<fairfetch::Job> hoard(std::uint64_t cache_blocks, ff_status refusal) {
    std::vector<fairfetch::Job> jobs;
    const auto attach_all = [&] {
      while (true) jobs.push_back(attach(cache_blocks));
    };
    EXPECT_THAT(attach_all, Fails(refusal, "tenant 'default'"));
    return jobs;
  }
  void expect_room_for_others_and_later(std::vector<fairfetch::Job> jobs, std::uint64_t blocks) {
    attach(blocks, cluster_.add_tenant("other").c_str());
    jobs.pop_back();
    expect_room_again(blocks);
  }
  void expect_room_again(std::uint64_t blocks) {
    EXPECT_TRUE(wait_until(30 * kSecond, [&] {
      try {
        return attach(blocks).get() != nullptr;
      } catch (const Error&) {
        return false;
      }
    }));
  }

  fairfetch::Job attach(std::uint64_t cache_blocks, const char* credential = nullptr) {
    return fairfetch::Job({.directory = cluster_.directory().c_str(),
                           .credential = credential,
                           .cache_blocks = cache_blocks});
  }

 private:
  TestCluster cluster_;
};

TEST(Limits, OneTenantLeavesCacheForOthersAndItsWorkersTakeNone) {
  Node node(4096);
  auto jobs = node.hoard(512, FF_FULL);
  ASSERT_EQ(jobs.size(), 6);
  fairfetch::Job::join(jobs.front().token());
  node.expect_room_for_others_and_later(std::move(jobs), 512);
}

TEST(Limits, AJobGetsTheCacheOfOneThatHasJustDetached) {
  constexpr std::uint64_t kMost = 98304;
  Node node(kMost / 3 * 4);
  for (int round = 0; round < 20; ++round) {
    const std::string token = node.attach(kMost).token();
    fairfetch::Job::join(token);
  }
}

TEST(MemoryCharge, LetsTheAgentLookOnlyAtChannelsThatArePaidFor) {
  Allowance buffers(ItemCharge::kItemsAtOnce * ItemCharge::kBlocksPerItem, 1);
  Allowance caches(0, 1);
  AttachedJob job({.cache_blocks = 16}, {}, std::make_unique<MemoryCharge>(buffers, caches, 1));
  JobRings& rings = job.rings.rings();
  RequestBuffers& request_buffers = job.request_buffer_pool.request_buffers().request_buffers;
  rings.channels_used = request_buffers.index().request_buffers_used = UINT32_MAX;
  for (std::uint32_t channel = 0; channel < kMaxChannels; ++channel) rings.requests.add(channel);
  EXPECT_FALSE(job.rings.has_request());
  struct stat file {};
  ASSERT_EQ(fstat(job.ring_file.get(), &file), 0);
  EXPECT_LE(file.st_blocks * S_BLKSIZE / kBlockBytes, 2 * ItemCharge::kFreeItems);
  EXPECT_EQ(buffers.held(1), buffers.total());
  EXPECT_EQ(request_buffers.used(), ItemCharge::kFreeItems);
}

TEST(MemoryCharge, TakesRoomForBuffersThenWhatCachesLeaveAndGivesBackAll) {
  constexpr std::uint64_t kSlotBlocks = sizeof(PieceSlot) / kBlockBytes;
  Allowance buffers(4 * kSlotBlocks, 0.75);
  Allowance caches(8 * kSlotBlocks, 0.75);
  const Allowance::Part cache = caches.take_part(1, 4 * kSlotBlocks, false);
  auto charge = std::make_unique<MemoryCharge>(buffers, caches, 1);
  RingRequest request{.kind = RequestKind::kPatch};
  while (charge->admit(request)) request.token += kTickets;  // The next channel's.
  EXPECT_EQ(request.token / kTickets, MemoryCharge::kFreeBlocks / kSlotBlocks + 3 + 2);
  EXPECT_GT(caches.held(1), 5 * kSlotBlocks);
  request.token = 0;
  EXPECT_TRUE(charge->admit(request)) << "it is paid for";
  charge.reset();
  EXPECT_EQ(buffers.held(1), 0);
  EXPECT_EQ(caches.held(1), 4 * kSlotBlocks);
}

#ifndef __SANITIZE_THREAD__  // Each of 1,400 threads would take it megabytes.
// Each thread's first scatter takes a new slot of its channel.
TEST(Limits, AJobThatTakesAllOfItsTenantsCacheStillHasBuffersUpToALimit) {
  constexpr std::uint64_t kRoom = 3072;
  constexpr std::uint64_t kBufferRoom = (384 << 20) / kBlockBytes;
  constexpr std::size_t kFit =
      (MemoryCharge::kFreeBlocks + kBufferRoom) / (sizeof(PieceSlot) / kBlockBytes);
  Node node(4096);
  const auto fill_buffers = [&] {
    const fairfetch::Region region =
        node.attach(kRoom).create("", {kBlockBytes, FF_REGION_PRIVATE});
    std::latch has_ended(1);
    std::vector<std::jthread> threads;
    std::vector<ff_status> statuses;
    while (threads.size() <= kFit) {
      std::promise<ff_status> status;
      auto outcome = status.get_future();
      threads.emplace_back([&, status = std::move(status)]() mutable {
        const std::uint64_t offset = 0;
        status.set_value(ff_scatter(region.get(), &offset, 1, sizeof offset, &offset));
        has_ended.wait();
      });
      statuses.push_back(outcome.get());
    }
    has_ended.count_down();
    return statuses;
  };
  const std::vector<ff_status> statuses = fill_buffers();
  EXPECT_EQ(std::ranges::count(statuses, FF_OK), kFit);
  EXPECT_EQ(statuses.back(), FF_LIMIT);
  // The agent gives it all back some time after the detach.
  EXPECT_TRUE(wait_until(60 * kSecond, [&] {
    try {
      return fill_buffers() == statuses;
    } catch (const Error&) {
      return false;
    }
  }));
}
#endif

// The agent has as many places as its limit on open files allows.
TIMED_TEST(Limits, LeakedJobsLeavePlacesForOthers) {
  Child child([] {
    constexpr rlimit kFew{480, 480};  // 15 for each place, with three I/O workers.
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &kFew), 0);
    Node node(4096);
    auto jobs = node.hoard(1, FF_LIMIT);
    ASSERT_EQ(jobs.size(), 24);
    EXPECT_THAT([&] { fairfetch::Job::join(jobs.front().token()); }, Fails(FF_LIMIT, "workers"));
    node.expect_room_for_others_and_later(std::move(jobs), 1);
  });
  EXPECT_TRUE(child.passes());
}

}  // namespace
}  // namespace ff
