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
  int replace;  /* As in ff_region_options. With several regions, they must all be sealed. */
} ff_snapshot_options;

/* Copies each region to a new one of that name, at the servers, and opens the copies. All show one
 * moment during the call: each write call or step that succeeds is wholly in them or wholly out.
 * The states of a region's optimizers are copied with it. The regions must be open in one ff_job,
 * and may be sealed. `options` may be NULL.
 *
 * Writers wait for 0.1 s at most. FF_TIMEOUT says that there was no such moment, or no progress,
 * for 1.25 times the job's timeout. A failure leaves no copy, but FF_UNAVAILABLE may, as in
 * ff_seal. That is also the status while a region's restore has stopped half-way. */
FF_API ff_status ff_snapshot(ff_region* const* regions, const char* const* names, size_t count,
                             const ff_snapshot_options* options, ff_region** copies);

typedef struct ff_restore_part {
  ff_region* region; /* Writable. */
  ff_region* saved;  /* A snapshot of it, or of any region with such rows. */
  /* The rest may be 0 if the two are .npy tables, or have no optimizers' states. */
  uint64_t first_byte; /* As in ff_rows, for `region`. */
  uint64_t row_bytes;
  uint64_t element_bytes;
  uint64_t
      least_rows; /* The length that a .npy table is known to have, in case its header is lost. */
} ff_restore_part;

/* Gives each region the bytes of its saved one, and those optimizers' states. Any others of its
 * states start afresh. Handles go on working, and once it has returned no node reads older bytes.
 * Lost blocks come back. A region never shrinks, nor does a .npy table's length, unless its
 * header is lost. What the saved one lacks becomes zeros. The servers do the work
 * if `saved` is sealed and lies like the region, as its snapshot does. Otherwise the rows
 * pass through this node. It refuses a region for which another tenant has optimizers' states.
 *
 * A row and its state change together, but rows do so one by one: stop other writers first. To a
 * snapshot it is one call, and another restore waits for it. A failure that may have changed some
 * rows says so in its message, and gives FF_WRITE_UNKNOWN in place of FF_TIMEOUT or FF_UNAVAILABLE.
 * Any restore can be repeated. */
FF_API ff_status ff_restore(const ff_restore_part* parts, size_t count);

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
