// How a server fills its link: it serves what the scheduler picks for each lane, and does its
// background work in the bulk lane's turns.
#include "server/server.h"

namespace ff {

void Server::serve_demand(Nanos now) {
  picked_.clear();
  replica_.scheduler->pick(Lane::kDemand, now, replica_.network.wire(now), picked_, dropped_);
  for (const Transfer& transfer : picked_) serve(Lane::kDemand, transfer, now);
}

void Server::serve(Lane lane, const Transfer& transfer, Nanos now) {
  if (PieceServer::owns(transfer)) return pieces_.serve(lane, transfer, now);
  if (PrimaryWrites::is_write(transfer)) return writes_.serve(transfer, now);
  if (MendSource::owns(transfer)) return mend_source_.serve(transfer, now);
  if (transfer.task != 0) return fill_source_.serve(transfer, now);
  primary_.serve(lane, transfer, now);
}

// A batch takes several microseconds to look up, which a demand read does not wait for.
void Server::advance_bulk(Nanos now) {
  // No prefetch may pass reads that are in line, so if their threads are behind, this one helps.
  if (replica_.scheduler->demand_overdue_at() <= now) serve_demand(now);
  sweep(now);
  if (served_ == batch_.size()) pick_batch(now);
  while (served_ < batch_.size()) {
    serve(Lane::kBulk, batch_[served_++], now);
    if (replica_.network.is_demand_waiting()) return;
  }
  if (batch_.empty()) pieces_.work_ahead(now);
  scrubber_.advance(now);
}

void Server::pick_batch(Nanos now) {
  served_ = 0;
  batch_.clear();
  dropped_.clear();
  const auto question =
      replica_.scheduler->pick(Lane::kBulk, now, replica_.network.wire(now), batch_, dropped_);
  if (question) replica_.network.send(question->link, question->lane, question->echo);
  for (const Transfer& transfer : dropped_) {
    const bool is_outdated = replica_.is_outdated(transfer.read);
    if (!is_outdated) ++replica_.counters.tenants[transfer.read.tenant].dropped_late;
    const Reason reason = is_outdated ? Reason::kRetry : Reason::kDropped;
    PieceServer::owns(transfer) ? pieces_.refuse(Lane::kBulk, transfer, reason)
                                : replica_.refuse_read(Lane::kBulk, transfer, reason);
  }
}

void Server::sweep(Nanos now) {
  constexpr Nanos kSweepGapNs = 50 * kMicrosecond;  // Leaves the lock free most of the time.
  if (now < next_sweep_ || !replica_.store.is_sweeping()) return;
  replica_.store.sweep();
  next_sweep_ = now + kSweepGapNs;
}

void Server::on_usage(LinkId link, const Usage& usage, Nanos now) {
  replica_.scheduler->allow(link, usage.allowed_bytes_per_second, now);
  replica_.scheduler->settle(usage, now);
  replica_.counters.tenants[usage.tenant].usage.add(usage);
}

}  // namespace ff
