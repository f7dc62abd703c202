/* Optimizers that run at the servers. What fairfetch.h says of all calls holds here too. */
#ifndef FAIRFETCH_STEPS_H
#define FAIRFETCH_STEPS_H

/* NOLINTBEGIN(modernize-*): this header is C. */
#include "fairfetch/rows.h"

#ifdef __cplusplus
extern "C" {
#endif

/* PyTorch's rules for sparse gradients, and FBGEMM's row-wise one. A gradient and a state hold
 * floats, or doubles if the table does. */
typedef enum ff_rule {
  FF_SGD,              /* It has no state. */
  FF_ADAGRAD,          /* A row's state is a sum of squares for each column, */
  FF_ROW_WISE_ADAGRAD, /* or one sum of the mean squares, */
  FF_ADAM              /* or all first moments and then all second ones. */
} ff_rule;

/* One table's part of a step. A rule ignores the numbers that it has no use for. */
typedef struct ff_step {
  ff_rows rows;     /* Distinct ids, and no stops. `data` has a gradient for each. */
  ff_region* state; /* From ff_open_state. NULL for FF_SGD. */
  int element;      /* The table's ff_element: one of the four kinds of floats. */
  int rule;         /* An ff_rule. */
  double learning_rate;
  double epsilon;
  double initial_sum; /* Adagrad adds it to the sums in the state. */
  double beta1;
  double beta2;
  uint64_t number; /* Adam corrects its bias as for this step, counted from 1. */
} ff_step;

/* ff_create_wide, for a table that this rule will train. Of the step it uses only `element`, `rule`
 * and `rows.row_bytes`. The rows begin at FF_BLOCK_SIZE. Each block keeps its rows' states in its
 * padding, which makes steps faster, unless that would take over a third more memory.
 * A write of a whole block then replaces those states too. */
FF_API ff_status ff_create_for_steps(ff_job* job, const char* name,
                                     const ff_region_options* options, const ff_step* step,
                                     uint32_t min_servers, ff_region** region);

/* Opens the rule's state for the step's table, whose ids and data are not used, and makes it of
 * zeros if there is none. Fills in the state's region, which the caller closes, `first_byte` and
 * `row_bytes`, which may end with padding. Those rows can be read as any others, but are written
 * only by the calls below. If `first_byte` is 0 they lie in the table's own blocks, where only
 * ff_get_states reads them. The region's first block is the caller's to use.
 *
 * All of a tenant's programs get the same state. It counts towards the quota, grows with the table
 * as far as there is room, and is deleted with it. A private table's state is private, and each
 * call makes a new one. No row of the table may span blocks. */
FF_API ff_status ff_open_state(const ff_step* step, ff_rows* state);
/* The same, but it gives FF_NOT_FOUND if there is none. */
FF_API ff_status ff_find_state(const ff_step* step, ff_rows* state);

/* Takes all the steps together, in one round trip, and returns once every copy has them. A row
 * and its state change together and at most once, whatever fails, so concurrent steps leave each
 * row as some serial order would. Otherwise it is like ff_write_rows. A gradient that isn't finite
 * gives FF_INVALID, before anything is written. */
FF_API ff_status ff_step_rows(const ff_step* steps, size_t count);
/* The same, but `data` has a row of the state for each id, to replace it. The table stays. */
FF_API ff_status ff_set_states(const ff_step* steps, size_t count);
/* Reads those rows of one table's state into `data`, wherever they lie. Ids may repeat. */
FF_API ff_status ff_get_states(const ff_step* step);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*) */

#endif
