#include "cluster/own_addresses.h"

#include <fstream>

#include "admin/http_client.h"
#include "base/error.h"
#include "cluster/local_etcd.h"
#include "controller_daemon/rollback_check.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

bool is_there(const fs::path& path) {
  std::error_code unseen;
  return fs::exists(path, unseen);
}

bool is_same(const fs::path& one, const fs::path& other) {
  std::error_code unseen;
  return fs::equivalent(one, other, unseen);
}

// A cluster file that has been copied alone is meant to lead to the original.
bool is_local(const ClusterConfig& config) {
  return is_there(config.directory / "etcd/member-0.stamp") ||
         is_there(Process(config.directory, Role::kEtcd, 0).lock_file());
}

// The folder for which `cluster up` wrote the file, if that is another.
std::optional<fs::path> find_origin(const ClusterConfig& config) {
  const std::string& endpoint = config.etcd.front();
  if (!is_local(config) || !endpoint.starts_with(kUnixScheme)) return std::nullopt;
  fs::path origin = fs::path(endpoint.substr(kUnixScheme.size())).parent_path().parent_path();
  if (LocalEtcd::endpoint(origin, 0) != endpoint || is_same(origin, config.directory)) {
    return std::nullopt;
  }
  return origin;
}

// Whether both have the same random bytes from their founding: a mark's history, or the first
// credential. Another cluster may share an etcd on purpose.
bool has_same_founding(const fs::path& one, const fs::path& other) {
  return std::ranges::any_of(std::array{"controller-0.mark", "credential"}, [&](const char* name) {
    const auto start_of = [&](const fs::path& folder) {
      decltype(SeenCommit::history) start{};
      std::ifstream(folder / name).read(reinterpret_cast<char*>(&start), sizeof start);
      return start;
    };
    return start_of(one) != 0 && start_of(one) == start_of(other);
  });
}

[[noreturn]] void refuse(const ClusterConfig& config, const std::string& reason) {
  fail(FF_INVALID, "{} {}: `fairfetch cluster down` and `up` there give it addresses of its own",
       config.directory.string(), reason);
}

}  // namespace

void require_no_copy(const ClusterConfig& config) {
  const auto origin = find_origin(config);
  if (origin && has_same_founding(*origin, config.directory)) {
    refuse(config, "is a copy of " + origin->string());
  }
}

void require_own_addresses(const ClusterConfig& config) {
  require_no_copy(config);
  const auto is_running = [&] {
    return std::ranges::any_of(all_daemons(config), [&](const auto& daemon) {
      return Process(config.directory, daemon.first, daemon.second).is_running();
    });
  };
  // A running cluster's folder may be seen at another path, as in a container.
  if (!is_local(config) || is_running()) return;
  if (const auto origin = find_origin(config)) {
    refuse(config, "has been moved from " + origin->string());
  }
  for (const ControllerConfig& controller : config.controllers) {
    if (HttpClient::knock(controller.admin, kSecond) == Knock::kAccepted && !is_running()) {
      refuse(config, "is stopped, and another program has " + controller.admin);
    }
  }
}

void require_own_files(const ClusterConfig& config) {
  const auto origin = find_origin(config);
  if (!origin) return;
  for (std::size_t id = 0; id < config.etcd.size(); ++id) {
    for (const fs::path& name : {fs::path("etcd"), fs::path(fmt::format("etcd/member-{}", id)),
                                 Process({}, Role::kEtcd, id).lock_file()}) {
      if (!is_same(*origin / name, config.directory / name)) continue;
      fail(FF_INVALID, "{} is shared with the cluster in {}: replace the link by a copy",
           (config.directory / name).string(), origin->string());
    }
  }
}

}  // namespace ff
