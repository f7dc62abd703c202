// The C ABI's keyed tables.
#include "client/keyed/forgetting.h"
#include "client/keyed/numbering.h"
#include "client/keyed/states.h"
#include "client/step_terms_of.h"
#include "protocol/state_layout.h"

namespace ff::keyed {
namespace {

using OwnedTable = OwnedRegions::value_type;

Table& table_of(const ff_region* region) {
  require(region);
  if (!region->keyed) fail(FF_INVALID, "region '{}' needs ff_use_keys", region->handle->name);
  return *region->keyed;
}

// Nobody can open it before it has its header.
OwnedTable create(ff_job* job, const char* name, const ff_keyed_options& options) {
  Header header{.rows = options.rows, .salt = fresh_seed()};
  const std::size_t row_bytes = header.row_bytes();
  const ff_step step{.rows = {.row_bytes = row_bytes}, .element = FF_FLOAT32, .rule = options.rule};
  const InlineStates states = inline_states_for(terms_of(step));
  const bool has_states = options.is_private == 0 && states &&
                          table_layout_for(states).block_bytes() >= kLeastBlockBytes;
  header.block_bytes =
      has_states ? table_layout_for(states).block_bytes() : kBlockBytes - kBlockBytes % row_bytes;
  const ff_region_options own{
      .size_bytes = kHeaderBytes + kFirstBlocks * header.block_bytes,
      .kind = options.is_private != 0 ? FF_REGION_PRIVATE : FF_REGION_SHARED};
  ff_region* made = nullptr;
  require_ok(has_states ? ff_create_for_steps(job, name, &own, &step, options.min_servers, &made)
                        : ff_create_wide(job, name, &own, row_bytes, options.min_servers, &made));
  OwnedTable table(made);
  std::vector<std::byte> start(kHeaderBytes + sizeof(Space));
  const Space space;
  std::memcpy(start.data(), &header, sizeof header);
  std::memcpy(&start[kHeaderBytes], &space, sizeof space);
  const std::uint64_t offset = 0;
  require_ok(ff_scatter(made, &offset, 1, start.size(), start.data()));
  if (options.is_private == 0) require_ok(ff_publish(made));
  return table;
}

OwnedTable open_or_create(ff_job* job, const char* name, const ff_keyed_options& options) {
  if (options.is_private != 0) return create(job, name, options);
  ff_region* found = nullptr;
  ff_status status = ff_open(job, name, &found);
  if (status == FF_NOT_FOUND) {
    try {
      return create(job, name, options);
    } catch (const Error& error) {
      // Another program has been quicker, and may have taken the last of the room.
      if (error.status() != FF_EXISTS && error.status() != FF_FULL) throw;
      status = ff_open(job, name, &found);
      if (status == FF_NOT_FOUND) throw;
    }
  }
  require_ok(status);
  return OwnedTable(found);
}

}  // namespace
}  // namespace ff::keyed

using ff::fail;
using ff::guarded;
using ff::require;
using ff::keyed::Numbering;
using ff::keyed::table_of;

ff_status ff_open_keyed(ff_job* job, const char* name, const ff_keyed_options* options,
                        ff_region** region) {
  return guarded([&] {
    require(job, name, options, region);
    if (!ff::keyed::are_sound(options->rows)) {
      fail(FF_INVALID, "a keyed table needs 1 to 1024 columns and a finite scale of 0 or more");
    }
    if (options->rule < FF_SGD || options->rule > FF_ADAM) {
      fail(FF_INVALID, "unknown rule {}", options->rule);
    }
    auto table = ff::keyed::open_or_create(job, name, *options);
    table->keyed = ff::keyed::open_table(*table);
    if (const auto columns = table->keyed->header.rows.columns; columns != options->rows.columns) {
      fail(FF_INVALID, "keyed table '{}' has {} columns, not {}", name, columns,
           options->rows.columns);
    }
    *region = table.release();
  });
}

ff_status ff_use_keys(ff_region* region, ff_keyed_rows* rows) {
  return guarded([&] {
    require(region, rows);
    if (!region->keyed) region->keyed = ff::keyed::open_table(*region);
    *rows = region->keyed->header.rows;
  });
}

ff_status ff_has_keys(ff_region* region, const uint64_t* keys, size_t count, uint8_t* found) {
  return guarded([&] {
    const ff_rows part{region, 0, table_of(region).header.row_bytes(), keys, nullptr, count};
    if (count != 0) require(found);
    Numbering numbering({&part, 1}, [](std::size_t) { return Numbering::Need::kPresence; });
    numbering.complete();
    std::fill_n(found, count, 1);
    for (const Numbering::Missing& each : numbering.missing()) found[each.at] = 0;
  });
}

ff_status ff_list_keys(ff_region* region, uint64_t** keys, size_t* count) {
  return guarded([&] {
    require(count);
    std::vector<std::uint64_t> all;
    const auto begin = [&] {
      all.clear();
      *count = 0;
    };
    visit_buckets(table_of(region), begin, [&](const ff::keyed::Bucket& bucket) {
      *count += bucket.count - std::popcount(bucket.forgotten);
      for (std::size_t at = 0; keys != nullptr && at < bucket.count; ++at) {
        if (!bucket.is_forgotten(at)) all.push_back(bucket.keys[at]);
      }
    });
    if (keys != nullptr) std::ranges::copy(all, *keys = new std::uint64_t[all.size()]);
  });
}

// NOLINTNEXTLINE(readability-non-const-parameter): it frees them.
void ff_free_keys(uint64_t* keys) { delete[] keys; }

// These two are for the Python package's load_state_dict alone. The first forgets all keys but
// these. The second gives all keys but the step's a state of zeros.
extern "C" FF_API ff_status ff_forget_other_keys(ff_region* region, const uint64_t* keys,
                                                 size_t count) {
  return guarded([&] {
    ff::keyed::Table& table = table_of(region);
    forget(table, entries_beyond(table, {keys, count}),
           std::bind_front(ff::keyed::write_values, std::ref(table)));
  });
}

extern "C" FF_API ff_status ff_clear_other_states(const ff_step* step) {
  return guarded([&] {
    require(step);
    require(step->state);
    ff::keyed::Table& table = table_of(step->rows.region);
    auto others = entries_beyond(table, {step->rows.ids, step->rows.count});
    if (others.empty()) return;
    // Those beyond the state's end read as zeros already, and there may be no room for them.
    const std::uint64_t end =
        rows_with_states(table, *step->state, ff::terms_of(*step), others.back().row + 1);
    std::erase_if(others, [&](const ff::keyed::Entry& each) { return each.row >= end; });
    clear_states(table, *step, others);
  });
}
