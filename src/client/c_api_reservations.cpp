// The C ABI's reservations. The agent keeps them, and a later one learns of each at its next use.
#include "client/c_api.h"
#include "fairfetch/rows.h"

struct ff_reservation {
  ff_job* job;
  ff::HandleId number;
  bool may_have_bytes = false;
};

ff_status ff_reservation_new(ff_job* job, ff_reservation** reservation) {
  static std::atomic<ff::HandleId> last = 1ULL << 63;  // No region's handle has such a number.
  return ff::guarded([&] {
    ff::require(job, reservation);
    *reservation = new ff_reservation{job, ++last};
  });
}

ff_status ff_reservation_resize(ff_reservation* reservation, uint64_t size_bytes, uint64_t* granted,
                                uint64_t* most) {
  return ff::guarded([&] {
    ff::require(reservation, granted, most);
    ff::AgentLink& link = reservation->job->client.link();
    if (size_bytes != 0) std::atomic_ref(reservation->may_have_bytes) = true;
    const ff::JobReply reply = link.call(
        {.verb = ff::JobVerb::kReserve, .handle = reservation->number, .size_bytes = size_bytes},
        link.call_deadline());
    *granted = reply.reserved_bytes;
    *most = reply.reservable_bytes;
  });
}

// It leaves the message of an earlier failure as it is.
void ff_reservation_free(ff_reservation* reservation) try {
  const std::unique_ptr<ff_reservation> owned(reservation);
  if (!owned || !owned->may_have_bytes) return;
  const ff::CallScope scope;
  owned->job->client.link().declare({.verb = ff::JobVerb::kReserve, .handle = owned->number});
} catch (const std::exception&) {
  return;  // It has gone with its agent, or else goes with its process.
}
