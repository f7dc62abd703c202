// The part of IoWorker that sends messages, takes their answers, and gives up on them.
#include "agent/io_worker.h"

namespace ff {
namespace {

constexpr Nanos kRetriesBeforeReroute = 2;
constexpr int kMostDoublings = 8;
// A server that makes an answer wait 100 us, at the default timing, counts as busy.
constexpr Nanos kBusyWaitsPerRetry = 50;
constexpr Nanos kRetriesToForgetQueueing = 4;

}  // namespace

void IoWorker::dial(ServerId server, Nanos now) {
  const ServerEntry& entry = map_.map->servers[server];
  Peer& peer = peers_[server];
  if (peer.read_link != kNoLink || entry.incarnation == 0 || now < peer.reconnect_at) return;
  peer.read_link = host_.connect(entry);
  servers_[peer.read_link] = server;
}

bool IoWorker::launch(std::uint64_t id, Flight& flight, Message& message, Nanos now) {
  const ServerId server = flight.head.server;
  Peer& peer = peers_[server];
  auto& gather = std::get<Gather>(message);
  gather.id = id;
  gather.session = peer.session;
  gather.map_epoch = map_.map->epoch;
  gather.epoch = (*map_.servers)[server].epoch;
  for (const GatherPart& part : gather.parts) {
    if (part.sealed_epoch == 0 && peer.session == 0) return false;
    gather.epoch = std::max(gather.epoch, part.sealed_epoch);
  }
  if (gather.epoch > gather.map_epoch) return false;
  gather.urgency = urgency_;
  const Nanos patience_ns = urgency_ == Urgency::kPrefetch ? kUseWindow : timing_.lease_ns / 2;
  gather.patience_us = static_cast<std::uint32_t>(patience_ns / kMicrosecond);

  dial(server, now);
  if (peer.read_link == kNoLink || host_.is_clogged(peer.read_link)) return false;
  host_.send(peer.read_link, message);
  ++launches_;
  flight.left_bytes = gather.answer_bytes;
  flight.epoch = gather.epoch;
  flight.sent_at = now;
  if (urgency_ != Urgency::kPrefetch) flight.awaited_since = now;
  if (flights_.empty()) next_check_ = now + timing_.retry_ns;
  flights_.try_emplace(id, std::move(flight));
  return true;
}

IoWorker::Flights::iterator IoWorker::find(LinkId read_link, std::uint64_t id,
                                           const AnswerRange& range) {
  const auto found = flights_.find(id);
  if (found == flights_.end()) return found;
  const Flight& flight = found->second;
  const bool fits = peers_[flight.head.server].read_link == read_link &&
                    range.bytes <= flight.left_bytes &&
                    std::uint64_t{range.offset} + range.bytes <= flight.head.answer_bytes &&
                    std::uint64_t{range.first_piece} + range.pieces <= flight.head.pieces;
  return fits ? found : flights_.end();
}

FragmentRoom IoWorker::room_for(LinkId read_link, const Fragment& fragment, bool is_first,
                                Nanos now) {
  read_notices(now);
  const auto found = find(read_link, fragment.id, fragment.range);
  if (found == flights_.end()) return {};
  const Flight& flight = found->second;
  if (flight.job != nullptr) {
    return {std::span(flight.request_buffer->room)
                .subspan(flight.head.answer_at + fragment.range.offset, fragment.range.bytes)};
  }
  FragmentRoom& room = peers_[flight.head.server].sink_room;
  if (is_first) room = flight.sink->room_for(fragment.range);
  return room;
}

void IoWorker::on_landed(LinkId read_link, const Fragment& fragment, Nanos now, Nanos path_lag_ns) {
  read_notices(now);
  const auto from = servers_.find(read_link);
  if (from == servers_.end()) return;
  peers_[from->second].last_heard = now;
  leases_.routes.set_silent(from->second, false);
  const auto found = find(read_link, fragment.id, fragment.range);
  if (found == flights_.end()) return;
  Flight& flight = found->second;
  // The later ones have waited for the first, which says nothing of other traffic.
  if (flight.arrived_bytes == 0) note_wait(from->second, fragment.waited_us, now);
  flight.end.sum += fragment.sum;
  flight.arrived_bytes += fragment.range.bytes;
  flight.waited_us = fragment.waited_us;
  flight.path_lag_ns = path_lag_ns;
  if (flight.sink) flight.sink->on_fragment(fragment, path_lag_ns, now);
  cover(found, fragment.range, now);
}

void IoWorker::on_message(LinkId read_link, const Message& message, Nanos now) {
  if (const auto* gap = std::get_if<Gap>(&message)) return on_gap(read_link, *gap, now);
  const auto* whole = std::get_if<Fragment>(&message);
  if (whole == nullptr || whole->data.size() != whole->range.bytes) return;
  Fragment fragment = *whole;
  Bytes rest = std::exchange(fragment.data, {});
  for (const std::span<std::byte> part : room_for(read_link, fragment, true, now)) {
    std::ranges::copy(rest.first(part.size()), part.begin());
    rest = rest.subspan(part.size());
  }
  on_landed(read_link, fragment, now);
}

void IoWorker::on_gap(LinkId read_link, const Gap& gap, Nanos now) {
  read_notices(now);
  const auto found = find(read_link, gap.id, gap.range);
  if (found == flights_.end()) return;
  Flight& flight = found->second;
  const ServerId server = flight.head.server;
  peers_[server].last_heard = now;
  if (gap.map_epoch > map_.map->epoch && now >= next_map_report_) {
    next_map_report_ = now + timing_.retry_ns;
    io_workers_.report(report::NewerMap{server, gap.map_epoch});
  }
  // It may have restarted, or lack the map. A program can earn any gap by naming the wrong shard,
  // so the reason alone must not turn other jobs away from the server.
  if (gap.reason == Reason::kRetry && (flight.sink || gap.map_epoch < flight.epoch)) {
    leases_.routes.set_silent(server, true);
  }
  if (flight.sink) {
    flight.sink->on_gap(gap, now);
  } else {
    const auto marks =
        std::span(flight.request_buffer->room).subspan(flight.head.gaps_at, flight.head.pieces);
    if (!std::exchange(flight.end.has_gaps, true)) std::ranges::fill(marks, std::byte{0});
    std::ranges::fill(marks.subspan(gap.range.first_piece, gap.range.pieces), gap_code(gap.reason));
  }
  if (gap.reason == Reason::kCrowded) {
    flight.end.place = gap.place;
    flight.end.offers_spot = gap.offers_spot;
  }
  cover(found, gap.range, now);
}

// The time by which the request was sent may be from before a pause, and before its program posted
// it.
void IoWorker::cover(Flights::iterator entry, const AnswerRange& range, Nanos now) {
  Flight& flight = entry->second;
  if ((flight.left_bytes -= range.bytes) != 0) return;
  land(entry, leases_.has_permit(now) ? FF_OK : FF_UNAVAILABLE, now);
}

// Programs read these at each miss, so they are written seldom.
void IoWorker::note_wait(ServerId server, std::uint32_t waited_us, Nanos now) {
  if (waited_us * kMicrosecond <= timing_.retry_ns / kBusyWaitsPerRetry) return;
  const auto put_off = [&](std::atomic<Nanos>& until) {
    const Nanos end = now + kRetriesToForgetQueueing * timing_.retry_ns;
    if (until < end - timing_.retry_ns) until = end;
  };
  put_off(leases_.routes.servers[server].queueing_until);
  if (urgency_ == Urgency::kSingle) put_off(leases_.routes.servers[server].demand_queueing_until);
}

IoWorker::Flights::iterator IoWorker::land(Flights::iterator entry, ff_status status, Nanos now) {
  Flight& flight = entry->second;
  const ServerId server = flight.head.server;
  const bool is_cut_short = urgency_ == Urgency::kPrefetch && flight.left_bytes != 0;
  if (is_cut_short && peers_[server].read_link != kNoLink) {
    host_.send(peers_[server].read_link, Expedite{entry->first, true});
  }
  if (flight.sink) {
    flight.sink->on_end(status == FF_OK, now);
    return flights_.erase(entry);
  }
  flight.end.status = status;
  end_request(flight, now);

  Job& job = *flight.job;
  const std::uint32_t bytes = job.shared->wire_bytes(flight.head.answer_bytes);
  for (Load* load : {&job.load, &job.owner->load})
    *load = {load->requests - 1, load->bytes - bytes};
  // Demand that ends in gaps must not keep other tenants' prefetches from a link that is free.
  const std::uint32_t arrived = job.shared->wire_bytes(flight.arrived_bytes);
  if (urgency_ == Urgency::kBatch && flight.left_bytes == 0 && arrived != bytes) {
    admission_->expect(std::int64_t{arrived} - bytes, now);
  }
  admission_->answered({.job = job.id,
                        .traffic = class_of(urgency_),
                        .bytes = urgency_ == Urgency::kSingle ? arrived : bytes,
                        .dropped = flight.left_bytes != 0 || arrived == 0,
                        .round_trip_ns = now - flight.sent_at,
                        .waited_ns = flight.waited_us * kMicrosecond,
                        .server = server,
                        .path_lag_ns = flight.path_lag_ns},
                       now);
  if (urgency_ != Urgency::kSingle && !job.waiting.empty()) {
    admission_->offer(job.id, now, class_of(urgency_));
  }
  if (urgency_ == Urgency::kPrefetch) {
    job.prefetches.erase(flight.request);
    // The link may carry the rest all the same, so closing a region is no way to hide waste.
    const std::uint32_t carried =
        flight.arrived_bytes + (flight.end.region != 0 ? flight.left_bytes : 0);
    if (carried != 0 && job.ledger.empty()) with_ledgers_.push_back(&job);
    job.ledger.arrived(server, carried, job.shared->wire_bytes(carried), now);
  }
  return flights_.erase(entry);
}

void IoWorker::land_if(absl::FunctionRef<bool(Flight&)> matches, ff_status status, Nanos now) {
  for (auto entry = flights_.begin(); entry != flights_.end();) {
    entry = matches(entry->second) ? land(entry, status, now) : std::next(entry);
  }
}

void IoWorker::hang_up(ServerId server, Nanos now) {
  const LinkId read_link = std::exchange(peers_[server].read_link, kNoLink);
  if (read_link == kNoLink) return;
  servers_.erase(read_link);
  host_.close(read_link);
  land_if([&](Flight& flight) { return flight.head.server == server; }, FF_UNAVAILABLE, now);
}

void IoWorker::on_closed(LinkId read_link, Nanos now) {
  const auto found = servers_.find(read_link);
  if (found == servers_.end()) return;
  const ServerId server = found->second;
  leases_.routes.set_silent(server, true);
  peers_[server].reconnect_at = now + timing_.retry_ns;
  hang_up(server, now);
}

// Only a sealed block has a second server to ask. The others are given up in the end as well, since
// their request buffers are of no use until then.
bool IoWorker::is_overdue(Flight& flight, Nanos now) {
  const bool is_awaited = flight.awaited_since != kNever;
  const bool may_reroute = is_awaited && flight.is_sealed;
  const Nanos patience_ns = may_reroute ? kRetriesBeforeReroute * timing_.retry_ns
                                              << std::min<int>(flight.head.reroutes, kMostDoublings)
                                        : timing_.lease_ns + kUseWindow;
  const Nanos since = is_awaited ? flight.awaited_since : flight.sent_at;
  if (now - std::max(since, peers_[flight.head.server].last_heard) < patience_ns) return false;
  leases_.routes.set_silent(flight.head.server, true);
  flight.was_rerouted = may_reroute;
  return true;
}

}  // namespace ff
