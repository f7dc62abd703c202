// The C ABI's steps, which make several writes one call.
#include "client/c_api.h"
#include "fairfetch/snapshots.h"

ff_status ff_begin_step(ff_job* job) {
  return ff::guarded([&] {
    ff::require(job);
    job->client.cursor().call().begin();
  });
}

ff_status ff_end_step(ff_job* job) {
  return ff::guarded([&] {
    ff::require(job);
    ff::Cursor& cursor = job->client.cursor();
    if (!cursor.call().is_open()) ff::fail(FF_INVALID, "this thread has begun no step");
    cursor.end_call(ff::CallEnd::kStep);
  });
}
