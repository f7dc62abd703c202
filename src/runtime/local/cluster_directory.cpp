#include "runtime/local/cluster_directory.h"

#include <fcntl.h>
#include <fnmatch.h>
#include <sys/file.h>
#include <sys/un.h>

#include "runtime/local/local_etcd.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

void remove_matches(const fs::path& folder, const std::string& pattern) {
  if (!fs::exists(folder)) return;
  for (const fs::path& entry : std::vector<fs::path>(fs::directory_iterator(folder), {})) {
    if (fnmatch(pattern.c_str(), entry.filename().c_str(), FNM_EXTMATCH) == 0)
      fs::remove_all(entry);
  }
}

}  // namespace

ClusterDirectory::ClusterDirectory(const fs::path& wanted)
    : path_(wanted.empty() ? scratch_.emplace().path() : fs::absolute(wanted)) {}

void ClusterDirectory::create() const {
  if ((path_ / "agent-4095.sock").string().size() >= sizeof(sockaddr_un::sun_path)) {
    fail(FF_LIMIT, "{} is too long a path for the sockets in it", path_.string());
  }
  std::error_code error;
  if (fs::create_directories(path_, error)) fs::permissions(path_, fs::perms::owner_all);
  if (error) fail(FF_INVALID, "can't make {}: {}", path_.string(), error.message());
}

FileDescriptor ClusterDirectory::lock() const {
  FileDescriptor held(check_system(open(path_.c_str(), O_RDONLY | O_CLOEXEC), path_.string()));
  check_system(flock(held.get(), LOCK_EX), "flock");
  return held;
}

void ClusterDirectory::require_local(const ClusterConfig& config) const {
  // A drill puts a relay in front of etcd, and a start that was cut short has run no process.
  if (fs::exists(Process(path_, Role::kEtcd, 0).lock_file())) return;
  if (config.etcd.front().starts_with(kUnixScheme) && config.etcd.front().ends_with("etcd/0:0"))
    return;
  fail(FF_INVALID, "{} was not written by `fairfetch cluster up`, so its cluster is left alone",
       config_file().string());
}

void ClusterDirectory::erase() const {
  const std::string daemon = "@(etcd|controller|server|agent)-+([0-9])";
  remove_matches(path_, daemon + ".@(mark|sock|roll|tally|data?(.partial|.damaged?(-+([0-9]))))");
  for (const auto& [name, pattern] :
       {std::pair<const char*, std::string>{"etcd",
                                            "@(member-+([0-9])?(.stamp*)|?(peer-)+([0-9]):0)"},
        {"logs", daemon + ".log"},
        {"run", daemon + "?(.life)"}}) {
    remove_matches(path_ / name, pattern);
    rmdir((path_ / name).c_str());  // Unless it holds something else.
  }
  for (const char* name : {"credential", "secret", "cluster.toml"}) fs::remove(path_ / name);
}

}  // namespace ff
