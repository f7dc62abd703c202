#include "sim/trips.h"

namespace ff::sim {

void Trips::on_sent(Packet& packet, Nanos now, Nanos departure) {
  if (!packet.read_link || packet.read_link == Urgency::kPrefetch) return;
  const auto answer = [&](std::uint64_t id, const AnswerRange& range) {
    const auto found = at_server_.find({packet.link, id});
    if (found == at_server_.end()) return;
    packet.trip = std::make_shared<Trip>(found->second);
    packet.trip->spend(TripPart::kServerQueue, now);
    packet.trip->spend(TripPart::kServerSend, departure);
    if ((found->second.left_bytes -= range.bytes) == 0) at_server_.erase(found);
  };
  if (const auto* gather = std::get_if<Gather>(&packet.message)) {
    packet.trip = std::make_shared<Trip>(Trip{gather->tenant, gather->answer_bytes, now, now});
    packet.trip->spend(TripPart::kNodeSend, departure);
  } else if (const auto* fragment = std::get_if<Fragment>(&packet.message)) {
    answer(fragment->id, fragment->range);
  } else if (const auto* gap = std::get_if<Gap>(&packet.message)) {
    answer(gap->id, gap->range);
  }
}

void Trips::on_arrived(Packet& packet, Nanos now) {
  if (!packet.trip) return;
  packet.trip->spend(TripPart::kNetwork, now);
  packet.trip->spend(TripPart::kNodeLink, std::max(packet.arrival, now));
}

void Trips::on_taken(Packet& packet, Nanos now) {
  if (!packet.trip) return;
  const auto* gather = std::get_if<Gather>(&packet.message);
  packet.trip->spend(gather != nullptr ? TripPart::kServerThread : TripPart::kNodeThread, now);
  if (gather != nullptr) {
    at_server_[{packet.link, gather->id}] = *packet.trip;
  } else {
    last_landed_[packet.trip->tenant] = *packet.trip;
  }
}

void Trips::end_read(TenantId tenant, std::size_t rows, Nanos took_ns, Nanos now) {
  TripPartTimes read{took_ns};
  const Trip& trip = last_landed_[tenant];
  if (trip.began_at >= now - took_ns) {
    read = trip.ns;
    read[0] = took_ns - (trip.stamped_at - trip.began_at);
  }
  waits_[{tenant, rows}].record(read);
}

}  // namespace ff::sim
