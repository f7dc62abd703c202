// What a program can do with its open regions while no controller answers.
#include "admin/wait_until.h"
#include "cluster_fixture.h"

namespace ff {
namespace {

class WithoutControllersTest : public ClusterTest {};

TIMED_SUITE(WithoutControllersTest);

TEST_F(WithoutControllersTest, WhatAnotherNodeAddedToARegionCanBeUsed) {
  const auto writer = attach(1);
  const auto reader = attach(0);
  const auto own = create(writer, "log", 2);
  const auto others = reader.open("log");
  for (const std::uint64_t blocks : {4, 400}) own.grow(blocks * kBlockBytes);
  write(own, 399, 7);
  cluster.kill(Role::kController, 0);
  EXPECT_EQ(read(others, 0), 0);
  // A permit may lapse for a moment on a busy machine.
  ASSERT_TRUE(wait_until(30 * kSecond, [&] { return ff_refresh(others.get()) == FF_OK; }));
  EXPECT_EQ(read(others, 399), 7);
  write(others, 398, 8);
  EXPECT_EQ(read(own, 398), 8);
}

// Another node may be using a growth that this one has yet to hear of.
TEST_F(WithoutControllersTest, ASharedRegionIsNotSaidToBeTooSmall) {
  const auto job = attach(0);
  const auto region = create(job, "log", 2);
  Stamped block;
  EXPECT_EQ(ff_read(region.get(), 2, &block), FF_OUT_OF_RANGE);
  cluster.kill(Role::kController, 0);
  EXPECT_EQ(ff_read(region.get(), 2, &block), FF_UNAVAILABLE);
}

}  // namespace
}  // namespace ff
