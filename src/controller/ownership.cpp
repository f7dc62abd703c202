#include "controller/ownership.h"

#include <fmt/ranges.h>

namespace ff {
namespace {

bool has_a_server_of(const Claimant& claimant, const ClusterMap& map) {
  for (std::size_t id = 0; id < std::min(map.servers.size(), claimant.servers.size()); ++id) {
    if (map.servers[id].address == claimant.servers[id]) return true;
  }
  return false;
}

}  // namespace

std::string why_not_owner(const Claimant& claimant, const std::vector<std::string>& listed,
                          const ClusterMap* map) {
  if (listed.empty()) {
    if (!has_a_server_of(claimant, *map)) {
      return fmt::format("other servers (its server 0 is at {})", map->servers.at(0).address);
    }
  } else if (std::ranges::count(listed, claimant.address) == 0) {
    return fmt::format("other controllers (at {})", fmt::join(listed, ", "));
  }
  // Clusters on different hosts can all use loopback, so the address alone is not enough.
  return claimant.has_secret || claimant.has_followed ? "" : "another secret";
}

std::vector<std::string> with_controllers(std::vector<std::string> listed,
                                          const std::vector<std::string>& own) {
  for (const std::string& address : own) {
    if (std::ranges::count(listed, address) == 0) listed.push_back(address);
  }
  return listed;
}

}  // namespace ff
