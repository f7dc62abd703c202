#include "runtime/local/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/un.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/files.h"
#include "base/parallel.h"
#include "base/scratch_directory.h"
#include "base/size.h"
#include "runtime/control/crypto.h"
#include "runtime/control/ledger.h"
#include "runtime/control/operator_client.h"
#include "runtime/control/wait_until.h"
#include "runtime/local/local_config.h"
#include "runtime/local/local_etcd.h"
#include "runtime/net/socket.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kStartTimeout = 60 * kSecond;
constexpr Nanos kStopTimeout = 10 * kSecond;
// For a server to save or load all its blocks.
constexpr Nanos kDiskTimeout = 1800 * kSecond;
constexpr std::size_t kStoppers = 32;

fs::path own_neighbour() {
  return fs::read_symlink("/proc/self/exe").replace_filename("fairfetch");
}

// Owns the directory if it is a temporary one.
class ClusterDirectory {
 public:
  explicit ClusterDirectory(const fs::path& wanted)
      : path_(wanted.empty() ? scratch_.emplace().path() : fs::absolute(wanted)) {}

  [[nodiscard]] const fs::path& path() const { return path_; }

  void create() const {
    if ((path_ / "agent-4095.sock").string().size() >= sizeof(sockaddr_un::sun_path)) {
      fail(FF_LIMIT, "{} is too long a path for the sockets in it", path_.string());
    }
    std::error_code error;
    if (fs::create_directories(path_, error)) fs::permissions(path_, fs::perms::owner_all);
    if (error) fail(FF_INVALID, "can't make {}: {}", path_.string(), error.message());
  }

  // Keeps two starts or stops apart, until it is dropped.
  [[nodiscard]] FileDescriptor lock() const {
    FileDescriptor held(check_system(open(path_.c_str(), O_RDONLY | O_CLOEXEC), path_.string()));
    check_system(flock(held.get(), LOCK_EX), "flock");
    return held;
  }

 private:
  std::optional<ScratchDirectory> scratch_;
  fs::path path_;
};

}  // namespace

class LocalCluster::Impl {
 public:
  Impl(const fs::path& directory, const fs::path& program, bool detached)
      : directory_(directory),
        program_(program.empty() ? own_neighbour() : program),
        launcher_(detached) {}

  void load() {
    config = load_config(config_file());
    operators.emplace(config);
  }

  void up(const LocalOptions& options) {
    net::raise_descriptor_limit();
    const ClusterConfig planned = plan_cluster(options, directory_.path(), ports_);
    directory_.create();
    const FileDescriptor lock = directory_.lock();
    if (fs::exists(config_file())) require_successor(planned);
    for (const char* name : {"secret", "credential"}) {
      const fs::path file = directory_.path() / name;
      if (!fs::exists(file)) write_private_file(file, random_token() + "\n");
    }
    write_private_file(config_file(), config_text(planned));
    load();
    try {
      start_all();
    } catch (...) {
      stop_all();
      throw;
    }
  }

  void down() {
    const FileDescriptor lock = directory_.lock();
    if (is_running()) require_room_to_save();
    const std::vector<std::string> failures = stop_all();
    if (!failures.empty()) fail(FF_DATA_LOST, "{}", failures.front());
  }

  void erase() {
    const FileDescriptor lock = directory_.lock();
    for (const auto& [role, id] : all_daemons(config)) {
      process(role, id).end(SIGKILL, kStartTimeout);
      for (const char* suffix : {"data", "mark", "sock"}) {
        fs::remove(config.directory / fmt::format("{}-{}.{}", role_name(role), id, suffix));
      }
    }
    for (const char* name : {"etcd", "logs", "run", "credential", "secret", "cluster.toml"}) {
      fs::remove_all(config.directory / name);
    }
  }

  std::size_t revive() {
    const FileDescriptor lock = directory_.lock();
    auto missing = all_daemons(config);
    std::erase_if(missing, [&](const auto& daemon) {
      return process(daemon.first, daemon.second).pid() != 0;
    });
    for (const auto& [role, id] : missing) start(role, id);
    for (const auto& [role, id] : missing) wait_ready(role, id);
    if (!missing.empty()) wait_healthy();
    return missing.size();
  }

  [[nodiscard]] bool is_running() const {
    return std::ranges::any_of(all_daemons(config), [&](const auto& daemon) {
      return process(daemon.first, daemon.second).pid() != 0;
    });
  }

  void wait_ready(Role role, std::size_t id) const {
    if (role == Role::kServer) wait_for(role, id, Readiness::kStarting);
    wait_for(role, id, Readiness::kReady);
  }

  [[nodiscard]] Process process(Role role, std::size_t id) const {
    if (id >= process_count(config, role))
      fail(FF_NOT_FOUND, "there is no {} {}", role_name(role), id);
    return {config.directory, role, id};
  }

  void start(Role role, std::size_t id) {
    const Process daemon = process(role, id);
    if (role == Role::kEtcd) return etcd_.start(id);
    launcher_.launch(daemon,
                     {program_, std::string(role_name(role)), "--config", config_file(), "--id",
                      std::to_string(id)},
                     config.directory);
  }

  void stop(Role role, std::size_t id) const {
    const Process daemon = process(role, id);
    if (role != Role::kServer) {
      // etcd has synced all that it acknowledged, and a clean stop waits seconds for a new leader.
      if (role == Role::kEtcd || !daemon.end(SIGTERM, kStopTimeout))
        daemon.end(SIGKILL, kStopTimeout);
      return;
    }
    if (daemon.pid() == 0) return;
    // One that has not joined yet has nothing to save.
    const bool joined = probe(config.servers[id].admin, kSecond / 10) != Readiness::kStarting;
    if (!daemon.end(SIGTERM, kDiskTimeout)) fail(FF_TIMEOUT, "{} is still saving", daemon.name());
    if (joined && !fs::exists(config.directory / fmt::format("server-{}.data", id))) {
      fail(FF_DATA_LOST, "{} stopped without saving: {}", daemon.name(), daemon.last_words());
    }
  }

  void wait_for(Role role, std::size_t id, Readiness wanted) const {
    const Process daemon = process(role, id);
    const bool loading = wanted == Readiness::kStarting;
    const bool ready = wait_until(loading ? kDiskTimeout : kStartTimeout, [&] {
      if (daemon.pid() == 0)
        fail(FF_UNAVAILABLE, "{} has stopped: {}", daemon.name(), daemon.last_words());
      if (role == Role::kEtcd) return etcd_.answers(id);
      if (probe(admin_address(config, role, id), kSecond) >= wanted) return true;
      if (role == Role::kController) require_etcd_intact();
      return false;
    });
    if (!ready) fail(FF_TIMEOUT, "{} is not ready: {}", daemon.name(), daemon.last_words());
  }

  // Moving data takes as long as it takes, so the wait starts again with each new map.
  void wait_healthy() const {
    Json status;
    const Nanos timeout_ns = kStartTimeout + 20 * config.timing.suspect_ns;
    for (Epoch epoch = 0;; epoch = status.value("epoch", 0)) {
      const bool moved = wait_until(timeout_ns, [&] {
        status = operators->status();
        return is_healthy(status) || status.value("epoch", epoch) != epoch;
      });
      if (is_healthy(status)) return;
      if (!moved) {
        fail(FF_TIMEOUT, "the cluster is not healthy: {} degraded shards, problems: {}",
             status["degraded_shards"].dump(), status["problems"].dump());
      }
    }
  }

  ServerId add_server() {
    if (config.servers.size() == kMaxServers)
      fail(FF_LIMIT, "a cluster has {} servers at most", kMaxServers);
    const std::string listen = ports_.reserve();
    config.servers.push_back(
        {listen, ports_.reserve(), "", config.servers.back().capacity_blocks, listen});
    write_private_file(config_file(), config_text(config));
    load();
    start(Role::kServer, config.servers.size() - 1);
    return static_cast<ServerId>(config.servers.size() - 1);
  }

  ClusterConfig config;
  std::optional<OperatorClient> operators;

 private:
  [[nodiscard]] fs::path config_file() const { return directory_.path() / "cluster.toml"; }

  // A directory's next cluster must be able to hold what its last one left.
  void require_successor(const ClusterConfig& next) {
    load();
    const std::string where = directory_.path().string();
    if (is_running()) {
      fail(FF_EXISTS, "a cluster is already running in {}: `fairfetch cluster down` stops it",
           where);
    }
    if (!fs::exists(directory_.path() / "controller-0.mark")) return;
    const std::uint64_t capacity = config.servers[0].capacity_blocks;
    if (next.servers.size() < config.servers.size() || next.etcd.size() != config.etcd.size() ||
        next.servers[0].capacity_blocks < capacity) {
      fail(FF_INVALID,
           "{} holds a cluster with --servers {} --capacity {} --controllers {}, which can only "
           "gain "
           "servers and capacity: `fairfetch cluster down --erase` deletes it",
           where, config.servers.size(), capacity * kBlockBytes, config.controllers.size());
    }
  }

  void require_room_to_save() const {
    std::uint64_t needed = 0;
    for (const Json& server : operators->status().value("servers", Json::array())) {
      if (server["up"]) needed += server["used_bytes"].get<std::uint64_t>() * 102 / 100;
    }
    if (const std::uint64_t free = fs::space(config.directory).available; free < needed) {
      fail(FF_FULL, "the regions need {} in {}, which has {} free: make room, or use --erase",
           format_size(needed), config.directory.string(), format_size(free));
    }
  }

  void start_role(Role role, Readiness wanted) {
    for (std::size_t id = 0; id < process_count(config, role); ++id) start(role, id);
    wait_for_role(role, wanted);
  }

  void wait_for_role(Role role, Readiness wanted) const {
    for (std::size_t id = 0; id < process_count(config, role); ++id) wait_for(role, id, wanted);
  }

  // Controllers start once the servers have loaded their data, so that none is taken for dead.
  void start_all() {
    etcd_.start_all();
    start_role(Role::kServer, Readiness::kStarting);
    wait_for_role(Role::kEtcd, Readiness::kReady);
    start_role(Role::kController, Readiness::kReady);
    if (operators->tenants().empty()) {
      operators->add_tenant(kDefaultTenant,
                            {.credential = read_first_line(config.directory / "credential")});
    }
    start_role(Role::kAgent, Readiness::kReady);
    wait_for_role(Role::kServer, Readiness::kReady);
    wait_healthy();
  }

  // Controllers stop before the servers, so that the map stays put. Returns what went wrong.
  std::vector<std::string> stop_all() const {
    std::vector<std::string> failures;
    std::mutex mutex;
    for (const Role role : {Role::kAgent, Role::kController, Role::kServer, Role::kEtcd}) {
      parallel_for(process_count(config, role), kStoppers, [&](std::size_t id) {
        try {
          stop(role, id);
        } catch (const Error& error) {
          const std::lock_guard lock(mutex);
          failures.emplace_back(error.what());
        }
      });
    }
    return failures;
  }

  void require_etcd_intact() const {
    const Json status = operators->status();
    for (const std::string problem : status.at("problems")) {
      if (problem.starts_with(kEtcdLost)) fail(FF_DATA_LOST, "{}", problem);
    }
  }

  [[nodiscard]] bool is_healthy(const Json& status) const {
    if (!status.value("balanced", false)) return false;
    const Json& servers = status.at("servers");
    for (std::size_t id = 0; id < config.servers.size(); ++id) {
      const bool up = id < servers.size() && servers[id].at("up");
      if (up != (process(Role::kServer, id).pid() != 0)) return false;
      if (up && servers[id].at("map_epoch") < status.at("epoch")) return false;
    }
    return true;
  }

  ClusterDirectory directory_;
  fs::path program_;
  PortReservations ports_;
  Launcher launcher_;
  LocalEtcd etcd_{config, launcher_};
};

LocalCluster::LocalCluster(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) { impl_->load(); }

LocalCluster::LocalCluster(const LocalOptions& options)
    : impl_(std::make_unique<Impl>(options.directory, options.program, options.detached)) {
  impl_->up(options);
}

LocalCluster LocalCluster::attach(const fs::path& directory) {
  return LocalCluster(std::make_unique<Impl>(directory, fs::path(), true));
}

LocalCluster::~LocalCluster() = default;

const ClusterConfig& LocalCluster::config() const { return impl_->config; }

pid_t LocalCluster::pid(Role role, std::size_t id) const { return impl_->process(role, id).pid(); }

void LocalCluster::signal(Role role, std::size_t id, int signal_number) {
  impl_->process(role, id).signal(signal_number);
}

void LocalCluster::kill(Role role, std::size_t id) {
  impl_->process(role, id).end(SIGKILL, kStartTimeout);
}

void LocalCluster::stop(Role role, std::size_t id) { impl_->stop(role, id); }
void LocalCluster::start(Role role, std::size_t id) { impl_->start(role, id); }

void LocalCluster::wait_ready(Role role, std::size_t id) const { impl_->wait_ready(role, id); }

void LocalCluster::wait_healthy() const { impl_->wait_healthy(); }
ServerId LocalCluster::add_server() { return impl_->add_server(); }
std::size_t LocalCluster::revive() { return impl_->revive(); }
void LocalCluster::down() { impl_->down(); }
void LocalCluster::erase() { impl_->erase(); }
bool LocalCluster::is_running() const { return impl_->is_running(); }

std::string LocalCluster::add_tenant(const std::string& name, double weight,
                                     std::uint64_t quota_bytes) {
  return impl_->operators->add_tenant(name, {weight, quota_bytes});
}

void LocalCluster::set_weight(const std::string& name, double weight) {
  impl_->operators->set_tenant(name, {weight});
}

void LocalCluster::grant(const std::string& owner, const std::string& region,
                         const std::string& grantee, bool writable) {
  impl_->operators->grant(owner, region, grantee,
                          writable ? Permission::kWrite : Permission::kRead);
}

Json LocalCluster::status() const { return impl_->operators->status(); }

Json LocalCluster::stats(Role role, std::size_t id) const { return call(role, id, "/stats", {}); }

Json LocalCluster::call(Role role, std::size_t id, const std::string& path,
                        const Json& request) const {
  return admin_call(admin_address(config(), role, id), config().secret, path, request,
                    call_timeout_ns(config().timing));
}

void LocalCluster::throttle(ServerId server, double gbps) const {
  std::ignore = call(Role::kServer, server, "/throttle", {{"gbps", gbps}});
}

}  // namespace ff
