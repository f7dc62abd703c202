// What an optimizer's step does to each row that it names. step_rules.h has the arithmetic.
#pragma once

#include "base/fields.h"
#include "protocol/patches.h"

namespace ff {

enum class StepRule : std::uint8_t { kSgd, kAdagrad, kRowWiseAdagrad, kAdam };

struct StepTerms {
  // Values of `sets_state`. A row comes with its new state and doesn't change, or with its new
  // bytes and then its new state.
  static constexpr std::uint16_t kStateAlone = 1;
  static constexpr std::uint16_t kRowAndState = 2;

  StepRule rule = StepRule::kSgd;
  PatchOp element = PatchOp::kAddFloat32;  // The addition for the table's numbers.
  std::uint16_t sets_state = 0;            // 0: a row comes with its gradient.
  std::uint32_t columns = 0;
  double rate = 0;  // For Adam, with the bias corrected.
  double epsilon = 0;
  double beta1 = 0;
  double beta2 = 0;
  double initial_sum = 0;  // Adagrad's state counts from it, so that zeros are a fresh state.

  // Of a number in a gradient or a state.
  [[nodiscard]] std::size_t real_bytes() const { return element == PatchOp::kAddFloat64 ? 8 : 4; }
  [[nodiscard]] std::size_t row_bytes() const { return columns * element_bytes(element); }
  // These two are for one row.
  [[nodiscard]] std::size_t state_bytes() const {
    if (rule == StepRule::kSgd) return 0;
    if (rule == StepRule::kRowWiseAdagrad) return real_bytes();
    return real_bytes() * columns * (rule == StepRule::kAdam ? 2 : 1);
  }
  [[nodiscard]] std::size_t input_bytes() const {
    if (sets_state == 0) return real_bytes() * columns;
    return (sets_state == kRowAndState ? row_bytes() : 0) + state_bytes();
  }
  // Whether a server can take such steps.
  [[nodiscard]] bool is_sound() const {
    return rule <= StepRule::kAdam && element >= PatchOp::kAddFloat16 &&
           element <= PatchOp::kAddFloat64 && columns != 0 && row_bytes() <= kBlockBytes &&
           sets_state <= kRowAndState;
  }

  FF_FIELDS(rule, element, sets_state, columns, rate, epsilon, beta1, beta2, initial_sum)
};

}  // namespace ff
