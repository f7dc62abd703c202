// Changes to a controller's folder that are no restore.
#include "control/deployment_fixture.h"
#include "daemon/copy_detector.h"

namespace ff {
namespace {

using TouchedFolder = DeploymentTest;

TIMED_TEST_F(TouchedFolder, TheNextControllerStillReplacesADeadServer) {
  up();
  store("a", 100);
  std::filesystem::permissions(directory / "run" / "controller-0.tripwire",
                               std::filesystem::perms::owner_all);
  const CopyDetector copy_detector(directory, "controller-0");
  ASSERT_TRUE(wait_until(kPatience, [&] { return copy_detector.check().token != 0; }));
  cluster->wait_healthy();
  cluster->stop(Role::kController, 0);
  cluster->kill(Role::kServer, 2);
  cluster->start(Role::kController, 0);
  EXPECT_TRUE(succeeds_in_time([&] { load(attach().open("a"), 200); }));
}

}  // namespace
}  // namespace ff
