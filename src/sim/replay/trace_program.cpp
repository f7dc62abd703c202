#include "sim/replay/trace_program.h"

#include "sim/block_calls.h"
#include "sim/replay/costs.h"

namespace ff::sim {

TraceProgram::TraceProgram(Setting& setting, NodeHost& node, const JobSpec& spec,
                           const PrefetchPolicy& policy)
    : JobProgram(setting, node, spec, policy.prefetch), trace_(*spec.trace) {
  std::vector<bool> is_open(setting.regions.size());
  for (const Step& step : trace_) {
    result_.think_ns += step.think_ns;
    if (!step.is_access() || is_open[step.region]) continue;
    is_open[step.region] = true;
    attachment_.open(setting.regions[step.region]);
  }
  if (policy.oracle) oracle_.emplace(trace_, spec.cache_blocks);
}

void TraceProgram::advance(Nanos now) {
  if (oracle_) run_oracle();
  const Step& step = trace_[position_];
  due_ = kNever;
  if (step.is_read()) return read(now);
  if (step.op == Op::kWrite) return write(now);
  if (step.op == Op::kHint) return hint(now);
  is_at_barrier_ = step.op == Op::kPhase && !spec_.barrier.empty();
  if (!is_at_barrier_) move_on(1, now);
}

void TraceProgram::pass_barrier() {
  is_at_barrier_ = false;
  move_on(1, host_.now());
}

std::size_t TraceProgram::run_length(Op op, std::size_t limit) const {
  const auto rest =
      std::span(trace_).subspan(position_, std::min(limit, trace_.size() - position_));
  return std::find_if(rest.begin() + 1, rest.end(),
                      [&](const Step& step) { return step.op != op || step.think_ns != 0; }) -
         rest.begin();
}

void TraceProgram::read(Nanos now) {
  began_ = now;
  steps_ = run_length(Op::kBatchRead, versions_.size());
  hits_ = 0;
  unanswered_ = 1;  // Holds the batch open until all of it has been asked for.
  accesses_.clear();
  absl::btree_map<RegionId, std::vector<BlockRead>> misses;
  for (std::size_t i = 0; i < steps_; ++i) {
    const Step& step = trace_[position_ + i];
    const bool hit = try_hit(step.key());
    note(step, hit ? Outcome::kHit : Outcome::kMiss);
    accesses_.back().more_follow = is_long_batch(steps_) && i + 1 < steps_;
    if (hit) {
      ++hits_;
      continue;
    }
    ++unanswered_;
    versions_[i] = setting_.checker.begin_read(step.key());
    misses[step.key().region].push_back({i, step.key()});
  }
  for (const auto& [region, reads] : misses)
    attachment_.block_calls().read(reads, setting_.timeout_ns);
  attachment_.observe(accesses_);
  finish_operation();
}

void TraceProgram::write(Nanos now) {
  const Step& step = trace_[position_];
  began_ = now;
  steps_ = unanswered_ = 1;
  hits_ = 0;
  accesses_.clear();
  note(step, Outcome::kMiss);
  ShortBlock block;
  versions_[0] = setting_.checker.begin_write(step.key(), block);
  attachment_.write(0, step.key(), block, setting_.timeout_ns);
  attachment_.observe(accesses_);
}

void TraceProgram::hint(Nanos now) {
  hints_.resize(run_length(Op::kHint, kMaxBatchBlocks));
  for (std::size_t i = 0; i < hints_.size(); ++i) hints_[i] = trace_[position_ + i].key();
  if (!oracle_) attachment_.prefetch(hints_, PrefetchKind::kHint);
  move_on(hints_.size(), now);
}

void TraceProgram::run_oracle() {
  hints_.clear();
  oracle_->run_ahead(position_, [&](const Step& ahead) {
    ShortBlock block;
    if (attachment_.copy(ahead.key(), block)) return false;
    hints_.push_back(ahead.key());
    return true;
  });
  attachment_.prefetch(hints_, PrefetchKind::kHint);
}

void TraceProgram::note(const Step& step, Outcome outcome) {
  accesses_.push_back({.key = step.key(),
                       .stream = step.stream,
                       .time = host_.clock(),
                       .outcome = outcome,
                       .write = step.op == Op::kWrite});
}

void TraceProgram::complete(std::uint64_t token, ff_status status, Bytes data) {
  const Step& step = trace_[position_ + token];
  if (step.is_read()) {
    check(step.key(), versions_[token], status, data);
  } else if (status == FF_OK) {
    setting_.checker.acknowledge_write(step.key(), versions_[token]);
  } else {
    ++errors_;
  }
  finish_operation();
}

void TraceProgram::finish_operation() {
  if (--unanswered_ != 0) return;
  const Nanos hits_end = began_ + static_cast<Nanos>(hits_) * kHitNs;
  const Nanos end = hits_ == steps_ ? hits_end : std::max(hits_end, host_.now() + kRingsNs);
  if (trace_[position_].is_read()) {
    result_.reads += steps_;
    result_.demand_reads += steps_ - hits_;
    result_.stall_ns += end - began_;
    if (steps_ == 1 && hits_ == 0) {
      result_.demand_ns.record(end - began_);
      host_.trips().end_read(attachment_.job().tenant, 0, end - began_, host_.now());
    }
  } else {
    ++result_.writes;
    result_.write_ns += end - began_;
  }
  move_on(steps_, end);
}

}  // namespace ff::sim
