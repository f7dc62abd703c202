// Processes that close standard streams, end their first thread, cancel threads or open no files.
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <filesystem>
#include <thread>

#include "admin/wait_until.h"
#include "client/child.h"
#include "client/cluster_fixture.h"

namespace ff {
namespace {

class OddProcessTest : public ClusterTest {
 protected:
  OddProcessTest() { load(create(attach(1), "data", 64), 1000); }
};

TIMED_TEST_F(OddProcessTest, ClosedStandardStreamsStayClosed) {
  const auto close_all = [] {
    for (const int stream : {0, 1, 2}) close(stream);
  };
  const auto expect_closed = [] {
    for (const int stream : {0, 1, 2}) {
      EXPECT_TRUE(::write(stream, "warning\n", 8) < 0 && errno == EBADF);
    }
  };
  const Signpost attached;
  const Signpost restarted;
  Child program([&] {
    close_all();
    setenv("FAIRFETCH_TRACE", (cluster.directory() / "trace.csv").c_str(), 1);
    const auto job = attach(0, {.timeout_ms = 30'000});
    expect_closed();
    const auto region = job.open("data");
    close_all();
    attached.reach();
    restarted.await();
    EXPECT_EQ(read(region, 1), 1001);
    expect_closed();
  });
  attached.await();
  cluster.kill(Role::kAgent, 0);
  cluster.start(Role::kAgent, 0);
  restarted.reach();
  EXPECT_TRUE(program.passes());
}

#ifndef __SANITIZE_THREAD__  // It lets no forked child start a thread.
TIMED_TEST_F(OddProcessTest, AThreadAttachesAfterTheFirstHasEnded) {
  const std::string long_path = cluster.directory() / std::string(120, 'x');
  std::filesystem::create_directory_symlink(cluster.directory(), long_path);
  const auto work = [&] {
    EXPECT_TRUE(wait_until(30 * kSecond, [] { return access("/proc/self/fd/1", F_OK) != 0; }));
    for (const char* directory : {cluster.directory().c_str(), long_path.c_str()}) {
      EXPECT_NO_THROW(
          EXPECT_EQ(read(fairfetch::Job({.directory = directory}).open("data"), 1), 1001));
    }
    _exit(HasFailure() ? 1 : 0);
  };
  EXPECT_TRUE(Child([&] {
                std::thread(work).detach();
                syscall(SYS_exit, 0);  // As pthread_exit, without unwinding the test.
              }).passes());
}
#endif

TEST_F(OddProcessTest, ACancellationWaitsForTheProgramsOwnPoint) {
  const ff_job_options options{.directory = cluster.directory().c_str()};
  const auto cancelled = [&] {
    pthread_cancel(pthread_self());
    ff_job* job = nullptr;
    ff_region* region = nullptr;
    Stamped out;
    const bool works = ff_attach(&options, &job) == FF_OK &&
                       ff_open(job, "data", &region) == FF_OK &&
                       ff_open(job, "data", &region) == FF_OK && ff_read(region, 1, &out) == FF_OK;
    ff_close(region);
    ff_detach(job);
    int state = PTHREAD_CANCEL_DISABLE;
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &state);
    EXPECT_TRUE(works);
    EXPECT_EQ(out.value(), 1001);
    EXPECT_EQ(state, PTHREAD_CANCEL_ENABLE);
  };
  std::jthread(cancelled).join();
}

#ifndef __SANITIZE_ADDRESS__  // Its checks of virtual calls open pipes.
TIMED_TEST_F(OddProcessTest, CallsWorkUnderALimitOfNoOpenFiles) {
  EXPECT_TRUE(Child([&] {
                const auto job = attach(0, {.timeout_ms = 10'000});
                const rlimit none{};
                ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &none), 0);
                EXPECT_EQ(read(job.open("data"), 1), 1001);
              }).passes());
}
#endif

}  // namespace
}  // namespace ff
