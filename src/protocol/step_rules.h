// The optimizers' arithmetic, for the servers and for rows in a program's own memory.
//
// Each rule does its operations in the order of its reference: PyTorch's SGD, Adagrad and
// SparseAdam for sparse gradients, and FBGEMM's row-wise Adagrad. Nothing here need be aligned.
#pragma once

#include "protocol/step_terms.h"

namespace ff {

// Changes one row and its state. The terms give the length of all three.
void step_row(const StepTerms& terms, const std::byte* input, std::byte* row, std::byte* state);

// For those who can only add to a row and to its state. Replaces the gradient with what the step
// adds to the row, and the state with what it adds to that.
void changes_of_step(const StepTerms& terms, std::byte* gradient, std::byte* state);

// Whether all these numbers of a gradient are.
bool is_finite(const StepTerms& terms, Bytes gradient);

}  // namespace ff
