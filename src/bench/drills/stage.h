// What every link drill needs: a cluster sized to the machine, data, tenants and their threads.
#pragma once

#include <map>
#include <thread>

#include "bench/drills/actors.h"
#include "bench/drills/drill.h"
#include "bench/link_recorder.h"
#include "workload/trace.h"

namespace ff {

inline constexpr double kFullGbps = 25;

// One agent takes in a fraction of a link, so a drill has as many nodes as the cores allow.
std::size_t nodes_for_machine();

struct StagePlan {
  std::size_t servers = 1;
  std::size_t nodes = nodes_for_machine();
  std::size_t threads = 1;           // For the actors.
  std::size_t loaded_nodes = nodes;  // Those that between them must be able to fill a link.
  std::size_t trial_jobs = 1;        // On each of those, to find out whether they can.
  std::vector<RegionSpec> regions = {{"data", 65536, true}};
  // How many links' worth of plain prefetching, and of demand reads, this costs the machine.
  double prefetch_links = 1;
  double demand_links = 0;
  double gbps = kFullGbps;
  std::size_t sleeping_threads = 2;  // On few cores, the last of these takes the rest's actors.
};

// Where an actor runs.
struct Seat {
  std::size_t node = 0;
  std::size_t thread = 0;
  std::uint64_t cache_blocks = 0;
  std::uint32_t region = 0;
  bool is_probe = false;
};

using Cast = std::vector<std::pair<Guest, Seat>>;

class Stage {
 public:
  static constexpr std::size_t kProbeThread = 0;

  Stage(const DrillOptions& options, const StagePlan& plan);

  [[nodiscard]] LocalCluster& cluster() { return cluster_; }
  [[nodiscard]] Nanos slowdown() const { return slowdown_; }
  // Too few cores for each thread to poll.
  [[nodiscard]] bool is_sleeping() const;
  // A rate for full-speed links, at this stage's scale.
  [[nodiscard]] double scaled(double rate) const { return rate / static_cast<double>(slowdown_); }
  [[nodiscard]] std::size_t nodes() const { return cluster_.config().nodes.size(); }
  [[nodiscard]] double gbps() const { return cluster_.config().link.gbps; }
  [[nodiscard]] double link_blocks_per_second() const;

  // Named PREFIX-0, PREFIX-1 and so on. They may read every region.
  std::vector<Guest> add_tenants(const std::string& prefix, const std::vector<double>& weights);
  Guest add_tenant(const std::string& name);

  template <typename Kind, typename... Args>
  Kind& add(const Guest& tenant, const Seat& place, Args... args) {
    return *add_all<Kind>({{tenant, place}}, args...).front();
  }
  // Attaching takes milliseconds, so many do it at once. Returns them in the cast's order.
  template <typename Kind, typename... Args>
  std::vector<Kind*> add_all(const Cast& cast, Args... args) {
    std::vector<Kind*> added(cast.size());
    seat(cast, [&](std::size_t i, ReaderSpec spec) {
      auto actor = std::make_unique<Kind>(std::move(spec), args...);
      added[i] = actor.get();
      return actor;
    });
    return added;
  }
  // A light tenant of its own, which runs from start to stop.
  Probe& add_probe(const std::string& name, std::size_t node, double weight = 1);
  [[nodiscard]] const std::vector<const Reader*>& probes() const { return probes_; }

  // Sets the actors going, and the daemons recording.
  void start();
  // Throws what any actor threw.
  void stop();

  // ---- Once stopped ----

  [[nodiscard]] Nanos started_at() const { return started_at_; }
  [[nodiscard]] const LinkRecord& record() const { return record_; }
  [[nodiscard]] double gbps_of_all_servers(const Periods& periods) const;
  // Begins a result with what all drills report, and writes the raw evidence if it is wanted.
  [[nodiscard]] CaseResult result() const;

 private:
  using ThreadGroup = std::vector<std::unique_ptr<Actor>>;

  Guest enrol(const std::string& name, double weight);
  ReaderSpec spec_for(const Guest& tenant, const Seat& place);
  void seat(const Cast& cast,
            const std::function<std::unique_ptr<Actor>(std::size_t, ReaderSpec)>& make);
  void work(const ThreadGroup& thread_group, const std::stop_token& stop) const;
  [[nodiscard]] std::vector<const Reader*> readers() const;
  void write_record() const;

  DrillOptions options_;
  Nanos slowdown_;
  std::size_t sleeping_threads_;
  LocalCluster cluster_;
  std::vector<RegionSpec> regions_;
  std::vector<Guest> guests_;
  std::map<TenantId, std::size_t> jobs_of_;
  std::vector<ThreadGroup> thread_groups_;
  std::vector<const Reader*> probes_;
  std::vector<std::exception_ptr> failures_;  // By thread group.
  LinkRecord record_;
  Nanos started_at_ = 0;
  double withheld_s_ = 0;
  std::vector<std::jthread> threads_;
};

// Throws if the program is interrupted, so that the cluster is stopped.
void sleep_ns(Nanos period);

}  // namespace ff
