// Changes that are sent again, after others have changed the same names.
#include "base/pack.h"
#include "cluster/operator_client.h"
#include "control/control_fixture.h"
#include "control/etcd_relay.h"
#include "daemon/catalog_client.h"

namespace ff {
namespace {

// More of one name than fit in so many edits, all open.
std::vector<fairfetch::Region> versions_beyond(std::size_t edits, const fairfetch::Job& job) {
  std::vector<fairfetch::Region> versions;
  while (versions.size() <= edits * Catalog::kMaxEdit) {
    versions.push_back(job.create("model", {1, FF_REGION_SEALED, /*replace=*/1}));
    versions.back().seal();
  }
  return versions;
}

class RepeatsTest : public ControlTest {
 protected:
  Json call(std::size_t controller, const std::string& path, const Json& request) {
    const ControllerClient client(cluster->config());
    client.prefer(controller);
    return client.call(path, request, kPatience);
  }
  Json change(std::size_t controller, const std::string& path, Json request) {
    request.update({{"change", 7}, {"since", 0}});
    const Json reply = call(controller, path, request);
    return reply.is_object() ? reply.at("reply") : reply;
  }
  std::string resolve(const std::string& name) {
    return call(0, "/region/resolve", {{"tenant", "default"}, {"name", name}}).at(0);
  }
};

TEST_F(RepeatsTest, ARenamingThatWasUndoneIsNotMadeAgain) {
  up(3);
  store("staging", 100);
  const Json request{
      {"renaming", pack(Renaming{unpack<Lineage>(resolve("staging")), "live", true, 1})}};
  change(0, "/region/rename", request);
  ASSERT_EQ(ff_rename(attach().get(), "live", "staging", 0), FF_OK);
  store("live", 200);
  change(1, "/region/rename", request);
  expect_stored("live", 200);
}

TEST_F(RepeatsTest, ADeletionSaysWhetherAnyOfItsTriesFoundTheRegion) {
  up(3);
  store("data", 100);
  const Json missed{{"lineage", resolve("data")}};
  ASSERT_EQ(ff_rename(attach().get(), "data", "old", 0), FF_OK);
  EXPECT_EQ(change(1, "/region/remove", missed), false);
  const Json made{{"lineage", resolve("old")}};
  for (const std::size_t controller : {0, 1})
    EXPECT_EQ(change(controller, "/region/remove", made), true);
}

TEST_F(RepeatsTest, AGrantDoesNotUndoALaterRevocation) {
  up(3);
  cluster->add_tenant("guest");
  const Json request{
      {"owner", "default"}, {"region", "*"}, {"grantee", "guest"}, {"permission", 1}};
  change(0, "/region/grant", request);
  const OperatorClient operators(cluster->config());
  EXPECT_TRUE(operators.grant("default", "*", "guest", Permission::kNone));
  change(1, "/region/grant", request);
  EXPECT_EQ(operators.tenants().at(0).at("grants").size(), 0);
}

TIMED_TEST_F(RepeatsTest, ARivalCreationIsRefusedTheNameAndNotTheRoom) {
  up();
  OperatorClient(cluster->config()).set_tenant("default", {.quota_bytes = kBlockBytes});
  const auto create = [&](std::uint64_t request) {
    const RegionRecord draft{.spec = {"state", 1}, .tenant = 1, .creator = {9}, .request = request};
    const ClusterConfig& config = cluster->config();
    return answer_to([&] {
      return admin_call(config.controllers[0].admin, config.secret, "/region/create",
                        {{"draft", pack(draft)}}, kPatience);
    });
  };
  const auto first = unpack<RegionInfo>(create(1).get<std::string>());
  const std::jthread rival([&] { EXPECT_THAT([&] { create(2); }, Fails(FF_EXISTS, "")); });
  std::this_thread::sleep_for(std::chrono::milliseconds(200));  // A later rival passes too.
  call(0, "/region/publish", {{"job", pack(JobRef{9})}, {"epoch", 1}, {"id", first.id}});
}

TEST_F(RepeatsTest, AnyNumberOfOpenVersionsFollowARenamingAndOutlastAnUnlink) {
  up();
  const fairfetch::Job job = attach();
  std::vector<fairfetch::Region> versions = versions_beyond(2, job);
  const std::string name(700, 'n');  // So that their records need several commits.
  ASSERT_EQ(ff_rename(job.get(), "model", name.c_str(), 0), FF_OK);
  ASSERT_EQ(ff_unlink(job.get(), name.c_str()), FF_OK);
  const fairfetch::Job other = attach(1);
  for (const fairfetch::Region& version : versions)
    EXPECT_EQ(read(other.reopen(version.id(), ""), 0), 0);
  versions.clear();
  EXPECT_TRUE(memory_is_freed());
}

// Until its steps are taken, the versions that it has yet to move look like a deleted name's.
TIMED_TEST_F(RepeatsTest, NoVersionIsSweptIfAnIntentLandsWhileItsAnnouncementIsOutwaited) {
  up();
  const fairfetch::Job job = attach();
  std::vector<fairfetch::Region> versions = versions_beyond(3, job);
  EtcdClient etcd(patient(cluster->config()));
  std::atomic<int> landings = 0;
  EtcdRelay relay(*cluster);
  relay.follow([&, held = Json(), read = Json()](const Json& request, const auto& pass_on) mutable {
    if (held.is_null() && EtcdRelay::writes(request, "announcement") &&
        EtcdRelay::writes(request, "intent")) {
      held = request;
      return;
    }
    if (!held.is_null() && (request == read || EtcdRelay::writes(request, "head"))) {
      etcd.call("kv/txn", held);
      held = read = Json();
      ++landings;
    }
    if (!held.is_null() && read.is_null()) read = request;
    pass_on();
  });
  const Renaming renaming{unpack<Lineage>(resolve("model")), std::string(700, 'n'), false, 1};
  const Json request{{"renaming", pack(renaming)}, {"change", 7}, {"since", 0}};
  try {  // It is tried once, so that the next to read etcd is the sweep.
    cluster->call(Role::kController, 0, "/region/rename", request);
  } catch (const Error&) {
    std::ignore = wait_until(5 * kSecond, [&] { return landings > 0; });
  }
  call(0, "/region/rename", request);
  EXPECT_GT(landings, 0);
  const fairfetch::Job other = attach(1);
  for (const fairfetch::Region& version : versions)
    EXPECT_EQ(read(other.reopen(version.id(), ""), 0), 0);
  versions.clear();
  cluster->kill(Role::kController, 0);
}

}  // namespace
}  // namespace ff
