#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <list>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/clock.h"
#include "runtime/agent/job_session.h"
#include "runtime/daemons.h"
#include "runtime/http/admin_server.h"
#include "runtime/life_sign.h"
#include "runtime/stop_signal.h"
#include "runtime/tally_recorder.h"

namespace ff {
namespace {

// Beyond its places: those that have yet to say who they are.
constexpr std::size_t kMaxStrangers = 256;

std::pair<dev_t, ino_t> identity_of(const std::filesystem::path& path) {
  struct stat status {};
  lstat(path.c_str(), &status);
  return {status.st_dev, status.st_ino};
}

// Gives each program that connects a thread of its own, which mostly sleeps.
class Reception {
 public:
  Reception(std::filesystem::path path, const JobServices& node)
      : path_(std::move(path)), listener_(LocalSocket::listen(path_)), thread_([&] {
          while (auto socket = listener_.accept()) {
            admit(std::move(*socket), node);
          }
          for (const Guest& guest : guests_) guest.socket.shut_down();
          guests_.clear();
        }) {}
  Reception(const Reception&) = delete;
  Reception& operator=(const Reception&) = delete;
  ~Reception() {
    // The folder may have been deleted, and given to another cluster.
    if (identity_of(path_) == identity_) unlink(path_.c_str());
    listener_.shut_down();
  }

 private:
  struct Guest {
    explicit Guest(LocalSocket connected) : socket(std::move(connected)) {}

    LocalSocket socket;
    std::atomic<bool> has_left = false;
    std::jthread thread;
  };

  void admit(LocalSocket socket, const JobServices& node) {
    guests_.remove_if([](const Guest& guest) { return guest.has_left.load(); });
    if (guests_.size() >= node.jobs.places() + kMaxStrangers) {
      return refuse_job(socket, Error(FF_LIMIT, "too many programs are attaching at once"));
    }
    Guest& guest = guests_.emplace_back(std::move(socket));
    guest.thread = std::jthread([&] {
      serve_job(guest.socket, node);
      guest.socket.shut_down();
      guest.has_left = true;
    });
  }

  const std::filesystem::path path_;
  const LocalSocket listener_;
  const std::pair<dev_t, ino_t> identity_ = identity_of(path_);
  std::list<Guest> guests_;
  std::jthread thread_;
};

// Empty if it is told to stop first.
std::optional<Registration> register_agent(CatalogClient& catalog, NodeId id, const LifeSign& life,
                                           const StopSignal& stop_signal) {
  while (true) {
    try {
      Registration registration = catalog.register_agent(id, life.previous_incarnation());
      life.record(registration.incarnation);
      return registration;
    } catch (const Error& error) {
      if (error.status() != FF_UNAVAILABLE) throw;
      spdlog::warn("waiting for a controller: {}", error.what());
    }
    if (stop_signal.wait_for(200 * kMillisecond)) return std::nullopt;
  }
}

}  // namespace

void run_agent(const ClusterConfig& config, NodeId id) {
  if (id >= config.nodes.size()) fail(FF_INVALID, "the cluster file lists no node {}", id);
  const StopSignal stop_signal;
  std::filesystem::create_directories(config.directory);
  // The port comes first: a second agent for this node must fail before it registers.
  auto bound_admin =
      std::make_unique<AdminServer>(AdminOptions{config.nodes[id].admin, config.secret, "agent"});
  const auto catalog = make_catalog_client(config);
  const LifeSign life(config.directory, id);
  const auto registration = register_agent(*catalog, id, life, stop_signal);
  if (!registration) return;

  AgentRuntime runtime(config, id, registration->incarnation);
  NodeClaims claims(*catalog, *registration);
  const Roll roll(config.directory, id, registration->incarnation);
  JobTable jobs(runtime, config.nodes[id]);
  Warden warden(*catalog);
  const JobServices node{runtime, *catalog, claims, jobs, roll, warden};
  const Reception reception(agent_socket(config.directory, id), node);
  TallyRecorder recorder(tally_file(config, Role::kAgent, id), [&] { return runtime.tally(); });
  const auto admin = std::move(bound_admin);  // Its handlers must end before all of the above.
  recorder.serve(*admin);
  admin->start([&] { return runtime.epoch() != 0; }, [&] { return runtime.stats(); });
  spdlog::info("agent {} is serving", id);
  const Nanos started = clock_now();
  while (!stop_signal.wait_for(kSecond)) {
    warden.look(runtime.revocations());
    // The roll may have been deleted while no agent ran, so its jobs get time to come back.
    if (clock_now() - started >= config.reap_after_ns) claims.end_earlier_jobs(roll);
    claims.end_unsure_jobs(roll);
    catalog->settle();
    claims.retry();
  }
  claims.freeze();
  jobs.wind_down();
}

}  // namespace ff
