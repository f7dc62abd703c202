#include "bench/instruments.h"

#include "base/clock.h"
#include "base/own_core.h"
#include "bench/drills/evidence.h"

namespace ff {
namespace {

constexpr std::uint64_t kFlooderCacheBlocks = 4096;
constexpr std::uint64_t kProbeCacheBlocks = 16;

// Rivals that read one server's region contend for its link only until some shard moves away. That
// must leave a whole window after the warm-up and after the first fault.
Timeline until_a_shard_leaves(Timeline link, const Scenario& scenario, Nanos started_at) {
  const auto left = std::ranges::find_if(link, [&](const Tally& tally) {
    return tally.shards_given_up != link.front().shards_given_up;
  });
  const auto& faults = scenario.faults;
  const Nanos fault_ns = faults.empty() ? 0 : std::ranges::min(faults, {}, &FaultSpec::at_ns).at_ns;
  if (left != link.end() && left->at < started_at + std::max(kShareWarmUpNs, fault_ns) + kSecond) {
    fail(FF_INTERNAL, "a shard left the flooders' server after {:.1f} s, too soon to judge shares",
         to_seconds(left->at - started_at));
  }
  link.erase(left, link.end());
  return link;
}

}  // namespace

template <typename Actors>
void Instruments::work(const Actors& thread_group) const {
  const std::chrono::microseconds pause(std::llround(scenario_.cluster.slowdown) - 1);
  OwnCore core;
  core.want(cluster_.config().agent_cpu.spin);
  while (!stop_) {
    for (const auto& actor : thread_group) actor->step(clock_now());
    std::this_thread::sleep_for(pause);
  }
}

Instruments::Instruments(const LocalCluster& cluster, const Scenario& scenario,
                         const std::vector<Guest>& guests, const std::vector<ProbeSpec>& probes,
                         bool floods)
    : cluster_(cluster), scenario_(scenario), guests_(guests) {
  if (floods && !probes.empty()) {
    rivals_ = rival_contenders(scenario, [&](std::size_t tenant) { return guests[tenant].id; });
  }
  if (floods) add_flooders();
  for (const ProbeSpec& spec : probes) {
    auto probe =
        std::make_unique<Probe>(spec_for(spec.tenant, spec.node, spec.region, kProbeCacheBlocks));
    probe->set_rate(1 / to_seconds(spec.period_ns));
    probes_.push_back(std::move(probe));
  }
  started_at_ = clock_now();
  for (const ThreadGroup* thread_group : {&flooders_, &probes_}) {
    if (!thread_group->empty())
      threads_.push_back(
          std::async(std::launch::async, [this, thread_group] { work_and_drain(*thread_group); }));
  }
  if (!row_flooders_.empty())
    threads_.push_back(std::async(std::launch::async, [this] { work(row_flooders_); }));
}

void Instruments::add_flooders() {
  for (const FlooderSpec& spec : scenario_.flooders) {
    const RegionSpec& region = scenario_.regions[spec.region];
    const ReaderSpec reader = spec_for(spec.tenant, spec.node, spec.region,
                                       std::min(kFlooderCacheBlocks, region.blocks / 2));
    if (rivals_.contains(region.server)) recorded_nodes_.insert(spec.node);
    if (region.row_bytes != 0) {
      row_flooders_.push_back(std::make_unique<RowFlooder>(reader, region, spec.accuracy));
      continue;
    }
    auto flooder = std::make_unique<Prefetcher>(reader);
    flooder->set_rate(kFlatOut);
    flooder->set_accuracy(spec.accuracy);
    flooders_.push_back(std::move(flooder));
  }
  for (const auto& link : rivals_) start_record(cluster_, Role::kServer, link.first);
  for (const NodeId node : recorded_nodes_) start_record(cluster_, Role::kAgent, node);
}

ReaderSpec Instruments::spec_for(std::size_t tenant, NodeId node, std::size_t region,
                                 std::uint64_t cache_blocks) const {
  return {.name = guests_[tenant].name,
          .directory = cluster_.directory(),
          .credential = guests_[tenant].credential,
          .node = node,
          .cache_blocks = cache_blocks,
          .region = static_cast<std::uint32_t>(region),
          .blocks = static_cast<std::uint32_t>(scenario_.regions[region].blocks),
          .log_bytes = kBlockBytes};
}

void Instruments::work_and_drain(const ThreadGroup& thread_group) const {
  work(thread_group);
  for (const auto& actor : thread_group) {
    while (actor->reader().poll() > 0) std::this_thread::yield();
  }
}

void Instruments::finish(Evidence& evidence) {
  std::vector<Timeline> servers;
  std::vector<Timeline> agents;
  servers.reserve(rivals_.size());
  for (const auto& link : rivals_)
    servers.push_back(end_record(cluster_, Role::kServer, link.first));
  agents.reserve(recorded_nodes_.size());
  for (const NodeId node : recorded_nodes_)
    agents.push_back(end_record(cluster_, Role::kAgent, node));
  stop_ = true;
  for (std::future<void>& thread : threads_) thread.get();

  auto server = servers.begin();
  for (const auto& link : rivals_) {
    const Timeline contended = until_a_shard_leaves(std::move(*server++), scenario_, started_at_);
    evidence.add_shares(
        ShareLedger(contended, agents, link.second).errors(started_at_ + kShareWarmUpNs));
  }
  for (const auto& probe : probes_) {
    const Reader& reader = probe->reader();
    evidence.probes.push_back({reader.spec().name, demand_waits({&reader}, {{0, kNever}})});
  }
  for (const ThreadGroup* thread_group : {&flooders_, &probes_}) {
    for (const auto& actor : *thread_group) {
      evidence.wrong_reads += std::ranges::count(actor->reader().log(), AccessOutcome::kWrong,
                                                 &RecordedAccess::outcome);
    }
  }
  for (const auto& flooder : row_flooders_) evidence.wrong_reads += flooder->wrong_reads();
}

}  // namespace ff
