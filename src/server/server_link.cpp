// How a server fills its link: it serves what the scheduler picks for each lane, and does its
// background work in the bulk lane's turns.
#include "server/disk/archive.h"
#include "server/server.h"

namespace ff {

void Server::serve_demand(Nanos now) {
  picked_.clear();
  replica_.scheduler->pick(Lane::kDemand, now, replica_.network.wire(now), picked_, dropped_);
  for (const Transfer& transfer : picked_) serve(transfer, now);
  reads_.flush();
}

void Server::serve(const Transfer& transfer, Nanos now) {
  switch (transfer.kind) {
    case TransferKind::kDemandSlice:
    case TransferKind::kPrefetchSlice:
      return reads_.serve(transfer, now);
    case TransferKind::kReferral:
      return referrals_.resume(transfer, now);
    case TransferKind::kWrite:
      return writes_.serve(transfer, now);
    case TransferKind::kFill:
      return fill_source_.serve(transfer, now);
    case TransferKind::kRepair:
      return repair_source_.serve(transfer, now);
    case TransferKind::kSegment:
      return archive_->serve(transfer, now);
  }
}

// A batch takes several microseconds to look up, which a demand read does not wait for.
void Server::advance_bulk(Nanos now) {
  // No prefetch may pass reads that are queued, so if their threads are behind, this one helps.
  if (replica_.scheduler->demand_overdue_at() <= now) serve_demand(now);
  sweep(now);
  replica_.store.frames().give_back(now);
  cuts_.advance(now);
  archive_->advance(now);
  if (archive_->take_news()) report_soon(now);
  writes_.go_on(now);
  if (writes_.has_unfinished()) return;
  if (served_ == batch_.size()) pick_batch(now);
  while (served_ < batch_.size()) {
    serve(batch_[served_++], now);
    if (replica_.network.is_demand_waiting()) return reads_.flush();
  }
  reads_.flush();
  replica_.scheduler->hold_batches(replica_.tasks.has_primaries());
  if (batch_.empty()) sums_ahead_.advance(now);
  scrubber_.advance(now);
}

void Server::pick_batch(Nanos now) {
  served_ = 0;
  batch_.clear();
  dropped_.clear();
  const auto question =
      replica_.scheduler->pick(Lane::kBulk, now, replica_.network.wire(now), batch_, dropped_);
  if (question) reads_.ask(*question, batch_.front());
  for (const Transfer& transfer : dropped_) drop(transfer);
}

// A write has its turn shortly before a thread is free for it. With more turns, tenants would share
// the threads in the order of their writes, and those would reach the wire in bursts.
Task* Server::take_task(Nanos now) {
  WriteTasks& tasks = replica_.tasks;
  LinkScheduler& scheduler = *replica_.scheduler;
  scheduler.hold_batches(tasks.has_primaries());
  if (tasks.empty() && tasks_due() <= now) {
    picked_.clear();
    const auto question = scheduler.pick_batches(now, replica_.network.wire(now), picked_);
    if (question) reads_.ask(*question, picked_.front());
    for (const Transfer& transfer : picked_) serve(transfer, now);
    reads_.flush();
  }
  Task* const task = tasks.take();
  if (task != nullptr) sums_ahead_.give_way(now);
  scheduler.hold_batches(tasks.has_primaries());
  return task;
}

void Server::finish_task(Task& task, Nanos now) {
  auto& write = dynamic_cast<WriteTask&>(task);
  write.staged != 0 ? writes_.finish_task(write, now) : backup_.finish_task(write);
}

Nanos Server::tasks_due() const {
  if (!replica_.tasks.are_taken) return kNever;
  return replica_.tasks.empty() ? replica_.scheduler->batches_due() : 0;
}

void Server::drop(const Transfer& transfer) {
  if (reads_.is_outdated(transfer, replica_.map())) return reads_.refuse(transfer, Reason::kRetry);
  replica_.counters.tenants[transfer.tenant].dropped_late_bytes += transfer.bytes;
  reads_.refuse(transfer, Reason::kDropped);
}

double Server::limit_bytes_per_ns() const {
  const auto [less, more] = std::minmax({replica_.scheduler->limit_bytes_per_ns(), demand_limit_});
  return less > 0 ? less : more;
}

void Server::sweep(Nanos now) {
  constexpr Nanos kSweepGapNs = 50 * kMicrosecond;  // Leaves the lock free most of the time.
  if (now < next_sweep_ || !replica_.store.is_sweeping()) return;
  replica_.store.sweep();
  next_sweep_ = now + kSweepGapNs;
}

void Server::on_usage(LinkId link, const Usage& usage, Nanos now) {
  for (const LinkId paced : {link, replica_.prefetch_links.read_link_of(link)}) {
    replica_.scheduler->allow(paced, usage.allowed_bytes_per_second, now);
  }
  replica_.scheduler->settle(usage, now);
  replica_.counters.tenants[usage.tenant].usage.add(usage);
}

}  // namespace ff
