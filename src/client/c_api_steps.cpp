// The C ABI's optimizers.
#include "client/bag_step.h"
#include "client/c_api_regions.h"
#include "client/c_api_rows.h"
#include "client/inline_states.h"
#include "client/keyed/calls.h"
#include "client/scatter.h"
#include "client/state_names.h"
#include "client/step_terms_of.h"
#include "protocol/state_layout.h"
#include "protocol/step_rules.h"

using ff::fail;
using ff::guarded;
using ff::JobVerb;
using ff::require;

namespace {

using OwnedRegion = std::unique_ptr<ff_region, decltype(&ff_close)>;

ff::StepTerms known_terms(const ff_step& step, std::string_view table) {
  if (step.rule < FF_SGD || step.rule > FF_ADAM) fail(FF_INVALID, "unknown rule {}", step.rule);
  if (step.element < FF_FLOAT16 || step.element > FF_FLOAT64) {
    fail(FF_INVALID, "region '{}' can take a step only as a table of floats", table);
  }
  return ff::terms_of(step);
}

void require_whole_rows(const ff_step& step, const ff::StepTerms& terms) {
  const ff::RegionHandle& table = *step.rows.region->handle;
  if (!terms.is_sound() || terms.row_bytes() != step.rows.row_bytes ||
      rows_span_blocks(table.info(), step.rows.first_byte, terms.row_bytes())) {
    fail(FF_INVALID,
         "rows of {} bytes in region '{}' can't take a step: each must be whole numbers within one "
         "block",
         step.rows.row_bytes, table.name);
  }
}

ff::StepTerms checked_terms(const ff_step& step) {
  require(step.rows.region);
  const ff::RegionHandle& table = *step.rows.region->handle;
  table.check_writable();
  const ff::StepTerms terms = known_terms(step, table.name);
  require_whole_rows(step, terms);
  return terms;
}

// The ids may show that the region has grown, and only now has rows that span blocks.
ff::RowPart checked_rows(const ff_step& step, const ff::StepTerms& terms, const ff_rows& first,
                         bool needs_data) {
  if (step.rows.stops != nullptr) fail(FF_INVALID, "a step takes single rows, and no stops");
  const ff::RowPart rows = ff::checked_part(step.rows, first, needs_data);
  require_whole_rows(step, terms);
  return rows;
}

ff::StateLayout layout_of(const ff_step& step, const ff::StepTerms& terms) {
  const ff::RegionHandle& table = *step.rows.region->handle;
  if (terms.state_bytes() == 0) fail(FF_INVALID, "SGD has no state");
  const auto layout = ff::StateLayout::of(table.info(), step.rows.first_byte, terms);
  if (!layout || table.kind == ff::RegionKind::kSealed) {
    fail(FF_INVALID,
         "region '{}' can't have a state: it is to be sealed, or its rows begin after {} blocks",
         table.name, ff::kExtentBlocks);
  }
  return *layout;
}

// It has only its first block, and no layout.
ff::JobCall state_creation(const ff_region& table, int rule) {
  const ff::FullRegionId id = table.handle->full_id;
  return {.verb = JobVerb::kCreate,
          .name = '/' + ff::state_prefix(table) + ff::kRuleNames[rule],
          .size_bytes = ff::kBlockBytes,
          .kind = table.handle->kind,
          .like = {id, id}};
}

// Others may be making it at the same time.
ff_region* open_or_create(ff_job* job, const ff::JobCall& creation) {
  const auto unless = [&](ff_status status, const ff::JobCall& call) -> ff_region* {
    try {
      return ff::add_region(job, call);
    } catch (const ff::Error& error) {
      if (error.status() != status) throw;
      return nullptr;
    }
  };
  if (creation.kind == ff::RegionKind::kPrivate) return ff::add_region(job, creation);
  const ff::JobCall opening{.verb = JobVerb::kOpen, .name = creation.name};
  ff_region* region = unless(FF_NOT_FOUND, opening);
  if (region == nullptr) region = unless(FF_EXISTS, creation);
  return region != nullptr ? region : ff::add_region(job, opening);
}

bool are_inline_for(const ff::InlineStates& states, const ff_step& step,
                    const ff::StepTerms& terms) {
  return states == step.rows.region->handle->info().inline_states &&
         states.row_bytes == terms.row_bytes() && states.state_bytes == terms.state_bytes() &&
         step.rows.first_byte == ff::kBlockBytes;
}

// Checks that it is this table's, and makes it grow with the table if the ids need that, or
// there are none. The table's spare room must not stop a step, so it settles for what they need.
void fit_state(const ff_step& step, const ff::StepTerms& terms, const ff_region* state,
               ff::Numbers ids = {}) {
  require(state);
  const ff::StateLayout layout = layout_of(step, terms);
  const ff_region& table = *step.rows.region;
  ff::RegionHandle& handle = *state->handle;
  const ff::RegionInfo& info = handle.info();
  if (state->job != table.job || info.state_of != table.handle->info().id ||
      !(info.inline_states ? are_inline_for(info.inline_states, step, terms)
                           : layout.describes(info))) {
    fail(FF_INVALID, "region '{}' is not this job's state for that rule and those rows of '{}'",
         handle.name, table.handle->name);
  }
  if (info.inline_states) return;
  const auto grow = [&](std::uint64_t size_bytes) {
    if (handle.size_bytes >= size_bytes) return;
    table.job->client.link().resize(
        handle, {.verb = JobVerb::kGrow, .handle = handle.number, .size_bytes = size_bytes});
  };
  const std::uint64_t rows = ids.empty() ? 0 : std::ranges::max(ids) + 1;
  const std::uint64_t needed_bytes = layout.first_byte() + rows * state_stride(terms);
  if (rows != 0 && handle.size_bytes >= needed_bytes) return;
  try {
    grow(layout.size_bytes());
  } catch (const ff::Error& error) {
    if (error.status() != FF_FULL) throw;
    grow(needed_bytes);
  }
}

void check_numbers(const ff_step& step) {
  const auto is_within = [](double number, double end) { return number >= 0 && number < end; };
  for (const double number : {step.learning_rate, step.epsilon, step.initial_sum}) {
    if (!is_within(number, std::numeric_limits<float>::max())) {
      fail(FF_INVALID, "a learning rate, an epsilon or an initial sum can't be {}", number);
    }
  }
  if (step.rule == FF_ADAM &&
      !(is_within(step.beta1, 1) && is_within(step.beta2, 1) && step.number != 0)) {
    fail(FF_INVALID, "Adam needs betas from 0 to below 1, and a step's number from 1 on");
  }
}

void check_distinct(ff::Numbers ids, const ff::RegionHandle& table) {
  if (std::ranges::adjacent_find(ids, std::greater_equal()) == ids.end()) return;
  constexpr std::uint64_t kEmpty = UINT64_MAX;
  std::vector<std::uint64_t> seen(std::bit_ceil(2 * ids.size()), kEmpty);
  for (const std::uint64_t id : ids) {
    std::size_t at = ff::mix(id) & (seen.size() - 1);
    for (; seen[at] != kEmpty; at = (at + 1) & (seen.size() - 1)) {
      if (seen[at] == id) {
        fail(FF_INVALID, "row {} of region '{}' has two gradients: add them up", id, table.name);
      }
    }
    seen[at] = id;
  }
}

ff::RowWrite checked_write(const ff_step& step, const ff_rows& first, bool sets_state,
                           bool has_bags) {
  ff::StepTerms terms = checked_terms(step);
  terms.sets_state = sets_state ? ff::StepTerms::kStateAlone : 0;
  ff::RowWrite write{step.rows.region->handle,
                     checked_rows(step, terms, first, /*needs_data=*/!has_bags),
                     static_cast<const std::byte*>(step.rows.data), ff::PatchOp::kStep, terms};
  check_distinct(write.ranges.ids, *write.region);
  if (!sets_state) check_numbers(step);
  return write;
}

// Once its bags, if it has any, have been planned.
void complete_write(const ff_step& step, ff::RowWrite& write) {
  const ff::StepTerms& terms = write.terms;
  if (write.bags != nullptr && write.bags->shares().empty()) {
    write.data = std::exchange(write.bags, nullptr)->rows_gradients();
  }
  if (terms.sets_state == 0 && write.bags == nullptr &&
      !is_finite(terms, {write.data, step.rows.count * terms.input_bytes()})) {
    fail(FF_INVALID, "the gradient of region '{}' isn't finite, so no table has taken a step",
         write.region->name);
  }
  if (terms.sets_state != 0 || terms.state_bytes() != 0) {
    fit_state(step, terms, step.state, write.ranges.ids);
    write.state = step.state->handle->full_id;
  }
}

ff_status send(const ff_step* steps, std::size_t count, bool sets_state,
               const ff_bags* bags = nullptr) {
  if (ff::keyed::have_keys(steps, count)) {
    const auto again = [&](const ff_step* own) { return send(own, count, sets_state, bags); };
    return guarded([&] { ff::keyed::write_steps({steps, count}, again); });
  }
  return guarded([&] {
    if (count == 0) return;
    require(steps);
    std::vector<ff::RowWrite> writes;
    std::list<ff::BagStep> kept;
    std::vector<ff::BagStep*> with_bags;
    for (std::size_t at = 0; at < count; ++at) {
      const bool has_bags = bags != nullptr && bags[at].starts != nullptr;
      auto& write =
          writes.emplace_back(checked_write(steps[at], steps->rows, sets_state, has_bags));
      if (!has_bags) continue;
      with_bags.push_back(write.bags = &kept.emplace_back(write.ranges, write.terms, bags[at]));
    }
    ff::Cursor& cursor = steps->rows.region->job->client.cursor();
    ff::BagStep::plan(with_bags, cursor.agent().leases());
    for (std::size_t at = 0; at < count; ++at) complete_write(steps[at], writes[at]);
    cursor.follow_if_replaced();
    scatter(cursor, writes);
  });
}

ff_status open_state(const ff_step* step, ff_rows* state, bool may_create) {
  if (ff::keyed::have_keys(step, 1)) {
    const ff_step numbered = ff::keyed::without_keys(*step);
    return open_state(&numbered, state, may_create);
  }
  return guarded([&] {
    require(step, state);
    const ff::StepTerms terms = checked_terms(*step);
    const ff::StateLayout layout = layout_of(*step, terms);
    const ff_region& table = *step->rows.region;
    ff::JobCall call = state_creation(table, step->rule);
    call.size_bytes = layout.size_bytes();
    call.block_bytes = static_cast<std::uint32_t>(layout.bytes().block_bytes());
    call.like.extents = layout.extents();
    OwnedRegion region(may_create
                           ? open_or_create(table.job, call)
                           : ff::add_region(table.job, {.verb = JobVerb::kOpen, .name = call.name}),
                       ff_close);
    fit_state(*step, terms, region.get());
    const std::uint64_t first_byte = region->handle->info().inline_states ? 0 : layout.first_byte();
    *state = {region.release(), first_byte, state_stride(terms)};
  });
}

}  // namespace

// Only a state that is as new as its table can count on the padding to hold zeros.
ff_status ff_create_for_steps(ff_job* job, const char* name, const ff_region_options* options,
                              const ff_step* step, uint32_t min_servers, ff_region** region) {
  return guarded([&] {
    require(job, name, options, step, region);
    const ff::StepTerms terms = known_terms(*step, name);
    const std::uint64_t row_bytes = step->rows.row_bytes;
    if (options->kind != FF_REGION_SHARED || options->size_bytes < ff::kBlockBytes ||
        (row_bytes != 0 && (options->size_bytes - ff::kBlockBytes) % row_bytes != 0)) {
      fail(FF_INVALID, "a table for steps is a shared region, with whole rows after one block");
    }
    ff::JobCall call = ff::creation(name, options, /*hidden=*/true, row_bytes);
    call.min_servers = min_servers;
    if (terms.is_sound() && terms.row_bytes() == row_bytes)
      call.inline_states = inline_states_for(terms);
    if (call.inline_states) call.block_bytes = table_layout_for(call.inline_states).block_bytes();
    OwnedRegion table(ff::add_region(job, call), ff_close);
    if (call.inline_states) {
      ff::JobCall state = state_creation(*table, step->rule);
      state.inline_states = call.inline_states;
      ff_close(ff::add_region(job, state));
    }
    *region = table.release();
  });
}

ff_status ff_open_state(const ff_step* step, ff_rows* state) {
  return open_state(step, state, /*may_create=*/true);
}

ff_status ff_find_state(const ff_step* step, ff_rows* state) {
  return open_state(step, state, /*may_create=*/false);
}

ff_status ff_get_states(const ff_step* step) {
  return guarded([&] {
    require(step);
    if (ff::keyed::has_keys(*step)) return ff::keyed::get_states(*step);
    const ff::StepTerms terms = checked_terms(*step);
    const ff::Numbers ids = checked_rows(*step, terms, step->rows, /*needs_data=*/true).ids;
    fit_state(*step, terms, step->state, ids);
    const std::uint64_t bytes = state_stride(terms);
    if (!step->state->handle->info().inline_states) {
      ff_rows rows = step->rows;
      rows.region = step->state;
      rows.first_byte = layout_of(*step, terms).first_byte();
      rows.row_bytes = bytes;
      return ff_read_rows(&rows, 1);
    }
    std::vector<ff::Span> spans;
    spans.reserve(ids.size());
    for (const std::uint64_t id : ids) spans.push_back({id * bytes, (id + 1) * bytes});
    read_inline_states(*step->rows.region, spans, static_cast<std::byte*>(step->rows.data));
    return FF_OK;
  });
}

ff_status ff_step_rows(const ff_step* steps, size_t count) {
  return send(steps, count, /*sets_state=*/false);
}

ff_status ff_step_bags(const ff_step* steps, const ff_bags* bags, size_t count) {
  return send(steps, count, /*sets_state=*/false, bags);
}

ff_status ff_set_states(const ff_step* steps, size_t count) {
  return send(steps, count, /*sets_state=*/true);
}
