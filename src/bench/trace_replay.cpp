#include "bench/trace_replay.h"

#include "base/clock.h"
#include "bench/loader.h"

namespace ff {
TraceReplay::TraceReplay(const Scenario& scenario, const JobSpec& spec, ReplaySetup setup)
    : JobReplay(scenario, spec, std::move(setup)),
      trace_(*spec.trace),
      handles_(scenario.regions.size()) {
  for (const Step& step : trace_) {
    batched_ = batched_ || step.op == Op::kBatchRead;
    if (!step.is_access() || region(step) != nullptr) continue;
    const std::string name = loaded_region_name(step.region, scenario.regions[step.region].owner);
    handles_[step.region] = regions_.emplace_back(job_.open(name)).get();
  }
  if (batched_) buffers_.resize(kMaxBatchBlocks);
  if (setup_.policy.oracle) oracle_.emplace(trace_, spec.cache_blocks);
  if (setup_.barrier != nullptr) setup_.barrier->join();
}

Nanos TraceReplay::advance() {
  if (state_ == State::kThinking) {
    began_ns_ = clock_now();
    if (began_ns_ >= due_ns_) begin_step();
  } else if (state_ == State::kInFlight) {
    const ff_status status = ff_poll(job_.get(), ticket_);
    if (status != FF_PENDING) end_access(status, true);
  } else if (state_ == State::kAtBarrier && setup_.barrier->has_opened(barrier_round_)) {
    ended_ns_ = clock_now();
    move_on(1);
  }
  if (state_ == State::kEnded) return kNever;
  return state_ == State::kThinking ? due_ns_ : kPollAgain;
}

void TraceReplay::begin_step() {
  const Op op = step().op;
  if (op == Op::kHint) return hint();
  if (batched_ && steps_done() + 1 < trace_.size() && step(1).op == Op::kBatchRead)
    return read_batch();
  if (step().is_access()) return begin_access();
  if (op == Op::kPhase && setup_.barrier != nullptr) {
    barrier_round_ = setup_.barrier->arrive();
    state_ = State::kAtBarrier;
    return;
  }
  ended_ns_ = began_ns_;
  move_on(1);
}

void TraceReplay::begin_access() {
  const Step& access = step();
  Block& buffer = buffers_.front();
  ff_set_stream(access.stream);
  ff_status status = FF_OK;
  if (access.is_read()) {
    version_ = setup_.checker->begin_read(access.key());
    status = ff_read_start(region(access), access.block, buffer.data(), &ticket_);
  } else {
    version_ = setup_.checker->begin_write(access.key(), buffer);
    status = ff_write_start(region(access), access.block, buffer.data(), &ticket_);
  }
  if (status != FF_PENDING) return end_access(status, false);
  if (setup_.own_thread) return end_access(ff_wait(job_.get(), ticket_), true);
  state_ = State::kInFlight;
}

void TraceReplay::end_access(ff_status status, bool waited) {
  ended_ns_ = clock_now();
  const Nanos took_ns = ended_ns_ - began_ns_;
  const Step& access = step();
  if (access.is_read()) {
    result_.stall_ns += took_ns;
    if (waited || status != FF_OK) result_.demand_ns.record(took_ns);
    settle_read(access, version_, buffers_.front(), status,
                waited ? Outcome::kDemand : Outcome::kHit);
  } else {
    result_.write_ns += took_ns;
    settle_write(access, version_, status);
  }
  move_on(1);
}

// The current step's block, and those of the steps of kind `op` that continue it.
void TraceReplay::collect_run(Op op) {
  run_blocks_.assign(1, step().block);
  for (std::size_t i = 1; steps_done() + i < trace_.size() && i < kMaxBatchBlocks; ++i) {
    if (step(i).op != op || step(i).region != step().region || step(i).think_ns != 0) break;
    run_blocks_.push_back(step(i).block);
  }
}

// The library has no asynchronous batch, so this holds up any other jobs of the thread.
void TraceReplay::read_batch() {
  collect_run(Op::kBatchRead);
  const std::size_t count = run_blocks_.size();
  run_floors_.clear();
  for (std::size_t i = 0; i < count; ++i)
    run_floors_.push_back(setup_.checker->begin_read(step(i).key()));
  ff_set_stream(step().stream);
  const ff_status status =
      ff_read_batch(region(step()), run_blocks_.data(), count, buffers_.data());
  ended_ns_ = clock_now();
  result_.stall_ns += ended_ns_ - began_ns_;
  for (std::size_t i = 0; i < count; ++i) {
    settle_read(step(i), run_floors_[i], buffers_[i], status, Outcome::kBatch);
  }
  move_on(count);
}

void TraceReplay::hint() {
  collect_run(Op::kHint);
  if (!oracle_) ff_hint(region(step()), run_blocks_.data(), run_blocks_.size());
  ended_ns_ = clock_now();
  result_.stall_ns += ended_ns_ - began_ns_;
  move_on(run_blocks_.size());
}

void TraceReplay::run_oracle() {
  oracle_->run_ahead(steps_done(), [&](const Step& ahead) {
    const std::uint64_t block = ahead.block;
    return ff_peek(region(ahead), block, nullptr) != FF_OK &&
           ff_hint(region(ahead), &block, 1) == FF_OK;
  });
}

void TraceReplay::move_on(std::size_t steps) {
  if (!count_steps(steps)) {
    state_ = State::kEnded;
    if (setup_.barrier != nullptr) setup_.barrier->leave();
    return;
  }
  state_ = State::kThinking;
  due_ns_ = ended_ns_ + step().think_ns;
  result_.think_ns += step().think_ns;
  if (oracle_ && steps > 0) run_oracle();
}

// Only the library knows which reads of a batch had to wait.
void TraceReplay::count_demand(const ff_job_stats& stats, JobResult& result) const {
  result.demand_reads = batched_ ? stats.demand_reads : result.demand_ns.count();
}

}  // namespace ff
