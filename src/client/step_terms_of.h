// Reads the C ABI's description of a step.
#pragma once

#include <cmath>

#include "fairfetch/steps.h"
#include "protocol/step_terms.h"

namespace ff {

// The step has a known rule and one of the floats.
inline StepTerms terms_of(const ff_step& step) {
  const auto element =
      static_cast<PatchOp>(static_cast<int>(PatchOp::kAddFloat16) + step.element - FF_FLOAT16);
  StepTerms terms{
      .rule = static_cast<StepRule>(step.rule),
      .element = element,
      .columns = static_cast<std::uint32_t>(step.rows.row_bytes / element_bytes(element)),
      .rate = step.learning_rate,
      .epsilon = step.epsilon,
      .beta1 = step.beta1,
      .beta2 = step.beta2,
      .initial_sum = step.initial_sum};
  if (terms.rule == StepRule::kAdam) {
    const auto number = static_cast<double>(step.number);
    terms.rate *= std::sqrt(1 - std::pow(step.beta2, number)) / (1 - std::pow(step.beta1, number));
  }
  return terms;
}

}  // namespace ff
