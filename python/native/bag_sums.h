// The vector loops over bags. Each sum is added up in the order of its ids, with no fused
// multiply-add on x86, so its bits don't depend on the instructions that the processor has.
#pragma once

#include "bags.h"

// So many places ahead, a row is fetched into the processor's cache.
inline constexpr std::size_t kRowsAhead = 16;

// `element` is one of the four floats.
void sum_rows(const Bags::Lists& lists, ff_element element, Matrix rows, Matrix out);
// The places must be numbered in the order of their first use.
void sum_row_gradients(const Bags::Lists& lists, bool are_doubles, Matrix of_bags, Matrix of_rows);
