#include "client/keyed/states.h"

#include "client/inline_states.h"
#include "protocol/state_layout.h"

namespace ff::keyed {
namespace {

StateLayout state_layout_of(const Table& table, const StepTerms& terms) {
  const RegionHandle& handle = *table.numbered.handle;
  const auto layout = StateLayout::of(handle.info(), kHeaderBytes, terms);
  if (!layout) fail(FF_INVALID, "keyed table '{}' can't have that state", handle.name);
  return *layout;
}

}  // namespace

std::uint64_t rows_with_states(Table& table, ff_region& state, const StepTerms& terms,
                               std::uint64_t end) {
  if (state.handle->info().inline_states) return end;
  const std::uint64_t first_byte = state_layout_of(table, terms).first_byte();
  const std::uint64_t needed_bytes = first_byte + end * state_stride(terms);
  if (state.handle->size_bytes < needed_bytes) require_ok(ff_refresh_to(&state, needed_bytes));
  return std::min(end, (state.handle->size_bytes - first_byte) / state_stride(terms));
}

void read_states(Table& table, ff_region& state, const StepTerms& terms, Numbers numbers,
                 std::byte* out) {
  if (numbers.empty()) return;
  const std::uint64_t stride = state_stride(terms);
  const ff_rows rows = table.part(numbers);
  const RegionHandle& handle = *table.numbered.handle;
  const std::uint64_t end = std::ranges::max(numbers) + 1;
  handle.check(std::array{rows.first_byte}, end * rows.row_bytes);
  if (state.handle->info().inline_states) {
    std::vector<Span> spans;
    spans.reserve(numbers.size());
    for (const std::uint64_t number : numbers)
      spans.push_back({number * stride, (number + 1) * stride});
    return read_inline_states(table.numbered, spans, out);
  }
  const std::uint64_t first_byte = state_layout_of(table, terms).first_byte();
  const std::uint64_t there = rows_with_states(table, state, terms, end);
  std::vector<std::uint64_t> within(numbers.begin(), numbers.end());
  // Row 0 is no key's, so its state is zeros.
  std::ranges::replace_if(
      within, [&](std::uint64_t number) { return number >= there; }, 0);
  const ff_rows states{&state, first_byte, stride, within.data(), nullptr, within.size(), out};
  require_ok(ff_read_rows(&states, 1));
}

}  // namespace ff::keyed
