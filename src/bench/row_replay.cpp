#include "bench/row_replay.h"

#include "base/clock.h"
#include "bench/loader.h"
#include "client/c_api.h"

namespace ff {
namespace {

// ff_stats would say the same, but waits for the agent.
std::uint64_t misses_of_this_thread(const fairfetch::Job& job) {
  return job.get()->client.cursor().counts().misses;
}

}  // namespace

std::vector<std::uint64_t> offsets_of(const Rows& rows, std::size_t row_bytes) {
  std::vector<std::uint64_t> offsets(rows.begin(), rows.end());
  for (std::uint64_t& offset : offsets) offset *= row_bytes;
  return offsets;
}

RowReplay::RowReplay(const Scenario& scenario, const JobSpec& spec, ReplaySetup setup)
    : JobReplay(scenario, spec, std::move(setup)),
      plan_(*spec.rows),
      row_bytes_(result_.row_bytes),
      table_(job_.open(loaded_region_name(plan_.region, scenario.regions[plan_.region].owner))) {
  for (const RowJob::Batch& batch : plan_.batches) {
    versions_.resize(std::max(versions_.size(), batch.read.size()));
  }
  buffers_.resize(versions_.size() * row_bytes_ / kBlockBytes + 1);
}

Step RowReplay::step(std::uint32_t row, Op op) const {
  Step access{.block = row, .op = op};
  access.region = plan_.region;
  return access;
}

std::span<std::byte> RowReplay::buffer(std::size_t place) {
  return std::as_writable_bytes(std::span(buffers_)).subspan(place * row_bytes_, row_bytes_);
}

Nanos RowReplay::advance() {
  if (due_ns_ == kNever || clock_now() < due_ns_) return due_ns_;
  const RowJob::Batch& batch = plan_.batches[steps_done()];
  if (is_computing_) {
    write(batch.updated);
    move_on(1);
  } else {
    read(batch);
  }
  is_computing_ = !is_computing_;
  return due_ns_;
}

void RowReplay::read(const RowJob::Batch& batch) {
  const Rows& rows = batch.read;
  const std::vector<std::uint64_t> offsets = offsets_of(rows, row_bytes_);
  for (std::size_t i = 0; i < rows.size(); ++i) {
    versions_[i] = setup_.checker->begin_read(plan_.key(rows[i]));
  }
  const std::uint64_t misses = misses_of_this_thread(job_);
  began_ns_ = clock_now();
  const ff_status status =
      ff_gather(table_.get(), offsets.data(), rows.size(), row_bytes_, buffers_.data());
  Nanos computing_from = ended_ns_ = clock_now();
  if (status != FF_OK || misses_of_this_thread(job_) != misses) {
    result_.note_waiting_batch(rows.size(), ended_ns_ - began_ns_);
  }
  if (status == FF_OK && plan_.hints_under(setup_.policy) && &batch != &plan_.batches.back()) {
    const auto next = offsets_of(plan_.batches[steps_done() + 1].read, row_bytes_);
    ff_hint_ranges(table_.get(), next.data(), next.size(), row_bytes_);
    computing_from = clock_now();
  }
  result_.stall_ns += computing_from - began_ns_;
  result_.think_ns += plan_.think_ns_for(batch);
  due_ns_ = computing_from + plan_.think_ns_for(batch);
  for (std::size_t i = 0; i < rows.size(); ++i) {
    settle_read(step(rows[i], Op::kRead), versions_[i], buffer(i), status, Outcome::kBatch);
  }
}

void RowReplay::write(const Rows& rows) {
  const std::vector<std::uint64_t> offsets = offsets_of(rows, row_bytes_);
  for (std::size_t i = 0; i < rows.size(); ++i) {
    versions_[i] = setup_.checker->begin_write(plan_.key(rows[i]), buffer(i));
  }
  ended_ns_ = began_ns_ = clock_now();
  if (rows.empty()) return;
  const ff_status status =
      ff_scatter(table_.get(), offsets.data(), rows.size(), row_bytes_, buffers_.data());
  ended_ns_ = clock_now();
  result_.write_ns += ended_ns_ - began_ns_;
  for (std::size_t i = 0; i < rows.size(); ++i) {
    settle_write(step(rows[i], Op::kWrite), versions_[i], status);
  }
}

void RowReplay::move_on(std::size_t steps) { due_ns_ = count_steps(steps) ? ended_ns_ : kNever; }

void RowReplay::count_demand(const ff_job_stats& stats, JobResult& result) const {
  result.missed_rows = stats.demand_reads;
}

}  // namespace ff
