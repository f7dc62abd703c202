#include "runtime/local/local_cluster.h"

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/files.h"
#include "base/parallel.h"
#include "base/size.h"
#include "runtime/control/crypto.h"
#include "runtime/control/ledger.h"
#include "runtime/control/operator_client.h"
#include "runtime/control/wait_until.h"
#include "runtime/local/cluster_directory.h"
#include "runtime/local/local_config.h"
#include "runtime/local/local_etcd.h"
#include "runtime/net/socket.h"
#include "runtime/server/save_state.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kStartTimeout = 60 * kSecond;
constexpr Nanos kStopTimeout = 10 * kSecond;
// For a server to save or load all its blocks.
constexpr Nanos kDiskTimeout = 1800 * kSecond;
constexpr std::size_t kStoppers = 32;
constexpr int kPortPlans = 3;

fs::path own_neighbour() {
  return fs::read_symlink("/proc/self/exe").replace_filename("fairfetch");
}

bool is_port_taken(const std::exception& error) {
  return std::string_view(error.what()).ends_with(std::generic_category().message(EADDRINUSE));
}

}  // namespace

class LocalCluster::Impl {
 public:
  Impl(const fs::path& directory, const fs::path& program, bool detached)
      : directory_(directory),
        program_(program.empty() ? own_neighbour() : program),
        launcher_(config, detached) {}

  void load() {
    config = load_config(config_file());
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
    if (!fs::exists(directory_.path() / "etcd")) write_private_file(founding_file(), "");
    make_token("secret");
    for (int plans = 1;; ++plans) {
      if (last) keep_settings(*last, options, planned);
      write_private_file(config_file(), config_text(planned));
      load();
      try {
        return start_all();
      } catch (const std::exception& error) {
        const std::vector<std::string> failures = stop_all();
        if (!failures.empty() && is_running()) {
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
    const FileDescriptor lock = directory_.lock();
    if (is_running()) require_room_to_save();
    const std::vector<std::string> failures = stop_all();
    if (failures.empty()) return;
    if (!is_running()) fail(FF_DATA_LOST, "{}", failures.front());
    fail(FF_UNAVAILABLE, "{}. `fairfetch cluster down` tries again, and `up` starts the rest",
         failures.front());
  }

  void erase() {
    directory_.require_local(config);
    const FileDescriptor lock = directory_.lock();
    for (const auto& [role, id] : all_daemons(config)) kill(role, id);
    directory_.erase();
  }

  bool move_to(const fs::path& target) {
    const FileDescriptor lock = directory_.lock();
    directory_.require_local(config);
    // What a link leads to would be erased with the old folder, or be lost to the new one.
    const auto is_link = [](const fs::directory_entry& entry) { return entry.is_symlink(); };
    if (is_running() ||
        std::ranges::any_of(fs::recursive_directory_iterator(directory_.path()), is_link)) {
      return false;
    }
    directory_.move_to(target);
    return true;
  }

  std::size_t revive() {
    const FileDescriptor lock = directory_.lock();
    directory_.require_local(config);
    // A stop that was cut short leaves daemons that are about to end.
    parallel_for(config.servers.size(), kStoppers, [&](std::size_t id) { await_save(id, 0); });
    // One that has yet to take its signal may end later, and is then started too.
    const std::vector<pid_t> first = pids();
    const auto started = [&] {
      return static_cast<std::size_t>(std::ranges::count_if(
          pids(), [&](pid_t pid) { return pid != 0 && std::ranges::count(first, pid) == 0; }));
    };
    while (true) {
      const auto before = running();
      if (before.empty() || before.size() == first.size()) return started();
      try {
        start_all();
        if (std::ranges::includes(running(), before)) return started();
      } catch (const Error&) {
        if (std::ranges::includes(running(), before)) throw;
      }
    }
  }

  [[nodiscard]] bool is_running() const { return !running().empty(); }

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
    if (role == Role::kEtcd) {
      directory_.require_local(config);
      return etcd_.start(id);
    }
    launcher_.launch(daemon,
                     {program_, std::string(role_name(role)), "--config", config_file(), "--id",
                      std::to_string(id)},
                     config.directory);
  }

  void kill(Role role, std::size_t id) const {
    const Process daemon = process(role, id);
    if (!daemon.end(SIGKILL, kStartTimeout)) fail(FF_TIMEOUT, "{} does not end", daemon.name());
  }

  void stop(Role role, std::size_t id) const {
    if (role == Role::kServer) return stop_server(id);
    // etcd has synced all that it acknowledged, and a clean stop waits seconds for a new leader.
    if (role == Role::kEtcd || !process(role, id).end(SIGTERM, kStopTimeout)) kill(role, id);
  }

  void wait_for(Role role, std::size_t id, Readiness wanted) const {
    const Process daemon = process(role, id);
    const bool loading = wanted == Readiness::kStarting;
    const bool ready = wait_until(loading ? kDiskTimeout : kStartTimeout, [&] {
      if (!daemon.is_running())
        fail(FF_UNAVAILABLE, "{} has stopped: {}", daemon.name(), launcher_.explain(daemon));
      if (role == Role::kEtcd) return etcd_.is_ready(id);
      if (probe(admin_address(config, role, id), kSecond) >= wanted) return true;
      if (role == Role::kController) require_etcd_intact();
      return false;
    });
    if (!ready) fail(FF_TIMEOUT, "{} is not ready: {}", daemon.name(), launcher_.explain(daemon));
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
    directory_.require_local(config);
    const FileDescriptor lock = directory_.lock();
    const std::size_t id = config.servers.size();
    load();
    if (config.servers.size() != id) fail(FF_EXISTS, "server {} has just been added", id);
    ports_.adopt(config);
    const std::string listen = ports_.reserve();
    config.servers.push_back(
        {listen, ports_.reserve(), "", config.servers.back().capacity_blocks, listen});
    write_private_file(config_file(), config_text(config));
    load();
    start(Role::kServer, id);
    return static_cast<ServerId>(id);
  }

  ClusterConfig config;
  std::optional<OperatorClient> operators;

 private:
  [[nodiscard]] fs::path config_file() const { return directory_.config_file(); }
  // It exists until the cluster has been given its first tenant.
  [[nodiscard]] fs::path founding_file() const { return directory_.path() / "founding"; }
  [[nodiscard]] bool has_saved_data(std::size_t server) const {
    return fs::exists(directory_.path() / fmt::format("server-{}.data", server));
  }

  void make_token(const char* name) const {
    const fs::path file = directory_.path() / name;
    if (!fs::exists(file)) write_private_file(file, random_token() + "\n");
  }

  // After a failed start, so that the next need not be as large. Servers that hold data stay.
  void go_back_to(const ClusterConfig& last) const {
    for (std::size_t id = last.servers.size(); id < config.servers.size(); ++id) {
      if (has_saved_data(id)) return;
    }
    write_private_file(config_file(), config_text(last));
  }

  // In order.
  [[nodiscard]] std::vector<std::pair<Role, std::size_t>> running() const {
    auto daemons = all_daemons(config);
    std::erase_if(daemons,
                  [&](auto each) { return !process(each.first, each.second).is_running(); });
    return daemons;
  }

  // Of each daemon, or 0.
  [[nodiscard]] std::vector<pid_t> pids() const {
    std::vector<pid_t> found;
    for (const auto& [role, id] : all_daemons(config)) found.push_back(process(role, id).pid());
    return found;
  }

  // Empty if it does not answer, as while it loads.
  [[nodiscard]] std::optional<SaveState> save_state(std::size_t id) const {
    try {
      return admin_call(config.servers[id].admin, config.secret, kSaveStatePath, {}, kSecond);
    } catch (const Error&) {
      return std::nullopt;
    }
  }

  // Waits until the server has ended, or is not saving and has failed to so many times. Returns the
  // last cause then.
  std::optional<std::string> await_save(std::size_t id, std::uint64_t failures) const {
    const Process daemon = process(Role::kServer, id);
    bool has_begun = failures != 0;
    for (const Nanos deadline = clock_now() + kDiskTimeout; clock_now() < deadline;) {
      if (daemon.end(0, 0)) return std::nullopt;
      const std::optional<SaveState> state = save_state(id);
      if (state && !state->is_saving && state->failures >= failures) return state->last_failure;
      has_begun |= state.has_value();
      if (!has_begun || daemon.end(0, kSecond / 10)) return std::nullopt;
    }
    fail(FF_TIMEOUT, "{} is still saving", daemon.name());
  }

  void stop_server(std::size_t id) const {
    const Process daemon = process(Role::kServer, id);
    if (!daemon.signal(SIGCONT)) return;
    const SaveState before = save_state(id).value_or(SaveState{});
    if (!daemon.end(SIGTERM, kSecond / 10)) {
      if (const auto cause = await_save(id, before.failures + 1)) {
        fail(FF_UNAVAILABLE, "{} keeps running with its blocks: {}", daemon.name(), *cause);
      }
    }
    if (before.has_data && !has_saved_data(id)) {
      fail(FF_DATA_LOST, "{} stopped without saving: {}", daemon.name(), launcher_.explain(daemon));
    }
  }

  // A directory's next cluster must be able to hold what its last one left.
  void require_successor(const ClusterConfig& next) {
    load();
    directory_.require_local(config);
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
    for (std::size_t id = 0; id < process_count(config, role); ++id) {
      if (!process(role, id).is_running()) start(role, id);
    }
    wait_for_role(role, wanted);
  }

  void wait_for_role(Role role, Readiness wanted) const {
    for (std::size_t id = 0; id < process_count(config, role); ++id) wait_for(role, id, wanted);
  }

  // Starts what is not running. Controllers start once the servers have loaded their data, so that
  // none is taken for dead.
  void start_all() {
    etcd_.start_all();
    start_role(Role::kServer, Readiness::kStarting);
    wait_for_role(Role::kEtcd, Readiness::kReady);
    start_role(Role::kController, Readiness::kReady);
    if (fs::exists(founding_file()) && operators->tenants().empty()) {
      make_token("credential");
      operators->add_tenant(kDefaultTenant,
                            {.credential = read_first_line(config.directory / "credential")});
    }
    fs::remove(founding_file());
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
        } catch (const std::exception& error) {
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
      if (up != process(Role::kServer, id).is_running()) return false;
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

void LocalCluster::kill(Role role, std::size_t id) { impl_->kill(role, id); }

void LocalCluster::stop(Role role, std::size_t id) { impl_->stop(role, id); }
void LocalCluster::start(Role role, std::size_t id) { impl_->start(role, id); }

void LocalCluster::wait_ready(Role role, std::size_t id) const { impl_->wait_ready(role, id); }

void LocalCluster::wait_healthy() const { impl_->wait_healthy(); }
ServerId LocalCluster::add_server() { return impl_->add_server(); }
std::size_t LocalCluster::revive() { return impl_->revive(); }
void LocalCluster::down() { impl_->down(); }
void LocalCluster::erase() { impl_->erase(); }
bool LocalCluster::move_to(const fs::path& target) { return impl_->move_to(target); }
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
