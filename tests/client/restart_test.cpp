// A program's handles outlive its agent.
#include <csignal>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/wait_until.h"
#include "base/files.h"
#include "client/absences.h"
#include "client/child.h"
#include "client/cluster_fixture.h"
#include "client/patience.h"
#include "control/etcd_relay.h"

namespace ff {
namespace {

class RestartTest : public ClusterTest {
 protected:
  void start_agent() {
    cluster.start(Role::kAgent, 0);
    cluster.wait_ready(Role::kAgent, 0);
  }
  void restart_agent() {
    cluster.kill(Role::kAgent, 0);
    start_agent();
  }
  void signal_servers(int signal) {
    for (std::size_t server = 0; server < 3; ++server)
      cluster.signal(Role::kServer, server, signal);
  }
  bool comes_to_regions(int count) {
    return wait_until(kPatience, [&] { return cluster.status().at("regions") == count; });
  }

  fairfetch::Job job = attach(0, {.cache_blocks = 64, .timeout_ms = 30'000});
};

TIMED_SUITE(RestartTest);

TEST_F(RestartTest, EveryKindOfHandleGoesOn) {
  const auto shared = create(job, "shared", 256);
  const auto scratch = create(job, "scratch", 256, FF_REGION_PRIVATE);
  const auto loading = create(job, "loading", 256, FF_REGION_SEALED);
  const auto doomed = create(job, "doomed", 256);
  for (const auto* region : {&shared, &scratch, &loading}) load(*region, 1000);
  EXPECT_EQ(read(shared, 255), 1255);
  const ff_job_stats before = job.stats();

  cluster.stop(Role::kAgent, 0);
  const auto other = attach(1);
  write(other.open("shared"), 255, 7);
  other.remove("doomed");
  start_agent();

  write(scratch, 3, 4);  // It goes to the old agent's ring first.
  EXPECT_EQ(read(scratch, 3), 4);
  EXPECT_EQ(read(scratch, 100), 1100);
  EXPECT_EQ(read(shared, 255), 7);
  EXPECT_THAT([&] { read(doomed, 0); }, Fails(FF_NOT_FOUND, "deleted"));
  restart_agent();
  loading.seal();
  EXPECT_EQ(read(other.open("loading"), 9), 1009);
  EXPECT_EQ(job.stats().writes, before.writes + 1);
  EXPECT_GE(job.stats().fetched_blocks, before.fetched_blocks);
}

TEST_F(RestartTest, AWriteIsUnknownOnlyIfTheOldAgentHadTakenIt) {
  const auto region = create(job, "data", 256, FF_REGION_SEALED);
  load(create(attach(1), "cold", 4), 1000);
  const auto cold = job.open("cold");
  load(region, 1000);
  signal_servers(SIGSTOP);
  Stamped out;
  ff_ticket taken = 0;
  ff_ticket reading = 0;
  ff_ticket untaken = 0;
  ASSERT_EQ(ff_write_start(region.get(), 1, Stamped(1).words.data(), &taken), FF_PENDING);
  ASSERT_EQ(ff_read_start(cold.get(), 0, &out, &reading), FF_PENDING);
  const auto& requests = attachment_of(job).channel(0).requests;
  const auto is_untaken_write = [&](const RequestRecord& request) {
    return request.key != 0 && &requests[request.position % kTickets] != &request;
  };
  ASSERT_TRUE(
      wait_until(kPatience, [&] { return std::ranges::none_of(requests, is_untaken_write); }));
  cluster.signal(Role::kAgent, 0, SIGSTOP);
  ASSERT_EQ(ff_write_start(region.get(), 2, Stamped(2).words.data(), &untaken), FF_PENDING);
  cluster.kill(Role::kAgent, 0);
  signal_servers(SIGCONT);
  EXPECT_EQ(ff_poll(job.get(), reading), FF_PENDING);
  start_agent();

  EXPECT_THAT([&] { region.seal(); }, Fails(FF_INVALID, "pending"));
  EXPECT_TRUE(wait_until(kPatience, [&] { return ff_poll(job.get(), reading) != FF_PENDING; }));
  EXPECT_EQ(out.value(), 1000);
  EXPECT_EQ(ff_wait(job.get(), taken), FF_WRITE_UNKNOWN);
  EXPECT_EQ(ff_wait(job.get(), untaken), FF_OK);
  EXPECT_EQ(read(region, 2), 2);
  EXPECT_THAT([&] { region.seal(); }, Fails(FF_WRITE_UNKNOWN, "unknown outcome"));
}

// Each block has one writer, whose values rise. Another node writes the odd ones.
TEST_F(RestartTest, BusyThreadsSeeNoErrorButWritesInDoubtAndNoOldValue) {
  constexpr std::uint64_t kBlocks = 6;
  const auto region = create(job, "data", kBlocks);
  const auto remote = attach(1, {.timeout_ms = 30'000}).open("data");
  std::array<std::atomic<std::uint64_t>, kBlocks> acknowledged{};
  std::array<std::atomic<bool>, kBlocks> is_in_doubt{};
  std::atomic<std::uint64_t> rounds = 0;
  std::atomic<bool> may_doubt = false;
  const auto work = [&](const std::stop_token& stop, std::uint64_t own) {
    for (std::uint64_t value = 1; !stop.stop_requested(); ++value, ++rounds) {
      const ff_status status =
          ff_write((own % 2 == 0 ? region : remote).get(), own, Stamped(value).words.data());
      ASSERT_TRUE(status == FF_OK || (status == FF_WRITE_UNKNOWN && may_doubt && own % 2 == 0))
          << ff_last_error();
      if (status != FF_OK) is_in_doubt[own] = true;  // It may overwrite later ones.
      acknowledged[own] = value;
      for (std::uint64_t block = 0; block < kBlocks; ++block) {
        const std::uint64_t least = acknowledged[block];
        Stamped out;
        ASSERT_EQ(ff_read(region.get(), block, &out), FF_OK) << ff_last_error();
        ASSERT_TRUE(out.value() >= least || is_in_doubt[block]) << "block " << block;
      }
    }
  };
  std::vector<std::jthread> threads;
  threads.reserve(kBlocks);
  for (std::uint64_t own = 0; own < kBlocks; ++own) threads.emplace_back(work, own);
  const auto let_them_work = [&] {
    const std::uint64_t before = acknowledged[0];
    ASSERT_TRUE(wait_until(kPatience, [&] { return acknowledged[0] > before + 20; }));
  };
  for (const bool is_crash : {false, false, true, true}) {
    let_them_work();
    may_doubt = is_crash;
    is_crash ? cluster.kill(Role::kAgent, 0) : cluster.stop(Role::kAgent, 0);
    start_agent();
  }
  let_them_work();
}

// A large cache, so that dropping its blocks takes a while.
TEST_F(RestartTest, AStoppingAgentLeavesNoOldBlockInACache) {
  constexpr std::uint64_t kBlocks = 32'768;
  const auto remote = create(attach(1, {.timeout_ms = 30'000}), "data", kBlocks);
  const auto region = attach(0, {.cache_blocks = kBlocks, .timeout_ms = 30'000}).open("data");
  std::vector<Stamped> all(kBlocks);
  region.read(first_blocks(kBlocks), std::as_writable_bytes(std::span(all)));
  std::atomic<std::uint64_t> next = 0;
  const auto work = [&](const std::stop_token& stop) {
    for (std::uint64_t block = 0; !stop.stop_requested() && (block = next++) < kBlocks;) {
      write(remote, block, 1);
      Stamped out(1);
      if (ff_peek(region.get(), block, &out) != FF_OK) continue;
      ASSERT_EQ(out.value(), 1) << "block " << block;
    }
  };
  const std::array threads{std::jthread(work), std::jthread(work)};
  ASSERT_TRUE(wait_until(kPatience, [&] { return next > 10; }));
  cluster.stop(Role::kAgent, 0);
  start_agent();
}

TEST_F(RestartTest, NoAddIsLostOrDoneTwice) {
  const auto region = create(job, "sums", 64);
  std::vector<std::uint64_t> offsets = first_blocks(64);
  for (std::uint64_t& offset : offsets) offset *= kBlockBytes;
  const std::vector<std::uint64_t> ones(offsets.size(), 1);
  std::atomic<std::uint64_t> acknowledged = 0;
  std::atomic<std::uint64_t> unknown = 0;
  const auto add = [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const ff_status status =
          ff_scatter_add(region.get(), offsets.data(), offsets.size(), 8, ones.data(), FF_UINT64);
      ASSERT_THAT(status, testing::AnyOf(FF_OK, FF_WRITE_UNKNOWN)) << ff_last_error();
      ++(status == FF_OK ? acknowledged : unknown);
    }
  };
  {
    const std::array adders{std::jthread(add), std::jthread(add)};
    for (int restarts = 0; restarts < 4; ++restarts) {
      const std::uint64_t before = acknowledged;
      ASSERT_TRUE(wait_until(kPatience, [&] { return acknowledged > before + 20; }));
      restart_agent();
    }
  }
  std::vector<std::uint64_t> sums(offsets.size());
  region.gather(offsets, 8, std::as_writable_bytes(std::span(sums)));
  EXPECT_THAT(sums, testing::Each(testing::Ge(acknowledged.load())));
  EXPECT_THAT(sums, testing::Each(testing::Le(acknowledged + unknown)));
  EXPECT_LE(unknown, 2 * 4);
}

TEST_F(RestartTest, ACallOutlivesASlowRestartByDefault) {
  load(create(job, "data", 4), 10);
  const auto region = attach(0).open("data");
  const auto hasty = attach(0, {.timeout_ms = 100}).open("data");
  cluster.stop(Role::kAgent, 0);
  EXPECT_THAT([&] { read(hasty, 0); }, Fails(FF_UNAVAILABLE, "has stopped"));
  const std::jthread restart([&] {
    std::this_thread::sleep_for(std::chrono::seconds(3));
    start_agent();
  });
  EXPECT_EQ(read(region, 1), 11);
}

TEST(Absences, AreForgottenOnceNoCallHasMetOneForAWhile) {
  EXPECT_FALSE(has_given_up_on_agent("one", 0, 10));
  give_up_on_agent("one", 100);
  EXPECT_FALSE(has_given_up_on_agent("another", 101, 10));
  EXPECT_TRUE(has_given_up_on_agent("one", 109, 10));
  EXPECT_TRUE(has_given_up_on_agent("one", 118, 10));
  EXPECT_FALSE(has_given_up_on_agent("one", 129, 10));
  EXPECT_FALSE(has_given_up_on_agent("one", 130, 10));
}

TEST_F(RestartTest, CallsFailWhileTheAgentStaysAwayAndWorkOnceItIsBack) {
  load(create(job, "data", 4), 10);
  const auto hasty = attach(0, {.timeout_ms = 1000});
  const auto region = hasty.open("data");
  const auto by_default = attach(0).open("data");
  const auto of_another_job = attach(0).open("data");
  std::optional scratch = create(hasty, "scratch", 4, FF_REGION_PRIVATE);
  cluster.stop(Role::kAgent, 0);

  EXPECT_THAT([&] { read(region, 0); }, Fails(FF_UNAVAILABLE, "has stopped"));
  EXPECT_THAT([&] { write(region, 1, 0); }, Fails(FF_UNAVAILABLE, "has stopped"));
  EXPECT_THAT([&] { return hasty.open("data"); }, Fails(FF_UNAVAILABLE, "has stopped"));
  EXPECT_THAT([&] { read(by_default, 0); }, Fails(FF_UNAVAILABLE, "has stopped"));
  EXPECT_THAT([&] { read(of_another_job, 0); }, Fails(FF_UNAVAILABLE, "an earlier call waited"));
  EXPECT_THAT([&] { read(region, 0); }, Fails(FF_UNAVAILABLE, "is not back yet"));
  scratch.reset();
  start_agent();
  EXPECT_EQ(read(by_default, 0), 10);
  Stamped out;
  EXPECT_TRUE(wait_until(kPatience, [&] { return ff_read(region.get(), 1, &out) == FF_OK; }));
  EXPECT_EQ(out.value(), 11);
  EXPECT_TRUE(comes_to_regions(1));
}

TEST_F(RestartTest, ASealThatMayHaveTakenEffectIsNotReportedAsRefused) {
  const auto region = create(attach(0, {.timeout_ms = 60'000}), "data", 1, FF_REGION_SEALED);
  write(region, 0, 7);
  const auto other = attach(1);
  std::atomic<bool> is_killed = false;
  EtcdRelay relay(cluster);
  relay.follow([&](const Json& request, const auto& pass_on) {
    pass_on();
    if (is_killed || !EtcdRelay::writes(request, "regions/0")) return;
    cluster.kill(Role::kAgent, 0);  // Before the controller hears of its commit.
    is_killed = true;
  });
  auto sealed = std::async(std::launch::async, [&] { return ff_seal(region.get()); });
  ASSERT_TRUE(wait_until(kPatience, [&] { return is_killed.load(); }));
  EXPECT_TRUE(
      wait_until(kPatience, [&] { return ff_delete(other.get(), "data") == FF_NOT_FOUND; }));
  cluster.start(Role::kAgent, 0);
  EXPECT_EQ(sealed.get(), FF_UNAVAILABLE);
  cluster.kill(Role::kController, 0);
}

TEST_F(RestartTest, RightsAreCheckedAgain) {
  for (const char* name : {"lowered", "raised"}) load(create(job, name, 4), 10);
  const std::string credential = cluster.add_tenant("guest");
  const auto guest = attach(0, {.credential = credential.c_str()});
  cluster.grant("default", "lowered", "guest", true);
  cluster.grant("default", "raised", "guest", false);
  const auto lowered = guest.open("default/lowered");
  const auto raised = guest.open("default/raised");
  cluster.grant("default", "lowered", "guest", false);
  cluster.grant("default", "raised", "guest", true);
  restart_agent();
  for (const auto* region : {&lowered, &raised}) {
    EXPECT_THAT([&] { write(*region, 0, 1); }, Fails(FF_READ_ONLY, "read"));
    EXPECT_EQ(read(*region, 0), 10);
  }
}

TEST_F(RestartTest, ADeclaredIndexStillBringsItsRows) {
  load(create(job, "rows", 300), 1000);
  load(create(job, "ids", 8), 200);
  const auto reader = attach(0, {.prefetch = FF_PREFETCH_OFF});
  const auto rows = reader.open("rows");
  const auto ids = reader.open("ids");
  ids.declare_index(8, rows, kBlockBytes);
  restart_agent();
  for (const std::uint64_t block : {6, 0, 1, 2}) read(ids, block);
  EXPECT_TRUE(wait_until(kPatience, [&] {
    read(ids, 2);
    return ff_peek(rows.get(), 202, nullptr) == FF_OK;
  }));
}

TEST_F(RestartTest, AnIdleProgramKeepsWhatItHadAndADeadOneDoesNot) {
  const auto scratch = create(job, "scratch", 256, FF_REGION_PRIVATE);
  load(scratch, 1000);
  const auto publish = [&](std::uint64_t base) {
    const auto version = attach(1).create(
        "table", {.size_bytes = 256 * kBlockBytes, .kind = FF_REGION_SEALED, .replace = 1});
    load(version, base);
    version.seal();
  };
  publish(2000);
  std::optional table = job.open("table");
  publish(3000);
  EXPECT_EQ(read(*table, 0), 2000);
  {
    const Signpost created;
    const Child doomed([&] {
      const auto own = create(attach(0), "own", 4, FF_REGION_PRIVATE);
      created.reach();
      pause();
    });
    created.await();
    cluster.kill(Role::kAgent, 0);
  }
  publish(4000);
  ClusterConfig config = cluster.config();
  config.reap_after_ns = kMillisecond;
  write_private_file(cluster.directory() / "cluster.toml", config_text(config));
  start_agent();

  EXPECT_TRUE(comes_to_regions(3));
  EXPECT_EQ(read(scratch, 100), 1100);
  EXPECT_EQ(read(*table, 200), 2200);
  table.reset();
  EXPECT_TRUE(comes_to_regions(2));
}

}  // namespace
}  // namespace ff
