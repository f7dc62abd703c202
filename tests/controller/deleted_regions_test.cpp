#include <gtest/gtest.h>

#include <random>
#include <set>

#include "controller/deletion_log.h"

namespace ff {
namespace {

TEST(DeletionLog, BringsAServerUpToDateFromAnyPoint) {
  std::mt19937 random(1);
  constexpr RegionId kIds = 200'000;
  DeletionLog log;
  std::set<RegionId> deleted;
  std::array<DeletedRegions, 2> servers;  // One is told often, and the other twice.
  for (int commit = 0; commit <= 400; ++commit) {
    std::vector<RegionId> regions;
    for (RegionId id = 1 + random() % kIds; id < kIds && random() % 1000 != 0;
         id += 1 + commit % 3) {
      if (deleted.insert(id).second) regions.push_back(id);
    }
    log.add(regions, regions.size());
    for (std::size_t id = 0; id < servers.size(); ++id) {
      if (commit % (id == 0 ? 4 : 400) == 0) servers[id].add(log.after(servers[id].size()).runs);
    }
  }
  for (const DeletedRegions& server : servers) {
    EXPECT_EQ(server.size(), deleted.size());
    for (RegionId id = 0; id <= kIds; ++id) ASSERT_EQ(server.contains(id), deleted.contains(id));
  }
}

TEST(DeletedRegions, ARunMayBeAsLongAsThereAreIds) {
  constexpr RegionId kLast = std::numeric_limits<RegionId>::max();
  DeletedRegions deleted;
  deleted.add({1, 7, 8, kLast});
  const DeletedRegions before = deleted;
  deleted.add({7, 8});
  EXPECT_EQ(deleted.runs(), (IdRuns{1, kLast}));
  EXPECT_TRUE(deleted.contains_all(1, kLast));
  EXPECT_FALSE(before.contains_all(1, 9));
}

}  // namespace
}  // namespace ff
