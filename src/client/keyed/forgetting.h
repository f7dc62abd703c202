// Takes a keyed table back to what it once held. Its index is never rolled back, since any process
// may remember a key's row: keys that have come since keep their rows, and are marked as forgotten.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/batch.h"
#include "client/keyed/table.h"

namespace ff::keyed {

// The entries of all keys but these, forgotten or not, in the order of their rows.
std::vector<Entry> entries_beyond(Table& table, std::span<const Key> kept);
// As many as a few MB of rows take.
std::span<const Entry> first_batch(const Table& table, std::span<const Entry> entries);
std::vector<Key> keys_of(std::span<const Entry> entries);
std::vector<std::uint64_t> numbers_of(std::span<const Entry> entries);

// They are listed no more, and `write` gives their rows these initial values. It can be repeated.
void forget(Table& table, std::span<const Entry> entries,
            absl::FunctionRef<void(Numbers, Bytes)> write);
void write_values(Table& table, Numbers numbers, Bytes rows);
// Their rows' states in the step's `state` become zeros. Its `rows` are not used.
void clear_states(Table& table, const ff_step& step, std::span<const Entry> entries);

}  // namespace ff::keyed
