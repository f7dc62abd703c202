// Saves that meet a failing disk, and saved data that has been damaged since.
#include <sys/stat.h>
#include <sys/syscall.h>

#include <csignal>
#include <thread>

#include "admin/admin_client.h"
#include "control/deployment_fixture.h"
#include "daemon/daemons.h"
#include "saved_data/no_network.h"
#include "server_daemon/save_state.h"
#include "server_daemon/saved_file.h"

namespace {

std::atomic<bool> folders_fail_to_sync = false;
std::atomic<bool> files_fail_to_sync = false;

}  // namespace

// Takes the C library's place in this program.
extern "C" int fsync(int fd) {
  struct stat status {};
  if (fstat(fd, &status) == 0 &&
      (S_ISDIR(status.st_mode) ? folders_fail_to_sync : files_fail_to_sync)) {
    errno = EIO;
    return -1;
  }
  return static_cast<int>(syscall(SYS_fsync, fd));
}

namespace ff {
namespace {

namespace fs = std::filesystem;

class Saving : public DeploymentTest {
 protected:
  Saving() { pair.servers = 2; }

  LocalOptions pair = options(directory);
};

TIMED_SUITE(Saving);

// The file may outlast a crash, and would then be believed.
TEST_F(Saving, AServerWhoseFileMayBeInPlaceTakesNoMoreWrites) {
  cluster.emplace(pair);
  store("a", 100);
  cluster->stop(Role::kServer, 1);
  const ClusterConfig config = cluster->config();
  std::thread server([&] { run_server(config, 1); });
  const auto is_ready = [&] {
    return probe(config.servers[1].admin, kSecond) == Readiness::kReady;
  };
  // NOLINTNEXTLINE(bugprone-bad-signal-to-kill-thread): the server waits for it on that thread.
  const auto stop = [&] { pthread_kill(server.native_handle(), SIGTERM); };
  EXPECT_TRUE(wait_until(kPatience, is_ready));

  folders_fail_to_sync = true;
  stop();
  EXPECT_TRUE(wait_until(kPatience, [&] {
    return cluster->call(Role::kServer, 1, kSaveStatePath, {}).get<SaveState>().failures == 1;
  }));
  folders_fail_to_sync = false;
  EXPECT_TRUE(fs::exists(directory / "server-1.data"));
  EXPECT_FALSE(is_ready());
  EXPECT_TRUE(status_comes_to([](const Json& status) { return !status["servers"][1]["up"]; }));

  stop();
  server.join();
  EXPECT_FALSE(fs::exists(directory / "server-1.data.unused"));
  restart(Role::kServer, 1);
  expect_stored("a", 100);
}

// Were it to go on and join, the trailer would vouch for a file that lacks its writes.
TEST_F(Saving, AnUnjoinedServerWhoseTrailerMayBeInPlaceTakesNoWrites) {
  cluster.emplace(pair);
  store("a", 100);
  cluster->down();
  NoNetwork network;
  SavedFile file(directory,
                 {.id = 1,
                  .entry = {.incarnation = 7,
                            .capacity_blocks = cluster->config().servers[1].capacity_blocks}});
  const std::unique_ptr<Server> server = file.load(network);
  files_fail_to_sync = true;
  EXPECT_THAT([&] { file.save(*server); }, Fails(FF_WRITE_UNKNOWN, "Input/output error"));
  files_fail_to_sync = false;
  EXPECT_EQ(file.save(*server), file.path());
  EXPECT_FALSE(fs::exists(directory / "server-1.data.unused"));
}

TEST_F(Saving, DamageInEveryFileLosesNoBlockThatHasASoundCopy) {
  cluster.emplace(pair);
  store("a", 100);
  cluster->down();
  for (const ServerId id : {0, 1}) {
    const fs::path file = directory / fmt::format("server-{}.data", id);
    std::string bytes = text_of(file);
    bytes[50] ^= 1;
    // Some that it leads, and some that it backs up.
    for (std::uint64_t block = id; block < kBlocks; block += 50) {
      Stamped content(100 + block);
      bytes.at(bytes.find(reinterpret_cast<const char*>(content.words.data()), 0, kBlockBytes) +
               99) ^= 1;
    }
    write_private_file(file, bytes);
  }
  cluster.emplace(pair);
  expect_stored("a", 100);
}

}  // namespace
}  // namespace ff
