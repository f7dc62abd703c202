#include "cluster/local_cluster.h"

#include <nlohmann/json.hpp>

#include "admin/crypto.h"
#include "base/error.h"
#include "base/files.h"
#include "cluster/adoption.h"
#include "cluster/cluster_directory.h"
#include "cluster/local_config.h"
#include "cluster/local_daemons.h"
#include "cluster/local_etcd.h"
#include "cluster/operator_client.h"
#include "cluster/own_addresses.h"
#include "controller_daemon/ledger.h"
#include "net/socket.h"
#include "protocol/job_control.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr int kPortPlans = 3;

bool is_port_taken(const std::exception& error) {
  return std::string_view(error.what()).ends_with(std::generic_category().message(EADDRINUSE));
}

}  // namespace

class LocalCluster::Impl {
  ClusterDirectory directory_;  // It outlasts the daemons.

 public:
  Impl(const fs::path& directory, const fs::path& program, bool detached)
      : directory_(directory, detached),
        daemons(config, operators, directory_, program, detached) {}

  void load() {
    config = load_config(config_file());
    require_own_folder();
    require_own_files(config);
    operators.emplace(config);
  }

  void up(const LocalOptions& options) {
    net::raise_descriptor_limit();
    ClusterConfig planned = plan_cluster(options, directory_.path(), ports_);
    directory_.create();
    const FileDescriptor lock = directory_.lock();
    std::optional<ClusterConfig> last;
    if (fs::exists(config_file())) {
      require_successor(planned);
      last = config;
    }
    if (is_new()) write_private_file(founding_file(), "");
    if (!last) make_token("secret");
    for (int plans = 1;; ++plans) {
      if (last) keep_settings(*last, options, planned);
      if (last) keep_crashed_nodes(*last, planned);
      write_private_file(config_file(), config_text(planned));
      load();
      try {
        start_all(/*has_own_etcd=*/true);
        return drop_nodes_from(options.nodes);
      } catch (const std::exception& error) {
        const std::vector<std::string> failures = daemons.stop_all();
        if (!failures.empty() && daemons.is_running()) {
          fail(FF_UNAVAILABLE, "{}. Then {}", error.what(), failures.front());
        }
        // No reservation holds against a program that names the port and sets SO_REUSEADDR.
        if (!is_port_taken(error) || plans == kPortPlans) {
          if (last) go_back_to(*last);
          throw;
        }
      }
      planned = plan_cluster(options, directory_.path(), ports_);
    }
  }

  void down() {
    const FileDescriptor lock = take_turn();
    if (daemons.is_running()) daemons.require_room_to_save();
    const std::vector<std::string> failures = daemons.stop_all();
    if (failures.empty() && has_running_daemon(directory_.path())) {
      fail(FF_NOT_FOUND, "daemons that {} does not list still run, and have saved nothing",
           config_file().string());
    }
    if (failures.empty()) return;
    if (!daemons.is_running()) fail(FF_DATA_LOST, "{}", failures.front());
    fail(FF_UNAVAILABLE, "{}. `fairfetch cluster down` tries again, and `up` starts the rest",
         failures.front());
  }

  void erase() {
    directory_.require_local(config);
    const FileDescriptor lock = take_turn();
    for (const auto& [role, id] : all_daemons(config)) daemons.kill(role, id);
    directory_.erase();
  }

  bool move_to(const fs::path& target) {
    const FileDescriptor lock = take_turn();
    directory_.require_local(config);
    // What a link leads to would be erased with the old folder, or be lost to the new one.
    const auto is_link = [](const fs::directory_entry& entry) { return entry.is_symlink(); };
    if (daemons.is_running() ||
        std::ranges::any_of(fs::recursive_directory_iterator(directory_.path()), is_link)) {
      return false;
    }
    directory_.move_to(target);
    return true;
  }

  std::size_t revive() {
    const FileDescriptor lock = take_turn();
    directory_.require_local(config);
    // A stop that was cut short leaves daemons that are about to end.
    daemons.await_saves();
    // One that has yet to take its signal may end later, and is then started too.
    const std::vector<pid_t> first = daemons.pids();
    const auto started = [&] {
      return static_cast<std::size_t>(std::ranges::count_if(daemons.pids(), [&](pid_t pid) {
        return pid != 0 && std::ranges::count(first, pid) == 0;
      }));
    };
    while (true) {
      const auto before = daemons.running();
      if (before.empty()) return started();
      require_no_copy(config);
      if (before.size() == first.size() && !daemons.may_be_stopping() &&
          !daemons.has_unjoined_server())
        return started();
      try {
        start_all(config.etcd.front() == LocalEtcd::endpoint(directory_.path(), 0));
        if (std::ranges::includes(daemons.running(), before)) return started();
      } catch (const Error&) {
        if (std::ranges::includes(daemons.running(), before)) throw;
      }
    }
  }

  ServerId add_server() {
    if (config.servers.size() == kMaxServers)
      fail(FF_LIMIT, "a cluster has {} servers at most", kMaxServers);
    directory_.require_local(config);
    const std::size_t id = config.servers.size();
    const FileDescriptor lock = take_turn();
    if (config.servers.size() != id) fail(FF_EXISTS, "server {} has just been added", id);
    require_own_addresses(config);
    ports_.adopt(config);
    const std::string listen = ports_.reserve();
    config.servers.push_back({listen, ports_.reserve(), "", config.servers.back().capacity_blocks,
                              listen, smallest_rack(config)});
    write_private_file(config_file(), config_text(config));
    load();
    daemons.start(Role::kServer, id);
    return static_cast<ServerId>(id);
  }

  ClusterConfig config;
  std::optional<OperatorClient> operators;
  LocalDaemons daemons;

 private:
  [[nodiscard]] fs::path config_file() const { return directory_.config_file(); }
  // The command that had the lock may have changed the cluster.
  [[nodiscard]] FileDescriptor take_turn() {
    FileDescriptor lock = directory_.lock();
    load();
    return lock;
  }
  // It exists until the cluster has been given its first tenant.
  [[nodiscard]] fs::path founding_file() const { return directory_.path() / "founding"; }
  // An empty `etcd` is a mount point, or a link to another disk.
  [[nodiscard]] bool is_new() const {
    return !fs::exists(directory_.path() / "etcd") ||
           (!fs::exists(directory_.path() / "etcd/member-0") &&
            !fs::exists(directory_.path() / "etcd/member-0.stamp") &&
            !fs::exists(directory_.path() / "controller-0.mark"));
  }
  void make_token(const char* name) const {
    const fs::path file = directory_.path() / name;
    if (!fs::exists(file)) write_private_file(file, random_token() + "\n");
  }

  // Programs look for the agents where the file is, and etcd's data is there too.
  void require_own_folder() const {
    const bool has_run_here = fs::exists(Process(directory_.path(), Role::kEtcd, 0).lock_file());
    if (std::error_code missing;
        has_run_here && !fs::equivalent(config.directory, directory_.path(), missing)) {
      fail(FF_INVALID,
           "a local cluster can't have another `directory`: take that out of {}. To move the "
           "cluster, stop it, move its whole folder, and set FAIRFETCH_DIR",
           config_file().string());
    }
  }

  // Shards may wait for word of a node whose agent has crashed, so each such agent runs once more.
  void keep_crashed_nodes(const ClusterConfig& last, ClusterConfig& planned) {
    for (std::size_t id = planned.nodes.size(); id < last.nodes.size(); ++id) {
      if (!fs::exists(agent_socket(directory_.path(), static_cast<NodeId>(id)))) continue;
      while (planned.nodes.size() <= id)
        planned.nodes.emplace_back(last.nodes[planned.nodes.size()]).admin = ports_.reserve();
    }
  }
  void drop_nodes_from(std::size_t first) {
    if (config.nodes.size() == first) return;
    for (std::size_t id = first; id < config.nodes.size(); ++id) daemons.stop(Role::kAgent, id);
    config.nodes.resize(first);
    write_private_file(config_file(), config_text(config));
    load();
  }

  // After a failed start, so that the next need not be as large. Servers that hold data stay.
  void go_back_to(const ClusterConfig& last) const {
    for (std::size_t id = last.servers.size(); id < config.servers.size(); ++id) {
      if (daemons.has_saved_data(id)) return;
    }
    write_private_file(config_file(), config_text(last));
  }

  // A directory's next cluster must be able to hold what its last one left.
  void require_successor(const ClusterConfig& next) {
    load();
    directory_.require_local(config);
    const std::string where = directory_.path().string();
    if (daemons.is_running()) {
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

  // Whether it is certain that nothing has been stored in etcd, whose own start may have been cut
  // short. A controller makes its mark's file before it first asks etcd.
  [[nodiscard]] bool is_untouched() const {
    return fs::exists(founding_file()) &&
           std::ranges::none_of(all_daemons(config), [&](const auto& daemon) {
             const auto [role, id] = daemon;
             if (role == Role::kServer) return daemons.has_saved_data(id);
             return role == Role::kController &&
                    (daemons.process(role, id).is_running() ||
                     fs::exists(directory_.path() / fmt::format("controller-{}.mark", id)));
           });
  }

  // Starts what is not running. Controllers start once the servers have loaded their data, so that
  // none is taken for dead.
  void start_all(bool has_own_etcd) {
    if (is_untouched()) daemons.empty_etcd();
    daemons.start_etcd();
    daemons.start_role(Role::kServer);
    daemons.wait_for_role(Role::kServer, Readiness::kStarting);
    daemons.wait_for_role(Role::kEtcd, Readiness::kReady);
    // Each `up` takes new ports, and no other cluster uses the etcd in this folder.
    if (has_own_etcd) adopt_records(config);
    daemons.start_role(Role::kController);
    daemons.wait_for_role(Role::kController, Readiness::kReady);
    if (fs::exists(founding_file()) && operators->tenants().empty()) {
      make_token("credential");
      operators->add_tenant(kDefaultTenant,
                            {.credential = read_first_line(config.directory / "credential")});
    }
    fs::remove(founding_file());
    daemons.start_role(Role::kAgent);
    // Servers first, since an agent that takes its node over waits for them.
    daemons.wait_for_role(Role::kServer, Readiness::kReady);
    daemons.wait_for_role(Role::kAgent, Readiness::kReady);
    daemons.wait_healthy();
    daemons.await_loads();
    daemons.await_salvage();
  }

  PortReservations ports_;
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

pid_t LocalCluster::pid(Role role, std::size_t id) const {
  return impl_->daemons.process(role, id).pid();
}

void LocalCluster::signal(Role role, std::size_t id, int signal_number) {
  impl_->daemons.process(role, id).signal(signal_number);
}

void LocalCluster::kill(Role role, std::size_t id) { impl_->daemons.kill(role, id); }

void LocalCluster::stop(Role role, std::size_t id) { impl_->daemons.stop(role, id); }

void LocalCluster::start(Role role, std::size_t id) {
  require_own_addresses(config());
  impl_->daemons.start(role, id);
}

void LocalCluster::wait_ready(Role role, std::size_t id) const {
  impl_->daemons.wait_ready(role, id);
}

void LocalCluster::wait_healthy() const { impl_->daemons.wait_healthy(); }
ServerId LocalCluster::add_server() { return impl_->add_server(); }
std::size_t LocalCluster::revive() { return impl_->revive(); }
void LocalCluster::down() { impl_->down(); }
void LocalCluster::erase() { impl_->erase(); }
bool LocalCluster::move_to(const fs::path& target) { return impl_->move_to(target); }
bool LocalCluster::is_running() const { return impl_->daemons.is_running(); }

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
