// A local cluster's folder: whose it is, and what is deleted, edited or damaged in it.
#include <fcntl.h>
#include <sys/file.h>
#include <sys/wait.h>

#include <csignal>

#include "base/directory.h"
#include "cluster/operator_client.h"
#include "control/deployment_fixture.h"
#include "controller_daemon/rollback_check.h"
#include "daemon/life_sign.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

class Folders : public DeploymentTest {
 protected:
  void up_with(const std::function<void(LocalOptions&)>& change) {
    LocalOptions wanted = options(directory);
    change(wanted);
    cluster.reset();
    cluster.emplace(wanted);
  }
};

TEST_F(Folders, UpLeavesADeploymentsDataAlone) {
  for (const char* name : {"server-3.data", "controller-0.mark", "agent-0.roll"}) {
    write_private_file(directory / name, "");
    EXPECT_THAT([&] { up(); }, Fails(FF_EXISTS, name));
    fs::remove(directory / name);
    EXPECT_TRUE(fs::is_empty(directory));
  }
}

TEST_F(Folders, UpLeavesADeploymentsDaemonsAlone) {
  const ClusterConfig none;
  Launcher launcher(none, false);
  const Process server(directory, Role::kServer, 0);
  launcher.launch(server, {"sleep", "1000"}, directory);
  EXPECT_THAT([&] { up(); }, Fails(FF_EXISTS, "running daemons"));
  EXPECT_TRUE(server.is_running());
}

TIMED_TEST_F(Folders, NoEtcdIsStartedForAFileThatWasWrittenByHand) {
  write_private_file(directory / "secret", std::string(64, 'a'));
  write_private_file(directory / "cluster.toml", R"(secret_file = "secret"
etcd = [{endpoint = "unix:none"}]
controller = [{address = "2", admin = "3"}]
server = [{address = "4", admin = "5", capacity = "1GiB"}]
node = [{admin = "6", cache_limit = "1GiB"}])");
  LocalCluster attached = LocalCluster::attach(directory);
  EXPECT_THAT([&] { attached.start(Role::kEtcd, 0); }, Fails(FF_INVALID, "left alone"));
  attached.kill(Role::kEtcd, 0);
}

TIMED_TEST_F(Folders, DaemonsAreFoundWithoutTheirLockFiles) {
  up();
  store("a", 100);
  const pid_t etcd = cluster->pid(Role::kEtcd, 0);
  for (const char* name : {"run", "logs"}) fs::remove_all(directory / name);
  EXPECT_EQ(cluster->pid(Role::kEtcd, 0), etcd);
  EXPECT_THAT([&] { LocalCluster again(options(directory)); }, Fails(FF_EXISTS, "already running"));
  cluster->down();
  up();
  expect_stored("a", 100);
}

TIMED_TEST_F(Folders, TheDaemonsOfADeletedClusterHarmNoLaterOne) {
  LocalCluster strays(options(directory));
  const std::array pids{strays.pid(Role::kAgent, 0), strays.pid(Role::kServer, 0)};
  // In one step, since the daemons renew files of their own.
  const fs::path deleted = directory.string() + ".deleted";
  fs::rename(directory, deleted);
  fs::remove_all(deleted);
  up();
  store("a", 100);
  cluster->stop(Role::kServer, 0);
  const std::string saved = text_of(directory / "server-0.data");
  for (const pid_t pid : pids) {
    siginfo_t end{};
    kill(pid, SIGTERM);
    waitid(P_PID, pid, &end, WEXITED | WNOWAIT);
  }
  EXPECT_TRUE(text_of(directory / "server-0.data") == saved);
  EXPECT_EQ(read(attach(0).open("a"), 0), 100);
}

TIMED_TEST_F(Folders, AFailedUpDoesNotRaiseTheLeastShape) {
  up();
  store("a", 100);
  cluster->down();
  const auto grow_and_fail = [](LocalOptions& wanted) {
    wanted.servers = 5;
    wanted.capacity_blocks = std::uint64_t{1} << 30;
    wanted.program = "/bin/false";
  };
  EXPECT_THAT([&] { up_with(grow_and_fail); }, Fails(FF_UNAVAILABLE, "has stopped"));
  up();
  expect_stored("a", 100);
}

TIMED_TEST_F(Folders, TwoCommandsDoNotAddOneServerTwice) {
  up();
  LocalCluster late = LocalCluster::attach(directory);
  cluster->add_server();
  const std::string file = text_of(directory / "cluster.toml");
  EXPECT_THROW(late.add_server(), Error);
  EXPECT_EQ(text_of(directory / "cluster.toml"), file);
}

TIMED_TEST_F(Folders, UpKeepsWhatWasEditedInTheClusterFile) {
  up();
  cluster->down();
  change_config([](ClusterConfig& config) {
    config.reap_after_ns = 7 * kSecond;
    config.timing.suspect_ns = 2 * kSecond;
    config.servers[2].host = "rack";
    config.nodes[1].tenant_share = 1;
    config.nodes[1].cache_limit_blocks = 1 << 16;
  });
  up();
  const ClusterConfig& config = cluster->config();
  EXPECT_EQ(config.reap_after_ns, 7 * kSecond);
  EXPECT_EQ(config.timing.suspect_ns, 2 * kSecond);
  EXPECT_EQ(config.servers[2].host, "rack");
  EXPECT_EQ(config.nodes[1].tenant_share, 1);
  EXPECT_EQ(config.nodes[1].cache_limit_blocks, 1 << 16);
}

// As when it has read the file, and then waited for an `up` that added a server.
TIMED_TEST_F(Folders, ACommandActsOnTheClusterAsItIsOnceItHasItsTurn) {
  up();
  LocalCluster stopper = LocalCluster::attach(directory);
  LocalCluster eraser = LocalCluster::attach(directory);
  const ServerId added = cluster->add_server();
  cluster->wait_ready(Role::kServer, added);
  stopper.down();
  EXPECT_FALSE(cluster->is_running());
  cluster->start(Role::kServer, added);
  eraser.erase();
  EXPECT_FALSE(has_running_daemon(directory));
}

TIMED_TEST_F(Folders, DownFailsIfTheClusterFileLeavesOutARunningServer) {
  up();
  const ClusterConfig whole = cluster->config();
  change_config([](ClusterConfig& config) { config.servers.pop_back(); });
  EXPECT_THAT([&] { LocalCluster::attach(directory).down(); }, Fails(FF_NOT_FOUND, "not list"));
  change_config([&](ClusterConfig& config) { config = whole; });
  LocalCluster::attach(directory).down();
  EXPECT_FALSE(cluster->is_running());
}

// Everything was killed once etcd had the first map, and before anybody had heard of that.
TIMED_TEST_F(Folders, UpFinishesAFoundingThatWasCutShort) {
  up();
  for (const auto& [role, id] : all_daemons(cluster->config())) cluster->kill(role, id);
  for (const std::size_t bytes : {sizeof(SeenCommit::history), sizeof(SeenCommit)}) {
    fs::resize_file(directory / "controller-0.mark", bytes);
  }
  for (const ServerId id : {0, 1, 2}) fs::remove(directory / fmt::format("server-{}.owner", id));
  write_private_file(directory / "founding", "");
  up();
  store("a", 100);
  expect_stored("a", 100);
}

TIMED_TEST_F(Folders, UpFinishesAFoundingThatHadStartedOnlyOneMemberOfEtcd) {
  up(3);
  for (const auto& [role, id] : all_daemons(cluster->config())) cluster->kill(role, id);
  for (const int id : {0, 1, 2}) {
    fs::remove(directory / fmt::format("controller-{}.mark", id));
    fs::remove(directory / fmt::format("server-{}.owner", id));
    if (id > 0) fs::remove_all(directory / fmt::format("etcd/member-{}", id));
  }
  EXPECT_THAT([&] { up(3); }, Fails(FF_DATA_LOST, "most etcd members"));
  write_private_file(directory / "founding", "");
  up(3);
  store("a", 100);
  expect_stored("a", 100);
}

// The commit may land just after its controller has been killed.
TEST_F(Folders, TheMarkHasTheHistoryBeforeTheFoundingCommitCanBeSent) {
  ClusterConfig config;
  config.directory = directory;
  RollbackCheck killed(config, 0);
  const Head founding = killed.next_head(0);
  ASSERT_NE(founding.history, 0);
  EXPECT_EQ(RollbackCheck(config, 0).mark().history, founding.history);
}

TIMED_TEST_F(Folders, UpDoesNotBringBackARemovedTenant) {
  up();
  OperatorClient(cluster->config()).remove_tenant("default", false);
  cluster->down();
  fs::remove(directory / "credential");
  up();
  EXPECT_TRUE(OperatorClient(cluster->config()).tenants().empty());
  EXPECT_FALSE(fs::exists(directory / "credential"));
}

// As when the command that replaces it is ended too soon.
TIMED_TEST_F(Folders, AnEtcdMemberThatWasLeftWithoutAVoteGetsIt) {
  up(3);
  cluster->kill(Role::kEtcd, 2);
  fs::remove_all(directory / "etcd/member-2");
  // A call that times out may take effect, and etcd then refuses its repetition.
  const auto tries = [&](const std::string& path, const Json& request, std::size_t members_after) {
    return wait_until(kPatience, [&] {
      try {
        EtcdClient first({.etcd = {cluster->config().etcd[0]}});
        if (first.call("cluster/member/list", Json::object())["members"].size() == members_after)
          return true;
        first.call("cluster/member/" + path, request);
        return false;
      } catch (const Error&) {
        return false;
      }
    });
  };
  const Json members = etcd("cluster/member/list", Json::object());
  for (const Json& member : members["members"]) {
    if (member["name"] != "member-2") continue;
    ASSERT_TRUE(tries("remove", {{"ID", member["ID"]}}, 2));
    ASSERT_TRUE(tries("add", {{"peerURLs", member["peerURLs"]}, {"isLearner", true}}, 3));
  }
  Launcher launcher(cluster->config(), false);
  fs::remove(directory / "etcd/2:0");
  launcher.launch(
      {directory, Role::kEtcd, 2},
      {"env", "-i", "etcd", "--name=member-2", "--data-dir=member-2",
       "--listen-client-urls=unix://2:0", "--advertise-client-urls=unix://2:0",
       "--listen-peer-urls=unix://peer-2:0", "--initial-advertise-peer-urls=unix://peer-2:0",
       "--initial-cluster-state=existing",
       fmt::format("--initial-cluster={0}0={1}0:0,{0}1={1}1:0,{0}2={1}2:0", "member-",
                   "unix://peer-")},
      directory / "etcd");
  EXPECT_NO_THROW(cluster->wait_ready(Role::kEtcd, 2));
}

TEST_F(Folders, NoLockThatAnyUserCanTakeHoldsUpAStart) {
  const fs::path life = directory / "run/agent-0.life";
  LifeSign(directory, 0).record(5);
  EXPECT_EQ(fs::status(life).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  // Release 0.1 left it so.
  fs::permissions(life, fs::perms::others_read, fs::perm_options::add);
  const FileDescriptor file(open(life.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock {
    .l_type = F_RDLCK
  };
  ASSERT_EQ(fcntl(file.get(), F_OFD_SETLK, &lock), 0);
  EXPECT_EQ(LifeSign(directory, 0).history().last_start, 5);

  const FileDescriptor folder(open(directory.c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(flock(folder.get(), LOCK_SH), 0);
  up();
}

TEST_F(Folders, TheDefaultOneIsNotTemporary) {
  for (const fs::path& folder : DefaultFolders::of_this_user().lasting) {
    EXPECT_THAT(folder.string(), testing::AnyOf(testing::EndsWith("/.local/state/fairfetch"),
                                                testing::StartsWith("/var/tmp/")));
  }
  const DefaultFolders folders{{directory / "open", directory / "home/state"}, directory / "tmp"};
  fs::create_directory(directory / "open");
  fs::permissions(directory / "open", fs::perms::all);
  write_private_file(directory / "open/cluster.toml", "another user's");
  EXPECT_EQ(folders.choose(), directory / "home/state");
}

TEST_F(Folders, TheUsersOwnClusterIsNeverPassedOver) {
  const DefaultFolders folders{{directory / "home", directory / "var"}, directory / "tmp"};
  fs::create_directory_symlink(directory / "disk", directory / "home");
  EXPECT_THAT([&] { return folders.choose(); }, Fails(FF_NOT_FOUND, "leads nowhere"));
  fs::create_directories(directory / "disk/run");
  fs::permissions(directory / "disk", fs::perms::owner_all);
  EXPECT_EQ(folders.choose(), directory / "home");
  fs::permissions(directory / "disk", fs::perms::group_write, fs::perm_options::add);
  EXPECT_THAT([&] { return folders.choose(); }, Fails(FF_DENIED, "others can write"));
}

TIMED_TEST_F(Folders, AClusterInTheEarlierDefaultOneIsFoundAndMoved) {
  const DefaultFolders folders{{directory / "home"}, directory / "tmp"};
  const auto attach_there = [&] {
    return fairfetch::Job({.directory = folders.choose().c_str(), .timeout_ms = 30'000});
  };
  cluster.emplace(options(folders.earlier));
  write(attach_there().create("a", {.size_bytes = 1}), 0, 7);
  EXPECT_FALSE(cluster->move_to(folders.make_lasting()));
  cluster->down();
  fs::rename(folders.earlier / "etcd", directory / "disk");
  fs::create_directory_symlink(directory / "disk", folders.earlier / "etcd");
  ASSERT_FALSE(cluster->move_to(folders.make_lasting()));
  fs::remove(folders.earlier / "etcd");
  fs::rename(directory / "disk", folders.earlier / "etcd");
  write_private_file(directory / "home/mine", "");
  EXPECT_THAT([&] { cluster->move_to(folders.make_lasting()); },
              Fails(FF_UNAVAILABLE, "can't move"));
  EXPECT_EQ(folders.choose(), folders.earlier);
  fs::remove(directory / "home/mine");
  EXPECT_TRUE(cluster->move_to(folders.make_lasting()));
  EXPECT_TRUE(fs::is_empty(folders.earlier));
  cluster.emplace(options(folders.choose()));
  EXPECT_EQ(read(attach_there().open("a"), 0), 7);
}

TIMED_TEST_F(Folders, AClusterMovesToWhereTheDefaultOneIsLinked) {
  const DefaultFolders folders{{directory / "home"}, directory / "tmp"};
  cluster.emplace(options(folders.earlier));
  cluster->down();
  fs::create_directory(directory / "disk", folders.earlier);
  fs::create_directory_symlink(directory / "disk", directory / "home");
  EXPECT_TRUE(cluster->move_to(folders.make_lasting()));
  EXPECT_EQ(folders.choose(), directory / "home");
  EXPECT_TRUE(fs::exists(directory / "disk/server-0.data"));
}

TIMED_TEST_F(Folders, AnEraseFinishesAMoveThatWasCutShort) {
  const DefaultFolders folders{{directory / "home"}, directory / "tmp"};
  cluster.emplace(options(folders.earlier));
  cluster->down();
  // The old folder's erase fails at this, before it comes to the cluster file.
  fs::create_directories(folders.earlier / "founding/obstacle");
  EXPECT_ANY_THROW(cluster->move_to(folders.make_lasting()));
  ASSERT_TRUE(fs::exists(folders.earlier / "cluster.toml"));
  for (const fs::path& folder : {folders.earlier, folders.choose()})
    fs::remove_all(folder / "founding");
  LocalCluster::attach(folders.choose()).erase();
  EXPECT_FALSE(fs::exists(folders.choose() / "cluster.toml"));
}

}  // namespace
}  // namespace ff
