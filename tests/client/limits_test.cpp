// No tenant can take all that a node has.
#include <sys/resource.h>

#include "client/child.h"
#include "client/cluster_fixture.h"
#include "runtime/agent/allowance.h"
#include "runtime/control/wait_until.h"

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
    after.take(tenant, most[tenant]);
  }
}

class Node {
 public:
  explicit Node(std::uint64_t cache_limit_blocks)
      : cluster_({.servers = 1, .nodes = 1, .cache_limit_blocks = cache_limit_blocks}) {}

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
    EXPECT_TRUE(wait_until(30 * kSecond, [&] {
      try {
        return attach(blocks).get() != nullptr;
      } catch (const Error&) {
        return false;
      }
    }));
  }

 private:
  fairfetch::Job attach(std::uint64_t cache_blocks, const char* credential = nullptr) {
    return fairfetch::Job({.directory = cluster_.directory().c_str(),
                           .credential = credential,
                           .cache_blocks = cache_blocks});
  }

  LocalCluster cluster_;
};

TEST(Limits, OneTenantLeavesCacheForOthersAndItsWorkersTakeNone) {
  Node node(4096);
  auto jobs = node.hoard(512, FF_FULL);
  ASSERT_EQ(jobs.size(), 6);
  fairfetch::Job::join(jobs.front().token());
  node.expect_room_for_others_and_later(std::move(jobs), 512);
}

// The agent has as many places as its limit on open files allows.
TEST(Limits, LeakedJobsLeavePlacesForOthers) {
  Child child([] {
    constexpr rlimit kFew{384, 384};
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
