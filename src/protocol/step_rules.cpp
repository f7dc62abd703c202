#include "protocol/step_rules.h"

#include <algorithm>
#include <cmath>

#include "base/halves.h"

namespace ff {
namespace {

template <typename Number>
Number load(const std::byte* numbers, std::size_t at) {
  Number number;
  std::memcpy(&number, numbers + at * sizeof number, sizeof number);
  return number;
}

template <typename Number>
void store(std::byte* numbers, std::size_t at, Number number) {
  std::memcpy(numbers + at * sizeof number, &number, sizeof number);
}

// The rules only add to numbers, in one of these three ways. Each gives the sum.
template <typename Real>
struct InPlace {
  static Real add(std::byte* numbers, std::size_t at, Real change) {
    const Real sum = load<Real>(numbers, at) + change;
    store(numbers, at, sum);
    return sum;
  }
};

template <typename Format>
struct Rounded {
  static float add(std::byte* numbers, std::size_t at, float change) {
    const float sum = Format::widen(load<std::uint16_t>(numbers, at)) + change;
    store<std::uint16_t>(numbers, at, Format::narrow(std::bit_cast<std::uint32_t>(sum)));
    return sum;
  }
};

template <typename Real>
struct AsChange {
  static Real add(std::byte* numbers, std::size_t at, Real change) {
    const Real sum = load<Real>(numbers, at) + change;
    store(numbers, at, change);
    return sum;
  }
};

// In lanes, since the compiler may not reorder one sum to use vector instructions.
template <typename Real, typename Term>
Real sum_of(const std::byte* numbers, std::size_t count, Term term) {
  using Lanes [[gnu::vector_size(16)]] = Real;
  constexpr std::size_t kLanes = sizeof(Lanes) / sizeof(Real);
  const auto terms_at = [&](std::size_t first) {
    Lanes lanes;
    std::memcpy(&lanes, numbers + first * sizeof(Real), sizeof lanes);
    return term(lanes);
  };
  Lanes sums{};
  std::size_t at = 0;
  for (; at + 4 * kLanes <= count; at += 4 * kLanes) {
    sums += (terms_at(at) + terms_at(at + kLanes)) +
            (terms_at(at + 2 * kLanes) + terms_at(at + 3 * kLanes));
  }
  Real sum = 0;
  for (std::size_t lane = 0; lane < kLanes; ++lane) sum += sums[lane];
  for (; at < count; ++at) sum += term(load<Real>(numbers, at));
  return sum;
}

template <typename Real, typename Row, typename State>
void descend(const StepTerms& terms, const std::byte* gradient, std::byte* row, std::byte* state) {
  const std::size_t columns = terms.columns;
  const auto rate = static_cast<Real>(-terms.rate);
  const auto epsilon = static_cast<Real>(terms.epsilon);
  const auto initial = static_cast<Real>(terms.initial_sum);
  const auto for_each = [=](auto change_for) {
    for (std::size_t at = 0; at < columns; ++at) {
      Row::add(row, at, change_for(at, load<Real>(gradient, at)));
    }
  };
  switch (terms.rule) {
    case StepRule::kSgd:
      return for_each([=](std::size_t /*at*/, Real slope) { return rate * slope; });
    case StepRule::kAdagrad:
      return for_each([=](std::size_t at, Real slope) {
        const Real squares = State::add(state, at, slope * slope) + initial;
        return rate * (slope / (std::sqrt(squares) + epsilon));
      });
    case StepRule::kRowWiseAdagrad: {
      const Real sum = sum_of<Real>(gradient, columns, [](auto slope) { return slope * slope; });
      const Real squares = State::add(state, 0, sum / static_cast<Real>(columns)) + initial;
      const Real factor = rate / (std::sqrt(squares) + epsilon);
      return for_each([=](std::size_t /*at*/, Real slope) { return factor * slope; });
    }
    case StepRule::kAdam:
      const auto first = static_cast<Real>(1 - terms.beta1);
      const auto second = static_cast<Real>(1 - terms.beta2);
      std::byte* const squares = state + columns * sizeof(Real);
      return for_each([=](std::size_t at, Real slope) {
        const Real mean = State::add(state, at, (slope - load<Real>(state, at)) * first);
        const Real square =
            State::add(squares, at, (slope * slope - load<Real>(squares, at)) * second);
        return rate * (mean / (std::sqrt(square) + epsilon));
      });
  }
}

// Zero times a number is zero only if that is finite.
template <typename Real>
bool are_finite(Bytes numbers) {
  return sum_of<Real>(numbers.data(), numbers.size() / sizeof(Real),
                      [](auto number) { return number * 0; }) == 0;
}

void descend_in_place(const StepTerms& terms, const std::byte* input, std::byte* row,
                      std::byte* state) {
  switch (terms.element) {
    case PatchOp::kAddFloat16:
      return descend<float, Rounded<Float16>, InPlace<float>>(terms, input, row, state);
    case PatchOp::kAddBfloat16:
      return descend<float, Rounded<Bfloat16>, InPlace<float>>(terms, input, row, state);
    case PatchOp::kAddFloat64:
      return descend<double, InPlace<double>, InPlace<double>>(terms, input, row, state);
    default:
      return descend<float, InPlace<float>, InPlace<float>>(terms, input, row, state);
  }
}

#if defined(__x86_64__)
// With no fused multiplication, so every processor gives the same bits.
[[gnu::target("avx2"), gnu::flatten]] void descend_in_wide_lanes(const StepTerms& terms,
                                                                 const std::byte* input,
                                                                 std::byte* row, std::byte* state) {
  descend_in_place(terms, input, row, state);
}
#endif

}  // namespace

void step_row(const StepTerms& terms, const std::byte* input, std::byte* row, std::byte* state) {
  if (terms.sets_state == StepTerms::kRowAndState) {
    std::copy_n(input, terms.row_bytes(), row);
    input += terms.row_bytes();
  }
  if (terms.sets_state != 0)
    return static_cast<void>(std::copy_n(input, terms.state_bytes(), state));
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx2")) return descend_in_wide_lanes(terms, input, row, state);
#endif
  descend_in_place(terms, input, row, state);
}

void changes_of_step(const StepTerms& terms, std::byte* gradient, std::byte* state) {
  terms.real_bytes() == sizeof(double)
      ? descend<double, AsChange<double>, AsChange<double>>(terms, gradient, gradient, state)
      : descend<float, AsChange<float>, AsChange<float>>(terms, gradient, gradient, state);
}

bool is_finite(const StepTerms& terms, Bytes gradient) {
  return terms.real_bytes() == sizeof(double) ? are_finite<double>(gradient)
                                              : are_finite<float>(gradient);
}

}  // namespace ff
