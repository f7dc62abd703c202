// The agent takes no fact from a program, and each call needs the right that the tenant has now.
#include <deque>
#include <nlohmann/json.hpp>

#include "client/hostile_job.h"
#include "fairfetch/snapshots.h"

namespace ff {
namespace {

class JobRights : public GuestTest {
 protected:
  JobRights() { set_right("table", Permission::kWrite); }

  HostileJob guest{owner, credential, /*takes_its_name=*/true};
};

TEST_F(JobRights, AClaimToHaveMadeARegionMakesItNoTargetOfASnapshot) {
  const HandleId theirs = guest.claim(table.id());
  const HandleId own = guest.create_like(table, "own");
  const CutId cut = guest.take_step({CutStep::kMark, 0, {own}}).cut;
  EXPECT_THAT(
      [&] {
        guest.take_step({CutStep::kCopy, cut, {own}, {theirs}});
      },
      Fails(FF_INVALID, "must be new"));
  EXPECT_THAT([&] { guest.call({.verb = JobVerb::kPublish, .handle = theirs}); },
              Fails(FF_INVALID, "already published"));
}

TEST_F(JobRights, APublicationCanBeRepeatedByAProcessThatHasNotHeardOfIt) {
  const HandleId made = guest.create_like(table, "own");
  const RegionInfo region = guest.call({.verb = JobVerb::kPublish, .handle = made}).region;
  const HandleId again = guest.claim(region.full_id());
  EXPECT_EQ(guest.call({.verb = JobVerb::kPublish, .handle = again}).region.id, region.id);
}

TEST_F(JobRights, AJobsNameGivesAnotherTenantNoPowerOverItsPrivateRegions) {
  const auto scratch = create(owner, "", 1, FF_REGION_PRIVATE);
  write(scratch, 0, 7);
  guest.claim(scratch.id(), {.epoch = 1 << 30});
  EXPECT_EQ(cluster.status().at("regions"), 2);
  EXPECT_EQ(read(scratch, 0), 7);
}

TEST_F(JobRights, ASnapshotCopiesOnlyWhatItHasMarkedAndFillsEachCopyOnce) {
  const HandleId theirs = guest.reopen(table.id());
  const HandleId copy = guest.create_like(table, "copy");
  const CutId other = guest.take_step({CutStep::kMark, 0, {guest.create_like(table, "own")}}).cut;
  EXPECT_THAT(
      [&] {
        guest.take_step({CutStep::kCopy, other, {theirs}, {copy}});
      },
      Fails(FF_INVALID, "has marked"));
  const CutId cut = guest.take_step({CutStep::kMark, 0, {theirs}}).cut;
  EXPECT_THAT(
      [&] {
        guest.take_step({CutStep::kCopy, cut, {theirs, theirs}, {copy, copy}});
      },
      Fails(FF_INVALID, "twice"));
}

TEST_F(JobRights, ARevokedReaderCanHoldTheWritersBackNoMore) {
  const CutId cut = guest.take_step({CutStep::kMark, 0, {guest.reopen(table.id())}}).cut;
  set_right("table", Permission::kNone);
  EXPECT_EQ(guest.take_step({CutStep::kMark, cut}).status, FF_UNAVAILABLE);
}

TEST_F(JobRights, ATenantsSnapshotsTakeTurnsOnceTheyAreTooMany) {
  std::deque<HostileJob> processes;
  std::size_t begun = 0;
  SnapshotProgress last{.status = FF_OK};
  for (; begun < 2048 && last.status == FF_OK; ++begun) {
    if (begun % 64 == 0) processes.emplace_back(owner, credential, /*takes_its_name=*/true);
    last = processes.back().take_step({CutStep::kMark});
  }
  EXPECT_GT(begun, 1000);
  EXPECT_THAT(last.reason, testing::HasSubstr("too many others"));
  const std::array<ff_region*, 1> regions{table.get()};
  ff_region* copy = nullptr;
  EXPECT_EQ(ff_snapshot(regions.data(), std::array{"copy"}.data(), 1, nullptr, &copy), FF_OK);
  ff_close(copy);
}

TEST_F(JobRights, ASyncNeedsTheGrant) {
  auto sealed = create(owner, "sealed", 1, FF_REGION_SEALED);
  sealed.seal();
  set_right("sealed", Permission::kRead);
  const JobCall sync{.verb = JobVerb::kSync, .handle = guest.reopen(sealed.id())};
  guest.call(sync);
  set_right("sealed", Permission::kNone);
  const JobReply reply = guest.call({.verb = JobVerb::kEach, .parts = {sync}});
  EXPECT_EQ(reply.parts.at(0).status, FF_DENIED);
}

}  // namespace
}  // namespace ff
