#include "agent_daemon/roll.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "base/scratch_directory.h"
#include "client/child_locks_file.h"
#include "known_issue.h"

namespace ff {
namespace {

TEST(Roll, AProcessThatHasSignedAnotherFileHasNotEnded) {
  const ScratchDirectory host;
  std::optional first = Roll(host.path(), 0).sign(1, getpid(), 0);
  first->own(7);
  const Owner owner = first->owner();
  std::filesystem::rename(host.path() / "agent-0.roll-1", host.path() / "agent-0.roll-1.old");

  Roll roll(host.path(), 0);
  std::optional second = roll.sign(1, getpid(), 0);
  second->own(7);
  first.reset();
  EXPECT_FALSE(roll.has_ended({7, {}, owner}));
  second.reset();
  EXPECT_TRUE(roll.has_ended({7, {}, owner}));
}

TEST(Roll, AnotherBootShowsAnEndOnlyOnItsOwnMachine) {
  const ScratchDirectory first;
  Owner owner = Roll(first.path(), 0).sign(1, getpid(), 0).owner();
  owner.boot = "another";
  const ScratchDirectory second;
  const Roll roll(second.path(), 0);
  for (const Lifetime lifetime : {Lifetime::kCreator, Lifetime::kHolders, Lifetime::kJob}) {
    const HiddenRegion elsewhere{7, {}, owner, 1, lifetime, ~roll.machine()};
    EXPECT_FALSE(roll.has_ended(elsewhere));
    EXPECT_TRUE(Roll(first.path(), 0).has_ended(elsewhere)) << "its machine has a new name";
    EXPECT_TRUE(roll.has_ended({7, {}, owner, 1, lifetime, roll.machine()}));
    EXPECT_TRUE(roll.has_ended({7, {}, owner, 1, lifetime})) << "an earlier release made it";
  }
}

MemoryMap lock_as_heir(Roll& roll, std::vector<RegionId> regions) {
  const ChildLocksFile file(FileDescriptor(dup(roll.child_locks_file(1))));
  return file.lock({}, std::move(regions));
}

TEST(Roll, ARegionIsHeldThroughoutWhileHeirsJoinAndFork) {
  const ScratchDirectory host;
  Roll roll(host.path(), 0);
  for (TenantId other = 2; other < 200; ++other) std::ignore = roll.sign(other, getpid(), 0);
  const Signature process = roll.sign(1, getpid(), 0);
  const ChildLocksFile heirs(FileDescriptor(dup(roll.child_locks_file(1))));
  process.hold(7);
  const std::jthread generations([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const MemoryMap heir = heirs.lock({}, {7});
      process.let_go(7);
      std::this_thread::yield();
      process.hold(7);
    }
  });
  for (int look = 0; look < 3000; ++look) {
    std::set<Owner> none;
    ASSERT_FALSE(roll.has_ended({7, {}, process.owner(), 1, Lifetime::kHolders}));
    ASSERT_TRUE(roll.is_held(1, 7, none));
  }
}

TEST(Roll, AnHeirHoldsScatteredRegionsByAFewLocks) {
  const ScratchDirectory host;
  Roll roll(host.path(), 0);
  const Signature parent = roll.sign(1, getpid(), 0);
  const auto is_held = [&](RegionId region) {
    std::set<Owner> none;
    return roll.is_held(1, region, none);
  };
  for (const std::size_t count : {ChildLocksFile::kMostRuns, std::size_t{1000}}) {
    std::vector<RegionId> regions{900'000};
    while (regions.size() < count) regions.push_back(static_cast<RegionId>(2 * regions.size()));
    const MemoryMap heir = lock_as_heir(roll, regions);
    EXPECT_TRUE(std::ranges::all_of(regions, is_held));
    EXPECT_FALSE(is_held(1) || is_held(899'999) || is_held(900'001));
    const auto gaps = std::ranges::count_if(regions, [&](RegionId id) { return !is_held(id + 1); });
    EXPECT_EQ(gaps, ChildLocksFile::kMostRuns);
    EXPECT_EQ(roll.shows_every_hold(), count == ChildLocksFile::kMostRuns);
  }
}

TEST(Roll, AnHeirHoldsNothingBetweenItsRegions) {
  const ScratchDirectory host;
  Roll roll(host.path(), 0);
  std::vector<RegionId> regions{1, 3};
  while (regions.size() <= ChildLocksFile::kMostRuns) regions.push_back(regions.back() + 10);
  const MemoryMap heir = lock_as_heir(roll, regions);
  std::set<Owner> none;
  expect_known_issue([&] { EXPECT_FALSE(roll.is_held(1, 2, none)); });
}

TEST(Roll, AHoldThatAnHeirBringsToTheRollIsNeverMissed) {
  const ScratchDirectory host;
  Roll roll(host.path(), 0);
  for (TenantId other = 2; other < 500; ++other) std::ignore = roll.sign(other, getpid(), 0);
  const Signature worker = roll.sign(1, getpid(), 0);
  std::ignore = roll.child_locks_file(1);
  const FileDescriptor heir(open((host.path() / "heirs/agent-0.1").c_str(), O_RDONLY | O_CLOEXEC));
  for (RegionId region = 1; region < 300; ++region) {
    flock lock{.l_type = F_RDLCK, .l_start = hold_byte(region), .l_len = 1};
    ASSERT_EQ(fcntl(heir.get(), F_OFD_SETLK, &lock), 0);
    std::atomic<bool> has_joined = false;
    const std::jthread joining([&] {
      worker.hold(region);
      lock.l_type = F_UNLCK;
      fcntl(heir.get(), F_OFD_SETLK, &lock);
      has_joined = true;
    });
    for (int look = 0; look < 20 && !has_joined; ++look) {
      std::set<Owner> holders;
      ASSERT_TRUE(region % 2 == 0
                      ? roll.is_held(1, region, holders)
                      : !roll.has_ended({region, {}, worker.owner(), 1, Lifetime::kHolders}));
    }
  }
}

TEST(Roll, ALockOnAWholeFileIsNoHoldOfEveryRegion) {
  const ScratchDirectory host;
  Roll roll(host.path(), 0);
  const Signature reader = roll.sign(1, getpid(), 0);
  std::set<std::pair<RegionId, TenantId>> held;
  for (RegionId region = 7; held.size() < kMaxOpenHandles; ++region) {
    reader.hold(region);
    held.emplace(region, 1);
  }
  const Signature locker = roll.sign(2, getpid(), 1);
  for (const off_t length : {off_t{0}, off_t{1} << 40}) {
    const flock none{.l_type = F_UNLCK};
    const flock all{.l_type = F_RDLCK, .l_len = length};
    ASSERT_EQ(fcntl(locker.fd(), F_OFD_SETLK, &none), 0);
    ASSERT_EQ(fcntl(locker.fd(), F_OFD_SETLK, &all), 0);
    const auto found = roll.locked_regions();
    EXPECT_TRUE(found == held) << found.size() << " regions";
  }
}

}  // namespace
}  // namespace ff
