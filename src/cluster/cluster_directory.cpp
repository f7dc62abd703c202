#include "cluster/cluster_directory.h"

#include <fcntl.h>
#include <fnmatch.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <fstream>

#include "agent_daemon/term_record.h"
#include "base/files.h"
#include "cluster/local_etcd.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLockName = "cluster.lock";
// Until a move has erased the old folder: the path of that, and the cluster file that it had.
constexpr const char* kOriginName = "moved-from";
constexpr const char* kOriginFileName = "moved-from.toml";

constexpr const char* kDaemonPattern = "@(etcd|controller|server|agent)-+([0-9])";

// What daemons keep from one start to the next.
std::string data_pattern() {
  return fmt::format(
      "{}.@(mark|holds|roll?(-+([0-9]))|owner|sealed|"
      "data?(.partial|.@(damaged|unused|stray)?(-+([0-9]))))",
      kDaemonPattern);
}

std::string text_of(const fs::path& file) {
  std::ifstream in(file, std::ios::binary);
  return {std::istreambuf_iterator(in), {}};
}

std::vector<fs::path> find_matches(const fs::path& folder, const std::string& pattern) {
  if (!fs::exists(folder)) return {};
  std::vector<fs::path> entries(fs::directory_iterator(folder), {});
  std::erase_if(entries, [&](const fs::path& entry) {
    return fnmatch(pattern.c_str(), entry.filename().c_str(), FNM_EXTMATCH) != 0;
  });
  return entries;
}

// Such as a new disk that has been mounted there.
bool is_folder_without_files(const fs::path& path) {
  const auto is_folder = [](const fs::directory_entry& entry) { return entry.is_directory(); };
  return fs::is_directory(path) && std::ranges::all_of(fs::directory_iterator(path), is_folder);
}

void remove_matches(const fs::path& folder, const std::string& pattern) {
  for (const fs::path& entry : find_matches(folder, pattern)) fs::remove_all(entry);
}

// All but sockets.
void copy_folder(const fs::path& from, const fs::path& to) {
  fs::create_directory(to, from);
  for (const fs::directory_entry& entry : fs::directory_iterator(from)) {
    const fs::path copy = to / entry.path().filename();
    if (fs::is_directory(entry.symlink_status())) {
      copy_folder(entry, copy);
    } else if (!fs::is_other(entry.symlink_status())) {
      fs::copy(entry, copy, fs::copy_options::copy_symlinks);
    }
  }
}

void erase_files(const fs::path& folder) {
  TermRecord::erase(folder);
  const std::string daemon = kDaemonPattern;
  remove_matches(folder, data_pattern());
  remove_matches(folder, daemon + ".@(sock|pulse|tally)");
  for (const auto& [name, pattern] :
       {std::pair<const char*, std::string>{"etcd",
                                            "@(member-+([0-9])?(.stamp*)|?(peer-)+([0-9]):0)"},
        {"heirs", daemon + ".+([0-9])"},
        {"logs", daemon + ".log"},
        {"run", daemon + "?(.life|.tripwire*)"}}) {
    remove_matches(folder / name, pattern);
    rmdir((folder / name).c_str());  // Unless it holds something else.
  }
  for (const char* name : {kOriginName, kOriginFileName, "founding", "credential", "secret",
                           "cluster.toml", kLockName}) {
    fs::remove(folder / name);
  }
}

}  // namespace

ClusterDirectory::ClusterDirectory(const fs::path& wanted, bool detached)
    : path_(wanted.empty() ? scratch_.emplace().path() : fs::absolute(wanted)),
      detached_(detached) {}

ClusterDirectory::~ClusterDirectory() {
  try {
    if (!detached_ && !has_running_daemon(path_)) TermRecord::erase(path_);
  } catch (const std::exception& error) {
    spdlog::warn("can't delete the agents' records: {}", error.what());
  }
}

void ClusterDirectory::create() const {
  if ((path_ / "agent-4095.sock").string().size() >= sizeof(sockaddr_un::sun_path)) {
    fail(FF_LIMIT, "{} is too long a path for the sockets in it", path_.string());
  }
  std::error_code error;
  if (fs::create_directories(path_, error)) fs::permissions(path_, fs::perms::owner_all);
  if (error) fail(FF_INVALID, "can't make {}: {}", path_.string(), error.message());
  if (fs::exists(config_file())) return;
  // A deployment's cluster file is usually elsewhere. Only a local cluster has etcd's stamp.
  auto left = find_matches(path_, data_pattern());
  std::erase_if(left, is_folder_without_files);
  const bool has_data = !left.empty() && !fs::exists(path_ / "etcd/member-0.stamp");
  // Another `up` may have begun meanwhile.
  if ((has_data || has_running_daemon(path_)) && !fs::exists(config_file())) {
    fail(FF_EXISTS,
         "{} has another cluster's {}, so it is left alone: set FAIRFETCH_DIR to a folder of its "
         "own",
         path_.string(), has_data ? left.front().filename().string() : "running daemons");
  }
}

// Not the folder's own lock, which any user who can list it could take.
FileDescriptor ClusterDirectory::lock() const {
  const fs::path file = path_ / kLockName;
  while (true) {
    FileDescriptor held(
        check_system(open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), file.string()));
    check_system(flock(held.get(), LOCK_EX), "flock");
    struct stat status {};
    check_system(fstat(held.get(), &status), file.string());
    if (status.st_nlink != 0) return held;  // Unless it was erased meanwhile.
  }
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
  // It would be found again, unless it has been started since and is a cluster of its own.
  const fs::path origin = text_of(path_ / kOriginName);
  if (!origin.empty() &&
      text_of(origin / config_file().filename()) == text_of(path_ / kOriginFileName) &&
      !has_running_daemon(origin)) {
    erase_files(origin);
  }
  erase_files(path_);
}

void ClusterDirectory::move_to(const fs::path& wanted) const {
  const fs::path target = fs::weakly_canonical(wanted);
  const fs::path draft = target.string() + ".partial";
  try {
    fs::remove_all(draft);
    copy_folder(path_, draft);
    write_private_file(draft / kOriginName, path_.string());
    write_private_file(draft / kOriginFileName, text_of(config_file()));
    const FileDescriptor copy(open(draft.c_str(), O_RDONLY | O_CLOEXEC));
    check_system(syncfs(copy.get()), "can't sync " + draft.string());
    fs::rename(draft, target);
    sync_name(copy.get(), target);
  } catch (const std::exception& error) {
    std::error_code ignored;
    fs::remove_all(draft, ignored);
    fail(FF_UNAVAILABLE, "can't move the cluster to {}: {}", target.string(), error.what());
  }
  erase();
  for (const char* name : {kOriginName, kOriginFileName}) fs::remove(target / name);
}

}  // namespace ff
