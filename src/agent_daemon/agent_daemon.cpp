#include <spdlog/spdlog.h>

#include <list>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/admin_server.h"
#include "admin/wait_until.h"
#include "agent_daemon/collector.h"
#include "agent_daemon/job_session.h"
#include "agent_daemon/reopener.h"
#include "agent_daemon/term_record.h"
#include "base/pack.h"
#include "daemon/daemons.h"
#include "daemon/life_sign.h"
#include "daemon/repeat.h"
#include "daemon/stop_signal.h"
#include "daemon/tally_recorder.h"
#include "protocol/permit.h"

namespace ff {
namespace {

// Beyond its places: those that have yet to say who they are.
constexpr std::size_t kMaxStrangers = 256;
// For a call that is under way at a stop. It gives up on the controllers sooner.
constexpr Nanos kLastCallLimit = 20 * kSecond;
constexpr Nanos kSweepPeriod = kSecond;

// Programs read an agent's caches until they find that it has gone, and its socket's file too. That
// must have happened before the controllers hear that the node enforces a map, or serves nothing.
void let_programs_look() {
  std::this_thread::sleep_for(std::chrono::nanoseconds(2 * kProgramLookNs));
}

void say_farewell(const JobServices& node) try {
  let_programs_look();
  node.catalog.end_agent(node.holds.is_empty());
} catch (const std::exception& error) {
  spdlog::warn("deletions and revocations will wait for this node for a while: {}", error.what());
}

// Gives each program that connects a thread of its own, which mostly sleeps.
class Reception {
 public:
  Reception(std::filesystem::path path, LocalSocket listener, const JobServices& node)
      : node_(node), path_(std::move(path)), listener_(std::move(listener)), thread_([this] {
          while (auto socket = listener_.accept()) admit(std::move(*socket));
          dismiss_all();
        }) {}
  Reception(const Reception&) = delete;
  Reception& operator=(const Reception&) = delete;
  ~Reception() {
    const bool has_no_writes = node_.jobs.wind_down();
    node_.claims.freeze();
    node_.holds.freeze();
    // The folder may have been deleted, and given to another cluster.
    const bool is_unlinked = LocalSocket::file_at(path_) != file_ || unlink(path_.c_str()) == 0;
    listener_.shut_down();
    thread_.join();
    if (has_no_writes && is_unlinked) say_farewell(node_);
  }

 private:
  struct Guest {
    explicit Guest(LocalSocket connected) : visit(std::move(connected)) {}

    ProcessConnection visit;
    std::atomic<bool> has_left = false;
    std::jthread thread;
  };

  void admit(LocalSocket socket) {
    guests_.remove_if([](const Guest& guest) { return guest.has_left.load(); });
    if (guests_.size() >= node_.jobs.places() + kMaxStrangers) {
      return refuse_job(socket, Error(FF_LIMIT, "too many programs are attaching at once"));
    }
    std::list<Guest> arrival;
    try {
      Guest& guest = arrival.emplace_back(std::move(socket));
      guest.thread = std::jthread([this, &guest] {
        serve_job(guest.visit, node_);
        guest.visit.socket().shut_down();
        guest.has_left = true;
      });
      guests_.splice(guests_.end(), arrival);
    } catch (const std::exception& error) {
      if (!arrival.empty()) refuse_job(arrival.front().visit.socket(), error);
    }
  }

  void dismiss_all() {
    for (Guest& guest : guests_) guest.visit.dismiss();
    std::ignore = wait_until(kLastCallLimit, [&] {
      return std::ranges::all_of(guests_, [](const Guest& guest) { return guest.has_left.load(); });
    });
    for (const Guest& guest : guests_) guest.visit.socket().shut_down();
    guests_.clear();
  }

  const JobServices& node_;
  const std::filesystem::path path_;
  const LocalSocket listener_;
  const LocalSocket::FileId file_ = LocalSocket::file_at(path_);
  std::list<Guest> guests_;
  std::jthread thread_;
};

LocalSocket take_over_socket(const std::filesystem::path& path) {
  const bool follows_a_crash = std::filesystem::exists(path);
  LocalSocket listener = LocalSocket::listen(path);
  if (follows_a_crash) let_programs_look();
  return listener;
}

FolderHistory examine_folder(const ClusterConfig& config, NodeId id, const LifeSign& life) {
  const Roll roll(config.directory, id);
  FolderHistory folder = life.history();
  folder.lacks_holds = !HoldsFile::read(config.directory, id, 0) && !roll.shows_every_hold();
  folder.boot = roll.boot();
  folder.machine = roll.machine();
  return folder;
}

// Empty if it is told to stop first.
std::optional<Registration> register_agent(CatalogClient& catalog, NodeId id, const LifeSign& life,
                                           const FolderHistory& folder, TermRecord& served,
                                           const StopSignal& stop_signal) {
  while (true) {
    try {
      Registration registration = catalog.register_agent(id, folder, served.found());
      served.note(registration.map);
      // Its word would count for its predecessor's programs, which read on while their permit
      // lasts.
      if (registration.must_wait) {
        spdlog::info("waiting for the permit of this node's last agent, which may be elsewhere");
        if (stop_signal.wait_for(kPermitNs)) return std::nullopt;
      }
      life.record(registration.incarnation);
      return registration;
    } catch (const Error& error) {
      if (error.status() != FF_UNAVAILABLE) throw;
      spdlog::warn("waiting for a controller: {}", error.what());
    }
    if (stop_signal.wait_for(200 * kMillisecond)) return std::nullopt;
  }
}

void follow_catalog(const JobServices& node, const std::stop_token& stop) {
  if (const auto controller = node.runtime.leases().next_lessor(clock_now())) {
    node.catalog.prefer(*controller);
    collect_leases(node.runtime, node.catalog, stop);
  }
  node.holds.settle();
}

void tidy_up(const JobServices& node, const std::stop_token& stop) try {
  node.runtime.threads().sweep_request_buffers();
  node.runtime.forget_removed_tenants();
  node.catalog.settle();
  node.claims.sweep();
  node.holds.sweep(node.claims.is_in_grace());
  node.holds.retry();
  if (!node.claims.is_in_grace()) node.jobs.end_grace();
  node.jobs.forget_ended();
  node.claims.retry(stop);
} catch (const std::exception& error) {
  spdlog::warn("can't tidy up after jobs yet: {}", error.what());
}

// Returns whether another agent has taken the node over. Otherwise it was told to stop.
bool serve_until_ousted(const ClusterConfig& config, NodeId id, const StopSignal& stop_signal) {
  std::filesystem::create_directories(config.directory);
  // The port comes first: a second agent for this node must fail before it registers.
  auto bound_admin =
      std::make_unique<AdminServer>(AdminOptions{config.nodes[id].admin, config.secret, "agent"});
  AgentRuntime* started = nullptr;
  const auto catalog =
      make_catalog_client(config, [&] { return started != nullptr ? started->map() : nullptr; });
  const LifeSign life(config.directory, id);
  TermRecord served(config.directory, id);
  const auto registration =
      register_agent(*catalog, id, life, examine_folder(config, id, life), served, stop_signal);
  if (!registration) return false;

  const std::filesystem::path socket_path = agent_socket(config.directory, id);
  LocalSocket listener = take_over_socket(socket_path);
  AgentRuntime runtime(config, *registration, [&](const ClusterMap& map) {
    served.note({map.epoch, map.term()});
  });
  started = &runtime;
  Roll roll(config.directory, id);
  OwnedRegions claims(*catalog, *registration, roll,
                      (config.reap_after_ns + kSweepPeriod - 1) / kSweepPeriod);
  NodeHolds holds(*catalog, *registration, roll, runtime.leases(),
                  {config.directory, id, registration->cluster_id});
  collect_leases(runtime, *catalog);
  JobTable jobs(runtime, config.nodes[id], roll, {config.directory, id, registration->cluster_id});
  const JobServices node{runtime, *catalog, claims, holds, jobs, roll, *registration};
  // It outlasts the reception, which serves jobs for as long as it waits for their writes.
  const std::jthread reopener([&](const std::stop_token& stop) {
    repeat(kReopeningPeriodNs, stop, [&] { reopen_suspended(runtime, *catalog); });
  });
  const std::jthread follower([&](const std::stop_token& stop) {
    repeat(kReopeningPeriodNs, stop, [&] { follow_catalog(node, stop); });
  });
  const Reception reception(socket_path, std::move(listener), node);
  TallyRecorder recorder(tally_file(config, Role::kAgent, id), [&] { return runtime.tally(); });
  const auto admin = std::move(bound_admin);  // Its handlers must end before all of the above.
  recorder.serve(*admin);
  admin->handle(kJobAccountsPath,
                [&](const Json& /*request*/) { return Json(pack(runtime.accounts())); });
  admin->start([&] { return runtime.epoch() != 0; }, [&] { return runtime.stats(); });
  spdlog::info("agent {} is serving", id);
  // Tidying up may take minutes, and suspended handles must not wait for it.
  const std::jthread tidier([&](const std::stop_token& stop) {
    repeat(kSweepPeriod, stop, [&] { tidy_up(node, stop); });
  });
  while (!stop_signal.wait_for(kSweepPeriod)) {
    if (runtime.threads().locked([](Agent& agent, Nanos /*now*/) { return agent.is_ousted(); }))
      return true;
  }
  return false;
}

}  // namespace

void run_agent(const ClusterConfig& config, NodeId id) {
  if (id >= config.nodes.size()) fail(FF_INVALID, "the cluster file lists no node {}", id);
  const StopSignal stop_signal;
  if (!serve_until_ousted(config, id, stop_signal)) return;
  // If it ended, its supervisor would start it again, and the two would oust each other for ever.
  spdlog::error("another agent has taken over node {}: this one is idle until it is restarted", id);
  stop_signal.wait();
}

}  // namespace ff
