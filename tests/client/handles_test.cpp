// What a handle may do, and what its calls report, as others open, seal and close its region.
#include <csignal>
#include <thread>

#include "base/local_socket.h"
#include "base/pack.h"
#include "base/scratch_directory.h"
#include "client/c_api.h"
#include "client/cluster_fixture.h"
#include "protocol/job_control.h"

namespace ff {
namespace {

using HandlesTest = ClusterTest;

// Small numbers take fewer bytes, and a busy process in an old cluster has none.
TEST(Reattaching, TheLargestCallArrivesWhole) {
  constexpr std::uint64_t kLarge = std::numeric_limits<std::uint64_t>::max();
  const JobCall call{
      .verb = JobVerb::kRestore,
      .restorations = std::vector(kMaxRestorations, Restoration{kLarge, kLarge, true, true})};
  const ScratchDirectory scratch;
  const LocalSocket listener = LocalSocket::listen(scratch.path() / "socket");
  const auto program = LocalSocket::connect(scratch.path() / "socket");
  ASSERT_TRUE(program && program->send(pack(call)));
  const auto packet = listener.accept()->receive(kNever);
  EXPECT_TRUE(packet && packet->bytes == pack(call));
}

TEST_F(HandlesTest, EachOpeningHasTheRightsOfItsOwnTime) {
  load(create(attach(0), "data", 4), 10);
  const std::string credential = cluster.add_tenant("guest");
  const auto job = attach(0, {.credential = credential.c_str()});
  const auto open_with = [&](bool writable) {
    cluster.grant("default", "data", "guest", writable);
    return job.open("default/data");
  };
  const auto first = open_with(false);
  std::optional raised = open_with(true);
  write(*raised, 0, 1);
  EXPECT_THAT([&] { write(first, 0, 2); }, Fails(FF_READ_ONLY, "reading only"));

  AgentLink& link = job.get()->client.link();
  EXPECT_FALSE(link.open({.verb = JobVerb::kReopen, .region = first.id()})->writable);
  write(*raised, 0, 3);
  raised.reset();
  first.get()->handle->writable = true;  // The agent must not rely on the library.
  EXPECT_THAT([&] { write(first, 0, 4); }, Fails(FF_READ_ONLY, "read-only"));

  raised = open_with(true);
  const auto lowered = open_with(false);
  EXPECT_THAT([&] { write(lowered, 0, 5); }, Fails(FF_READ_ONLY, "reading only"));
  raised.reset();
  lowered.get()->handle->writable = true;
  EXPECT_THAT([&] { write(lowered, 0, 6); }, Fails(FF_READ_ONLY, "read-only"));
  EXPECT_EQ(read(first, 0), 3);
}

// Its reads stay pending while the servers are paused.
class PendingReads : public ClusterTest {
 protected:
  PendingReads() {
    load(*region, 100);
    signal_servers(SIGSTOP);
    for (std::uint64_t block = 0; block < out.size(); ++block) {
      EXPECT_EQ(ff_read_start(region->get(), block, &out[block], &tickets[block]), FF_PENDING);
    }
    EXPECT_EQ(job.stats().demand_reads, out.size());
  }

  void signal_servers(int signal) {
    for (std::size_t server = 0; server < 3; ++server)
      cluster.signal(Role::kServer, server, signal);
  }
  void expect_all(ff_status status) {
    for (const ff_ticket ticket : tickets) EXPECT_EQ(ff_wait(job.get(), ticket), status);
  }

  fairfetch::Job job = attach(0, {.cache_blocks = 1, .prefetch = FF_PREFETCH_OFF});
  std::optional<fairfetch::Region> region = create(job, "data", 256, FF_REGION_SEALED);
  std::array<Stamped, 4> out;
  std::array<ff_ticket, 4> tickets{};
};

TIMED_SUITE(PendingReads);

TEST_F(PendingReads, OutlastASeal) {
  region->seal();
  signal_servers(SIGCONT);
  expect_all(FF_OK);
  for (std::uint64_t block = 0; block < out.size(); ++block) {
    EXPECT_EQ(out[block].value(), 100 + block);
  }
}

TEST_F(PendingReads, DoNotTakeAClosedRegionForDeleted) {
  region.reset();
  expect_all(FF_INVALID);
}

TEST_F(PendingReads, DoNotTakeTheAgentsStopForADeletion) {
  cluster.stop(Role::kAgent, 0);
  expect_all(FF_UNAVAILABLE);
}

}  // namespace
}  // namespace ff
