// Kills, pauses, cuts off and restarts every role under load, and checks every answer.
#include <future>
#include <nlohmann/json.hpp>

#include "base/clock.h"
#include "base/interrupt.h"
#include "base/parallel.h"
#include "bench/drills/faults/findings.h"
#include "bench/drills/faults/power.h"
#include "bench/loader.h"
#include "bench/progress.h"

namespace ff {
namespace {

constexpr std::uint32_t kNodes = 4;
constexpr std::uint32_t kBlocks = 4096;
// Slow enough for the relay and a few cores to keep the links full.
constexpr double kLinkGbps = 0.5;
constexpr Nanos kGapNs = 100 * kMicrosecond;
constexpr Nanos kRowGapNs = kMillisecond;
constexpr std::uint32_t kPatientMs = 3000;
constexpr std::uint32_t kImpatientMs = 150;
constexpr double kFailovers = 10;

enum class Deck : std::uint8_t { kEveryKind, kServerKills };

void drive(std::span<Witness*> thread_group, const std::function<bool()>& may_start) {
  for (bool is_busy = true; is_busy;) {
    const bool starting = may_start();
    for (Witness* witness : thread_group) witness->step(starting);
    is_busy = starting || std::ranges::any_of(thread_group, &Witness::is_waiting);
    std::this_thread::sleep_for(std::chrono::nanoseconds(kGapNs));
  }
}

class FaultDrill {
 public:
  explicit FaultDrill(const DrillOptions& options)
      : options_(options),
        slowdown_(options.slowdown > 0 ? options.slowdown : 1),
        // The load follows the cores. The timeouts stay as they are unless they were asked for.
        load_divisor_(slowdown_ * (usable_cores() < 8 ? 4 : 1)),
        blocks_(std::max<std::uint32_t>(kBlocks / load_divisor_, kBlocks / 4)),
        cluster_(cluster_options()) {
    load_regions(cluster_, {{"shared", blocks_}, {"sealed", blocks_, true}});
    credential_ = add_guest(cluster_, "witness", 1);
    RowWitness(next_spec(Habit::kMix, 0, 10 * kPatientMs, 0), testimony_.rows).create_region();
    testimony_.patient_ms = kPatientMs * slowdown_;
  }

  CaseResult run(Deck deck) {
    CaseResult result{.conditions = fmt::format(
                          "Real processes behind loopback relays: {} servers, {} nodes, 3 "
                          "controllers and etcd members, "
                          "{:g} Gb/s links, {} ms leases.",
                          cluster_.config().servers.size(), kNodes, cluster_.config().link.gbps,
                          cluster_.config().timing.lease_ns / kMillisecond)};
    double utilization = 0;
    under_load([&] {
      utilization = measure_utilization();
      strike_all(deck);
    });
    audit();
    if (!options_.record.empty()) write_record(testimony_, options_.record);
    add_safety(testimony_, result);
    add_delays(testimony_, slowdown_, result);
    result.figures.push_back({"link_utilization", utilization, Better::kHigher});
    result.figures.push_back({"held_by_partitions", static_cast<double>(relay_.holds())});
    return result;
  }

 private:
  LocalOptions cluster_options() {
    const CpuOptions frugal{.bulk_threads = 1, .spin = false};
    LocalOptions local;
    // The protection here is the second copy, which a cluster of one server doesn't keep.
    local.servers = options_.unprotected ? 1 : 4;
    local.nodes = kNodes;
    local.controllers = 3;
    local.link.gbps = kLinkGbps / static_cast<double>(load_divisor_);
    local.emulate = true;
    local.delay_ns = static_cast<Nanos>(options_.delay_us * kMicrosecond);
    local.slowdown = slowdown_;
    local.server_cpu = local.agent_cpu = frugal;
    local.front = [this](Role role, std::size_t id, const std::string& listen) {
      return role == Role::kEtcd ? listen : relay_.front({role, id}, listen);
    };
    return local;
  }

  [[nodiscard]] WitnessSpec next_spec(Habit habit, std::uint32_t node, std::uint32_t timeout_ms,
                                      Nanos gap_ns) const {
    const std::size_t id = testimony_.witnesses.size() + testimony_.row_witnesses.size();
    return {static_cast<std::uint32_t>(id),
            habit,
            cluster_.directory(),
            credential_,
            blocks_,
            node,
            static_cast<std::uint32_t>(timeout_ms * slowdown_),
            gap_ns * load_divisor_};
  }

  Witness* add_witness(Habit habit, std::uint32_t node, std::uint32_t timeout_ms, Nanos gap_ns) {
    return &testimony_.witnesses.emplace_back(next_spec(habit, node, timeout_ms, gap_ns));
  }

  RowWitness& add_row_witness(std::uint32_t node, std::uint32_t timeout_ms) {
    return testimony_.row_witnesses.emplace_back(next_spec(Habit::kMix, node, timeout_ms, 0),
                                                 testimony_.rows);
  }

  void under_load(const std::function<void()>& action) {
    std::vector<std::future<void>> thread_groups;
    std::atomic<bool> is_over = false;
    std::exception_ptr failure;
    for (std::uint32_t node = 0; node < kNodes; ++node) {
      std::array thread_group{add_witness(Habit::kMix, node, kPatientMs, kGapNs),
                              add_witness(Habit::kMix, node, kImpatientMs, 4 * kGapNs),
                              add_witness(Habit::kScan, node, kPatientMs, kGapNs),
                              add_witness(Habit::kSealed, node, kPatientMs, 4 * kGapNs)};
      thread_groups.push_back(std::async(std::launch::async, [thread_group, &is_over]() mutable {
        drive(thread_group, [&] { return !is_over; });
      }));
    }
    for (std::uint32_t node = 0; node < kNodes; ++node) {
      RowWitness& witness = add_row_witness(node, node == 1 ? kImpatientMs : kPatientMs);
      thread_groups.push_back(std::async(std::launch::async, [&] {
        for (; !is_over; witness.step()) {
          std::this_thread::sleep_for(std::chrono::nanoseconds(kRowGapNs * load_divisor_));
        }
      }));
    }
    try {
      action();
    } catch (...) {
      failure = std::current_exception();
    }
    is_over = true;
    for (const auto& thread_group : thread_groups) thread_group.wait();
    if (failure) std::rethrow_exception(failure);
    for (auto& thread_group : thread_groups) thread_group.get();
  }

  // Of the servers' links, before any fault.
  double measure_utilization() {
    const auto carried_bits = [&] {
      double bytes = 0;
      for (std::size_t id = 0; id < cluster_.config().servers.size(); ++id) {
        bytes += cluster_.stats(Role::kServer, id).at("wire_bytes_total").get<double>();
      }
      return 8 * bytes;
    };
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    const Nanos start = clock_now();
    const double before = carried_bits();
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
    const double gbps = (carried_bits() - before) / static_cast<double>(clock_now() - start);
    return gbps /
           (static_cast<double>(cluster_.config().servers.size()) * cluster_.config().link.gbps);
  }

  // Each kind once in its order, and from then on at random.
  void strike_all(Deck deck) {
    const bool only_kills = deck == Deck::kServerKills || options_.unprotected;
    const std::size_t kinds = only_kills ? 1 : std::max<std::size_t>(nemesis_.kinds(), 1);
    const double usual = options_.unprotected ? 1
                         : only_kills         ? kFailovers
                                              : static_cast<double>(kinds);
    const auto count = static_cast<std::size_t>(std::ceil(usual * options_.length));
    Random random(2);
    Progress progress("faults", count);
    for (std::size_t i = 0; i < count; ++i) {
      throw_if_interrupted();
      testimony_.faults.push_back(nemesis_.strike(i < kinds ? i : random.below(kinds)));
      progress.report(i + 1);
    }
  }

  // Through a new job, so that every block comes from a server.
  void audit() {
    Witness* auditor = add_witness(Habit::kAudit, 0, 10 * kPatientMs, kGapNs / 10);
    const Nanos deadline = clock_now() + 60 * kSecond * slowdown_;
    drive({&auditor, 1}, [&] {
      if (clock_now() > deadline) {
        nemesis_.require_everyone();
        fail(FF_TIMEOUT, "only {} blocks could be read back: {}", auditor->seen().size(),
             ff_last_error());
      }
      return auditor->seen().size() < std::size_t{2} * blocks_;
    });
    add_row_witness(0, 10 * kPatientMs).audit();
    nemesis_.require_everyone();
  }

  const DrillOptions options_;
  const Nanos slowdown_;
  const Nanos load_divisor_;
  const std::uint32_t blocks_;
  Relay relay_;
  LocalCluster cluster_;
  Nemesis nemesis_{cluster_, relay_};
  std::string credential_;
  Testimony testimony_;
};

}  // namespace

std::vector<DrillCase> faults_cases() {
  const auto with = [](Deck deck) {
    return [deck](const DrillOptions& options) { return FaultDrill(options).run(deck); };
  };
  return {{"everything", true, with(Deck::kEveryKind)},
          {"failover", false, with(Deck::kServerKills)},
          {"power", false, run_power_case}};
}

}  // namespace ff
