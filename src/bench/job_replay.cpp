#include "bench/job_replay.h"

#include "base/error.h"
#include "workload/content.h"

namespace ff {
namespace {

// A job whose every access has failed for this many timeouts ends the run.
constexpr int kHopelessTimeouts = 3;

fairfetch::Job attach(const JobSpec& spec, const ReplaySetup& setup) {
  try {
    return fairfetch::Job({.directory = setup.directory.c_str(),
                           .node = spec.node,
                           .credential = setup.credential.c_str(),
                           .name = spec.name.c_str(),
                           .cache_blocks = spec.cache_blocks,
                           .prefetch = setup.policy.prefetch,
                           .timeout_ms = setup.timeout_ms});
  } catch (const Error& error) {
    fail(error.status(), "cannot start job '{}': {}", spec.name, error.what());
  }
}

}  // namespace

JobReplay::JobReplay(const Scenario& scenario, const JobSpec& spec, ReplaySetup setup)
    : spec_(spec),
      setup_(std::move(setup)),
      job_(attach(spec, setup_)),
      result_(blank_result(scenario, spec)),
      scenario_(scenario) {
  if (setup_.record) record_.reserve(spec.steps());
}

void JobReplay::start(Nanos run_start_ns, Nanos stop_ns) {
  stop_ns_ = stop_ns;
  job_start_ns_ = ended_ns_ = run_start_ns + spec_.start_ns;
  move_on(0);
}

bool JobReplay::count_steps(std::size_t steps) {
  position_.store(steps_done() + steps, std::memory_order_relaxed);
  return steps_done() != spec_.steps() && ended_ns_ <= stop_ns_;
}

void JobReplay::settle_read(const Step& step, ReadChecker::Version floor, Bytes data,
                            ff_status status, Outcome outcome) {
  ++result_.reads;
  if (status != FF_OK) return note(step, -1, Outcome::kError);
  const bool right =
      setup_.checker->end_read(step.key(), floor, data) == ReadChecker::Verdict::kRight;
  const auto version = right && !setup_.record ? std::nullopt : version_of(data, step.key());
  note(step, version ? static_cast<std::int64_t>(*version) : -1, right ? outcome : Outcome::kWrong);
}

void JobReplay::settle_write(const Step& step, ReadChecker::Version version, ff_status status) {
  ++result_.writes;
  if (status == FF_OK) setup_.checker->acknowledge_write(step.key(), version);
  note(step, version, status == FF_OK ? Outcome::kWritten : Outcome::kError);
}

void JobReplay::note(const Step& step, std::int64_t version, Outcome outcome) {
  if (setup_.record) record_.push_back({began_ns_, ended_ns_, version, step, outcome});
  failing_since_ns_ = outcome == Outcome::kError ? std::min(failing_since_ns_, began_ns_) : kNever;
  if (outcome != Outcome::kError && outcome != Outcome::kWrong) return;

  ++(outcome == Outcome::kError ? result_.errors : result_.wrong_reads);
  if (first_failure_.empty()) {
    const char* wrong = version < 0 ? "wrong content" : "a stale version";
    first_failure_ = fmt::format(
        "job '{}', {} {} {} of '{}': {}", spec_.name, step.is_read() ? "reading" : "writing",
        spec_.rows ? "row" : "block", step.block, scenario_.regions[step.region].name,
        outcome == Outcome::kError ? ff_last_error() : wrong);
  }
  if (ended_ns_ - kHopelessTimeouts * kMillisecond * setup_.timeout_ms > failing_since_ns_) {
    fail(FF_UNAVAILABLE, "a job keeps failing. It began with {}", first_failure_);
  }
}

JobResult JobReplay::result() const {
  const ff_job_stats stats = job_.stats();
  JobResult result = result_;
  result.elapsed_ns = ended_ns_ - job_start_ns_;
  count_demand(stats, result);
  result.fetched_blocks = stats.fetched_blocks;
  result.prefetched_blocks = stats.prefetched_blocks;
  result.used_prefetches = stats.used_prefetches;
  result.late_prefetches = stats.late_prefetches;
  result.dropped_prefetches = stats.dropped_prefetches;
  result.predictor_ns = stats.predictor_ns;
  result.predictor_bytes = stats.predictor_bytes;
  return result;
}

}  // namespace ff
