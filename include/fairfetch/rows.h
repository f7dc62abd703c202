/* Rows of many regions in one call. What fairfetch.h says of all calls holds here too. */
#ifndef FAIRFETCH_ROWS_H
#define FAIRFETCH_ROWS_H

/* NOLINTBEGIN(modernize-*): this header is C. */
#include "fairfetch/fairfetch.h"

#ifdef __cplusplus
extern "C" {
#endif

/* One region's part of a call. Row i is the `row_bytes` bytes at `first_byte + i * row_bytes`. */
typedef struct ff_rows {
  ff_region* region;
  uint64_t first_byte;
  uint64_t row_bytes;
  const uint64_t* ids;
  /* NULL: each id is one row. Else it begins the rows up to its stop, which may be none. */
  const uint64_t* stops;
  size_t count; /* Of ids. */
  void* data;   /* All those rows, back to back. */
} ff_rows;

/* Reads all the parts together, each as ff_gather would, with one message to each server for up to
 * 128 KiB of misses. A repeated id moves once. The regions must be open in one ff_job.
 * A row past its region's end gives FF_OUT_OF_RANGE. After an error the data is undefined. */
FF_API ff_status ff_read_rows(const ff_rows* parts, size_t count);
/* The same, with a flag for each part whose rows the program is about to change, as a trainer does.
 * Those are as fresh as any, but are not cached, so the change has no copy on this node to end. */
FF_API ff_status ff_read_rows_to_change(const ff_rows* parts, size_t count,
                                        const uint8_t* will_change);
/* Says that they will be read soon, as ff_hint_ranges does. `data` is not used. */
FF_API ff_status ff_hint_rows(const ff_rows* parts, size_t count);
/* The `demand_reads` of ff_stats, with no call to the agent. A hint costs time too, so a program
 * can leave hints out for as long as this stands still without them. */
FF_API ff_status ff_demand_reads(ff_job* job, uint64_t* count);

/* Writes all the parts together, each as ff_scatter would, and only reads their `data`. All are
 * checked before any is written. They are not one atomic operation: errors mean what they do for
 * ff_write_batch, of the whole call. Parts that name the same rows take effect in their order, at
 * the cost of another round trip. */
FF_API ff_status ff_write_rows(const ff_rows* parts, size_t count);
/* The same, each as ff_scatter_add would. There is one of `elements` for each part. */
FF_API ff_status ff_add_rows(const ff_rows* parts, size_t count, const ff_element* elements);

/* Replaces the `length` bytes at `offset` with `desired` if they equal `expected`, in one step at
 * their server. It succeeds either way: to learn which, put a mark of your own in `desired`, and
 * read the bytes afterwards. Both values travel as one range, so twice `length` bytes from `offset`
 * must lie in one block. Errors are as for ff_scatter. */
FF_API ff_status ff_compare_swap(ff_region* region, uint64_t offset, size_t length,
                                 const void* expected, const void* desired);

/* How often a later agent has opened the region again for this handle. Only then can a restore from
 * a backup have taken back what the program has read, such as a table's length. */
FF_API uint64_t ff_region_reopenings(const ff_region* region);

/* A read that goes on while the program does other work. It moves as a prefetch until someone calls
 * ff_reading_wait. Any of the process's threads may use it, and a forked child may only free it. */
typedef struct ff_reading ff_reading;

/* The parts and their ids are copied. Regions and `data` must last until ff_reading_free. */
FF_API ff_status ff_read_rows_start(const ff_rows* parts, size_t count, ff_reading** reading);
/* Returns the read's status once it has ended, as often as it is called. */
FF_API ff_status ff_reading_wait(ff_reading* reading);
/* The same, but it doesn't hurry the read, and gives FF_PENDING after the timeout. 0 only looks.
 * A read that has stood still for the job's timeout since it was first looked at becomes demand. */
FF_API ff_status ff_reading_await(ff_reading* reading, uint32_t timeout_ms);
/* Gives the read up if it has not ended. Its data is left alone afterwards. No other call on it
 * may be under way. */
FF_API void ff_reading_free(ff_reading* reading);

/* As ff_pin, for the region's first bytes. It never shortens a pin. */
FF_API ff_status ff_pin_up_to(ff_region* region, uint64_t end_byte);

/* A part of local_bytes, for copies of rows that the process keeps in its own memory. It is empty
 * at first, and must be freed before its job is detached. */
typedef struct ff_reservation ff_reservation;

FF_API ff_status ff_reservation_new(ff_job* job, ff_reservation** reservation);
/* The cache frees up to `size_bytes` of its memory. `granted` gets how much, and `most` how much it
 * could be: what pins, tables that are kept whole and other reservations leave of 15/16 of
 * local_bytes. The first two may take bytes back, as a restart of the agent does, so repeat the
 * call now and then. A process may have 1,024 that aren't empty. */
FF_API ff_status ff_reservation_resize(ff_reservation* reservation, uint64_t size_bytes,
                                       uint64_t* granted, uint64_t* most);
FF_API void ff_reservation_free(ff_reservation* reservation);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*) */

#endif
