#include "cluster_fixture.h"
#include "known_issue.h"
#include "runtime/http/http_client.h"

namespace ff {
namespace {

class MetricsSecretTest : public ClusterTest {};

TEST_F(MetricsSecretTest, AStrangerLearnsNothingOfTenants) {
  const HttpReply page = HttpClient(cluster.config().controllers[0].admin)
                             .send({.path = "/metrics"}, 1 << 20, 60 * kSecond);
  expect_known_issue([&] { EXPECT_EQ(page.body.find("tenant=\""), std::string::npos); });
}

}  // namespace
}  // namespace ff
