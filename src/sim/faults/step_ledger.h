// What the programs that take steps on one table know of it together.
//
// Every step is row-wise Adagrad's with a gradient of 1. So a row's state counts its steps, and its
// weight tells that count too, but only if each step built on the state that the one before left.
#pragma once

#include <array>

#include "protocol/region.h"
#include "protocol/step_rules.h"

namespace ff::sim {

struct StepLedger {
  static constexpr std::uint32_t kRows = 8;
  static constexpr StepTerms kTerms{.rule = StepRule::kRowWiseAdagrad, .columns = 2, .rate = 1};
  using Row = std::array<float, kTerms.columns>;
  static constexpr Row kGradient{1, 1};

  static void step(Row& row, float& state) {
    step_row(kTerms, std::as_bytes(std::span(kGradient)).data(),
             std::as_writable_bytes(std::span(row)).data(),
             std::as_writable_bytes(std::span(&state, 1)).data());
  }
  // How many steps give this weight. Empty if no number up to `most` does.
  static std::optional<std::uint32_t> steps_to(const Row& weight, std::uint32_t most) {
    Row row{};
    float state = 0;
    for (std::uint32_t steps = 0; steps <= most; ++steps, step(row, state)) {
      if (row == weight) return steps;
    }
    return std::nullopt;
  }
  // It falls with each step.
  static float weight_after(std::uint32_t steps) {
    Row row{};
    for (float state = 0; steps > 0; --steps) step(row, state);
    return row[0];
  }

  RegionInfo table;
  RegionInfo state;
  std::array<std::uint32_t, kRows> begun{};
  std::array<std::uint32_t, kRows> acknowledged{};
  std::array<std::uint32_t, kRows> seen{};  // By any read of the row or of its state.
};

}  // namespace ff::sim
