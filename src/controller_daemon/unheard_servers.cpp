#include "controller_daemon/unheard_servers.h"

#include <fmt/ranges.h>

#include <set>

#include "admin/admin_client.h"
#include "base/parallel.h"
#include "controller/forgetting.h"
#include "protocol/codec.h"

namespace ff {

ServerVersions find_running(const ClusterConfig& config, std::span<const ServerId> ids,
                            Nanos timeout_ns) {
  constexpr std::size_t kAskers = 32;
  std::vector<std::optional<int>> versions(ids.size());
  parallel_for(ids.size(), kAskers, [&](std::size_t at) {
    if (ids[at] < config.servers.size())
      versions[at] = running_version(config.servers[ids[at]].admin, config.secret, timeout_ns);
  });
  ServerVersions running;
  for (std::size_t at = 0; at < ids.size(); ++at) {
    if (const std::optional<int> version = versions[at]) running[ids[at]] = *version;
  }
  return running;
}

std::string describe_other_versions(const ServerVersions& running) {
  std::vector<ServerId> ids;
  std::set<int> versions;
  for (const auto& [id, version] : running) {
    if (version == kWireVersion) continue;
    ids.push_back(id);
    versions.insert(version);
  }
  if (ids.empty()) return "";
  return fmt::format(
      "{} {} another release, with protocol version {} where the controller has {}. Stop all "
      "daemons cleanly, and start them with one release",
      name_servers(ids), ids.size() == 1 ? "runs" : "run", fmt::join(versions, " or "),
      kWireVersion);
}

}  // namespace ff
