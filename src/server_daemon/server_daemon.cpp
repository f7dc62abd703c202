#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "admin/admin_server.h"
#include "admin/crypto.h"
#include "base/clock.h"
#include "base/error.h"
#include "base/parallel.h"
#include "daemon/daemons.h"
#include "daemon/stop_signal.h"
#include "daemon/tally_recorder.h"
#include "net/host.h"
#include "net/knock.h"
#include "server/disk/archive.h"
#include "server_daemon/file_storage.h"
#include "server_daemon/page_warmer.h"
#include "server_daemon/restart_notes.h"
#include "server_daemon/salvager.h"
#include "server_daemon/save_state.h"
#include "server_daemon/saved_file.h"
#include "server_daemon/server_hosts.h"
#include "server_daemon/server_stats.h"

namespace ff {
namespace {

ServerOptions server_options(const ClusterConfig& config, ServerId id, std::uint64_t incarnation,
                             Storage& storage) {
  const ServerConfig& own = config.servers[id];
  return {.id = id,
          .entry = {.incarnation = incarnation,
                    .address = own.address,
                    .host = own.host,
                    .capacity_blocks = own.capacity_blocks,
                    .rack = own.rack},
          .controllers = config.controller_addresses(),
          .timing = config.timing,
          .link = config.link,
          .storage = &storage};
}

// They leave one core to reads and prefetches. See journal/prepared-writes.md.
int write_threads(const ClusterConfig& config, ServerId id) {
  constexpr int kMostThreads = 4;  // More would wait for the lock.
  const auto beside =
      std::ranges::count(config.servers, config.servers[id].host, &ServerConfig::host);
  const auto cores = static_cast<int>(usable_cores() / beside);
  return config.server_cpu.bulk_threads == 0 ? 0 : std::clamp(cores - 1, 0, kMostThreads);
}

HostOptions host_options(const ClusterConfig& config, ServerId id, std::uint64_t incarnation) {
  HostOptions options = data_host_options(
      config, config.server_cpu, HostOptions::Contended::kSending, fmt::format("server {}", id));
  options.listen = config.servers[id].listen;
  options.address = config.servers[id].address;
  options.incarnation = incarnation;
  return options;
}

class ServerDaemon {
 public:
  ServerDaemon(const ClusterConfig& config, ServerId id)
      : config_(config),
        id_(id),
        storage_(FileStorage::path_in(config.directory, id)),
        file_(config.directory, server_options(config, id, incarnation_, storage_)),
        hosts_(host_options(config, id, incarnation_)),
        admin_(std::make_unique<AdminServer>(
            AdminOptions{config.servers[id].admin, config.secret, "server"})),
        server_(load()),
        recorder_(tally_file(config, Role::kServer, id), [this] { return tally(); }) {}
  ~ServerDaemon() { stop(); }
  ServerDaemon(const ServerDaemon&) = delete;
  ServerDaemon& operator=(const ServerDaemon&) = delete;

  void run(const StopSignal& stop_signal) {
    start_admin();  // First: a server that may have taken writes must not end for want of a thread.
    hosts_.start(*server_, write_threads(config_, id_));
    do {
      serve_until(stop_signal);
    } while (!try_to_save());
  }

 private:
  std::unique_ptr<Server> load() {
    std::error_code error;
    const std::uintmax_t bytes = file_size(file_.path(), error);
    const std::jthread notes = error ? std::jthread() : report_progress(config_, id_, bytes);
    return file_.load(*host_);
  }

  // The next process resumes only from a file that is in its usual place.
  std::filesystem::path save() {
    const std::uint64_t blocks = server_->store().size();
    const std::jthread notes = report_progress(config_, id_, blocks * kBlockBytes);
    std::filesystem::path place = file_.save(*server_);
    if (place == file_.path()) {
      const Nanos wait_ns = saved_wait_ns(blocks, config_.link.gbps);
      send_note(config_, {id_, server_->saved_incarnation(),
                          wait_ns > config_.timing.absence_ns ? wait_ns : 0,
                          shards_with_blocks(server_->holdings())});
    }
    return place;
  }

  void serve_until(const StopSignal& stop_signal) {
    while (!has_joined_) {
      if (serves()) {
        has_joined_ = true;
        file_.note_joining(map());
        file_.settle(has_resumed());
        spdlog::info("server {} has joined", id_);
      } else if (stop_signal.wait_for(has_rival() ? kSecond : 10 * kMillisecond)) {
        return;
      }
    }
    if (!is_frozen_) salvager_.start();
    warm_pages_until(stop_signal);
    salvager_.stop();
  }

  // Two processes with one id could each serve the agents that reach it.
  bool has_rival() {
    std::optional<Host::Guard> guard(std::in_place, *host_);
    if (server_->rival() == nullptr) return false;
    const ServerEntry rival = *server_->rival();
    guard.reset();
    if (!net::may_be_running(rival, config_.secret)) {
      guard.emplace(*host_);
      server_->rule_out(rival.incarnation, guard->now());
      return false;
    }
    if (std::exchange(logged_rival_, rival.incarnation) != rival.incarnation) {
      spdlog::warn("server {} is still running or paused at {}: this one joins once that has ended",
                   id_, rival.address);
    }
    return true;
  }

  // To its peers, a server that fails here was paused and lost its links.
  bool try_to_save() {
    change_state([](SaveState& state) { state.is_saving = true; });
    announce_saving(true);
    while (!may_hang_up()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    hosts_.pause();
    if (server_->saved_incarnation() == 0) return true;
    const std::uint64_t blocks = server_->store().frames().used();
    spdlog::info("saving {} blocks to {}", blocks, file_.path().string());
    try {
      const std::filesystem::path place = save();
      spdlog::info("saved {} blocks in {}", blocks, place.filename().string());
      return true;
    } catch (const Error& error) {
      if (is_drained()) {
        spdlog::warn("{}. The server has been drained, so it stops all the same", error.what());
        return true;
      }
      // A file that may be there would lack any further write, and still be believed.
      if (error.status() == FF_WRITE_UNKNOWN) is_frozen_ = true;
      spdlog::error("{}. The server keeps its blocks{}: stop it again once that is put right",
                    error.what(), is_frozen_ ? "" : " and serves them");
      if (!is_frozen_) hosts_.resume(*server_);
      announce_saving(false);
      change_state([&](SaveState& state) {
        state = {.failures = state.failures + 1, .last_failure = error.what()};
      });
      return false;
    }
  }

  // Under the host's lock, or while that is paused.
  [[nodiscard]] bool is_drained() const {
    return server_->is_member() && server_->map()->is_drained(id_) && server_->store().size() == 0;
  }

  void announce_saving(bool is_saving) {
    if (is_frozen_) return;
    const Host::Guard guard(*host_);
    server_->announce_saving(is_saving, guard.now());
  }

  bool may_hang_up() {
    const Host::Guard guard(*host_);
    return server_->may_hang_up(guard.now());
  }

  void change_state(const std::function<void(SaveState&)>& change) {
    const Host::Guard guard(*host_);
    change(save_state_);
  }
  SaveState save_state() {
    const Host::Guard guard(*host_);
    save_state_.has_data = server_->saved_incarnation() != 0 && !is_drained();
    const std::uint64_t blocks = server_->store().size();
    save_state_.blocks =
        static_cast<std::int64_t>(blocks - std::min(blocks, server_->archive().omissible_blocks()));
    save_state_.is_salvaging = salvager_.is_behind();
    return save_state_;
  }
  void start_admin() {
    admin_->handle(kSaveStatePath, [this](const Json&) { return Json(save_state()); });
    admin_->handle("/peers", [this](const Json&) { return Json(host_->peers()); });
    admin_->handle("/throttle", [this](const Json& request) {
      host_->throttle(request.at("gbps").get<double>());
      return Json::object();
    });
    recorder_.serve(*admin_);
    admin_->set_ready_check([this] { return has_seen_rest(); });
    admin_->start([this] { return serves(); }, [this] { return stats().json(); });
  }
  void warm_pages_until(const StopSignal& stop_signal) {
    PageWarmer frames(std::size_t{32} << 20);
    std::array books{PageWarmer(std::size_t{1} << 20), PageWarmer(std::size_t{2} << 20)};
    const auto warm = [&] {
      std::optional<Host::Guard> guard(std::in_place, *host_);
      const std::span<std::byte> unused = server_->store().frames().never_used();
      const auto [records, sums] = server_->store().never_used_books();
      server_->pause_fills(frames.is_behind(unused), guard->now());
      guard.reset();
      const Nanos now = clock_now();
      return std::min(
          {frames.warm(unused, now), books[0].warm(records, now), books[1].warm(sums, now)});
    };
    while (!stop_signal.wait_for(warm())) {
    }
  }
  MapPtr map() {
    const Host::Guard guard(*host_);
    return server_->map();
  }
  bool has_resumed() {
    const Host::Guard guard(*host_);
    return server_->has_resumed();
  }
  bool serves() {
    const Host::Guard guard(*host_);
    return server_->is_member() && !save_state_.is_saving && !is_frozen_;
  }
  // An orchestrator stops the next server once this one is ready, and its return or its loss may
  // have left shards with one copy anywhere. Later troubles are not this server's to report.
  bool has_seen_rest() try {
    if (!has_seen_rest_) {
      has_seen_rest_ = controllers_.call(kUnrestPath, {}, 0).get<std::string>().empty();
    }
    return has_seen_rest_;
  } catch (const Error&) {
    return false;
  }
  void collect_counts() {
    const Host::Guard guard(hosts_.demand());
    server_->collect_counts();
  }
  ServerStats stats() {
    const Host::Guard guard(*host_);
    collect_counts();
    return {*server_, host_->wire(guard.now())};
  }
  Tally tally() {
    std::optional<Host::Guard> guard(std::in_place, *host_);
    collect_counts();
    Tally tally = take_tally(*server_, host_->wire(guard->now()), guard->now());
    guard.reset();
    std::ranges::sort(tally.tenants, {}, &TenantTally::tenant);
    return tally;
  }
  void stop() {
    salvager_.stop();
    hosts_.stop();
    admin_.reset();
  }

  const ClusterConfig& config_;
  const ServerId id_;
  const std::uint64_t incarnation_ = random_id();
  FileStorage storage_;
  SavedFile file_;
  ServerHosts hosts_;
  Host* const host_ = &hosts_.main();
  std::unique_ptr<AdminServer> admin_;
  const std::unique_ptr<Server> server_;
  TallyRecorder recorder_;
  Salvager salvager_{file_, id_, *host_, *server_, config_.timing};
  SaveState save_state_;  // Under the host's lock.
  bool has_joined_ = false;
  std::uint64_t logged_rival_ = 0;
  std::atomic<bool> is_frozen_ = false;
  const ControllerClient controllers_{config_};
  std::atomic<bool> has_seen_rest_ = false;
};

}  // namespace

void run_server(const ClusterConfig& config, ServerId id) {
  if (id >= config.servers.size()) fail(FF_INVALID, "the cluster file lists no server {}", id);
  const StopSignal stop_signal;
  std::filesystem::create_directories(config.directory);
  ServerDaemon(config, id).run(stop_signal);
}

}  // namespace ff
