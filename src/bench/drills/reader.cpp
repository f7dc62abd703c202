#include "bench/drills/reader.h"

#include "base/clock.h"
#include "bench/loader.h"
#include "workload/content.h"

namespace ff {

Reader::Reader(ReaderSpec spec) : spec_(std::move(spec)), connection_(connect()) {}

std::unique_ptr<Reader::Connection> Reader::connect() const {
  const fairfetch::Job job({.directory = spec_.directory.c_str(),
                            .node = spec_.node,
                            .credential = spec_.credential.c_str(),
                            .name = spec_.name.c_str(),
                            .cache_blocks = spec_.cache_blocks,
                            .prefetch = FF_PREFETCH_OFF});
  return std::make_unique<Connection>(
      Connection{job, job.open(loaded_region_name(spec_.region, spec_.owner))});
}

void Reader::start(std::uint32_t block, Nanos due) {
  if (pending_ == slots_.size()) slots_.emplace_back();
  Slot& slot = slots_[pending_];
  const Status status =
      ff_read_start(connection_->region.get(), block, slot.buffer->data(), &slot.ticket);
  slot.read = RecordedAccess{
      .start_ns = due,
      .step = {.block = block, .region = spec_.region},
      .outcome = status == FF_PENDING ? AccessOutcome::kDemand : AccessOutcome::kHit};
  if (status == FF_PENDING) {
    ++pending_;
  } else {
    finish(slot, status);
  }
}

std::size_t Reader::poll() {
  for (std::size_t i = 0; i < pending_;) {
    const Status status = ff_poll(connection_->job.get(), slots_[i].ticket);
    if (status == FF_PENDING) {
      ++i;
    } else {
      finish(slots_[i], status);
      std::swap(slots_[i], slots_[--pending_]);
    }
  }
  return pending_;
}

void Reader::finish(Slot& slot, Status status) {
  RecordedAccess& read = slot.read;
  read.end_ns = clock_now();
  if (status != FF_OK) {
    read.outcome = AccessOutcome::kError;
    lost_ += status == FF_DATA_LOST ? 1 : 0;
  } else if (version_of(*slot.buffer, read.step.key()) == 0) {
    read.version = 0;
  } else {
    read.outcome = AccessOutcome::kWrong;
    lost_ += *slot.buffer == Buffer{} ? 1 : 0;
  }
  if (read.outcome != AccessOutcome::kHit || spec_.log_hits) log_.push_back(read);
}

bool Reader::is_cached(std::uint32_t block) const {
  return ff_peek(connection_->region.get(), block, nullptr) == FF_OK;
}

}  // namespace ff
