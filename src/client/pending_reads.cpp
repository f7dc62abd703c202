#include "client/pending_reads.h"

#include <absl/cleanup/cleanup.h>

#include "client/cursor.h"
#include "client/refusals.h"
#include "client/request_waits.h"

namespace ff {
namespace {

// A read that has met trouble is asked again only when it is advanced.
constexpr Nanos kLongestNeglectNs = 2 * kMillisecond;

}  // namespace

PendingReads::PendingReads(Cursor& cursor)
    : cursor_(cursor), site_(cursor.link(), cursor.attachment()) {}

PendingRead& PendingReads::begin(const std::shared_ptr<RegionHandle>& region, bool is_batch,
                                 Nanos deadline) {
  if (site_.agent() != cursor_.attachment() && site_.agent()->is_retired()) {
    site_.move_to(cursor_.attachment());
    start_all_over();
  }
  if (spare_.empty()) spare_.emplace_back();
  reads_.splice(reads_.end(), spare_, spare_.begin());
  ++unended_;
  PendingRead& read = reads_.back();
  read.region = region;
  read.has_ended = false;
  read.patience = ReadPatience(deadline);
  read.reading.reset(*this, site_.request_buffer(), region->info(), is_batch);
  // If this agent has refused the region, its id may be another's by now.
  if (region->refusal != FF_OK) read.reading.fail(FF_NOT_FOUND);
  return read;
}

void PendingReads::end(PendingRead& read) noexcept {
  if (!read.reading.is_done()) read.reading.cancel();
  read.has_ended = true;
  if (--unended_ == 0) site_.request_buffer().release();
  for (auto next = reads_.begin(); next != reads_.end();) {
    const auto each = next++;
    if (!each->has_ended || (unended_ != 0 && !each->reading.is_done())) continue;
    each->region.reset();
    spare_.splice(spare_.begin(), reads_, each);
  }
}

void PendingReads::start_all_over() {
  for (PendingRead& read : reads_) {
    read.reading.start_over(read.region->info());
    if (read.region->refusal != FF_OK && !read.reading.is_done()) read.reading.fail(FF_NOT_FOUND);
  }
}

Nanos PendingReads::step(PendingRead& read) {
  const Nanos due = read.reading.advance([&] { return site_.now(); });
  if (std::exchange(has_withdrawn_, false)) cursor_.wake_planner();
  return read.reading.is_done() || read.reading.failure().status != FF_OK ? 0 : due;
}

bool PendingReads::poll(PendingRead& read) {
  step(read);
  if (read.reading.failure().status != FF_OK) fail_with(read, read.reading.failure());
  if (read.reading.is_done()) return true;
  may_wait(read, ReadPatience::Manner::kPolling);
  return false;
}

void PendingReads::wait(PendingRead& read, Until until) {
  const absl::Cleanup count = [&] {
    cursor_.call_counts().charge(*read.region, Count::kReadWaitNs);
  };
  const BlockReading& reading = read.reading;
  for (Nanos others_due = 0;;) {
    Nanos due = 0;
    const auto pause = site_.step([&] {
      due = step(read);
      return reading.has_requests() ? due : 0;
    });
    if (reading.failure().status != FF_OK) fail_with(read, reading.failure());
    if (until == Until::kDone ? reading.is_done() : !reading.is_full()) return;
    if (!may_wait(read, ReadPatience::Manner::kWaiting)) continue;
    Nanos patience_ns = read.patience.next_ns();
    if (reads_.size() > 1) {
      const Nanos now = clock_now();
      if (now >= others_due && std::exchange(others_due, now + kLongestNeglectNs) != 0) {
        advance_others(&read);
        continue;
      }
      patience_ns = std::min(patience_ns, kLongestNeglectNs);
    }
    if (pause) {
      pause->take(Urgency::kSingle, patience_ns);
    } else if (!reading.has_requests()) {
      await_prefetch(read, std::min(patience_ns, due - site_.now()));
    }
  }
}

void PendingReads::advance_others(const PendingRead* read) {
  for (PendingRead& other : reads_) {
    if (&other == read) continue;
    step(other);
    other.patience.note_wait(site_.agent()->timeout_ns());
  }
}

void PendingReads::await_prefetch(const PendingRead& read, Nanos patience_ns) {
  await_bell(*site_.agent(), site_.agent()->cache().intake().bell(), patience_ns,
             [&] { return !read.reading.awaits_prefetch(); });
}

bool PendingReads::may_wait(PendingRead& read, ReadPatience::Manner manner) {
  using enum ReadPatience::Verdict;
  const auto verdict = read.patience.judge(site_, read.reading.blocks_come() * kBlockBytes, manner);
  if (verdict == kTimedOut) fail_with(read, read.reading.lacking(FF_TIMEOUT));
  if (verdict == kNoAgent) fail_with(read, read.reading.lacking(FF_UNAVAILABLE));
  if (verdict == kWait) return true;
  start_all_over();
  cursor_.follow_if_replaced();
  return false;
}

void PendingReads::fail_with(const PendingRead& read, const ReadFailure& failure) {
  const RegionHandle& region = *read.region;
  fail_operation({.region = region,
                  .block = failure.block,
                  .lacks_permit = !site_.request_buffer().agent().has_permit(site_.now())},
                 failure.status);
}

bool PendingReads::look_up(const CacheReader::Place& place, std::byte* out) {
  return cursor_.has_permit() &&
         cursor_.look_up(place.key, place.offset, {out, place.size}).has_value();
}

void PendingReads::withdraw(BlockKey key) {
  cursor_.withdraw_prefetch(key);
  has_withdrawn_ = true;
}

Nanos PendingReads::now() { return cursor_.agent_time(); }

}  // namespace ff
