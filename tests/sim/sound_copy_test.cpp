// One copy of a block is damaged, and the shard then changes. The sound one must survive.
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

using Answer = ScriptedJob::Answer;

// Which copy is damaged, whether the damage is in the counter that is added to, and how many
// servers there are.
using Case = std::tuple<bool, bool, std::size_t>;

class SoundCopy : public testing::TestWithParam<Case> {
 protected:
  SoundCopy() {
    EXPECT_EQ(job_.write(0, {0, 77}), FF_OK);
    flip_a_bit(cluster_.servers[damaged_], 0, {region_.id, 0}, std::get<1>(GetParam()) ? 0 : 8);
  }

  // Keeps adds under way, and counts those that may have taken effect.
  void add_until(const std::function<bool()>& condition) {
    std::deque<ScriptedJob::Ticket> tickets;
    const Nanos limit = cluster_.world.now() + 5 * kSecond;
    while (!condition() && cluster_.world.now() < limit) {
      if (tickets.size() < 4) tickets.push_back(job_.start_add({0}, 1));
      cluster_.wait(job_.is_done(tickets.front()) ? 7 * kMicrosecond : 23 * kMicrosecond);
      for (; !tickets.empty() && job_.is_done(tickets.front()); tickets.pop_front()) {
        count(tickets.front());
      }
    }
    EXPECT_TRUE(condition());
    for (const auto ticket : tickets) count(ticket);
  }
  void add_for(Nanos duration_ns) {
    const Nanos end = cluster_.world.now() + duration_ns;
    add_until([&] { return cluster_.world.now() >= end; });
  }
  void count(ScriptedJob::Ticket ticket) {
    const ff_status status = job_.await(ticket).status;
    if (status == FF_OK) ++least_;
    if (status == FF_OK || status == FF_WRITE_UNKNOWN) ++most_;
  }
  [[nodiscard]] const ShardConfig& shard() const { return cluster_.map().shards[0]; }

  void expect_two_sound_copies() {
    cluster_.wait(2 * kSecond);
    ASSERT_TRUE(cluster_.await_whole());
    const Answer answer = job_.read(0);
    ASSERT_EQ(answer.status, FF_OK);
    EXPECT_GE(answer.row[0], least_);
    EXPECT_LE(answer.row[0], most_);
    EXPECT_EQ(answer.row[1], 77);
    for (std::size_t id = 0; id < cluster_.servers.size(); ++id) {
      const Server* server = cluster_.servers[id].server();
      if (server == nullptr) continue;
      EXPECT_EQ(server->store().size(), shard().has_role(static_cast<ServerId>(id)) ? 1 : 0);
      server->for_each_block(0, [&](const BlockCopy& copy) {
        EXPECT_TRUE(std::ranges::equal(copy.data, std::as_bytes(std::span(answer.row)))) << id;
        EXPECT_EQ(checksum(copy.key, copy.data), copy.crc) << id;
      });
    }
  }

  ScriptedCluster cluster_{{.servers = std::get<2>(GetParam()), .nodes = 1, .shards = 1}};
  RegionInfo region_ = ScriptedJob::shared_region(cluster_, 1);
  ScriptedJob job_{cluster_, 0, region_};
  ServerId damaged_ = std::get<0>(GetParam()) ? shard().primary : shard().backup;
  ServerId sound_ = shard().primary + shard().backup - damaged_;
  std::uint64_t least_ = 0;
  std::uint64_t most_ = 0;
};

TEST_P(SoundCopy, OutlivesItsServersPause) {
  cluster_.servers[sound_].host().set_paused(true);
  cluster_.wait(3 * kSecond);
  cluster_.servers[sound_].host().set_paused(false);
  expect_two_sound_copies();
}

TEST_P(SoundCopy, OutlivesItsServersPauseUnderAdds) {
  job_.timeout_ns = 400 * kMillisecond;
  add_for(kMillisecond);
  cluster_.servers[sound_].host().set_paused(true);
  add_for(kSecond);
  cluster_.servers[sound_].host().set_paused(false);
  add_for(20 * kMillisecond);
  expect_two_sound_copies();
}

TEST_P(SoundCopy, OutlivesItsServersCleanRestart) {
  const SavedData saved = cluster_.servers[sound_].save();
  cluster_.servers[sound_].stop(true);
  cluster_.wait(3 * kSecond);
  cluster_.servers[sound_].start(&saved);
  expect_two_sound_copies();
}

TEST_P(SoundCopy, RepairsTheOtherWhenThatIsLoaded) {
  const SavedData saved = cluster_.servers[damaged_].save();
  cluster_.servers[damaged_].stop(true);
  cluster_.servers[damaged_].start(&saved);
  expect_two_sound_copies();
}

INSTANTIATE_TEST_SUITE_P(Anywhere, SoundCopy,
                         testing::Combine(testing::Bool(), testing::Bool(), testing::Values(2, 3)));

using SoundCopyWithASpare = SoundCopy;

TEST_P(SoundCopyWithASpare, IsTakenBeforeItsDrainEndsUnderAdds) {
  add_for(kMillisecond);
  cluster_.control.edit([&](ClusterMap& next) { next.servers[sound_].draining = true; });
  add_until([&] { return !shard().has_role(sound_); });
  cluster_.servers[sound_].stop(true);
  EXPECT_EQ(least_, most_);
  expect_two_sound_copies();
}

TEST_P(SoundCopyWithASpare, IsNotWaitedForWhenItsServerDiesUnderAdds) {
  add_for(kMillisecond);
  cluster_.servers[sound_].stop(true);
  add_until([&] { return cluster_.is_whole(); });
  EXPECT_EQ(job_.read(0).status, FF_CORRUPT);
  EXPECT_EQ(job_.write(0, {0, 77}), FF_OK);
  least_ = most_ = 0;
  expect_two_sound_copies();
}

TEST_P(SoundCopyWithASpare, IsWaitedForAsLongAsItIsInASave) {
  ServerHost& server = cluster_.servers[sound_];
  server.server()->announce_saving(true, server.host().clock());
  cluster_.wait(10 * kMillisecond);
  const SavedData saved = server.save();
  server.stop(true);
  cluster_.wait(30 * kSecond);
  EXPECT_NE(job_.read(0).status, FF_CORRUPT);
  server.start(&saved);
  expect_two_sound_copies();
}

INSTANTIATE_TEST_SUITE_P(Anywhere, SoundCopyWithASpare,
                         testing::Combine(testing::Bool(), testing::Bool(), testing::Values(3)));

using SoundBackup = SoundCopy;

// The backup then lacks patches, for which it is sent the whole block.
TEST_P(SoundBackup, IsNotReplacedAfterItsLinkHasClosed) {
  Host& backup = cluster_.servers[sound_].host();
  const HostId primary = cluster_.servers[damaged_].host().id();
  backup.stall(primary, Lane::kDemand);
  const std::array tickets{job_.start_add({0}, 1), job_.start_add({0}, 1)};
  cluster_.wait(kMillisecond);
  while (backup.open_links() != 0) backup.reset_a_link();
  backup.release(primary, Lane::kDemand);
  for (const auto ticket : tickets) count(ticket);
  EXPECT_EQ(least_, 2);
  expect_two_sound_copies();
}

INSTANTIATE_TEST_SUITE_P(Anywhere, SoundBackup,
                         testing::Combine(testing::Values(true), testing::Bool(),
                                          testing::Values(2)));

}  // namespace
}  // namespace ff::sim
