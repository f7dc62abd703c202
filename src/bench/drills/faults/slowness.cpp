#include "bench/drills/faults/slowness.h"

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/clock.h"
#include "base/error.h"
#include "base/interrupt.h"
#include "base/wait_until.h"

namespace ff {
namespace {

void sleep_ns(Nanos duration) { std::this_thread::sleep_for(std::chrono::nanoseconds(duration)); }

class Spell {
 public:
  Spell(LocalCluster& cluster, Ailment ailment)
      : cluster_(cluster), stalls_(ailment == Ailment::kStalls) {}

  FaultRecord run(CaseResult& result) {
    const double rate_before = measure_rate();
    const Nanos start = clock_now();
    const auto note_time = [&](const char* key, Nanos since, std::optional<double> target) {
      const double seconds =
          static_cast<double>(clock_now() - since) / static_cast<double>(second_ns_);
      result.figures.push_back({.key = name_ + key, .value = seconds, .target = target});
    };
    afflict();
    await("named", [](const Json& victim) { return victim["slow"] == true; });
    note_time("_named_s", start, 5);
    await("relieved", [](const Json& victim) { return victim["shards_led"] == 0; });
    sleep_ns(second_ns_);
    result.figures.push_back({.key = name_ + "_rate_after",
                              .value = measure_rate() / std::max(rate_before, 1.0),
                              .better = Better::kHigher,
                              .target = 0.8});
    note_time("_rate_measured_by_s", start, 10);

    crash_a_bystander();
    cure();
    const Nanos cured_at = clock_now();
    await("given work again",
          [](const Json& victim) { return victim["slow"] == false && victim["shards_led"] != 0; });
    note_time("_back_s", cured_at, std::nullopt);
    cluster_.wait_healthy();
    return {stalls_ ? "stall a server and kill another" : "throttle a server and kill another",
            fmt::format("server-{} server-{}", victim_, kBystander), start, clock_now()};
  }

 private:
  static constexpr ServerId kBystander = 0;

  // Of all jobs' reads and writes.
  [[nodiscard]] double measure_rate() const {
    const auto count = [&] {
      double calls = 0;
      for (std::size_t node = 0; node < cluster_.config().nodes.size(); ++node) {
        for (const Json stats = cluster_.stats(Role::kAgent, node);
             const Json& tenant : stats["tenants"]) {
          calls += tenant["reads_total"].get<double>() + tenant["writes_total"].get<double>();
        }
      }
      return calls;
    };
    const double before = count();
    const Nanos start = clock_now();
    sleep_ns(second_ns_);
    const double calls = count() - before;
    return calls * kSecond / static_cast<double>(clock_now() - start);
  }

  void afflict() {
    if (!stalls_) return cluster_.throttle(victim_, cluster_.config().link.gbps / 50);
    staller_ = std::jthread(
        [this, pid = cluster_.pid(Role::kServer, victim_)](const std::stop_token& stop) {
          while (pid != 0 && !stop.stop_requested()) {
            kill(pid, SIGSTOP);
            sleep_ns(second_ns_ / 5);
            kill(pid, SIGCONT);
            sleep_ns(second_ns_ / 25);
          }
        });
  }

  void cure() {
    staller_ = {};
    cluster_.throttle(victim_, cluster_.config().link.gbps);
  }

  // The promises allow it as soon as no shard is degraded.
  void crash_a_bystander() {
    await("replaced", [this](const Json&) { return cluster_.status()["degraded_shards"] == 0; });
    cluster_.kill(Role::kServer, kBystander);
    sleep_ns(second_ns_);
    cluster_.start(Role::kServer, kBystander);
    cluster_.wait_ready(Role::kServer, kBystander);
  }

  void await(const char* what, const std::function<bool(const Json&)>& holds) const {
    const bool has_come = wait_until(60 * second_ns_, [&] {
      throw_if_interrupted();
      const Json status = cluster_.status();
      return status.contains("servers") && holds(status["servers"][victim_]);
    });
    if (!has_come) fail(FF_TIMEOUT, "the {} server was never {}", name_, what);
  }

  LocalCluster& cluster_;
  const bool stalls_;
  const std::string name_ = stalls_ ? "stalling" : "throttled";
  const ServerId victim_ = stalls_ ? 1 : 2;
  const Nanos second_ns_ = 2 * cluster_.config().timing.lease_ns;  // As a slowdown stretches it.
  std::jthread staller_;
};

}  // namespace

FaultRecord slow_a_server(LocalCluster& cluster, Ailment ailment, CaseResult& result) {
  return Spell(cluster, ailment).run(result);
}

}  // namespace ff
