/* Tables of float32 rows under any 64-bit keys. What fairfetch.h says of all calls holds here too.
 *
 * On a handle from ff_create_keyed, or after ff_use_keys, the ids of rows.h and steps.h are keys,
 * with a `first_byte` of 0 and no stops. A key that has no row reads as its initial value, which
 * depends only on the key, the seed and the scale. A write, an add or a step first makes the row,
 * and gives FF_FULL if there is no room. A call that fails may have made some. Calls that take
 * blocks or byte offsets still see the region's own bytes, which they must not change. */
#ifndef FAIRFETCH_KEYED_H
#define FAIRFETCH_KEYED_H

/* NOLINTBEGIN(modernize-*): this header is C. */
#include "fairfetch/rows.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct ff_keyed_rows {
  uint32_t columns; /* From 1 to 1,024. */
  float scale;      /* Initial values are uniform between this and its negative. */
  uint64_t seed;
} ff_keyed_rows;

/* Makes an empty table, shared or private, and publishes it. `options` may be NULL, and its size is
 * not used. `min_servers` is as for ff_create_wide. */
FF_API ff_status ff_create_keyed(ff_job* job, const char* name, const ff_region_options* options,
                                 const ff_keyed_rows* rows, uint32_t min_servers,
                                 ff_region** region);
/* For any other handle of such a table, or of a snapshot's copy, while no other thread uses it.
 * Fills in `rows`. Gives FF_INVALID if the region holds something else. */
FF_API ff_status ff_use_keys(ff_region* region, ff_keyed_rows* rows);

/* Gives a row to each key that has none. Programs that do so together get the same one, and none
 * waits for another. It passes over parts that are not keyed or not writable. `data` is not used.
 */
FF_API ff_status ff_make_rows(const ff_rows* parts, size_t count);
/* Each key's row number, which never changes, or 0 if it has none. A state is read by these. */
FF_API ff_status ff_find_keys(ff_region* region, const uint64_t* keys, size_t count,
                              uint64_t* numbers);
/* Each key that had a row when the call began, and perhaps newer ones, once and in no order. It
 * reads the whole index. `keys` may be NULL, to count them. Free the array with ff_free_keys. */
FF_API ff_status ff_list_keys(ff_region* region, uint64_t** keys, size_t* count);
FF_API void ff_free_keys(uint64_t* keys);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*) */

#endif
