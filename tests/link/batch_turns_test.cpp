// The order in which a tenant's batched demand is sent.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "link/scheduler/link_scheduler.h"

namespace ff {
namespace {

constexpr LinkId kLinks = 4;
constexpr std::uint64_t kTransfers = 128;

// Each pick's transfers, when the links have taken turns to ask for a block.
std::vector<std::vector<Transfer>> picks_of(TransferKind kind) {
  const auto scheduler = make_link_scheduler({});
  for (std::uint64_t task = 0; task < kTransfers; ++task) {
    scheduler->push(TrafficClass::kBatch,
                    {.link = static_cast<LinkId>(1 + task % kLinks), .kind = kind, .task = task},
                    kSecond);
  }
  std::vector<std::vector<Transfer>> picks;
  std::vector<Transfer> dropped;
  for (Nanos now = kSecond; now != kNever;
       now = std::max(now + 1, scheduler->next_due(Lane::kBulk))) {
    scheduler->pick(Lane::kBulk, now, {}, picks.emplace_back(), dropped);
  }
  return picks;
}

TEST(BatchTurns, GiveEachSendSeveralReadsAndKeepEachLinksOrder) {
  std::size_t sends = 0;
  std::map<LinkId, std::vector<std::uint64_t>> tasks;
  for (const auto& pick : picks_of(TransferKind::kDemandSlice)) {
    for (LinkId last = kNoLink; const Transfer& read : pick) {
      sends += std::exchange(last, read.link) != read.link ? 1 : 0;
      tasks[read.link].push_back(read.task);
    }
  }
  EXPECT_LE(sends, kTransfers / 4);
  ASSERT_EQ(tasks.size(), kLinks);
  for (const auto& [link, its_tasks] : tasks) {
    EXPECT_EQ(std::set(its_tasks.begin(), its_tasks.end()).size(), kTransfers / kLinks);
    EXPECT_TRUE(std::ranges::is_sorted(its_tasks));
  }
}

TEST(BatchTurns, KeepTheOrderOfWrites) {
  std::uint64_t next = 0;
  for (const auto& pick : picks_of(TransferKind::kWrite)) {
    for (const Transfer& write : pick) EXPECT_EQ(write.task, next++);
  }
  EXPECT_EQ(next, kTransfers);
}

}  // namespace
}  // namespace ff
