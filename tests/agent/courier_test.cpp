#include <gtest/gtest.h>

#include "agent/courier_rig.h"

namespace ff {
namespace {

class CourierTest : public testing::Test, public CourierRig {
 protected:
  static ff_status status_of(const Parcel& parcel) {
    return parcel.has_ended() ? parcel.end.status : FF_PENDING;
  }
  void answer_all() {
    while (!sent.empty()) {
      const Sent first = take_sent();
      answer(first, first.whole(), 1);
    }
  }
  Usage take_usage() {
    Usage total;
    couriers.reports().drain([&](const CourierReport& report) {
      if (const auto* usages = std::get_if<report::Usages>(&report)) {
        for (const auto& [server, usage] : *usages) total.add(usage);
      }
    });
    return total;
  }
  [[nodiscard]] int byte_at(std::uint32_t offset) const {
    return static_cast<int>(job_.desks[0].room[offset]);
  }

  JobDesks& job_ = attach(5);
};

TEST_F(CourierTest, StampsWhatOnlyTheAgentKnows) {
  change_map([](ClusterMap& map) { map.shards[0].epoch = map.epoch; });
  change_map([](ClusterMap& /*map*/) {});
  post(job_, 0, kWritable);
  const Gather gather = take_sent().gather;
  EXPECT_EQ(gather.tenant, 5);
  EXPECT_EQ(gather.session, kSession);
  EXPECT_EQ(gather.epoch, 2);
  EXPECT_EQ(gather.map_epoch, 3);
  EXPECT_EQ(gather.parts.at(0).blocks, kBlocks);
}

TEST_F(CourierTest, PutsFragmentsAndGapsInPlaceInAnyOrder) {
  const Parcel& parcel = post(job_, 0, kSealed, Urgency::kSingle, 3);
  const Sent message = take_sent();
  answer(message, {2, 1, 256, 128}, 9);
  deliver(message, Gap{message.gather.id, {1, 1, 128, 128}, 1, Reason::kLost});
  EXPECT_EQ(status_of(parcel), FF_PENDING);
  answer(message, {0, 1, 0, 128}, 4);
  EXPECT_EQ(status_of(parcel), FF_OK);
  EXPECT_EQ(parcel.end.sum, 13);
  EXPECT_EQ(byte_at(parcel.head.answer_at + 127), 4);
  EXPECT_EQ(byte_at(parcel.head.answer_at + 256), 9);
  EXPECT_EQ(byte_at(parcel.head.gaps_at), 0);
  EXPECT_EQ(byte_at(parcel.head.gaps_at + 1), static_cast<int>(gap_mark(Reason::kLost)));
}

TEST_F(CourierTest, RefusesAHeadThatLeadsOutOfItsDesk) {
  for (const auto field : {&ParcelHead::parts_at, &ParcelHead::pieces_at, &ParcelHead::answer_at,
                           &ParcelHead::gaps_at, &ParcelHead::answer_bytes, &ParcelHead::pieces}) {
    Parcel& parcel = write(job_, 0, kSealed, Urgency::kBatch);
    parcel.head.*field = kDeskRoomBytes - 1;
    job_.desks.post(0, 0);
    run();
    EXPECT_EQ(status_of(parcel), FF_INVALID);
  }
  EXPECT_TRUE(sent.empty());
}

TEST_F(CourierTest, AHeadThatChangesAfterItWasSentMovesNoByte) {
  Parcel& parcel = post(job_, 0, kSealed);
  const std::uint32_t checked = std::exchange(parcel.head.answer_at, 0xfffffff0);
  answer_all();
  EXPECT_EQ(byte_at(checked), 1);
}

TEST_F(CourierTest, ARightThatEndsKeepsTheAnswerOutOfTheJobsMemory) {
  const Parcel& parcel = post(job_, 0, kSealed);
  couriers.tell_all(notice::Entitled{1, kSealed, {FF_DENIED}});
  answer_all();
  EXPECT_EQ(status_of(parcel), FF_DENIED);
  EXPECT_EQ(parcel.end.region, kSealed);
  EXPECT_EQ(byte_at(parcel.head.answer_at), 0);
  EXPECT_EQ(status_of(post(job_, 0, kSealed)), FF_DENIED);
  EXPECT_EQ(status_of(post(job_, 0, 99)), FF_NOT_FOUND);
  EXPECT_TRUE(sent.empty());
}

TEST_F(CourierTest, NeedsThePermitWhenItSendsAndWhenTheAnswerComes) {
  const Parcel& parcel = post(job_, 0, kSealed);
  leases->set_permit_end(now);
  answer_all();
  EXPECT_EQ(status_of(parcel), FF_UNAVAILABLE);
  EXPECT_EQ(status_of(post(job_, 0, kSealed)), FF_UNAVAILABLE);
}

TEST_F(CourierTest, ALinkThatClosesEndsItsParcelsAndKeepsWritableOnesBack) {
  const Parcel& parcel = post(job_, 0, kWritable);
  couriers.tell_all(notice::Session{0, 0});
  run();
  EXPECT_EQ(status_of(parcel), FF_UNAVAILABLE);
  EXPECT_EQ(status_of(post(job_, 0, kWritable)), FF_UNAVAILABLE);
  EXPECT_EQ(status_of(post(job_, 0, kSealed)), FF_PENDING);
}

TEST_F(CourierTest, GivesUpAServerThatTheMapHasDemoted) {
  const Parcel& parcel = post(job_, 0, kWritable);
  change_map([](ClusterMap& map) { map.shards[0] = {map.epoch, 0}; });
  run();
  EXPECT_EQ(status_of(parcel), FF_PENDING);
  change_map([](ClusterMap& map) { map.shards[0] = {map.epoch, 1}; });
  run();
  EXPECT_EQ(status_of(parcel), FF_UNAVAILABLE);
}

TEST_F(CourierTest, GivesUpAQuietServerSoonOnlyIfThereIsAnotherCopy) {
  const Parcel& sealed = post(job_, 0, kSealed);
  const Parcel& writable = post(job_, 1, kWritable);
  run(3 * Timing().retry_ns);
  EXPECT_EQ(status_of(sealed), FF_UNAVAILABLE);
  EXPECT_EQ(status_of(writable), FF_PENDING);
  EXPECT_TRUE(leases->routes.servers[0].is_silent);

  const Sent late = take_sent();
  answer(late, late.whole(), 1);
  EXPECT_EQ(byte_at(sealed.head.answer_at), 0) << "the room is the program's again";
  EXPECT_FALSE(leases->routes.servers[0].is_silent);
  run(kSecond);
  EXPECT_EQ(status_of(writable), FF_UNAVAILABLE);
}

TEST_F(CourierTest, ATenantsManySingleReadsGoAsABatchAndLeaveOthersTheirLine) {
  JobDesks& sibling = attach(5);
  for (std::uint32_t parcel = 0; parcel < 100; ++parcel)
    post(parcel < 50 ? job_ : sibling, parcel, kSealed);
  post(attach(6), 0, kSealed);
  const auto is_single = [](const Sent& each) { return each.gather.urgency == Urgency::kSingle; };
  ASSERT_EQ(sent.size(), 101);
  EXPECT_EQ(std::ranges::count_if(sent, is_single), 17);
  EXPECT_TRUE(is_single(sent.back()));
  answer_all();
  EXPECT_TRUE(std::ranges::all_of(sibling.desks[0].parcels, &Parcel::has_ended));
}

TEST_F(CourierTest, AFloodOfSingleReadsStaysABatchUntilItHasEbbed) {
  constexpr std::uint32_t kFlood = 40;
  for (std::uint32_t parcel = 0; parcel < kFlood; ++parcel) post(job_, parcel, kSealed);
  while (sent.front().gather.urgency == Urgency::kSingle) {
    const Sent single = take_sent();
    answer(single, single.whole(), 1);
  }
  post(job_, kFlood, kSealed);
  EXPECT_EQ(sent.back().gather.urgency, Urgency::kBatch);
  answer_all();
  post(job_, kFlood + 1, kSealed);
  EXPECT_EQ(sent.back().gather.urgency, Urgency::kSingle);
}

TEST_F(CourierTest, TenantsShareTheNodesLinkByWeight) {
  JobDesks& other = attach(6);
  change_map([](ClusterMap& map) { map.weights = {{6, 3}}; });
  for (const Urgency urgency : {Urgency::kBatch, Urgency::kPrefetch}) {
    std::array<double, 2> counts{};
    for (int step = 0; step < 5000; ++step) {
      for (std::uint32_t parcel = 0; parcel < 16; ++parcel) {
        JobDesks& job = parcel % 2 == 0 ? job_ : other;
        if (job.desks[0].parcels[parcel].has_ended()) post(job, parcel, kSealed, urgency, 512);
      }
      run(10 * kMicrosecond);
      while (!sent.empty()) {
        const Sent first = take_sent();
        ++counts.at(first.gather.tenant - 5);
        answer(first, first.whole(), 1);
      }
      for (JobDesks* job : {&job_, &other}) {
        job->desks.counts().used_prefetch_bytes = job->prefetched_bytes.load();
      }
    }
    EXPECT_NEAR(counts[1] / counts[0], 3, 0.3);
  }
}

TEST_F(CourierTest, PrefetchesWaitForTheLinkThatABatchTakesUntilSomebodyWaitsForThem) {
  post(job_, 0, kSealed, Urgency::kBatch, 4096);
  for (std::uint32_t parcel : {9, 3, 5, 1}) post(job_, parcel, kSealed, Urgency::kPrefetch, parcel);
  EXPECT_EQ(sent.size(), 1);
  EXPECT_TRUE(job_.desks.promote(0, 5));
  job_.desks.cancel(0, 3);
  run();
  ASSERT_EQ(sent.size(), 2);
  EXPECT_EQ(sent[1].gather.urgency, Urgency::kBatch);
  run(kMillisecond);
  ASSERT_EQ(sent.size(), 4);
  EXPECT_EQ(sent[2].pieces, 9) << "they go in the order in which they were posted";

  EXPECT_FALSE(job_.desks.promote(0, 9));
  job_.desks.cancel(0, 1);
  run();
  ASSERT_EQ(expedites.size(), 2);
  EXPECT_TRUE(expedites[0].id == sent[2].gather.id && !expedites[0].cancels);
  EXPECT_TRUE(expedites[1].id == sent[3].gather.id && expedites[1].cancels);
}

TEST_F(CourierTest, PiecesThatAServerRefusesCostOtherTenantsNeitherThatServerNorTheLink) {
  post(job_, 0, kSealed, Urgency::kBatch, 4096);
  const Sent garbage = take_sent();
  deliver(garbage, Gap{garbage.gather.id, garbage.whole(), 1, Reason::kRetry});
  EXPECT_FALSE(leases->routes.servers[0].is_silent);
  post(attach(6), 0, kSealed, Urgency::kPrefetch);
  const Sent sound = take_sent();
  deliver(sound, Gap{sound.gather.id, sound.whole(), 0, Reason::kRetry});
  EXPECT_TRUE(leases->routes.servers[0].is_silent) << "it lacks the map";
}

TEST_F(CourierTest, AProgramCanUseNoMoreThanHasArrived) {
  job_.desks.counts().used_prefetch_bytes = 1 << 30;
  post(job_, 0, kSealed, Urgency::kPrefetch, 100);
  answer_all();
  run(10 * kMillisecond);
  EXPECT_EQ(take_usage().used_bytes, wire_answer_bytes(12800));

  post(job_, 0, kSealed, Urgency::kPrefetch, 100);
  answer_all();
  job_.desks.counts().used_prefetch_bytes += 3200;
  run(kUseWindow + 10 * kMillisecond);
  const Usage usage = take_usage();
  EXPECT_EQ(usage.used_bytes, wire_answer_bytes(12800) / 4);
  EXPECT_EQ(usage.wasted_bytes, 3 * usage.used_bytes);
}

TEST_F(CourierTest, LeavingHidesNoWaste) {
  post(job_, 0, kSealed, Urgency::kPrefetch, 100);
  answer_all();
  post(job_, 0, kSealed, Urgency::kPrefetch, 100);
  couriers.tell_all(notice::Entitled{1, kSealed});
  couriers.tell_all(notice::Detached{1});
  run(10 * kMillisecond);
  EXPECT_EQ(take_usage().wasted_bytes, 2 * wire_answer_bytes(12800));
}

TEST_F(CourierTest, ADesertedDeskIsNobodysUntilItsParcelsHaveEnded) {
  post(job_, 0, kSealed);
  job_.desert_all_of(1);
  EXPECT_EQ(job_.desks.take(2), 1);
  answer_all();
  EXPECT_EQ(job_.desks.take(2), 0);
}

TEST_F(CourierTest, RefusesParcelsOnlyWhileTheTenantHasNoRoom) {
  has_room = false;
  std::uint32_t parcel = 0;
  while (status_of(post(job_, parcel, kSealed, Urgency::kBatch, 4096)) == FF_PENDING) {
    ASSERT_LT(++parcel, 8);
  }
  EXPECT_EQ(status_of(post(job_, parcel, kSealed, Urgency::kBatch)), FF_LIMIT);
  has_room = true;
  EXPECT_EQ(status_of(post(job_, parcel, kSealed, Urgency::kBatch)), FF_PENDING);
}

}  // namespace
}  // namespace ff
