#include <gtest/gtest.h>

#include "agent/io_worker_rig.h"

namespace ff {
namespace {

class IoWorkerTest : public testing::Test, public IoWorkerRig {
 protected:
  static ff_status status_of(const Request& request) {
    return request.has_ended() ? request.end.status : FF_PENDING;
  }
  void answer_all() {
    while (!sent.empty()) {
      const Sent first = take_sent();
      answer(first, first.whole(), 1);
    }
  }
  Usage take_usage() {
    Usage total;
    io_workers.reports().drain([&](const IoWorkerReport& report) {
      if (const auto* usages = std::get_if<report::Usages>(&report)) {
        for (const auto& [server, usage] : *usages) total.add(usage);
      }
    });
    return total;
  }
  [[nodiscard]] int byte_at(std::uint32_t offset) const {
    return static_cast<int>(job_.request_buffers[0].room[offset]);
  }

  JobRequestBuffers& job_ = attach(5);
};

TEST_F(IoWorkerTest, StampsWhatOnlyTheAgentKnows) {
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

TEST_F(IoWorkerTest, PutsFragmentsAndGapsInPlaceInAnyOrder) {
  const Request& request = post(job_, 0, kSealed, Urgency::kSingle, 3);
  const Sent message = take_sent();
  answer(message, {2, 1, 256, 128}, 9);
  deliver(message, Gap{message.gather.id, {1, 1, 128, 128}, 1, Reason::kLost});
  EXPECT_EQ(status_of(request), FF_PENDING);
  answer(message, {0, 1, 0, 128}, 4);
  EXPECT_EQ(status_of(request), FF_OK);
  EXPECT_EQ(request.end.sum, 13);
  EXPECT_EQ(byte_at(request.head.answer_at + 127), 4);
  EXPECT_EQ(byte_at(request.head.answer_at + 256), 9);
  EXPECT_EQ(byte_at(request.head.gaps_at), 0);
  EXPECT_EQ(byte_at(request.head.gaps_at + 1), static_cast<int>(gap_code(Reason::kLost)));
}

TEST_F(IoWorkerTest, RefusesAHeadThatLeadsOutOfItsRequestBuffer) {
  for (const auto field :
       {&RequestHead::parts_at, &RequestHead::pieces_at, &RequestHead::answer_at,
        &RequestHead::gaps_at, &RequestHead::answer_bytes, &RequestHead::pieces}) {
    Request& request = write(job_, 0, kSealed, Urgency::kBatch);
    request.head.*field = kRequestRoomBytes - 1;
    job_.request_buffers.post(0, 0);
    run();
    EXPECT_EQ(status_of(request), FF_INVALID);
  }
  EXPECT_TRUE(sent.empty());
}

TEST_F(IoWorkerTest, AHeadThatChangesAfterItWasSentMovesNoByte) {
  Request& request = post(job_, 0, kSealed);
  const std::uint32_t checked = std::exchange(request.head.answer_at, 0xfffffff0);
  answer_all();
  EXPECT_EQ(byte_at(checked), 1);
}

TEST_F(IoWorkerTest, ARightThatEndsKeepsTheAnswerOutOfTheJobsMemory) {
  const Request& request = post(job_, 0, kSealed);
  io_workers.tell_all(notice::Entitled{1, kSealed, {FF_DENIED}});
  answer_all();
  EXPECT_EQ(status_of(request), FF_DENIED);
  EXPECT_EQ(request.end.region, kSealed);
  EXPECT_EQ(byte_at(request.head.answer_at), 0);
  EXPECT_EQ(status_of(post(job_, 0, kSealed)), FF_DENIED);
  EXPECT_EQ(status_of(post(job_, 0, 99)), FF_NOT_FOUND);
  EXPECT_TRUE(sent.empty());
}

TEST_F(IoWorkerTest, NeedsThePermitWhenItSendsAndWhenTheAnswerComes) {
  const Request& request = post(job_, 0, kSealed);
  leases->set_permit_end(now);
  answer_all();
  EXPECT_EQ(status_of(request), FF_UNAVAILABLE);
  EXPECT_EQ(status_of(post(job_, 0, kSealed)), FF_UNAVAILABLE);
}

TEST_F(IoWorkerTest, ALinkThatClosesEndsItsRequestsAndKeepsWritableOnesBack) {
  const Request& request = post(job_, 0, kWritable);
  io_workers.tell_all(notice::Session{0, 0});
  run();
  EXPECT_EQ(status_of(request), FF_UNAVAILABLE);
  EXPECT_EQ(status_of(post(job_, 0, kWritable)), FF_UNAVAILABLE);
  EXPECT_EQ(status_of(post(job_, 0, kSealed)), FF_PENDING);
}

TEST_F(IoWorkerTest, GivesUpAServerThatTheMapHasDemoted) {
  const Request& request = post(job_, 0, kWritable);
  change_map([](ClusterMap& map) { map.shards[0] = {map.epoch, 0}; });
  run();
  EXPECT_EQ(status_of(request), FF_PENDING);
  change_map([](ClusterMap& map) { map.shards[0] = {map.epoch, 1}; });
  run();
  EXPECT_EQ(status_of(request), FF_UNAVAILABLE);
}

TEST_F(IoWorkerTest, GivesUpAQuietServerSoonOnlyIfThereIsAnotherCopy) {
  const Request& sealed = post(job_, 0, kSealed);
  const Request& writable = post(job_, 1, kWritable);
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

TEST_F(IoWorkerTest, ATenantsManySingleReadsGoAsABatchAndLeaveOthersTheirReadLink) {
  JobRequestBuffers& sibling = attach(5);
  for (std::uint32_t request = 0; request < 100; ++request)
    post(request < 50 ? job_ : sibling, request, kSealed);
  post(attach(6), 0, kSealed);
  const auto is_single = [](const Sent& each) { return each.gather.urgency == Urgency::kSingle; };
  ASSERT_EQ(sent.size(), 101);
  EXPECT_EQ(std::ranges::count_if(sent, is_single), 17);
  EXPECT_TRUE(is_single(sent.back()));
  answer_all();
  EXPECT_TRUE(std::ranges::all_of(sibling.request_buffers[0].requests, &Request::has_ended));
}

TEST_F(IoWorkerTest, AFloodOfSingleReadsStaysABatchUntilItHasEbbed) {
  constexpr std::uint32_t kFlood = 40;
  for (std::uint32_t request = 0; request < kFlood; ++request) post(job_, request, kSealed);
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

TEST_F(IoWorkerTest, TenantsShareTheNodesLinkByWeight) {
  JobRequestBuffers& other = attach(6);
  change_map([](ClusterMap& map) { map.weights = {{6, 3}}; });
  for (const Urgency urgency : {Urgency::kBatch, Urgency::kPrefetch}) {
    std::array<double, 2> counts{};
    for (int step = 0; step < 5000; ++step) {
      for (std::uint32_t request = 0; request < 16; ++request) {
        JobRequestBuffers& job = request % 2 == 0 ? job_ : other;
        if (job.request_buffers[0].requests[request].has_ended())
          post(job, request, kSealed, urgency, 512);
      }
      run(10 * kMicrosecond);
      while (!sent.empty()) {
        const Sent first = take_sent();
        ++counts.at(first.gather.tenant - 5);
        answer(first, first.whole(), 1);
      }
      for (JobRequestBuffers* job : {&job_, &other}) {
        job->request_buffers.counts().used_prefetch_bytes = job->prefetched_bytes.load();
      }
    }
    EXPECT_NEAR(counts[1] / counts[0], 3, 0.3);
  }
}

TEST_F(IoWorkerTest, PrefetchesWaitForTheLinkThatABatchTakesUntilSomebodyWaitsForThem) {
  post(job_, 0, kSealed, Urgency::kBatch, 4096);
  for (std::uint32_t request : {9, 3, 5, 1})
    post(job_, request, kSealed, Urgency::kPrefetch, request);
  EXPECT_EQ(sent.size(), 1);
  EXPECT_TRUE(job_.request_buffers.promote(0, 5));
  job_.request_buffers.cancel(0, 3);
  run();
  ASSERT_EQ(sent.size(), 2);
  EXPECT_EQ(sent[1].gather.urgency, Urgency::kBatch);
  run(kMillisecond);
  ASSERT_EQ(sent.size(), 4);
  EXPECT_EQ(sent[2].pieces, 9) << "they go in the order in which they were posted";

  EXPECT_FALSE(job_.request_buffers.promote(0, 9));
  job_.request_buffers.cancel(0, 1);
  run();
  ASSERT_EQ(expedites.size(), 2);
  EXPECT_TRUE(expedites[0].id == sent[2].gather.id && !expedites[0].cancels);
  EXPECT_TRUE(expedites[1].id == sent[3].gather.id && expedites[1].cancels);
}

TEST_F(IoWorkerTest, PiecesThatAServerRefusesCostOtherTenantsNeitherThatServerNorTheLink) {
  post(job_, 0, kSealed, Urgency::kBatch, 4096);
  const Sent garbage = take_sent();
  deliver(garbage, Gap{garbage.gather.id, garbage.whole(), 1, Reason::kRetry});
  EXPECT_FALSE(leases->routes.servers[0].is_silent);
  post(attach(6), 0, kSealed, Urgency::kPrefetch);
  const Sent sound = take_sent();
  deliver(sound, Gap{sound.gather.id, sound.whole(), 0, Reason::kRetry});
  EXPECT_TRUE(leases->routes.servers[0].is_silent) << "it lacks the map";
}

TEST_F(IoWorkerTest, AProgramCanUseNoMoreThanHasArrived) {
  job_.request_buffers.counts().used_prefetch_bytes = 1 << 30;
  post(job_, 0, kSealed, Urgency::kPrefetch, 100);
  answer_all();
  run(10 * kMillisecond);
  EXPECT_EQ(take_usage().used_bytes, wire_answer_bytes(12800));

  post(job_, 0, kSealed, Urgency::kPrefetch, 100);
  answer_all();
  job_.request_buffers.counts().used_prefetch_bytes += 3200;
  run(kUseWindow + 10 * kMillisecond);
  const Usage usage = take_usage();
  EXPECT_EQ(usage.used_bytes, wire_answer_bytes(12800) / 4);
  EXPECT_EQ(usage.wasted_bytes, 3 * usage.used_bytes);
}

TEST_F(IoWorkerTest, LeavingHidesNoWaste) {
  post(job_, 0, kSealed, Urgency::kPrefetch, 100);
  answer_all();
  post(job_, 0, kSealed, Urgency::kPrefetch, 100);
  io_workers.tell_all(notice::Entitled{1, kSealed});
  io_workers.tell_all(notice::Detached{1});
  run(10 * kMillisecond);
  EXPECT_EQ(take_usage().wasted_bytes, 2 * wire_answer_bytes(12800));
}

TEST_F(IoWorkerTest, AAbandonedRequestBufferIsNobodysUntilItsRequestsHaveEnded) {
  post(job_, 0, kSealed);
  job_.abandon_all_of(1);
  EXPECT_EQ(job_.request_buffers.take(2), 1);
  answer_all();
  EXPECT_EQ(job_.request_buffers.take(2), 0);
}

TEST_F(IoWorkerTest, RefusesRequestsOnlyWhileTheTenantHasNoRoom) {
  has_room = false;
  std::uint32_t request = 0;
  while (status_of(post(job_, request, kSealed, Urgency::kBatch, 4096)) == FF_PENDING) {
    ASSERT_LT(++request, 8);
  }
  EXPECT_EQ(status_of(post(job_, request, kSealed, Urgency::kBatch)), FF_LIMIT);
  has_room = true;
  EXPECT_EQ(status_of(post(job_, request, kSealed, Urgency::kBatch)), FF_PENDING);
}

}  // namespace
}  // namespace ff
