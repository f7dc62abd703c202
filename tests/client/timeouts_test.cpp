// When a timeout is declared, and what it says. Most play the part of a paused agent.
#include <csignal>
#include <thread>

#include "admin/wait_until.h"
#include "base/clock.h"
#include "client/child.h"
#include "client/cluster_fixture.h"
#include "client/patience.h"
#include "client/stand_in_io_worker.h"
#include "known_issue.h"
#include "protocol/agent_pulse.h"

namespace ff {
namespace {

class TimeoutsTest : public ClusterTest {
 protected:
  static constexpr Nanos kTimeout = 3 * kSecond;

  explicit TimeoutsTest(const LocalOptions& options = small_cluster()) : ClusterTest(options) {
    load(create(attach(1), "data", 8), 1000);
  }

  static void sleep(Nanos ns) { std::this_thread::sleep_for(std::chrono::nanoseconds(ns)); }
  void pause_agent() { cluster.signal(Role::kAgent, 0, SIGSTOP); }
  // Of the first thread to use the job.
  Channel& channel() { return attachment_of(job).channel(0); }
  std::ptrdiff_t pending() { return std::ranges::count_if(channel().tickets, is_pending); }
  // What the last read had posted at once, if the agent answered none of it.
  static std::size_t posted_bytes(const fairfetch::Job& reader) {
    std::size_t bytes = 0;
    for (const Request& each : attachment_of(reader).request_buffers()[0].requests)
      bytes += each.head.answer_bytes;
    return bytes;
  }
  static auto takes_two_timeouts() {
    return testing::AllOf(testing::Gt(256 * kBlockBytes), testing::Le(512 * kBlockBytes));
  }
  // Its cache is too large to be what bounds a read.
  fairfetch::Job attach_wide() {
    return attach(0, {.cache_blocks = 32768, .prefetch = FF_PREFETCH_OFF, .timeout_ms = 1000});
  }
  // Reads of a writable region are posted only under leases, which end while the agent is paused.
  // A read of this one shows that the agent has heard of the seal.
  static fairfetch::Region create_sealed(const fairfetch::Job& owner, std::uint64_t blocks) {
    fairfetch::Region region = create(owner, "sealed", blocks + 1, FF_REGION_SEALED);
    region.seal();
    EXPECT_EQ(read(region, blocks), 0);
    return region;
  }
  void await_request(ff_ticket ticket) {
    const auto is_sent = [&](const RequestRecord& request) {
      return request.position != 0 && request.ticket == ticket;
    };
    EXPECT_TRUE(
        wait_until(kPatience, [&] { return std::ranges::any_of(channel().requests, is_sent); }));
  }
  // A busy machine can only add to a time, so the least of a few counts.
  static bool ever_takes_less(Nanos limit_ns, const std::function<Nanos()>& timed) {
    for (int tries = 0; tries < 3; ++tries) {
      if (timed() < limit_ns) return true;
    }
    return false;
  }
  static std::vector<std::uint64_t> row_offsets(std::size_t count) {
    std::vector<std::uint64_t> offsets = first_blocks(count);
    for (std::uint64_t& offset : offsets) offset *= kBlockBytes;
    return offsets;
  }

  fairfetch::Job job =
      attach(0, {.prefetch = FF_PREFETCH_OFF, .timeout_ms = kTimeout / kMillisecond});
};

class RefusedPart : public TimeoutsTest, public testing::WithParamInterface<ff_status> {};

TIMED_SUITE(RefusedPart);

TEST_P(RefusedPart, KeepsABatchFromSayingThatNothingWasWritten) {
  const auto region = create(job, "rows", 40);
  const auto offsets = row_offsets(40);
  const std::vector<Stamped> rows(offsets.size(), Stamped(1));
  pause_agent();
  const std::jthread agent([&] {
    await_request(1);
    channel().tickets[1] = GetParam();
    channel().tickets[0] = FF_TIMEOUT;
  });
  EXPECT_EQ(
      ff_scatter_add(region.get(), offsets.data(), rows.size(), kBlockBytes, rows.data(), FF_INT64),
      FF_WRITE_UNKNOWN);
}

INSTANTIATE_TEST_SUITE_P(Each, RefusedPart,
                         testing::Values(FF_DATA_LOST, FF_FULL, FF_CORRUPT, FF_NOT_FOUND));

TIMED_SUITE(TimeoutsTest);

TEST_F(TimeoutsTest, AThreadThatComesBackLateLooksAgainBeforeItGivesUp) {
  // An answer for a writable region needs leases, which end while the agent is paused.
  const auto region =
      job.create("fixed", {.size_bytes = 8 * kBlockBytes, .kind = FF_REGION_SEALED});
  region.seal();
  pause_agent();
  Stamped out;
  ff_ticket ticket = 0;
  ASSERT_EQ(ff_read_start(region.get(), 1, &out, &ticket), FF_PENDING);
  sleep(kTimeout + kSecond / 2);
  EXPECT_EQ(ff_poll(job.get(), ticket), FF_PENDING);
  answer_requests(attachment_of(job), kBlockBytes);
  EXPECT_EQ(ff_poll(job.get(), ticket), FF_OK);
}

TEST_F(TimeoutsTest, AThreadThatAlwaysComesBackLateStillGivesUp) {
  const auto region = job.open("data");
  pause_agent();
  Stamped out;
  ff_ticket ticket = 0;
  ff_status status = ff_read_start(region.get(), 1, &out, &ticket);
  for (int polls = 0; polls < 10 && status == FF_PENDING; ++polls) {
    sleep(kTimeout / 6);
    status = ff_poll(job.get(), ticket);
  }
  EXPECT_EQ(status, FF_TIMEOUT);
}

TEST_F(TimeoutsTest, ATicketThatIsPolledLateReachesTheNextAgent) {
  const auto region = job.open("data");
  EXPECT_EQ(read(region, 0), 1000);
  cluster.kill(Role::kAgent, 0);
  Stamped out;
  ff_ticket ticket = 0;
  ASSERT_EQ(ff_read_start(region.get(), 1, &out, &ticket), FF_PENDING);
  cluster.start(Role::kAgent, 0);
  cluster.wait_ready(Role::kAgent, 0);
  sleep(kTimeout);
  ff_status status = FF_PENDING;
  while (status == FF_PENDING) status = ff_poll(job.get(), ticket);
  EXPECT_EQ(status, FF_OK);
  EXPECT_EQ(out.value(), 1001);
}

// The read's wait counts as a stall of the thread, which is then made up to each ticket in turn.
TEST_F(TimeoutsTest, TicketsThatExpireDuringAReadEndTogether) {
  const auto region = job.open("data");
  EXPECT_EQ(read(region, 0), 1000);
  pause_agent();
  Stamped block;
  std::array<ff_ticket, 24> tickets{};
  for (ff_ticket& ticket : tickets)
    ASSERT_EQ(ff_write_start(region.get(), 1, &block, &ticket), FF_PENDING);
  ASSERT_EQ(ff_read(region.get(), 2, &block), FF_TIMEOUT);
  EXPECT_EQ(ff_wait(job.get(), tickets[0]), FF_WRITE_UNKNOWN);
  const Nanos first_ended = clock_now();
  for (const ff_ticket ticket : std::span(tickets).subspan(1))
    EXPECT_EQ(ff_wait(job.get(), ticket), FF_WRITE_UNKNOWN);
  expect_known_issue([&] { EXPECT_LT(clock_now() - first_ended, kTimeout / 3); });
}

TEST_F(TimeoutsTest, TheFirstHintAfterALongAbsenceSaysThatTheAgentHasGone) {
  const auto region = job.open("data");
  cluster.kill(Role::kAgent, 0);
  sleep(kTimeout + kSecond / 2);
  const std::uint64_t block = 0;
  EXPECT_EQ(ff_hint(region.get(), &block, 1), FF_UNAVAILABLE);
}

TEST_F(TimeoutsTest, AHintSucceedsIfASecondAgentHasOnlyJustGone) {
  const auto region = job.open("data");
  cluster.kill(Role::kAgent, 0);
  cluster.start(Role::kAgent, 0);
  cluster.wait_ready(Role::kAgent, 0);
  sleep(kTimeout + kSecond / 2);
  const Nanos killed_at = clock_now();
  cluster.kill(Role::kAgent, 0);
  const std::uint64_t block = 0;
  const ff_status status = ff_hint(region.get(), &block, 1);
  if (clock_now() > killed_at + kTimeout / 2) GTEST_SKIP() << "the absence has not been short";
  EXPECT_EQ(status, FF_OK);
}

// The pulse is made to look as it does once the clock has been set an hour ahead.
TEST_F(TimeoutsTest, AHintDoesNotTakeAStepOfTheWallClockForALongAbsence) {
  const auto region = attach(0, {.timeout_ms = 600'000}).open("data");
  const std::filesystem::path pulse = agent_pulse(cluster.directory(), 0);
  cluster.kill(Role::kAgent, 0);
  const auto set_back = [&](Nanos boot) {
    std::ofstream(pulse).write(reinterpret_cast<const char*>(&boot), sizeof boot);
    last_write_time(pulse, last_write_time(pulse) - std::chrono::hours(1));
  };
  const std::uint64_t block = 0;
  set_back(wall_time_of_boot() - 3600 * kSecond);
  EXPECT_EQ(ff_hint(region.get(), &block, 1), FF_OK);
  set_back(wall_time_of_boot());  // A real absence, which a hint looks for only now and then.
  EXPECT_TRUE(
      wait_until(kPatience, [&] { return ff_hint(region.get(), &block, 1) == FF_UNAVAILABLE; }));
}

TEST_F(TimeoutsTest, NoMoreRowsAreUnderWayThanTheirTimeoutsAllow) {
  const auto region = create(job, "rows", 8192);
  const auto wide = attach_wide();
  const auto sealed = create_sealed(wide, 8192);
  const auto offsets = row_offsets(8192);
  constexpr std::size_t kRowBytes = 1024;
  std::vector<std::byte> rows(offsets.size() * kRowBytes);
  pause_agent();
  EXPECT_EQ(ff_gather(sealed.get(), offsets.data(), offsets.size(), kRowBytes, rows.data()),
            FF_TIMEOUT);
  EXPECT_THAT(posted_bytes(wide), takes_two_timeouts());
  EXPECT_EQ(ff_scatter(region.get(), offsets.data(), offsets.size(), kRowBytes, rows.data()),
            FF_WRITE_UNKNOWN);
  const std::ptrdiff_t with_rows =
      std::ranges::count_if(channel().requests, [&](const RequestRecord& request) {
        return request.kind == RequestKind::kPatch && is_pending(channel().tickets[request.ticket]);
      });
  EXPECT_EQ(with_rows * kMaxWriteBytes, 256 * kBlockBytes);
  EXPECT_EQ(pending(), with_rows + 1);  // The last one only says that the call has ended.
}

TEST_F(TimeoutsTest, NoMoreBlocksAreUnderWayThanTwoTimeoutsAllow) {
  const auto wide = attach_wide();
  const auto region = create_sealed(wide, 1024);
  std::vector<Stamped> out(1024);
  pause_agent();
  EXPECT_EQ(ff_read_batch(region.get(), first_blocks(1024).data(), 1024, out.data()), FF_TIMEOUT);
  EXPECT_THAT(posted_bytes(wide), takes_two_timeouts());
}

// The leases last as long as the permit does, so reads of a writable region are posted too.
class LongLeasesTest : public TimeoutsTest {
 protected:
  LongLeasesTest() : TimeoutsTest(long_leases()) {}

  static LocalOptions long_leases() {
    LocalOptions options = small_cluster();
    options.slowdown = 20;
    return options;
  }

  void pause_under_leases() {
    const auto other = create(wide, "other", 8192);
    const auto leases = std::span(attachment_of(wide).leases().until).first(3);
    std::uint64_t reads = 0;
    EXPECT_TRUE(wait_until(kPatience, [&] {
      read(other, reads++ * 67 % 8192);
      return std::ranges::all_of(leases, [](Nanos end) { return end > clock_now() + 4 * kSecond; });
    }));
    pause_agent();
  }

  fairfetch::Job wide = attach_wide();
  fairfetch::Region writable = create(wide, "writable", 8192);
  std::vector<Stamped> out = std::vector<Stamped>(2048);
};

TIMED_SUITE(LongLeasesTest);

TEST_F(LongLeasesTest, NoMoreWritableRowsAreUnderWayThanTheirTimeoutsAllow) {
  pause_under_leases();
  EXPECT_EQ(ff_gather(writable.get(), row_offsets(8192).data(), 8192, 1024, out.data()),
            FF_TIMEOUT);
  EXPECT_THAT(posted_bytes(wide), takes_two_timeouts());
}

TEST_F(LongLeasesTest, NoMoreWritableBlocksAreUnderWayThanTwoTimeoutsAllow) {
  pause_under_leases();
  EXPECT_EQ(ff_read_batch(writable.get(), first_blocks(1024).data(), 1024, out.data()), FF_TIMEOUT);
  EXPECT_THAT(posted_bytes(wide), takes_two_timeouts());
}

// The test answers for the paused agent, so that later writes start just before earlier ones fail.
TEST_F(TimeoutsTest, AFailedBatchDoesNotWaitOutASecondTimeout) {
  constexpr Nanos kBatchTimeout = 2 * kSecond;
  const auto writer = attach(0, {.timeout_ms = kBatchTimeout / kMillisecond});
  const auto region = create(writer, "batch", 512);
  pause_agent();
  const Nanos start = clock_now();
  const std::jthread late_answers([&] {
    sleep(kBatchTimeout * 9 / 10);
    // A batch has eight writes in flight, and takes their tickets from the top.
    for (auto& ticket : std::span(attachment_of(writer).channel(0).tickets).last(4)) ticket = FF_OK;
  });
  EXPECT_THAT([&] { load(region, 1); }, Fails(FF_WRITE_UNKNOWN, "Other blocks"));
  EXPECT_LT(clock_now() - start, kBatchTimeout * 19 / 10);
}

TEST_F(TimeoutsTest, AWriteWhoseWaitFailedIsNotSentLater) {
  const auto patient = attach(0, {.timeout_ms = 30'000});
  const auto region = patient.open("data");
  EXPECT_EQ(read(region, 0), 1000);
  cluster.kill(Role::kAgent, 0);
  ff_ticket ticket = 0;
  ASSERT_EQ(ff_write_start(region.get(), 1, Stamped(7).words.data(), &ticket), FF_PENDING);
  cluster.start(Role::kAgent, 0);
  static_cast<void>(patient.open("data"));
  auto& owners = attachment_of(patient).rings().owners;
  for (auto& owner : owners) owner = 99;
  EXPECT_EQ(ff_wait(patient.get(), ticket), FF_LIMIT);
  for (auto& owner : owners) owner = 0;
  EXPECT_EQ(ff_wait(patient.get(), ticket), FF_INVALID);
  EXPECT_EQ(read(region, 1), 1001);
}

TEST_F(TimeoutsTest, AStartedReadsTimeRunsWhileItsThreadWaitsForAWrite) {
  const auto region = job.open("data");
  pause_agent();
  Stamped out(0);
  ff_ticket writing = 0;
  ff_ticket reading = 0;
  ASSERT_EQ(ff_write_start(region.get(), 1, Stamped(7).words.data(), &writing), FF_PENDING);
  ASSERT_EQ(ff_read_start(region.get(), 2, out.words.data(), &reading), FF_PENDING);
  EXPECT_NE(ff_wait(job.get(), writing), FF_OK);
  const Nanos start = clock_now();
  EXPECT_NE(ff_wait(job.get(), reading), FF_OK);
  EXPECT_LT(clock_now() - start, kTimeout);
}

// Its second row lies in a block that is on its way.
TEST_F(TimeoutsTest, AGatherHasOneTimeoutAcrossItsFallbackToBlocks) {
  constexpr Nanos kGatherTimeout = 6 * kSecond;
  constexpr Nanos kFirstRowTakes = 2 * kSecond;
  create(job, "rows", 3, FF_REGION_SEALED).seal();
  const auto offsets = row_offsets(2);
  const auto timed = [&] {
    cluster.signal(Role::kAgent, 0, SIGCONT);
    const auto reader =
        attach(0, {.prefetch = FF_PREFETCH_OFF, .timeout_ms = kGatherTimeout / kMillisecond});
    const Attachment& agent = attachment_of(reader);
    const auto region = reader.open("rows");
    const RegionHandle& handle = *region.get()->handle;
    // Nobody looks for marks in an empty cache, as this one seems while it takes its first block.
    EXPECT_EQ(read(region, 2), 0);
    EXPECT_TRUE(
        wait_until(kPatience, [&] { return agent.cache().find(handle.key(2)) != kNoEntry; }));
    pause_agent();
    agent.cache().intake().mark(handle.key(1));
    const std::jthread io_worker([&] {
      EXPECT_TRUE(wait_until(kPatience, [&] {
        return !std::ranges::all_of(agent.request_buffers()[0].requests, &Request::has_ended);
      }));
      sleep(kFirstRowTakes);
      answer_requests(agent, kLeastPieceBytes);
    });
    std::array<std::uint64_t, 2> words{};
    const Nanos start = clock_now();
    EXPECT_EQ(ff_gather(region.get(), offsets.data(), 2, 8, words.data()), FF_TIMEOUT);
    const bool has_fallen_back = testing::Value(ff_last_error(), testing::HasSubstr("block 1"));
    return has_fallen_back ? clock_now() - start : kNever;
  };
  EXPECT_TRUE(ever_takes_less(kGatherTimeout + kFirstRowTakes, timed));
}

TEST_F(TimeoutsTest, AWorkersFirstCallHasOneTimeout) {
  const auto region = job.open("data");
  for (std::size_t server = 0; server < 3; ++server) cluster.signal(Role::kServer, server, SIGSTOP);
  const auto timed = [&] {
    pause_agent();
    const Nanos start = clock_now();
    Child worker([&] {
      job.inherit();
      Stamped out;
      EXPECT_THAT(ff_read(region.get(), 1, &out), testing::AnyOf(FF_TIMEOUT, FF_UNAVAILABLE));
    });
    sleep(kTimeout * 8 / 10);
    cluster.signal(Role::kAgent, 0, SIGCONT);
    EXPECT_TRUE(worker.passes());
    return clock_now() - start;
  };
  EXPECT_TRUE(ever_takes_less(kTimeout * 17 / 10, timed));
}

}  // namespace
}  // namespace ff
