/* Tables of float32 rows under any 64-bit keys. What fairfetch.h says of all calls holds here too.
 *
 * On a handle from ff_open_keyed, or after ff_use_keys, the ids of rows.h, steps.h and bags.h are
 * keys, with a `first_byte` of 0 and no stops. A key that has no row reads as its initial value,
 * which depends only on the key, the seed and the scale. A write, an add, a step or a read with
 * `will_change` first makes the row, and gives FF_FULL if there is no room. A call that fails may
 * have made some. A key's state is read by ff_get_states. Calls that take blocks or byte offsets
 * still see the region's own bytes, which they must not change. */
#ifndef FAIRFETCH_KEYED_H
#define FAIRFETCH_KEYED_H

/* NOLINTBEGIN(modernize-*): this header is C. */
#include "fairfetch/steps.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct ff_keyed_rows {
  uint32_t columns; /* From 1 to 1,024. */
  float scale;      /* Initial values are uniform between this and its negative. */
  uint64_t seed;
} ff_keyed_rows;

typedef struct ff_keyed_options {
  ff_keyed_rows rows;
  int rule;             /* The ff_rule that will train it, as for ff_create_for_steps. */
  uint32_t min_servers; /* As for ff_create_wide. */
  int is_private;       /* Nonzero: always make a new table, which only this job sees. */
} ff_keyed_options;

/* Opens the table, or makes an empty one if there is none. Programs that do so together all get the
 * same one. It gives FF_INVALID if that has another number of columns. */
FF_API ff_status ff_open_keyed(ff_job* job, const char* name, const ff_keyed_options* options,
                               ff_region** region);
/* For any handle of such a table, or of a snapshot's copy, while no other thread uses it.
 * Fills in `rows`. Gives FF_INVALID if the region holds something else. */
FF_API ff_status ff_use_keys(ff_region* region, ff_keyed_rows* rows);

/* Sets each of `found` to 1 if its key has a row, and else to 0. */
FF_API ff_status ff_has_keys(ff_region* region, const uint64_t* keys, size_t count, uint8_t* found);
/* Each key that had a row when the call began, and perhaps newer ones, once and in no order. It
 * reads the whole index. `keys` may be NULL, to count them. Free the array with ff_free_keys. */
FF_API ff_status ff_list_keys(ff_region* region, uint64_t** keys, size_t* count);
FF_API void ff_free_keys(uint64_t* keys);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*) */

#endif
