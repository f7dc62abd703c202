// Runs a controller: its machine on a host, its ledger on etcd, and the admin endpoint.
#include <fmt/ranges.h>
#include <malloc.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "admin/crypto.h"
#include "admin/metrics.h"
#include "admin/wait_until.h"
#include "base/clock.h"
#include "base/error.h"
#include "controller/footprint.h"
#include "controller/forgetting.h"
#include "controller_daemon/catalog_service.h"
#include "controller_daemon/cluster_status.h"
#include "controller_daemon/disk_status.h"
#include "controller_daemon/forget_call.h"
#include "controller_daemon/map_keeper.h"
#include "controller_daemon/reaper.h"
#include "controller_daemon/restart_calls.h"
#include "controller_daemon/seen_commit_exchange.h"
#include "controller_daemon/unheard_servers.h"
#include "daemon/daemons.h"
#include "daemon/life_sign.h"
#include "daemon/repeat.h"
#include "daemon/stop_signal.h"
#include "net/host.h"

namespace ff {
namespace {

// As many calls can share one commit.
constexpr std::size_t kAdminThreads = 128;

class ControllerDaemon {
 public:
  ControllerDaemon(const ClusterConfig& config, std::size_t id, const std::filesystem::path& file)
      : config_(config),
        id_(id),
        host_(make_host({.name = fmt::format("controller {}", id),
                         .listen = config.controllers.at(id).listen,
                         .address = config.controllers[id].address,
                         .secret = config.secret,
                         .cpu = {.bulk_threads = 0, .spin = false},
                         .lease_ns = config.timing.lease_ns})),
        ledger_(config, id, [this](MapPtr map) { on_map(std::move(map)); }),
        keeper_(ledger_, config.timing),
        controller_(make_controller(options(), *host_, keeper_)),
        enforcer_(*host_, *controller_, ledger_, config.timing),
        reaper_(config, file, id, ledger_,
                {[this](NodeId node) { return is_linked(node); },
                 [this] { return hears_most_servers(); }}) {
    admin_.emplace(
        AdminOptions{config.controllers[id].admin, config.secret, "controller", kAdminThreads});
    serve_catalog(*admin_, ledger_, keeper_, enforcer_);
    serve_forget(*admin_, ledger_, keeper_, [this] { return reports(); });
    serve_restarts(
        *admin_, [this] { return fresh_situation(); },
        [this](const RestartNote& note) {
          const Host::Guard guard(*host_);
          controller_->on_restart_note(note, guard.now());
        });
    admin_->handle("/status", [this](const Json&) { return fresh_status(); });
    admin_->handle("/agent/hosted", [this](const Json& node) { return shares_host_with(node); });
    admin_->handle("/agent/linked", [this](const Json&) { return linked_nodes(); });
    marks_.serve(*admin_);
  }

  // Not in the constructor: if a thread can't start, the destructor must stop those that did.
  void start() {
    host_->start(*controller_);
    admin_->start([this] { return founded_ && ledger_.problem().empty(); },
                  [this] { return stats(); });
    marks_.start();
    keeper_.start();
    seeker_ = std::jthread([this](const std::stop_token& stop) {
      seek_unheard_servers();
      repeat(Timing{}.lease_ns, stop, [this] { seek_unheard_servers(); });
    });
  }

  ~ControllerDaemon() {
    seeker_ = {};
    admin_.reset();
    keeper_.stop();
    host_->stop();
  }

  void look_around() {
    log_cut();
    ledger_.rollback_check().renew_copy_detector();
    if (reaper_.look(clock_now())) keeper_.catalog_changed();
  }

 private:
  bool is_linked(NodeId node) {
    const Host::Guard guard(*host_);
    return controller_->is_linked(node);
  }

  [[nodiscard]] ControllerOptions options() const {
    ControllerOptions options{config_.timing, config_.servers.size(), random_id(), config_.shards,
                              id_};
    options.feed = ledger_.feed();
    return options;
  }

  Json linked_nodes() {
    std::vector<NodeId> nodes;
    ledger_.peek([&](const Ledger::State& state) { nodes = state.catalog.nodes(); });
    std::erase_if(nodes, [&](NodeId node) { return !is_linked(node); });
    return nodes;
  }

  bool shares_host_with(NodeId node) const {
    std::uint32_t start = 0;
    ledger_.peek([&](const Ledger::State& state) { start = state.catalog.incarnation(node); });
    return LifeSign::of(config_.directory, node, start) != Life::kUnknown;
  }

  std::vector<ServerReport> reports() {
    std::vector<ServerReport> all;
    all.reserve(kMaxServers);
    const Host::Guard guard(*host_);
    for (ServerId id = 0; id < kMaxServers; ++id) all.push_back(controller_->report(id));
    return all;
  }

  // An operator acts on these, so a server counts as heard only if it has lived since then.
  std::vector<ServerReport> reports_since(Nanos since) {
    const Nanos patience_ns =
        std::min(config_.timing.suspect_ns, call_timeout_ns(config_.timing) / 4);
    std::ignore = wait_until(patience_ns, [&] {
      const Host::Guard guard(*host_);
      return controller_->confirm_lives(since, guard.now());
    });
    std::vector<ServerReport> all = reports();
    for (ServerReport& report : all) report.heard &= report.alive_at >= since;
    return all;
  }

  Nanos woke_at() {
    const Host::Guard guard(*host_);
    return controller_->woke_at(guard.now());
  }

  // But for those that are forgotten.
  std::vector<ServerId> unheard_servers(const std::vector<ServerReport>& heard) const {
    const MapPtr map = stored_map();
    std::vector<ServerId> ids;
    for (std::size_t id = 0; id < config_.servers.size(); ++id) {
      const bool is_forgotten = map && id < map->servers.size() && map->servers[id].forgotten;
      if (!heard[id].heard && !is_forgotten) ids.push_back(static_cast<ServerId>(id));
    }
    return ids;
  }

  void seek_unheard_servers() {
    // Stretched timeouts are no reason for a stop to wait longer on a server that hangs.
    std::vector<ServerReport> heard = reports();
    ServerVersions running = find_running(config_, unheard_servers(heard), Timing{}.lease_ns);
    ledger_.note_other_releases(describe_other_versions(running));
    const std::lock_guard lock(mutex_);
    running_unheard_ = std::move(running);
    reports_at_seeking_ = std::move(heard);
  }

  // One that was found while it started, and has been heard since, may have stopped by now.
  ServerVersions running_unheard(const std::vector<ServerReport>& heard) const {
    const std::lock_guard lock(mutex_);
    ServerVersions running = running_unheard_;
    std::erase_if(running, [&](const auto& server) {
      const ServerReport& report = heard[server.first];
      return report.heard || report.incarnation != reports_at_seeking_[server.first].incarnation;
    });
    return running;
  }

  MapPtr stored_map() const {
    MapPtr map;
    ledger_.peek([&](const Ledger::State& state) { map = state.map; });
    return map;
  }

  bool hears_most_servers() {
    const MapPtr map = stored_map();
    return map && 2 * std::ranges::count_if(reports(), &ServerReport::heard) >
                      std::ranges::count_if(map->servers, &ServerEntry::up);
  }

  // The ledger makes one such call at a time.
  void on_map(MapPtr map) {
    if (map && map != logged_) log_changes(*map);
    logged_ = map;
    founded_ = map != nullptr;
    const Host::Guard guard(*host_);
    controller_->on_stored(std::move(map), guard.now());
  }

  // It takes the place of any advice to forget the servers that seem silent.
  std::string describe_hearing() {
    const Host::Guard guard(*host_);
    if (!controller_->is_hard_of_hearing()) return "";
    return fmt::format(
        "controller {} hears most servers late or not at all, though they seem to run: its host or "
        "its link is overloaded, or it is partly cut off",
        id_);
  }

  void log_cut() {
    const MapPtr map = stored_map();
    const std::vector<ServerReport> heard = reports();
    std::string cut = describe_other_versions(running_unheard(heard));
    if (map && cut.empty()) cut = describe_cut(id_, *map, heard, ledger_.read_problem().empty());
    if (cut.empty()) cut = describe_hearing();
    if (cut == std::exchange(logged_cut_, cut)) return;
    cut.empty() ? spdlog::info("no longer cut off") : spdlog::warn("{}", cut);
  }

  // Empty if only another controller knows.
  std::string why_suspected(ServerId id) {
    const Host::Guard guard(*host_);
    const ServerReport report = controller_->report(id);
    if (!report.heard) return ": it is silent";
    if (report.is_slow) return ": it is slow";
    if (report.complaints == 0) return "";
    return fmt::format(": {} of its callers can't reach it", report.complaints);
  }

  void log_changes(const ClusterMap& map) {
    for (std::size_t id = 0; logged_ && id < map.servers.size(); ++id) {
      const ServerEntry& now = map.servers[id];
      const ServerEntry was = id < logged_->servers.size() ? logged_->servers[id] : ServerEntry{};
      if (now.forgotten) {
        if (!was.forgotten) spdlog::warn("map {}: server {} is forgotten", map.epoch, id);
      } else if (now.incarnation != was.incarnation) {
        spdlog::info("map {}: server {} has joined", map.epoch, id);
      } else if (now.up != was.up) {
        spdlog::info("map {}: server {} is {}", map.epoch, id,
                     now.up ? "back" : "suspected" + why_suspected(static_cast<ServerId>(id)));
        suspicions_ += now.up ? 0 : 1;
      }
    }
    const auto degraded = std::ranges::count_if(
        map.shards, [&](const ShardConfig& shard) { return is_degraded(map, shard); });
    const auto reset = std::ranges::count(map.shards, map.epoch, &ShardConfig::reset_epoch);
    if (reset > 0) spdlog::error("map {}: {} shards have lost every copy", map.epoch, reset);
    if (!logged_ || map.shards != logged_->shards) {
      spdlog::info("map {}: {} of {} shards are degraded", map.epoch, degraded, map.shards.size());
    }
  }

  void add_delays(const std::vector<ServerReport>& heard, Json& problems) {
    if (const std::string wait = enforcer_.why_shards_wait(); !wait.empty())
      problems.push_back(wait);
    for (std::size_t id = 0; id < heard.size(); ++id) {
      if (heard[id].heard && heard[id].is_slow) {
        problems.push_back(fmt::format(
            "server {} is slow: it stalls for most of the time, or its link is narrow", id));
      }
    }
    const Host::Guard guard(*host_);
    for (const std::string& path : controller_->broken_paths(guard.now())) problems.push_back(path);
  }

  Json status() {
    std::vector<ServerReport> heard = reports_since(woke_at());
    confirm_crashes(config_, heard);
    // One that is merely late with its answer is no reason to advise forgetting it.
    const std::vector<ServerReport> lately_heard = reports();
    const bool reads_etcd = ledger_.read_problem().empty();
    Json status{{"degraded_shards", nullptr}, {"unavailable_shards", nullptr}};
    std::string problem = ledger_.problem();
    Json problems = Json::array();
    const ServerVersions running = running_unheard(heard);
    const std::string mismatch = describe_other_versions(running);
    if (!mismatch.empty()) problems.push_back(mismatch);
    // Until those servers can be heard, nothing shows which others are needed. So no advice is
    // given to forget any.
    const auto advise = [&](const std::string& advice) {
      if (!advice.empty() && mismatch.empty()) problems.push_back(advice);
    };
    const std::string hearing = describe_hearing();
    ledger_.peek([&](const Ledger::State& state) {
      if (!state.map) return;
      std::string cut = describe_cut(id_, *state.map, lately_heard, reads_etcd);
      if (cut.empty()) cut = hearing;
      advise(cut);
      const Nanos lately = clock_now() - config_.timing.suspect_ns;
      for (const ServerId id : ledger_.rollback_check().strangers(*state.map, lately)) {
        problems.push_back(fmt::format("server {} has another cluster's data, and is ignored", id));
      }
      const std::string wait = ledger_.rollback_check().why_waiting(*state.map);
      if (reads_etcd && !wait.empty()) problem = mismatch.empty() ? wait : "";
      status = describe_cluster(state, heard, !cut.empty());
      for (Json& server : status["servers"])
        server["runs_unheard"] = running.contains(server["id"]);
      if (cut.empty() && wait.empty()) advise(describe_outage(*state.map, lately_heard));
      problems.insert(problems.end(), status["problems"].begin(), status["problems"].end());
    });
    add_delays(heard, problems);
    if (!problem.empty()) {
      problems.push_back(problem);
    } else if (!founded_) {
      for (const ServerId id : unheard_servers(heard))
        advise(fmt::format("waiting for server {} to start", id));
    }
    status["problems"] = std::move(problems);
    return status;
  }

  // Or has a reason not to, which its status gives.
  bool has_read_since(Nanos time) const {
    return !founded_ || !ledger_.problem().empty() || keeper_.reading()->began_at >= time;
  }

  // An operator acts on the answer, and other controllers may have gone on while this one was
  // paused. False if it could not read etcd.
  bool catch_up(Nanos asked_at) {
    keeper_.check_etcd();
    std::ignore =
        wait_until(call_timeout_ns(config_.timing) / 2, [&] { return has_read_since(asked_at); });
    return founded_ && keeper_.reading()->began_at >= asked_at;
  }

  Situation fresh_situation() {
    // With a problem, it may be unable to replace the servers that stop.
    const Nanos asked_at = clock_now();
    if (!catch_up(asked_at) || !ledger_.problem().empty()) {
      fail(FF_UNAVAILABLE, "controller {} can't change the map now: see `fairfetch status`", id_);
    }
    std::vector<ServerReport> heard = reports_since(asked_at);
    confirm_crashes(config_, heard);
    Situation now;
    ledger_.peek([&](const Ledger::State& state) {
      if (state.map) now = situation_in(state, heard);
    });
    if (now.map.shards.empty()) fail(FF_UNAVAILABLE, "etcd holds no cluster");
    return now;
  }

  Json fresh_status() {
    const Nanos asked_at = clock_now();
    const bool is_current = catch_up(asked_at);
    const bool is_recent = has_read_since(asked_at - call_timeout_ns(config_.timing));
    Json all = status();
    all["current"] = is_current;
    if (!is_recent)
      all["problems"].push_back(fmt::format("controller {} has not read etcd lately", id_));
    return all;
  }

  // The status, arranged for metrics.
  Json stats() {
    Json stats = status();
    stats["problems"] = stats["problems"].size();
    stats["commit_seconds"] = histogram_json(ledger_.commit_times());
    stats["suspicions_total"] = suspicions_.load();
    {
      const Host::Guard guard(*host_);
      stats["map_spread_ms"] = static_cast<double>(controller_->spread_ns()) / kMillisecond;
      stats["map_bytes_total"] = controller_->sent_bytes().maps;
      stats["catalog_bytes_total"] = controller_->sent_bytes().catalog;
    }
    stats["tenants"] = Json::array();
    for (Json& server : stats["servers"]) {
      server["server"] = server["id"].dump();
      for (const char* key : {"id", "address", "host"}) server.erase(key);
    }
    ledger_.peek([&](const Ledger::State& state) {
      const std::vector<RegionId> missing = state.feed->disks.missing(clock_now());
      const auto is_lost = [&](const RegionInfo& region) {
        return !comes_back_from_disk(region, missing) && lost_blocks(region, *state.map) != 0;
      };
      for (const auto& [id, tenant] : state.catalog.tenants()) {
        Json checkpoints = Json::array();
        for (const auto& [folder, taken_at] : state.catalog.checkpoint_times(id, is_lost)) {
          const double age = static_cast<double>(read_clock(CLOCK_REALTIME) - taken_at) / kSecond;
          checkpoints.push_back({{"folder", folder}, {"age_seconds", age}});
        }
        stats["tenants"].push_back({{"tenant", std::to_string(id)},
                                    {"name", tenant.name},
                                    {"weight", tenant.weight},
                                    {"quota_bytes", tenant.quota_bytes},
                                    {"used_bytes", state.catalog.used_bytes(id)},
                                    {"checkpoint", checkpoints}});
      }
    });
    return stats;
  }

  const ClusterConfig& config_;
  const std::size_t id_;
  std::unique_ptr<Host> host_;
  Ledger ledger_;
  SeenCommitExchange marks_{config_, id_, ledger_};
  MapKeeper keeper_;
  std::unique_ptr<Controller> controller_;
  Enforcer enforcer_;
  Reaper reaper_;
  MapPtr logged_;
  std::string logged_cut_;
  std::atomic<bool> founded_ = false;
  std::atomic<std::uint64_t> suspicions_ = 0;
  mutable std::mutex mutex_;
  ServerVersions running_unheard_;  // These two are guarded by `mutex_`.
  std::vector<ServerReport> reports_at_seeking_;
  std::optional<AdminServer> admin_;
  std::jthread seeker_;
};

}  // namespace

void run_controller(const ClusterConfig& config, std::size_t id,
                    const std::filesystem::path& file) {
  mallopt(M_ARENA_MAX,
          8);  // Each thread would keep the memory of the largest batch that it served.
  const StopSignal stop;
  ControllerDaemon daemon(config, id, file);
  daemon.start();
  while (!stop.wait_for(config.timing.lease_ns)) daemon.look_around();
}

}  // namespace ff
