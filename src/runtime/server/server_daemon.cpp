#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/clock.h"
#include "base/error.h"
#include "runtime/control/crypto.h"
#include "runtime/daemons.h"
#include "runtime/host.h"
#include "runtime/http/admin_server.h"
#include "runtime/server/page_warmer.h"
#include "runtime/server/saved_data.h"
#include "runtime/server/server_stats.h"
#include "runtime/stop_signal.h"
#include "runtime/tally_recorder.h"

namespace ff {
namespace {

ServerOptions server_options(const ClusterConfig& config, ServerId id) {
  const ServerConfig& own = config.servers[id];
  return {.id = id,
          .entry = {random_id(), own.address, own.host, own.capacity_blocks},
          .controllers = config.controller_addresses(),
          .timing = config.timing,
          .link = config.link};
}

class ServerDaemon {
 public:
  ServerDaemon(const ClusterConfig& config, ServerId id)
      : id_(id),
        file_(config.directory / fmt::format("server-{}.data", id)),
        host_(
            make_host(data_host_options(config, config.server_cpu, HostOptions::Contended::kSending,
                                        config.servers[id].listen))),
        admin_(std::make_unique<AdminServer>(
            AdminOptions{config.servers[id].admin, config.secret, "server"})),
        server_(load_server(server_options(config, id), *host_, file_)),
        recorder_(tally_file(config, Role::kServer, id), [this] { return tally(); }) {
    // A crowd's first blocks would otherwise each wait for a page, under the lock.
    if (config.servers.size() > 2) {
      server_->relay_memory().advise(MADV_HUGEPAGE);
      server_->relay_memory().advise(MADV_POPULATE_WRITE);
    }
  }
  ~ServerDaemon() { stop(); }
  ServerDaemon(const ServerDaemon&) = delete;
  ServerDaemon& operator=(const ServerDaemon&) = delete;

  void run(const StopSignal& stop_signal) {
    host_->start(*server_);
    start_admin();
    bool is_stopping = false;
    while (!is_stopping && !is_ready()) is_stopping = stop_signal.wait_for(10 * kMillisecond);
    if (!is_stopping) {
      // The map now names this incarnation, so the file can never be resumed from again.
      std::error_code ignored;
      std::filesystem::remove(file_, ignored);
      spdlog::info("server {} has joined", id_);
      warm_pages_until(stop_signal);
    }
    stop();
    if (server_->saved_incarnation() == 0) return;
    save_server(*server_, id_, file_);
    spdlog::info("saved {} blocks to {}", server_->store().frames().used(), file_.string());
  }

 private:
  void start_admin() {
    admin_->handle("/throttle", [this](const Json& request) {
      host_->throttle(request.at("gbps").get<double>());
      return Json::object();
    });
    recorder_.serve(*admin_);
    admin_->start([this] { return is_ready(); }, [this] { return stats().json(); });
  }
  void warm_pages_until(const StopSignal& stop_signal) {
    PageWarmer warmer;
    const auto look = [&] {
      const Host::Guard guard(*host_);
      const std::span<std::byte> unused = server_->store().frames().never_used();
      server_->pause_fills(warmer.is_behind(unused), guard.now());
      return unused;
    };
    while (!stop_signal.wait_for(warmer.warm(look(), clock_now()))) {
    }
  }
  bool is_ready() {
    const Host::Guard guard(*host_);
    return server_->is_member();
  }
  ServerStats stats() {
    const Host::Guard guard(*host_);
    return {*server_, host_->wire(guard.now())};
  }
  Tally tally() {
    std::optional<Host::Guard> guard(std::in_place, *host_);
    Tally tally = take_tally(*server_, host_->wire(guard->now()), guard->now());
    guard.reset();
    std::ranges::sort(tally.tenants, {}, &TenantTally::tenant);
    return tally;
  }
  void stop() {
    host_->stop();
    admin_.reset();
  }

  const ServerId id_;
  const std::filesystem::path file_;
  const std::unique_ptr<Host> host_;
  std::unique_ptr<AdminServer> admin_;
  const std::unique_ptr<Server> server_;
  TallyRecorder recorder_;
};

}  // namespace

void run_server(const ClusterConfig& config, ServerId id) {
  if (id >= config.servers.size()) fail(FF_INVALID, "the cluster file lists no server {}", id);
  const StopSignal stop_signal;
  std::filesystem::create_directories(config.directory);
  ServerDaemon(config, id).run(stop_signal);
}

}  // namespace ff
