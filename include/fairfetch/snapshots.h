/* Copies of regions that are being written. What fairfetch.h says of all calls holds here too. */
#ifndef FAIRFETCH_SNAPSHOTS_H
#define FAIRFETCH_SNAPSHOTS_H

/* NOLINTBEGIN(modernize-*): this header is C. */
#include "fairfetch/fairfetch.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct ff_snapshot_options {
  int writable; /* The copies are shared regions, and not sealed ones. */
  int replace;  /* As in ff_region_options. */
} ff_snapshot_options;

/* Copies each region to a new one of that name, at the servers, and opens the copies. All show one
 * moment during the call: each write call or step that succeeds is wholly in them or wholly out.
 * The states of a region's optimizers are copied with it. The regions must be open in one ff_job,
 * and may be sealed. `options` may be NULL.
 *
 * The copies get their names in one commit. Those that are too many for that get them one by one,
 * or give FF_LIMIT if they would replace others and any of the regions is not sealed.
 *
 * Writers wait for 0.1 s at most. FF_TIMEOUT says that there was no such moment, or no progress,
 * for 1.25 times the job's timeout. A failure leaves no copy, but FF_UNAVAILABLE may, as in
 * ff_seal.
 */
FF_API ff_status ff_snapshot(ff_region* const* regions, const char* const* names, size_t count,
                             const ff_snapshot_options* options, ff_region** copies);

/* To a snapshot, all that this thread writes between these two calls is one step. Steps may nest.
 * Threads on any nodes share a step if none ends it before all have written. No snapshot of its
 * regions can be taken meanwhile, so keep it short. The end gives FF_WRITE_UNKNOWN if the node was
 * out of touch for so long that a snapshot may have divided the step. */
FF_API ff_status ff_begin_step(ff_job* job);
FF_API ff_status ff_end_step(ff_job* job);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*) */

#endif
