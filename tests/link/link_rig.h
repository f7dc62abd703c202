// Schedulers and admissions joined by emulated wires, in virtual time, with endless prefetchers.
#pragma once

#include <functional>
#include <queue>
#include <random>

#include "base/histogram.h"
#include "checkers/share.h"
#include "link/admission/admission.h"
#include "link/emulator/wire_emulator.h"
#include "link/hidden_hop.h"
#include "link/scheduler/link_scheduler.h"

namespace ff {

struct RigOptions {
  std::size_t servers = 1;
  std::size_t nodes = 2;
  double wire_gbps = 25;
  LinkOptions server_link;
  LinkOptions node_link;
  Nanos delay_ns = 10 * kMicrosecond;
  Nanos patience_ns = 50 * kMillisecond;
  Nanos intake_ns = 0;       // What a node's thread needs to take in one prefetched block.
  bool report_usage = true;  // Off: every tenant seems to be accurate.
  Nanos jitter_ns = 0;       // Each way. See jitter_at.
  std::uint64_t seed = 1;
  Nanos even_jitter_ns = 0;  // Up to this much more each way, with no tail.
  double payload_part = 1;   // As the hosts are told it. See WireLoad.
};

// A job that always has more to prefetch, from all servers in turn.
struct RigJob {
  TenantId tenant = 0;
  std::size_t node = 0;
  double accuracy = 1;
  bool active = true;
  std::optional<std::size_t> server;               // It uses only this one.
  TrafficClass traffic = TrafficClass::kPrefetch;  // Or kBatch.
};

class LinkRig {
 public:
  static constexpr TenantId kProbeTenant = 1'000'000;

  explicit LinkRig(const RigOptions& options);

  JobId add_job(const RigJob& job);
  void remove_job(JobId job) { nodes_[node_of(job)].admission->remove_job(job); }
  void set_accuracy(JobId job, double accuracy) { jobs_[job].spec.accuracy = accuracy; }
  void set_active(JobId job, bool active);
  void set_weights(const std::vector<TenantWeight>& weights);
  void throttle(double gbps) { servers_[0].wire.throttle(gbps, now_); }
  // Hops that no host can see: one behind a server's wire, and one before a node's.
  HiddenHop& server_hop(std::size_t server) { return servers_[server].hop; }
  HiddenHop& node_hop(std::size_t node) { return nodes_[node].hop; }
  // Probes and echoes on their way to the servers take this much longer, as behind others' writes.
  void delay_requests(Nanos delay_ns) { request_delay_ns_ = delay_ns; }
  // The node answers echoes this much later. kNever: not at all.
  void delay_echoes(std::size_t node, Nanos delay_ns) { nodes_[node].echo_delay_ns = delay_ns; }
  // The node's thread comes this late for its next turn.
  void make_late(std::size_t node, Nanos late_ns) { nodes_[node].asks_from = now_ + late_ns; }
  // Reads from server 0 at random times.
  void start_probe(std::size_t node, Nanos mean_gap_ns = 50 * kMicrosecond);
  // Keeps this many transfers of the class at server 0.
  void keep_waiting(TrafficClass traffic, TenantId tenant, std::size_t blocks);

  void run_for(Nanos period);

  [[nodiscard]] bool has_limit() const {
    return servers_[0].scheduler->limit_bytes_per_ns() > 0 ||
           nodes_[0].admission->limit_bytes_per_ns() > 0;
  }
  [[nodiscard]] Nanos now() const { return now_; }
  // The probe's reads since the last call, shortest first.
  std::vector<Nanos> take_waits();
  // Their p99, over a round trip with no jitter.
  double take_p99_ratio();
  // The 99th percentile of the time that prefetches spent queued on their way back.
  [[nodiscard]] Nanos p99_lag_ns() const { return lags_.quantile(0.99); }
  [[nodiscard]] const Tally& tally() const { return tally_; }  // Of all servers.
  [[nodiscard]] const Timeline& timeline() const { return timeline_; }
  [[nodiscard]] ShareLedger ledger(const std::vector<Contender>& contenders) const {
    return {timeline_, {timeline_}, contenders};
  }
  // How much of one wire of this rate the servers used over the last `period`.
  [[nodiscard]] double utilization(Nanos period, double gbps) const;

 private:
  enum class Kind : std::uint8_t {
    kProbe,
    kRequest,
    kReachNode,
    kAnswer,
    kDrop,
    kSample,
    kEchoNearNode,
    kEchoAtNode,
    kEchoBack
  };
  struct Event {
    Nanos at = 0;
    std::uint64_t order = 0;
    Kind kind = Kind::kProbe;
    std::uint32_t job = 0;  // kProbeJob for the probe.
    Nanos asked_at = 0;
    std::uint32_t server = 0;
    std::uint32_t blocks = 0;
    Nanos picked_at = 0;
    Nanos waited_ns = 0;
    Echo echo;  //
    Lane lane = Lane::kBulk;

    bool operator>(const Event& other) const {
      return std::tie(at, order) > std::tie(other.at, other.order);
    }
  };
  struct Server {
    std::unique_ptr<LinkScheduler> scheduler;
    WireEmulator wire;
    HiddenHop hop;
  };
  struct Node {
    std::unique_ptr<Admission> admission;
    WireEmulator wire;
    Nanos thread_free_at = 0;
    Nanos echo_delay_ns = 0;
    HiddenHop hop;
    Nanos asks_from = 0;
  };
  struct Job {
    RigJob spec;
    double uses_owed = 0;
    std::uint32_t turns = 0;
  };
  static constexpr std::uint32_t kProbeJob = ~0U;

  void schedule(Event event);
  void handle(const Event& event);
  void request(const Event& event);
  void answer(const Event& event);
  void advance(Server& server, Lane lane);
  void advance(Node& node);
  void transmit(Server& server, const Transfer& transfer);
  void send_echo(Server& server, const Question& question);
  void pass_echo(Event event);
  // When a frame that leaves at `at` reaches the other end.
  Nanos cross(std::size_t server, std::size_t node, Lane lane, bool is_outward, Nanos at);
  [[nodiscard]] Nanos next_due() const;
  [[nodiscard]] std::size_t node_of(std::uint32_t job) const;
  TenantTally& tally_of(TenantId tenant);

  RigOptions options_;
  std::vector<Server> servers_;
  std::vector<Node> nodes_;
  std::vector<Job> jobs_;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::uint64_t scheduled_ = 0;
  Nanos now_ = kSecond;
  std::mt19937_64 random_;
  std::vector<Nanos> last_arrivals_;  // By server, node, direction and lane.
  Nanos request_delay_ns_ = 0;
  std::size_t probe_node_ = 0;
  double probe_gap_ns_ = 0;
  std::vector<Nanos> probe_waits_;
  Histogram lags_;
  std::vector<Transfer> send_;
  std::vector<Transfer> dropped_;
  Tally tally_;
  Timeline timeline_;
};

}  // namespace ff
