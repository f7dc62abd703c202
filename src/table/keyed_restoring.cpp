#include "table/keyed_restoring.h"

#include "client/c_api_rows.h"
#include "client/keyed/calls.h"
#include "client/keyed/forgetting.h"
#include "client/keyed/states.h"
#include "protocol/state_layout.h"

namespace ff::keyed {
namespace {

// A lost header says nothing.
bool looks_keyed(ff_region& table) try {
  return table.keyed || read_header(table).has_value();
} catch (const Error& error) {
  if (error.status() != FF_DATA_LOST && error.status() != FF_CORRUPT) throw;
  return false;
}

}  // namespace

std::optional<Restoring> Restoring::of(ff_region& table, ff_region& saved) {
  const auto refuse = [&](ff_status status, std::string_view why) {
    fail(status, "can't restore '{}' from '{}': {}", table.handle->name, saved.handle->name, why);
  };
  const bool is_keyed = read_header(saved).has_value();
  if (looks_keyed(table) != is_keyed) refuse(FF_INVALID, "only one of them is a keyed table");
  if (!is_keyed) return std::nullopt;
  Restoring restoring(table, saved);
  const ff_keyed_rows& own = restoring.table_.keyed->header.rows;
  const ff_keyed_rows& other = restoring.saved_->header.rows;
  if (own.columns != other.columns || own.scale != other.scale || own.seed != other.seed) {
    refuse(FF_INVALID, "their columns, scales or seeds differ");
  }
  return restoring;
}

Restoring::Restoring(ff_region& table, ff_region& saved)
    : table_{.job = table.job, .handle = table.handle, .keyed = open_table(table)},
      saved_(open_table(saved)) {}

bool Restoring::copy_some(const States& states) {
  if (!entries_) {
    entries_ = entries_beyond(*saved_, {});
    std::erase_if(*entries_, std::mem_fn(&Entry::is_forgotten));
  }
  if (done_ < entries_->size()) {
    const auto some = first_batch(*saved_, std::span(*entries_).subspan(done_));
    copy(some, numbers_of(some), states);
    done_ += some.size();
    return true;
  }
  if (has_ended_) return false;
  Table& table = *table_.keyed;
  forget(table, entries_beyond(table, keys_of(*entries_)),
         [&](Numbers numbers, Bytes rows) { write(numbers, rows, {}, states); });
  return has_ended_ = true;
}

void Restoring::copy(std::span<const Entry> entries, Numbers saved_numbers, const States& states) {
  std::vector<std::byte> rows(entries.size() * row_bytes());
  const ff_rows saved = saved_->part(saved_numbers, rows.data());
  require_ok(ff_read_rows(&saved, 1));
  const std::vector<Key> keys = keys_of(entries);
  const ff_rows part{&table_, 0, row_bytes(), keys.data(), nullptr, keys.size()};
  write_rows({&part, 1}, [&](std::span<const ff_rows> numbered) {
    write({numbered.front().ids, keys.size()}, rows, saved_numbers, states);
  });
}

void Restoring::write(Numbers numbers, Bytes rows, Numbers saved_numbers,
                      const States& states) const {
  Table& table = *table_.keyed;
  if (states.empty()) return write_values(table, numbers, rows);
  const auto saved_states = [&](const RestoredState& state) {
    const RegionHandle& own = *state.own->handle;
    const auto layout = StateLayout::of(table.numbered.handle->info(), kHeaderBytes, state.terms);
    if (layout && !own.info().inline_states && own.size_bytes < layout->size_bytes()) {
      require_ok(ff_grow(state.own, layout->size_bytes()));
    }
    std::vector<std::byte> saved(numbers.size() * state_stride(state.terms));
    if (state.saved != nullptr)
      read_states(*saved_, *state.saved, state.terms, saved_numbers, saved.data());
    return saved;
  };
  const ff_rows part = table.part(numbers, const_cast<std::byte*>(rows.data()));
  std::ignore = checked_part(part, part, /*needs_data=*/true);  // It learns of the table's growth.
  set_rows_and_states(part, states, saved_states);
}

}  // namespace ff::keyed
