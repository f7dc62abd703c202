// One step sets a row and one of its states, so several take a step each. A trainer's step that
// comes between two of those would stay in the first state, and be gone from the row. It shows when
// that state is read again, and such rows are then set once more.
#include "table/restored_state.h"

#include <numeric>

#include "client/c_api_rows.h"
#include "client/cut_calls.h"
#include "client/scatter.h"
#include "fairfetch/steps.h"
#include "protocol/state_layout.h"

namespace ff {
namespace {

struct StateToSet {
  int rule = 0;
  const RestoredState* state = nullptr;
  std::vector<std::byte> saved;
};

// Both take some of the rows, with their places among all of them.
void set_with_state(const ff_rows& rows, std::span<const std::size_t> places,
                    const StateToSet& each) {
  const std::size_t stride = state_stride(each.state->terms);
  std::vector<std::byte> both(places.size() * (rows.row_bytes + stride));
  std::byte* next = both.data();
  for (const std::size_t place : places) {
    next = std::copy_n(static_cast<const std::byte*>(rows.data) + place * rows.row_bytes,
                       rows.row_bytes, next);
    next = std::copy_n(&each.saved[place * stride], stride, next);
  }
  const RowWrite step{rows.region->handle, checked_part(rows, rows, /*needs_data=*/false),
                      both.data(),         PatchOp::kStep,
                      each.state->terms,   each.state->own->handle->full_id};
  scatter(begin_rows_call(rows.region), {&step, 1});
}

void add_changed(ff_rows rows, std::span<const std::size_t> places, const StateToSet& each,
                 std::vector<bool>& has_changed) {
  const StepTerms& terms = each.state->terms;
  const std::size_t stride = state_stride(terms);
  std::vector<std::byte> present(places.size() * stride);
  rows.data = present.data();
  const int element =
      FF_FLOAT16 + static_cast<int>(terms.element) - static_cast<int>(PatchOp::kAddFloat16);
  const ff_step step{.rows = rows, .state = each.state->own, .element = element, .rule = each.rule};
  require_ok(ff_get_states(&step));
  for (std::size_t at = 0; at < places.size(); ++at) {
    if (std::memcmp(&present[at * stride], &each.saved[places[at] * stride], terms.state_bytes()) !=
        0)
      has_changed[places[at]] = true;
  }
}

}  // namespace

void set_rows_and_states(
    const ff_rows& rows, const RestoredStates& states,
    absl::FunctionRef<std::vector<std::byte>(const RestoredState&)> saved_states) {
  constexpr int kMostRounds = 100;
  std::vector<StateToSet> all;
  for (const auto& [rule, state] : states) all.push_back({rule, &state, saved_states(state)});
  std::vector<std::size_t> places(rows.count);
  std::iota(places.begin(), places.end(), 0);
  for (int round = 0; !places.empty(); ++round) {
    if (round == kMostRounds) {
      fail(FF_TIMEOUT, "optimizers keep taking steps on '{}'", rows.region->handle->name);
    }
    std::vector<std::uint64_t> ids(places.size());
    std::ranges::transform(places, ids.begin(), [&](std::size_t place) { return rows.ids[place]; });
    ff_rows some = rows;
    some.ids = ids.data();
    some.count = ids.size();
    for (const StateToSet& each : all) set_with_state(some, places, each);
    std::vector<bool> has_changed(rows.count);
    for (std::size_t at = 0; at + 1 < all.size(); ++at)
      add_changed(some, places, all[at], has_changed);
    std::erase_if(places, [&](std::size_t place) { return !has_changed[place]; });
  }
}

}  // namespace ff
