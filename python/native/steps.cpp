// The optimizers' rules, for rows that no server can step. row_steps.py calls them through ctypes,
// and has checked their arguments.
#include "base/expect.h"
#include "client/step_terms_of.h"
#include "protocol/step_rules.h"

extern "C" {

// For a table in this process's memory, whose rows are `stride` bytes apart.
FF_API void step_in_memory(const ff_step* step, std::byte* rows, std::ptrdiff_t stride,
                           std::byte* states) {
  constexpr std::size_t kRowsAhead = 8;
  const ff::StepTerms terms = ff::terms_of(*step);
  const std::span ids(step->rows.ids, step->rows.count);
  const auto row = [&](std::size_t at) {
    return rows + static_cast<std::ptrdiff_t>(ids[at]) * stride;
  };
  const auto state = [&](std::size_t at) { return states + ids[at] * terms.state_bytes(); };
  const auto* gradients = static_cast<const std::byte*>(step->rows.data);
  for (std::size_t at = 0; at < ids.size(); ++at) {
    if (const std::size_t ahead = at + kRowsAhead; ahead < ids.size()) {
      ff::expect_bytes({row(ahead), terms.row_bytes()});
      ff::expect_bytes({state(ahead), terms.state_bytes()});
    }
    ff::step_row(terms, gradients + at * terms.input_bytes(), row(at), state(at));
  }
}

// See changes_of_step. There is a state for each gradient.
FF_API void changes_of_steps(const ff_step* step, std::byte* states) {
  const ff::StepTerms terms = ff::terms_of(*step);
  auto* gradients = static_cast<std::byte*>(step->rows.data);
  for (std::size_t at = 0; at < step->rows.count; ++at) {
    ff::changes_of_step(terms, gradients + at * terms.input_bytes(),
                        states + at * terms.state_bytes());
  }
}

FF_API bool has_finite_gradient(const ff_step* step) {
  const ff::StepTerms terms = ff::terms_of(*step);
  return ff::is_finite(terms, {static_cast<const std::byte*>(step->rows.data),
                               step->rows.count * terms.input_bytes()});
}

}  // extern "C"
