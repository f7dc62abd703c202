/* Bags of rows, as embeddings have them. Where a bag's sum or gradient takes fewer bytes than its
 * rows' would, these calls move that instead. What fairfetch.h says of all calls holds here too. */
#ifndef FAIRFETCH_BAGS_H
#define FAIRFETCH_BAGS_H

/* NOLINTBEGIN(modernize-*): this header is C. */
#include "fairfetch/steps.h"

#ifdef __cplusplus
extern "C" {
#endif

/* Bag b has the rows ids[places[i]], for each i from starts[b] up to starts[b + 1]. A row may be in
 * any number of bags, and in one of them many times. */
typedef struct ff_bags {
  const uint32_t* places;
  const uint32_t* starts; /* One for each bag, and then the end. They begin at 0, and never fall. */
  size_t count;           /* Of bags. */
  void* data;    /* A vector for each bag: of floats, or of doubles if the table has them. */
  size_t stride; /* The bytes from one vector to the next. */
} ff_bags;

/* One table's part of a lookup. */
typedef struct ff_pooling {
  ff_rows rows; /* No stops, and `data` is not used. It is quickest if no id is repeated. */
  ff_bags bags;
  int element;     /* The table's ff_element: one of the four kinds of floats. */
  int will_change; /* As for ff_read_rows_to_change. */
} ff_pooling;

/* Gives each bag the sum of its rows, each of which is read as by ff_read_rows. The order of a sum
 * depends on what is cached and on where the rows lie, so its last bits may vary. */
FF_API ff_status ff_pool_rows(const ff_pooling* parts, size_t count);

/* As ff_step_rows, with one of `bags` for each step. A row's gradient is the sum of the vectors of
 * its bags, and the step's own `data` is not used. Where `starts` is NULL, that `data` has the
 * rows' gradients instead. */
FF_API ff_status ff_step_bags(const ff_step* steps, const ff_bags* bags, size_t count);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*) */

#endif
