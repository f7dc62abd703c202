#include "cluster/local_daemons.h"

#include <csignal>

#include "admin/http_client.h"
#include "admin/wait_until.h"
#include "base/error.h"
#include "base/parallel.h"
#include "base/size.h"
#include "controller_daemon/forget_call.h"
#include "controller_daemon/rollback_check.h"
#include "server_daemon/save_state.h"
#include "server_daemon/saved_file.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kStartTimeout = 60 * kSecond;
constexpr Nanos kStopTimeout = 10 * kSecond;
// For a server to save or load all its blocks.
constexpr Nanos kDiskTimeout = 1800 * kSecond;
// A server closes its admin port a moment before it ends.
constexpr Nanos kUnreportedSilence = 5 * kSecond;
constexpr std::size_t kStoppers = 32;

fs::path own_neighbour() {
  return fs::read_symlink("/proc/self/exe").replace_filename("fairfetch");
}

// By its status. With four servers or more, a third of its files are of blocks that it doesn't
// hold.
std::uint64_t likely_save_bytes(const Json& server, std::size_t servers) {
  const auto used = server.value("used_bytes", std::uint64_t{0});
  const auto on_disk = server.value("disk_bytes", std::uint64_t{0});
  return used - std::min(used, servers < 4 ? on_disk : on_disk / 3 * 2);
}

}  // namespace

LocalDaemons::LocalDaemons(const ClusterConfig& config,
                           const std::optional<OperatorClient>& operators,
                           const ClusterDirectory& directory, const fs::path& program,
                           bool detached)
    : config_(config),
      operators_(operators),
      directory_(directory),
      program_(program.empty() ? own_neighbour() : program),
      launcher_(config, detached) {}

bool LocalDaemons::is_running() const { return !running().empty(); }

bool LocalDaemons::may_be_stopping() const {
  return std::ranges::any_of(all_daemons(config_), [&](const auto& daemon) {
    const auto [role, id] = daemon;
    return (role == Role::kAgent || role == Role::kController) &&
           HttpClient::knock(admin_address(config_, role, id), kSecond) == Knock::kRefusedHere;
  });
}

bool LocalDaemons::has_unjoined_server() const {
  return std::ranges::any_of(config_.servers, [](const ServerConfig& server) {
    return probe(server.admin, kSecond) == Readiness::kStarting;
  });
}

void LocalDaemons::wait_ready(Role role, std::size_t id) const {
  if (role == Role::kServer) wait_for(role, id, Readiness::kStarting);
  wait_for(role, id, Readiness::kReady);
}

Process LocalDaemons::process(Role role, std::size_t id) const {
  if (id >= process_count(config_, role))
    fail(FF_NOT_FOUND, "there is no {} {}", role_name(role), id);
  return {config_.directory, role, id};
}

void LocalDaemons::start(Role role, std::size_t id) {
  const Process daemon = process(role, id);
  if (role == Role::kEtcd) {
    directory_.require_local(config_);
    return etcd_.start(id);
  }
  launcher_.launch(daemon,
                   {program_, std::string(role_name(role)), "--config", directory_.config_file(),
                    "--id", std::to_string(id)},
                   config_.directory);
}

void LocalDaemons::kill(Role role, std::size_t id) const {
  const Process daemon = process(role, id);
  if (!daemon.end(SIGKILL, kStartTimeout)) fail(FF_TIMEOUT, "{} does not end", daemon.name());
}

void LocalDaemons::empty_etcd() const {
  for (std::size_t id = 0; id < config_.etcd.size(); ++id) {
    kill(Role::kEtcd, id);
    etcd_.erase(id);
  }
}

void LocalDaemons::stop(Role role, std::size_t id) const {
  if (role == Role::kServer) return stop_server(id);
  // etcd has synced all that it acknowledged, and a clean stop waits seconds for a new leader.
  if (role == Role::kEtcd || !process(role, id).end(SIGTERM, kStopTimeout)) kill(role, id);
}

void LocalDaemons::wait_for(Role role, std::size_t id, Readiness wanted) const {
  const Process daemon = process(role, id);
  const bool loading = wanted == Readiness::kStarting;
  const bool ready = wait_until(loading ? kDiskTimeout : kStartTimeout, [&] {
    if (!daemon.is_running())
      fail(FF_UNAVAILABLE, "{} has stopped: {}", daemon.name(), launcher_.explain(daemon));
    if (role == Role::kEtcd) return etcd_.is_ready(id);
    if (probe(admin_address(config_, role, id), kSecond) >= wanted) return true;
    if (role == Role::kController) require_etcd_intact();
    if (role == Role::kServer && !loading) forget_predecessors();
    return false;
  });
  if (!ready) fail(FF_TIMEOUT, "{} is not ready: {}", daemon.name(), launcher_.explain(daemon));
}

void LocalDaemons::wait_healthy() const {
  Json status;
  const Nanos timeout_ns = kStartTimeout + 20 * config_.timing.suspect_ns;
  // Repairing makes no new map, and one shard's copy may take any time.
  std::uint64_t most_bytes = 0;
  const auto progress = [&] {
    std::uint64_t bytes = 0;
    for (const Json& server : status["servers"])
      bytes += server.value("used_bytes", std::uint64_t{0});
    most_bytes = std::max(most_bytes, bytes);
    return Json{status["epoch"], status["degraded_shards"], most_bytes};
  };
  for (Json before = progress();; before = progress()) {
    const bool moved = wait_until(timeout_ns, [&] {
      status = operators_->status();
      return is_healthy(status) || (status.contains("epoch") && progress() != before);
    });
    if (is_healthy(status)) return;
    if (!moved) {
      fail(FF_TIMEOUT, "the cluster is not healthy: {} degraded shards, problems: {}",
           status["degraded_shards"].dump(), status["problems"].dump());
    }
  }
}

bool LocalDaemons::has_saved_data(std::size_t server) const {
  return fs::exists(SavedFile::path_in(directory_.path(), static_cast<ServerId>(server)));
}

std::vector<std::pair<Role, std::size_t>> LocalDaemons::running() const {
  auto daemons = all_daemons(config_);
  std::erase_if(daemons, [&](auto each) { return !process(each.first, each.second).is_running(); });
  return daemons;
}

std::vector<pid_t> LocalDaemons::pids() const {
  std::vector<pid_t> found;
  for (const auto& [role, id] : all_daemons(config_)) found.push_back(process(role, id).pid());
  return found;
}

std::optional<SaveState> LocalDaemons::save_state(std::size_t id) const {
  try {
    return admin_call(config_.servers[id].admin, config_.secret, kSaveStatePath, {}, kSecond);
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::optional<std::string> LocalDaemons::await_save(std::size_t id, std::uint64_t failures) const {
  const Process daemon = process(Role::kServer, id);
  bool has_begun = failures != 0;
  Nanos heard_at = clock_now();
  bool has_told = false;
  for (const Nanos deadline = clock_now() + kDiskTimeout; clock_now() < deadline;) {
    if (daemon.end(0, 0)) return std::nullopt;
    const std::optional<SaveState> state = save_state(id);
    if (state && !state->is_saving && state->failures >= failures) return state->last_failure;
    has_begun |= state.has_value();
    if (!has_begun || daemon.end(0, kSecond / 10)) return std::nullopt;
    if (state) heard_at = clock_now();
    if (clock_now() >= heard_at + kUnreportedSilence && !std::exchange(has_told, true)) {
      fmt::print(stderr, "Waiting for {}, which does not answer: {}\n", daemon.name(),
                 launcher_.explain(daemon));
    }
  }
  fail(FF_TIMEOUT, "{} is still saving", daemon.name());
}

void LocalDaemons::stop_server(std::size_t id) const {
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

void LocalDaemons::require_room_to_save() const {
  std::vector<std::int64_t> blocks(config_.servers.size());
  parallel_for(blocks.size(), kStoppers, [&](std::size_t id) {
    if (process(Role::kServer, id).is_running())
      blocks[id] = save_state(id).value_or(SaveState{}).blocks;
  });
  // For one that does not say, as before an upgrade, the controllers know roughly.
  const Json servers = std::ranges::count(blocks, -1) != 0
                           ? operators_->status().value("servers", Json::array())
                           : Json::array();
  std::uint64_t bytes = 0;
  for (std::size_t id = 0; id < blocks.size(); ++id) {
    if (blocks[id] >= 0) {
      bytes += blocks[id] * kBlockBytes;
    } else if (id < servers.size()) {
      bytes += likely_save_bytes(servers[id], servers.size());
    }
  }
  const std::uint64_t needed = bytes * 102 / 100;  // With their index.
  if (const std::uint64_t free = fs::space(config_.directory).available; free < needed) {
    fail(FF_FULL, "the regions need {} in {}, which has {} free: make room, or use --erase",
         format_size(needed), config_.directory.string(), format_size(free));
  }
}

// One that was only paused runs on, and joins again only after a restart.
void LocalDaemons::stop_forgotten_servers() const {
  if (std::ranges::count(running(), Role::kController, &std::pair<Role, std::size_t>::first) == 0)
    return;
  for (const Json& server : operators_->status().value("servers", Json::array())) {
    if (server["forgotten"] && server["id"] < config_.servers.size()) stop_server(server["id"]);
  }
}

void LocalDaemons::start_role(Role role) {
  if (role == Role::kServer) stop_forgotten_servers();
  for (std::size_t id = 0; id < process_count(config_, role); ++id) {
    if (!process(role, id).is_running()) start(role, id);
  }
}

void LocalDaemons::wait_for_role(Role role, Readiness wanted) const {
  for (std::size_t id = 0; id < process_count(config_, role); ++id) wait_for(role, id, wanted);
}

std::vector<std::string> LocalDaemons::stop_all() const {
  std::vector<std::string> failures;
  std::mutex mutex;
  for (const Role role : {Role::kAgent, Role::kController, Role::kServer, Role::kEtcd}) {
    parallel_for(process_count(config_, role), kStoppers, [&](std::size_t id) {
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

void LocalDaemons::require_etcd_intact() const {
  const Json status = operators_->status();
  for (const std::string problem : status.at("problems")) {
    if (problem.starts_with(kEtcdLost)) fail(FF_DATA_LOST, "{}", problem);
  }
}

// Each start of the cluster takes new ports. A server that runs has the lock that its predecessor
// held for life, so that one has ended, and the operator need not be asked.
void LocalDaemons::forget_predecessors() const {
  std::set<ServerId> ids;
  for (const Json& server : operators_->status().value("servers", Json::array())) {
    const ServerId id = server["id"];
    if (server["awaited"] && server["heard"] && id < config_.servers.size() &&
        process(Role::kServer, id).is_running())
      ids.insert(id);
  }
  try {
    if (!ids.empty()) forget_servers(config_, ids);
  } catch (const Error& error) {
    if (error.status() != FF_INVALID) throw;  // One has been admitted meanwhile.
  }
}

bool LocalDaemons::is_healthy(const Json& status) const {
  if (!status.value("placed", false)) return false;
  const Json& servers = status.at("servers");
  for (std::size_t id = 0; id < config_.servers.size(); ++id) {
    const bool up = id < servers.size() && servers[id].at("up");
    if (up != process(Role::kServer, id).is_running()) return false;
    if (up && servers[id].at("map_epoch") < status.at("epoch")) return false;
  }
  return true;
}

void LocalDaemons::await_saves() const {
  parallel_for(config_.servers.size(), kStoppers, [&](std::size_t id) { await_save(id, 0); });
}

void LocalDaemons::await_loads() const {
  Json status;
  const auto is_over = [&] { return status.value("loading_shards", 0) == 0; };
  for (bool has_moved = true; has_moved;) {
    const Json before = status["unloaded_bytes"];
    has_moved = wait_until(call_timeout_ns(config_.timing), [&] {
      status = operators_->status();
      return is_over() || status["unloaded_bytes"] != before;
    });
    if (is_over()) return;
  }
}

void LocalDaemons::await_salvage() const {
  for (std::size_t id = 0; id < config_.servers.size(); ++id) {
    std::ignore = wait_until(kDiskTimeout,
                             [&] { return !save_state(id).value_or(SaveState{}).is_salvaging; });
  }
}

}  // namespace ff
