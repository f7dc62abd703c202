// Answers a job's reads in place of its agent, which must be paused.
#pragma once

#include "client/parcel_waits.h"

namespace ff {

// Says that the oldest blocks on the first desk, up to so many bytes, were never written.
inline void answer_parcels(const Attachment& agent, std::size_t most_bytes) {
  if (agent.desks().index().desks_used == 0) return;
  Desk& desk = agent.desks()[0];
  std::vector<Parcel*> posted;
  for (Parcel& parcel : desk.parcels) {
    if (!parcel.has_ended()) posted.push_back(&parcel);
  }
  std::ranges::sort(posted, {}, [](const Parcel* parcel) { return parcel->order.load(); });
  for (Parcel* parcel : posted) {
    if (parcel->head.answer_bytes > most_bytes) break;
    most_bytes -= parcel->head.answer_bytes;
    std::fill_n(&desk.room[parcel->head.gaps_at], parcel->head.pieces,
                gap_mark(Reason::kUnwritten));
    parcel->end = {.has_gaps = true};
    parcel->state = kParcelEnded;
  }
  interrupt_waits(desk);
}

}  // namespace ff
