#include <fmt/ranges.h>

#include "base/error.h"
#include "cli/command.h"
#include "cli/operator_options.h"
#include "cluster/adoption.h"

namespace ff {
namespace {

void adopt(const ClusterConfig& config) {
  const auto before = adopt_records(config);
  if (!before) {
    fail(FF_NOT_FOUND, "etcd holds no cluster{}",
         config.name.empty() ? " without a name" : fmt::format(" named '{}'", config.name));
  }
  const std::vector<std::string> own = config.controller_addresses();
  fmt::print("The records belong to the controllers at {}, with this file's secret.\n",
             fmt::join(own, ", "));
  for (const std::string& address : *before) {
    if (std::ranges::count(own, address) == 0) fmt::print("{} is no longer one.\n", address);
  }
}

constexpr const char* kAdoptHelp = R"(
The records in etcd list their controllers' addresses, and a controller at any
other address refuses them. So does one with another secret, unless its file
controller-N.mark shows that it has used them before. A listed controller that
starts adds the others in its cluster file.

This command gives the records to this file's controllers and secret, and takes
them from all others. Use it to move or retire controllers, or to try a backup.
It needs only etcd. Nothing can check that it is meant: with a copy's file and
the live etcd, it hands the live cluster to the copy.)";

void add_adopt(CLI::App& app) {
  add_cluster_command(app, "adopt", "Give etcd's records to this file's controllers and secret",
                      adopt)
      ->footer(kAdoptHelp);
}

const Command kAdopt(add_adopt);

}  // namespace
}  // namespace ff
