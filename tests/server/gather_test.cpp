#include <gmock/gmock.h>

#include "server/lone_server.h"

namespace ff {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using Pieces = std::vector<RoutedPiece>;

constexpr RegionId kRegion = 1;
constexpr std::uint64_t kSealed = 0;  // As a session.

class Gathering : public testing::Test, protected LoneServer {
 protected:
  Pieces write_run(std::uint32_t blocks) {
    Pieces pieces;
    for (std::uint32_t block = 0; block < blocks; ++block) {
      write({kRegion, block}, 9);
      pieces.push_back(piece_at(block));
    }
    return pieces;
  }
  Answer& read_leased(const Pieces& pieces) { return read(gather_of(kRegion, pieces, session)); }
  // Row 1 of block 0 goes from ones to twos, in a write that waits for the sharer.
  void begin_write() {
    write({kRegion, 0}, 1);
    read_leased({piece_at(0)});
    write({kRegion, 0}, 2, 128, 128);
    ASSERT_EQ(acknowledged_writes, 1);
  }
  void damage(std::uint32_t block) {
    const BlockStore& store = server.store();
    store.frames().writable(store.find(shard_of(block), {kRegion, block})->frame)[5] ^=
        std::byte{1};
  }
};

TEST_F(Gathering, PiecesOfSeveralRegionsComeBackToBack) {
  write({1, 40}, 1);
  write({2, 40}, 2);
  const Pieces pieces{piece_at(40, 7, 2), piece_at(41, 0, 1), piece_at(40, 4093, 3)};
  Gather gather = gather_of(1, pieces, session);
  gather.parts = {{1, 0, 42, 2}, {3, 0, 0, 0}, {2, 1, 41, 1}};
  for (int pass = 0; pass < 2; ++pass) {  // The second has the sectors' sums.
    const Answer& answer = read(gather);
    const std::array<std::uint8_t, 6> expected{1, 1, 0, 2, 2, 2};
    EXPECT_TRUE(std::ranges::equal(answer.bytes, std::as_bytes(std::span(expected))));
    EXPECT_TRUE(answer.is_complete() && answer.are_sums_right);
    EXPECT_EQ(answer.fragments, 1);
  }
}

TEST_F(Gathering, ARunComesInFragmentsOfManyBlocks) {
  const Pieces pieces = write_run(100);
  for (const Urgency urgency : {Urgency::kSingle, Urgency::kBatch, Urgency::kPrefetch}) {
    for (const std::uint64_t reader : {session, kSealed}) {
      Gather gather = gather_of(kRegion, pieces, reader);
      gather.urgency = urgency;
      const Answer& answer = read(gather);
      EXPECT_THAT(answer.bytes, Each(std::byte{9}));
      EXPECT_TRUE(answer.are_sums_right);
      EXPECT_LT(answer.fragments, pieces.size());
    }
  }
}

TEST_F(Gathering, AnyPieceOutOfBoundsVoidsTheMessage) {
  write({kRegion, 0}, 1);
  for (const RoutedPiece wrong : {piece_at(kRegionBlocks), piece_at(0, 4095, 2), piece_at(0, 1, 0),
                                  piece_at(0, 65535, 2), RoutedPiece{0, 0, 1, kShards}}) {
    EXPECT_THAT(read_leased({piece_at(0), wrong}).gaps,
                ElementsAre(Pair(0, Reason::kInvalid), Pair(1, Reason::kInvalid)));
  }
}

TEST_F(Gathering, AnAnswerIsNeverLongerThanWasAdmitted) {
  const Pieces pieces = write_run(1);
  Gather gather = gather_of(kRegion, pieces, session);
  gather.answer_bytes = 8;
  EXPECT_THAT(read(gather).gaps, ElementsAre(Pair(0, Reason::kInvalid)));
}

TEST_F(Gathering, AReadOfUnwrittenBlocksTakesNoRoomAndIsInvalidated) {
  const std::size_t before = server.store().bookkeeping_bytes();
  EXPECT_THAT(read_leased({piece_at(70), piece_at(500, 8, 8)}).gaps, IsEmpty());
  EXPECT_EQ(server.store().bookkeeping_bytes(), before);
  write({kRegion, 71}, 1);
  invalidations.clear();
  write({kRegion, 70}, 1);
  ASSERT_EQ(invalidations.size(), 1);
  EXPECT_THAT(invalidations[0].blocks, ElementsAre(70));
}

TEST_F(Gathering, OnlyTheRowsThatAWriteTouchesWaitForIt) {
  begin_write();
  const Answer& answer =
      read_leased({piece_at(0, 0, 128), piece_at(0, 128, 128), piece_at(0, 256, 128)});
  EXPECT_TRUE(answer.has(0) && answer.has(2) && !answer.is_complete());
  confirm();
  EXPECT_TRUE(answer.has(1) && answer.are_sums_right);
  EXPECT_EQ(answer.bytes[127], std::byte{1});
  EXPECT_EQ(answer.bytes[128], std::byte{2});
}

TEST_F(Gathering, ARowThatWasReadBesideAWriteIsInvalidatedByTheNext) {
  begin_write();
  read_leased({piece_at(0, 0, 128)});
  write({kRegion, 0}, 3, 0, 128);
  EXPECT_EQ(invalidations.size(), 2);
}

TEST_F(Gathering, APrefetchDoesNotWaitForAWriteNorDemandBeyondItsPatience) {
  begin_write();
  const Pieces pieces{piece_at(0, 120, 16)};
  Gather gather = gather_of(kRegion, pieces, session);
  gather.patience_us = 1000;
  EXPECT_THAT(read(gather).gaps, ElementsAre(Pair(0, Reason::kRetry)));
  gather.urgency = Urgency::kPrefetch;
  EXPECT_THAT(read(gather).gaps, ElementsAre(Pair(0, Reason::kDropped)));
}

TEST_F(Gathering, AClosedSessionReadsNothingWritable) {
  const std::uint64_t closed = session;
  server.on_closed(kSharer, kSecond);
  run_for(kSecond);
  tell(kSharer + 10, Renew{.map_epoch = 1});
  EXPECT_THAT(read(gather_of(kRegion, Pieces{piece_at(0)}, closed)).gaps,
              ElementsAre(Pair(0, Reason::kRetry)));
}

TEST_F(Gathering, AChangedShardIsServedOnlyByItsMapAndOnceFenced) {
  ClusterMap map = lone_map(2);
  map.shards[1].epoch = 2;
  map.shards[2] = {.epoch = 2, .primary = 1};
  tell(kWriter, update_to(map));
  const Pieces pieces{piece_at(0), piece_at(kExtentBlocks), piece_at(2 * kExtentBlocks)};
  EXPECT_EQ(read(gather_of(kRegion, pieces, kSealed, 1)).gaps.size(), 2);
  EXPECT_EQ(read(gather_of(kRegion, pieces, kSealed, 2)).gaps.size(), 1);
  EXPECT_EQ(read(gather_of(kRegion, pieces, session, 2)).gaps.size(), 2);
  for (const LinkId link : {kWriter, kSharer}) tell(link, Renew{.map_epoch = 2});
  EXPECT_THAT(read(gather_of(kRegion, pieces, session, 2)).gaps,
              ElementsAre(Pair(2, Reason::kRetry)));
}

TEST_F(Gathering, DeletedAndLostBlocksAreNotZeros) {
  write({3, 0}, 1);
  tell(kWriter, Deletions{.runs = {1, 2}});
  ClusterMap map = lone_map(2);
  for (ShardConfig& shard : map.shards) shard.lost_below = 4;
  tell(kWriter, update_to(map));
  const Pieces pieces{piece_at(0), piece_at(1), piece_at(100)};
  EXPECT_THAT(read_leased({piece_at(0)}).gaps, ElementsAre(Pair(0, Reason::kDeleted)));
  EXPECT_THAT(read(gather_of(3, pieces, session)).gaps,
              ElementsAre(Pair(1, Reason::kLost), Pair(2, Reason::kLost)));
}

TEST_F(Gathering, DamageFailsTheSumAndIsFoundWhenAskedFor) {
  write_run(4);
  const Pieces pieces{piece_at(0), piece_at(1, 0, 128), piece_at(2, 0, 128)};
  Gather gather = gather_of(kRegion, pieces, kSealed);
  ASSERT_TRUE(read(gather).are_sums_right);
  for (const std::uint32_t block : {0, 1, 3}) damage(block);
  EXPECT_FALSE(read(gather).are_sums_right);
  gather.checks = true;
  EXPECT_THAT(read(gather).gaps, ElementsAre(Pair(0, Reason::kCorrupt), Pair(1, Reason::kCorrupt)));
  EXPECT_THAT(read_leased({piece_at(3, 4, 8)}).gaps, ElementsAre(Pair(0, Reason::kCorrupt)));
}

TEST_F(Gathering, APrefetchCanBeCancelledAndPromotedInParts) {
  const Pieces pieces = write_run(8);
  Gather gather = gather_of(kRegion, pieces, kSealed);
  gather.urgency = Urgency::kPrefetch;
  const Answer& answer = ask(gather);
  tell(kReadLink, Expedite{gather.id, true, 2, 1});
  tell(kReadLink, Expedite{gather.id, false, 5, 3});
  run_for();
  EXPECT_TRUE(answer.is_complete());
  EXPECT_THAT(answer.gaps, ElementsAre(Pair(2, Reason::kDropped)));
  EXPECT_EQ(blocks_worth(server.counters().tenants.at(0).demand_bytes), 3);
  EXPECT_EQ(blocks_worth(server.counters().tenants.at(0).prefetch_bytes), 4);
}

}  // namespace
}  // namespace ff
