// Calls of the library in which each request for memory, a mapping or a socket fails in turn.
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "admin/wait_until.h"
#include "base/scratch_directory.h"
#include "client/cluster_fixture.h"
#include "shortage/shortage.h"

namespace ff {
namespace {

using testing::AnyOf;

ff_status scatter_word(const fairfetch::Region& region, std::uint64_t value) {
  const std::uint64_t offset = 0;
  return ff_scatter(region.get(), &offset, 1, sizeof value, &value);
}

std::uint64_t first_word(const fairfetch::Region& region) {
  Stamped block;
  region.read(0, block.bytes());
  return block.words[0];
}

void expect_no_ticket(const fairfetch::Job& job) {
  for (ff_ticket ticket = 0; ticket < kTickets; ++ticket) {
    ASSERT_EQ(ff_poll(job.get(), ticket), FF_INVALID) << "ticket " << ticket << " is still taken";
  }
}

std::ptrdiff_t open_files() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

class ShortageTest : public ClusterTest {
 protected:
  void restart_agent() {
    cluster.stop(Role::kAgent, 0);
    cluster.start(Role::kAgent, 0);
    cluster.wait_ready(Role::kAgent, 0);
  }
};

// The parameter is whether the shortage lasts to the end of the call.
class EachInTurn : public ShortageTest, public testing::WithParamInterface<bool> {
 protected:
  // Gives `attempt` a shortage that comes one request later each time, until it comes too late.
  static void in_turn(const std::function<void(Shortage&)>& attempt) {
    std::size_t granted = 0;
    for (bool has_struck = true; has_struck && !HasFailure(); ++granted) {
      SCOPED_TRACE(testing::Message() << "after " << granted << " requests");
      Shortage shortage{granted, GetParam()};
      attempt(shortage);
      has_struck = shortage.has_struck;
    }
    EXPECT_GT(granted, 1) << "the call needs nothing";
  }

  struct Program {
    fairfetch::Job job;
    fairfetch::Region own;  // Its only block holds 1.
  };
  // A restart takes far longer than a call, so one is shared by many programs.
  Program next_program_after_restart() {
    if (waiting_.empty()) {
      while (waiting_.size() < 40) {
        const auto job = attach(0, {.cache_blocks = 16});
        waiting_.push_back({job, create(job, "own", 1, FF_REGION_PRIVATE)});
        write(waiting_.back().own, 0, 1);
      }
      restart_agent();
    }
    Program next = std::move(waiting_.back());
    waiting_.pop_back();
    return next;
  }

 private:
  std::vector<Program> waiting_;
};

INSTANTIATE_TEST_SUITE_P(Shortage, EachInTurn, testing::Bool(),
                         [](const auto& each) { return each.param ? "Lasting" : "Brief"; });

TIMED_SUITE(EachInTurn);

TEST_P(EachInTurn, AWriteThatIsRefusedAtARestartNeverLands) {
  in_turn([&](Shortage& shortage) {
    const auto [job, own] = next_program_after_restart();
    const ff_status status = shortage.during([&, &own = own] { return scatter_word(own, 2); });
    ASSERT_THAT(status, AnyOf(FF_OK, FF_LIMIT, FF_UNAVAILABLE)) << ff_last_error();
    EXPECT_EQ(first_word(own), status == FF_OK ? 2 : 1);
    expect_no_ticket(job);
    write(own, 0, 3);
    EXPECT_EQ(read(own, 0), 3);
  });
}

TEST_P(EachInTurn, AProgramThatFailsToReturnKeepsItsPrivateRegion) {
  const auto agent_has_only = [&](std::size_t jobs) {
    const Json tenants = cluster.stats(Role::kAgent, 0).at("tenants");
    return tenants.empty() ? jobs == 0 : tenants[0].at("jobs") == jobs;
  };
  in_turn([&](Shortage& shortage) {
    const Program program = next_program_after_restart();
    ff_job_stats stats{};
    shortage.during([&] { return ff_stats(program.job.get(), &stats); });
    // The agent must have dealt with the hang-up, if there was one.
    const bool is_back = !attachment_of(program.job).is_lost();
    ASSERT_TRUE(wait_until(30 * kSecond, [&] { return agent_has_only(is_back ? 1 : 0); }));
    EXPECT_EQ(read(program.own, 0), 1);
  });
}

TEST_P(EachInTurn, AWriteThatAPausedAgentMayYetTakeIsUnknown) {
  create(attach(0), "data", 1);
  // Such a job gives etcd only a second, so it just opens the region, for as long as that takes.
  std::optional<Program> hasty;
  ASSERT_TRUE(wait_until(60 * kSecond, [&] {
    try {
      const auto job = attach(0, {.timeout_ms = 100});
      hasty = {job, job.open("data")};
    } catch (const Error& error) {
      EXPECT_EQ(error.status(), FF_UNAVAILABLE) << error.what();
    }
    return hasty.has_value();
  }));
  const fairfetch::Job& job = hasty.value().job;
  const fairfetch::Region& region = hasty.value().own;
  const Channel& channel = attachment_of(job).channel(0);
  cluster.signal(Role::kAgent, 0, SIGSTOP);
  const auto pending = [&] { return std::ranges::count_if(channel.tickets, is_pending); };
  in_turn([&](Shortage& shortage) {
    const auto before = pending();
    const ff_status status = shortage.during([&] { return scatter_word(region, 2); });
    EXPECT_EQ(status, pending() == before ? FF_LIMIT : FF_WRITE_UNKNOWN) << ff_last_error();
    EXPECT_STRNE(ff_last_error(), "");
    expect_no_ticket(job);
  });
  cluster.signal(Role::kAgent, 0, SIGCONT);
}

TEST_P(EachInTurn, AWriteThatACrashedAgentHadTakenIsUnknown) {
  const auto job = attach(0, {.timeout_ms = 60'000});
  const auto region = create(job, "data", 1);
  write(region, 0, 1);
  Channel& channel = attachment_of(job).channel(0);
  for (ServerId id = 0; id < 3; ++id) cluster.signal(Role::kServer, id, SIGSTOP);
  const Stamped block(2);
  ff_ticket ticket = 0;
  ASSERT_EQ(ff_write_start(region.get(), 0, &block, &ticket), FF_PENDING);
  ASSERT_TRUE(wait_until(30 * kSecond, [&] { return channel.requests[1].position != 2; }));
  cluster.kill(Role::kAgent, 0);
  const Nanos start = clock_now();
  Shortage shortage{0, GetParam()};
  EXPECT_EQ(shortage.during([&] { return ff_wait(job.get(), ticket); }), FF_WRITE_UNKNOWN);
  EXPECT_GE(clock_now() - start, cluster.config().timing.lease_ns / 2);
  expect_no_ticket(job);
}

TEST_P(EachInTurn, ABatchThatFailsHalfWayIsUnknown) {
  const auto job = attach(0);
  const auto region = create(job, "data", 1);
  // More than one write can hold for a block, so that they take several rounds.
  const std::vector<std::uint64_t> offsets(20'000, 0);
  const std::vector<std::uint64_t> ones(offsets.size(), 1);
  in_turn([&](Shortage& shortage) {
    const std::uint64_t before = first_word(region);
    const ff_status status = shortage.during([&] {
      return ff_scatter_add(region.get(), offsets.data(), offsets.size(), 8, ones.data(),
                            FF_UINT64);
    });
    expect_no_ticket(job);
    if (status == FF_WRITE_UNKNOWN) return;
    EXPECT_EQ(first_word(region) - before, status == FF_OK ? ones.size() : 0) << ff_last_error();
  });
}

TEST_P(EachInTurn, ATraceThatCannotGrowFailsNoWrite) {
  const ScratchDirectory folder;
  setenv("FAIRFETCH_TRACE", (folder.path() / "trace").c_str(), 1);
  in_turn([&](Shortage& shortage) {
    const auto job = attach(0);
    const auto region =
        create(job, "a name that is too long for a short string", 1, FF_REGION_PRIVATE);
    expect_no_ticket(job);
    const Stamped block(2);
    EXPECT_EQ(shortage.during([&] { return ff_write(region.get(), 0, &block); }), FF_OK);
  });
  unsetenv("FAIRFETCH_TRACE");
}

TEST_P(EachInTurn, AChangeToTheCatalogIsMadeOrRefusedOrInDoubt) {
  const auto job = attach(0);
  const auto other = attach(1);
  const char* const name = "a name that is too long for a short string";
  // Returns whether the change was made.
  const auto check = [&](ff_status status, bool makes) {
    ff_region* found = nullptr;
    const bool is_made = (ff_open(other.get(), name, &found) == FF_OK) == makes;
    ff_close(found);
    if (status != FF_UNAVAILABLE) {
      EXPECT_EQ(status, is_made ? FF_OK : FF_LIMIT);
    }
    return is_made;
  };
  in_turn([&](Shortage& shortage) {
    const ff_region_options options{.size_bytes = kBlockBytes};
    ff_region* made = nullptr;
    const ff_status status =
        shortage.during([&] { return ff_create(job.get(), name, &options, &made); });
    if (check(status, true)) job.remove(name);
    ff_close(made);
  });
  in_turn([&](Shortage& shortage) {
    const auto region = create(job, name, 1, FF_REGION_SEALED);
    if (check(shortage.during([&] { return ff_seal(region.get()); }), true)) job.remove(name);
  });
  in_turn([&](Shortage& shortage) {
    create(job, name, 1);
    if (!check(shortage.during([&] { return ff_delete(job.get(), name); }), false))
      job.remove(name);
  });
}

TEST_P(EachInTurn, AJobsWholeLifeLeavesNothingBehind) {
  const ff_job_options options{.directory = cluster.directory().c_str(), .cache_blocks = 16};
  const ff_region_options own{.size_bytes = 8 * kBlockBytes, .kind = FF_REGION_PRIVATE};
  attach(0);  // The process keeps some descriptors from its first job on.
  const auto files = open_files();
  in_turn([&](Shortage& shortage) {
    shortage.during([&] {
      ff_job* job = nullptr;
      ff_region* region = nullptr;
      std::array<std::uint64_t, 2> offsets{0, 3 * kBlockBytes};
      std::array<std::uint64_t, 2> words{};
      if (ff_attach(&options, &job) == FF_OK && ff_create(job, "own", &own, &region) == FF_OK) {
        ff_gather(region, offsets.data(), offsets.size(), sizeof words[0], words.data());
      }
      ff_detach(job);
      return 0;
    });
    EXPECT_EQ(open_files(), files);
  });
  EXPECT_TRUE(wait_until(30 * kSecond, [&] { return cluster.status().at("reserved_bytes") == 0; }));
}

// A sanitizer's own mappings can't live with a limit.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
TIMED_TEST_F(ShortageTest, AProgramWithNoRoomForASecondCacheReturns) {
  const auto job = attach(0, {.cache_blocks = 131'072});
  const auto own = create(job, "own", 1, FF_REGION_PRIVATE);
  write(own, 0, 1);
  restart_agent();
  rlim_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  rlimit limit{pages * getpagesize() + (256 << 20), RLIM_INFINITY};
  ASSERT_EQ(setrlimit(RLIMIT_AS, &limit), 0);
  Stamped block;
  EXPECT_EQ(ff_read(own.get(), 0, &block), FF_OK) << ff_last_error();
  limit.rlim_cur = RLIM_INFINITY;
  ASSERT_EQ(setrlimit(RLIMIT_AS, &limit), 0);
  EXPECT_EQ(block.value(), 1);
}
#endif

}  // namespace
}  // namespace ff
