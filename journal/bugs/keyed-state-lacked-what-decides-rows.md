# A keyed table's saved state lacked things that decide its later rows

**Found by.** Independent testing of keyed tables.

**How it showed.** An id that a load had dropped kept its optimizer's state, which no checkpoint had, so a resumed run took other steps. A table with another seed took a state, and gave other rows for unseen ids. The padding id read as random numbers. Under a full quota an earlier optimizer's state was refused.

**Cause.** Forgetting ids left their states alone. The state had no seed. The padding was an id like any other. Clearing states wrote zeros beyond the state's end.

**Fix.** A load clears the dropped ids' states in each of the tenant's rules, as a restore does, as far as each state reaches. `weight_seed` has the seed and the scale, and must match unless it is missing. A padding id with no row gets none and gives zeros. One that has a row keeps it, so that trained models give what they did.

**Test.** `test_an_id_that_a_load_drops_starts_afresh`, `test_a_keyed_table_refuses_the_state_of_one_with_other_initial_values`, `test_the_padding_is_zeros_unless_it_has_been_given_a_row`, and the end of `test_old_ids_go_on_learning_when_the_state_has_no_room_for_new_ones`.

**Cost.** A load looks for three states, and reads the index once more for each that it finds. An `Embedding` whose batch has the padding asks whether that has a row, and copies its result once more. Neither was measured. Another tenant's states of the table are not cleared.
