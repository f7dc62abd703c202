// Another program in the cluster's etcd.
#include <absl/strings/escaping.h>

#include "control/control_fixture.h"
#include "controller_daemon/compactor.h"
#include "controller_daemon/rollback_check.h"

namespace ff {
namespace {

class EtcdNeighbourTest : public ControlTest {
 protected:
  void SetUp() override {
    up();
    etcd.emplace(patient(cluster->config()));
  }
  Json call(const std::string& path, const Json& request) {
    Json reply;
    EXPECT_TRUE(wait_until(kPatience, [&] {
      try {
        reply = etcd->call(path, request);
      } catch (const Error& error) {
        reply = error.what();
      }
      return reply.dump().find("does not answer") == std::string::npos;
    }));
    return reply;
  }
  static Json key(const std::string& name) { return {{"key", absl::Base64Escape(name)}}; }
  void put(const std::string& name) { call("kv/put", key(name)); }
  bool has_first_revision() {
    Json request = key("/other");
    request["revision"] = 2;
    return call("kv/range", request).is_object();
  }
  bool comes_to_say(const std::string& words) {
    return wait_until(kPatience / 3, [&] {
      return status_of(*cluster)["problems"].dump().find(words) != std::string::npos;
    });
  }

  std::optional<EtcdClient> etcd;
};

TIMED_SUITE(EtcdNeighbourTest);

TEST_F(EtcdNeighbourTest, ARecordThatIsDeletedIsNoticedWithNoRestart) {
  store("data", 100);
  call("kv/deleterange", key("/fairfetch/regions/0"));
  EXPECT_TRUE(comes_to_say("by another program"));
  EXPECT_THAT([&] { add_tenant(); }, Fails(FF_UNAVAILABLE, "by another program"));
}

TEST_F(EtcdNeighbourTest, ARecordThatIsChangedIsNoticedUntilItIsPutBack) {
  store("data", 100);
  put("/other");
  const Json record = call("kv/range", key("/fairfetch/regions/0"))["kvs"][0];
  put("/fairfetch/regions/0");
  EXPECT_TRUE(comes_to_say("by another program"));
  call("kv/put", {{"key", record["key"]}, {"value", record["value"]}});
  EXPECT_TRUE(comes_to_say("[]"));
  expect_stored("data", 100);
}

TEST_F(EtcdNeighbourTest, AnIdleControllerNoticesAFullEtcdAndCommitsNothingToLearnIt) {
  const Json head = call("kv/range", key("/fairfetch/head"));
  Json alarm{
      {"action", "ACTIVATE"}, {"alarm", "NOSPACE"}, {"memberID", head["header"]["member_id"]}};
  call("maintenance/alarm", alarm);
  EXPECT_TRUE(comes_to_say("quota"));
  alarm["action"] = "DEACTIVATE";
  call("maintenance/alarm", alarm);
  EXPECT_TRUE(comes_to_say("[]"));
  EXPECT_EQ(call("kv/range", key("/fairfetch/room")).count("kvs"), 0);
}

TEST_F(EtcdNeighbourTest, LargeRecordsLeaveNoLongHistory) {
  Compactor compactor(*etcd);
  put("/fairfetch-second/head");
  EXPECT_TRUE(wait_until(kPatience / 3, [&] {
    const bool is_kept = has_first_revision();
    compactor.on_commit(1, 1 << 20, 0, 0);
    return !is_kept;
  }));
}

TEST_F(EtcdNeighbourTest, ControllersThatRestartOftenLeaveNoLongHistory) {
  Json large = key("/fairfetch-second/head");
  large["value"] = absl::Base64Escape(std::string(256 << 10, 'x'));
  for (int count = 0; count < 20; ++count) call("kv/put", large);
  EXPECT_TRUE(wait_until(kPatience / 3, [&] {
    const bool is_kept = has_first_revision();
    Compactor(*etcd).on_commit(256, 1, 0, 0);
    return !is_kept;
  }));
}

TEST_F(EtcdNeighbourTest, ANewControllerKeepsTheHistoryOfAProgramThatHasNoKeyLeft) {
  put("/other");
  call("kv/deleterange", key("/other"));
  std::string head;
  ASSERT_TRUE(absl::Base64Unescape(
      call("kv/range", key("/fairfetch/head"))["kvs"][0]["value"].get<std::string>(), &head));
  const std::uint64_t sequence = unpack_head(head).sequence;
  Compactor compactor(*etcd);
  compactor.on_commit(sequence, 8 << 20, 0, 0);
  EXPECT_TRUE(has_first_revision());
  Nanos now = 0;
  EXPECT_TRUE(wait_until(kPatience, [&] {
    compactor.on_commit(sequence, 8 << 20, 0, now += 7200 * kSecond);
    return !has_first_revision();
  }));
}

TEST_F(EtcdNeighbourTest, HistoryIsDroppedOnlyWhileNoOtherProgramUsesEtcd) {
  Compactor compactor(*etcd);
  // Others have written whenever the revision has gained on the sequence.
  const auto commit = [&](std::uint64_t sequence, Nanos now) {
    EXPECT_TRUE(wait_until(kPatience, [&] { return call("kv/range", key("/other")).is_object(); }));
    compactor.on_commit(sequence, 0, 0, now);
  };
  commit(1, 0);
  for (int count = 0; count < 1010; ++count) put("/other");
  commit(256, 0);
  EXPECT_TRUE(has_first_revision());
  commit(512, 7200 * kSecond);
  EXPECT_TRUE(has_first_revision()) << "it has a key";

  for (int count = 0; count < 260; ++count) put("/other");
  call("kv/deleterange", key("/other"));
  commit(768, 7200 * kSecond);
  EXPECT_TRUE(has_first_revision()) << "it has written lately";

  put("/fairfetch-second/head");
  EXPECT_TRUE(wait_until(kPatience, [&] {
    commit(1024, 14400 * kSecond);
    return !has_first_revision();
  }));
}

}  // namespace
}  // namespace ff
