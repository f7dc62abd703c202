// Compares ways to share a link, in virtual time, and times the scheduler's own work.
// `link_study paths [SEEDS]` judges the promises on noisy and slow paths instead.
#include <fmt/core.h>

#include "base/clock.h"
#include "base/histogram.h"
#include "link/link_rig.h"
#include "link/pacer.h"
#include "paths.h"

namespace ff {
namespace {

double weight_of(TenantId tenant) { return 1 + tenant * 15 % 16; }

void shares(TenantId tenants, double gbps) {
  LinkRig rig({.nodes = 4, .wire_gbps = gbps, .server_link = {gbps}, .node_link = {gbps}});
  std::vector<Contender> contenders;
  std::vector<TenantWeight> weights;
  for (TenantId tenant = 0; tenant < tenants; ++tenant) {
    rig.add_job({tenant, tenant % 4, 0.15 + 0.085 * (tenant * 10 % 11)});
    weights.push_back({tenant, weight_of(tenant)});
    contenders.push_back({tenant, weight_of(tenant), rig.now() + 100 * kMillisecond});
  }
  rig.set_weights(weights);
  rig.run_for(1500 * kMillisecond);
  for (JobId job = 0; job < tenants; job += 3) rig.set_accuracy(job, job % 2 == 0 ? 1 : 0.15);
  rig.run_for(1500 * kMillisecond);
  const ShareErrors errors = rig.ledger(contenders).errors();
  fmt::print("shares: {:3} tenants, {:2} Gb/s: error {:.4f}, large {:.4f}, small {:.2f} blocks\n",
             tenants, gbps, errors.promised, errors.large, errors.small_blocks);
}

// Backlogged tenants, and a light one that asks for a block every millisecond.
void cost_and_wait(TenantId tenants) {
  const auto scheduler = make_link_scheduler({});
  std::vector<TenantWeight> weights;
  weights.reserve(tenants);
  for (TenantId tenant = 0; tenant < tenants; ++tenant)
    weights.push_back({tenant, weight_of(tenant)});
  weights.push_back({tenants, 16});
  scheduler->set_weights(weights);
  for (TenantId i = 0; i < 32 * tenants; ++i) {
    scheduler->push(TrafficClass::kPrefetch, {.tenant = i % tenants}, 0);
  }
  std::vector<Transfer> send;
  WireLoad wire;
  Histogram waits;
  double blocks = 0;
  double turns = 0;
  const Nanos began = clock_now();
  for (Nanos now = 0; now < 10 * kSecond; now += 10 * kMicrosecond) {
    if (now % kMillisecond == 0) {
      const Transfer rare{.tenant = tenants, .task = static_cast<std::uint64_t>(now)};
      scheduler->push(TrafficClass::kPrefetch, rare, now);
    }
    send.clear();
    if (const auto question = scheduler->pick(Lane::kBulk, now, wire, send, send)) {
      scheduler->answered(question->link, question->echo, now + 1);
    }
    for (std::size_t i = 0; i < send.size(); ++i) {
      turns += i == 0 || send[i].tenant != send[i - 1].tenant ? 1 : 0;
      if (send[i].tenant == tenants) {
        waits.record(now - static_cast<Nanos>(send[i].task));
      } else {
        scheduler->push(TrafficClass::kPrefetch, send[i], now);
      }
    }
    wire.offered_bytes += send.size() * static_cast<std::uint64_t>(kWireBlockBytes);
    blocks += static_cast<double>(send.size());
  }
  fmt::print(
      "order: {:3} tenants: {:.0f} ns a block, {:.1f} blocks a turn, light tenant waits {:.0f} us "
      "(p50), {:.0f} us (p99)\n",
      tenants, static_cast<double>(clock_now() - began) / blocks, blocks / turns,
      waits.quantile_us(0.5), waits.quantile_us(0.99));
}

// Tenant 0 floods from the first `flooded` of eight nodes, and tenant 1 is accurate on one node.
void flood(const std::string& name, RigOptions options, std::size_t flooded) {
  options.nodes = 8;
  LinkRig rig(options);
  for (std::size_t node = 0; node < flooded; ++node) rig.add_job({0, node, 0.15});
  rig.add_job({1, 7});
  rig.start_probe(6);
  rig.run_for(1500 * kMillisecond);
  const Tally& tally = rig.tally();
  fmt::print(
      "{:34} flooder on {}: p99 ratio {:6.2f}, link {:.2f}, share error {:.3f}, useful {:.0f}k/s\n",
      name, flooded, rig.take_p99_ratio(), rig.utilization(kSecond, 25),
      rig.ledger({{0}, {1}}).errors().promised,
      static_cast<double>(tally.tenants[0].used_bytes + tally.tenants[1].used_bytes) /
          kWireBlockBytes / 1500);
}

}  // namespace
}  // namespace ff

int main(int argc, char** argv) {
  if (argc > 1 && std::string_view(argv[1]) == "paths") {
    ff::study_paths(argc > 2 ? std::stoull(argv[2]) : 1);
    return 0;
  }
  for (const ff::TenantId tenants : {2, 30, 900}) {
    for (const double gbps : {25, 8}) ff::shares(tenants, gbps);
  }
  for (const ff::TenantId tenants : {2, 30, 900}) ff::cost_and_wait(tenants);
  for (const std::size_t flooded : {1, 7}) {
    ff::flood("server and nodes", {}, flooded);
    ff::flood("server and nodes, plain weights", {.report_usage = false}, flooded);
    // From seven nodes with no admission, requests bounce off the full queue without end.
    if (flooded == 1) ff::flood("server alone", {.node_link = {25, false}}, flooded);
    ff::flood("nodes alone", {.server_link = {25, false}}, flooded);
    ff::flood("nodes alone, an eighth each", {.server_link = {25, false}, .node_link = {2.9}},
              flooded);
  }
}
