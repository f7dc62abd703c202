#include "cli/command.h"
#include "cli/operator_options.h"
#include "cluster/operator_client.h"

namespace ff {
namespace {

void add_sync(CLI::App& app) {
  add_cluster_command(app, "sync", "Wait until every sealed region is on the servers' disks",
                      [](const ClusterConfig& config) { OperatorClient(config).sync(); });
}

const Command kSync(add_sync);

}  // namespace
}  // namespace ff
