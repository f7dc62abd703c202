// The state that the parts of an agent share.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>

#include "agent/calls.h"
#include "agent/io_workers.h"
#include "agent/job.h"
#include "agent/node_leases.h"
#include "agent/server_links.h"
#include "link/admission/shared_admission.h"
#include "protocol/crowds.h"

namespace ff {

struct AgentOptions {
  NodeId id = 0;
  std::uint32_t incarnation = 1;  // From the catalog: higher than any before on this node.
  std::vector<std::string> controllers;
  Timing timing;
  LinkOptions link;
  std::uint64_t seed = 0;
  // A tenant that waits for more blocks than this at once is after throughput, and gets the bulk
  // lane. On the other, its system calls would hold up other tenants' reads at both ends.
  std::size_t single_reads = 8;
  // Between the steps that free dead blocks, of a few microseconds each. 32 GiB take 3 to 13 s.
  Nanos reclaim_gap_ns = 50 * kMicrosecond;
  IoWorkers::Options io_workers;
  std::shared_ptr<SharedAdmission> admission;  // Also its I/O workers'. Null: it makes one.
  // Is given each new map before anything is served under it. See controller/restores.h.
  std::function<void(const ClusterMap&)> note_map = [](const ClusterMap&) {};
  std::shared_ptr<NodeLeases> catalog;  // Also its sessions'. Null: it makes one.
};

// Why a tenant's prefetches were never answered.
struct TenantSkips {
  std::uint64_t queue_full = 0;
  std::uint64_t stale = 0;
  std::uint64_t unavailable = 0;
  std::uint64_t dropped_by_server = 0;
};

struct AgentCounters {
  // Prefetches as they were counted and settled, by tenant and by the server that sent them.
  absl::flat_hash_map<std::pair<TenantId, ServerId>, Usage> use;
  std::uint64_t invalidations = 0;
  std::uint64_t voided_prefetches = 0;
  std::uint64_t write_retries = 0;
  std::uint64_t routed_write_bytes = 0;  // Counted again each time.
  std::uint64_t writes_by_receipts = 0;
  std::uint64_t rerouted_reads = 0;
  std::uint64_t relays_given_up = 0;  // Reads that went to a copy after all.
  std::uint64_t corrupt_blocks = 0;
  absl::flat_hash_map<TenantId, TenantSkips> skips;
};

struct Node {
  Node(AgentOptions agent_options, Network& agent_network, LeaseTable& leases)
      : options(std::move(agent_options)),
        network(agent_network),
        maps(network, options.controllers, options.timing.retry_ns),
        servers(options.id, network, maps, leases, io_workers, options.timing,
                [this] { return calls.ended_below(); }),
        shared_admission(options.admission
                             ? options.admission
                             : std::make_shared<SharedAdmission>(options.link, options.seed)) {
    catalog->show_in(leases.names);
  }
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;

  [[nodiscard]] const ClusterMap& map() const { return maps.map(); }
  [[nodiscard]] const RouteTable& routes() const { return servers.leases().routes; }
  // While it may not, the region's calls wait. See protocol/permit.h.
  [[nodiscard]] bool may_serve(const OpenRegion& region, Nanos now) const {
    return !region.is_suspended && servers.leases().has_permit(now);
  }
  // What a job is told of an operation that ends because its region or the job is going away.
  [[nodiscard]] static ff_status why_cancelled(const Job& job, RegionId region) {
    const ff_status refusal = job.regions.at(region).refusal;
    return refusal != FF_OK ? refusal : FF_UNAVAILABLE;
  }

  AgentOptions options;
  Network& network;
  MapFollower maps;
  IoWorkers io_workers{options.io_workers};
  Calls calls{options.id, options.incarnation, options.timing};
  ServerLinks servers;
  std::shared_ptr<NodeLeases> catalog =
      options.catalog ? options.catalog : std::make_shared<NodeLeases>();
  Crowds crowds;
  std::shared_ptr<SharedAdmission> shared_admission;
  std::unique_ptr<Admission> admission =
      shared_admission->join(TrafficClass::kPrefetch, options.io_workers.wake_agent);
  std::map<TenantId, TenantLoad> loads;
  std::map<JobId, Job> jobs;
  absl::flat_hash_map<RegionId, absl::InlinedVector<Job*, 2>> readers;  // See Reclaimer.
  AgentCounters counters;
};

}  // namespace ff
