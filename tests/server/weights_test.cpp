#include <gtest/gtest.h>

#include "server/lone_server.h"

namespace ff {
namespace {

class DemandWeights : public testing::TestWithParam<Urgency>, protected LoneServer {
 protected:
  // Tenant 1's bytes over tenant 2's, while both have reads waiting.
  double ratio_under(Epoch epoch, double first_weight, double second_weight) {
    ClusterMap map = lone_map(epoch);
    map.weights = {{1, first_weight}, {2, second_weight}};
    tell(kWriter, update_to(map));
    run_for(100 * kMillisecond);
    const std::vector pieces(8, piece_at(0));
    Gather gather = gather_of(1, pieces, 0);
    gather.urgency = GetParam();
    for (gather.id = 0; gather.id < 2000; ++gather.id) {
      gather.tenant = 1 + gather.id % 2;
      tell(kReadLink, gather);
    }
    const double first_before = sent_to(1);
    const double second_before = sent_to(2);
    run_for(10 * kMillisecond);
    return (sent_to(1) - first_before) / (sent_to(2) - second_before);
  }

 private:
  double sent_to(TenantId tenant) {
    auto tenants = server.counters().tenants;
    return static_cast<double>(tenants[tenant].demand_bytes);
  }
};

INSTANTIATE_TEST_SUITE_P(Urgencies, DemandWeights,
                         testing::Values(Urgency::kSingle, Urgency::kBatch));

TEST_P(DemandWeights, ReadsThatFillTheLinkShareItByTheMapsWeights) {
  write({1, 0}, 9);
  EXPECT_NEAR(ratio_under(2, 3, 1), 3, 0.3);
  EXPECT_NEAR(ratio_under(3, 1, 2), 0.5, 0.05);
}

}  // namespace
}  // namespace ff
