#include "controller/complaints.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

class FalseAlarms : public testing::Test {
 protected:
  static constexpr Timing kTiming{};

  void make_two_among(std::size_t servers) {
    map_.servers.assign(servers, {.incarnation = 1, .up = true});
    EXPECT_TRUE(is_taken_out(1));
    EXPECT_TRUE(is_taken_out(1));
  }

  // By complaints that are withdrawn after so many leases.
  bool is_taken_out(int leases, LinkId complainers = 1) {
    const auto complain = [&](const std::vector<ServerId>& ids) {
      for (LinkId link = 1; link <= complainers; ++link)
        complaints_.add(link, {.unreachable = ids}, now);
    };
    const auto is_candidate = [](ServerId /*id*/) { return true; };
    bool is_out = false;
    for (; leases > 0; --leases, now += kTiming.lease_ns) {
      complain({1});
      is_out |= !complaints_.culprits(map_, is_candidate, {}, {}, now).empty();
    }
    complain({});
    now += 2 * kSecond;
    return is_out;
  }

  Nanos now = 0;

 private:
  ClusterMap map_;
  Complaints complaints_{kTiming};
};

TEST_F(FalseAlarms, MakeALoneComplaintStandInALargeCluster) {
  make_two_among(120);
  EXPECT_FALSE(is_taken_out(1));
  EXPECT_FALSE(is_taken_out(1, /*complainers=*/3));
  EXPECT_TRUE(is_taken_out(4));
  EXPECT_TRUE(is_taken_out(1, /*complainers=*/4));
  now += 61 * kSecond;
  EXPECT_TRUE(is_taken_out(1));
}

TEST_F(FalseAlarms, DelayOnlyOneComplaintAmongEightServers) {
  make_two_among(8);
  EXPECT_FALSE(is_taken_out(1));
  EXPECT_TRUE(is_taken_out(1, /*complainers=*/2));
}

TEST_F(FalseAlarms, DelayNoFailoverInASmallCluster) {
  make_two_among(4);
  EXPECT_TRUE(is_taken_out(1));
  EXPECT_TRUE(is_taken_out(1, /*complainers=*/3));
}

}  // namespace
}  // namespace ff
