#include "client/keyed/forgetting.h"

#include "client/keyed/eras.h"
#include "client/keyed/search.h"
#include "client/step_terms_of.h"
#include "protocol/state_layout.h"

namespace ff::keyed {

std::vector<Entry> entries_beyond(Table& table, std::span<const Key> kept) {
  std::vector<Key> sorted(kept.begin(), kept.end());
  std::ranges::sort(sorted);
  std::vector<Entry> entries = list_entries(table);
  std::erase_if(entries,
                [&](const Entry& each) { return std::ranges::binary_search(sorted, each.key); });
  std::ranges::sort(entries, {}, &Entry::row);
  return entries;
}

std::span<const Entry> first_batch(const Table& table, std::span<const Entry> entries) {
  constexpr std::size_t kBatchBytes = std::size_t{4} << 20;
  const std::size_t most = kBatchBytes / std::max<std::size_t>(table.header.row_bytes(), 64);
  return entries.first(std::min(most, entries.size()));
}

std::vector<Key> keys_of(std::span<const Entry> entries) {
  std::vector<Key> keys(entries.size());
  std::ranges::transform(entries, keys.begin(), &Entry::key);
  return keys;
}

std::vector<std::uint64_t> numbers_of(std::span<const Entry> entries) {
  std::vector<std::uint64_t> numbers(entries.size());
  std::ranges::transform(entries, numbers.begin(), &Entry::row);
  return numbers;
}

// The order matters. A write that outlasts the rows' change finds the new era when it has ended,
// and then the marks, so it lists its keys again. The era is settled even if there is no entry:
// that writes every bucket, and so outranks a key that a killed program has left at an earlier
// primary.
void forget(Table& table, std::span<const Entry> entries,
            absl::FunctionRef<void(Numbers, Bytes)> write) {
  const Cursor::SameHistory history(table.cursor());
  table.numbered.handle->check_writable();
  for (bool is_marked = false; !is_marked;) {
    Knowledge& knowledge = table.knowledge();
    Search search(knowledge.layout, keys_of(entries), Search::Goal::kForget);
    Unsettling marking(search, fresh_seed());
    is_marked = run({{&table, &knowledge, &marking}});
  }
  for (bool is_settled = false; !is_settled;) {
    Knowledge& knowledge = table.knowledge();
    Settling settling(knowledge.layout, fresh_seed());
    is_settled = run({{&table, &knowledge, &settling}});
  }
  const std::size_t row_bytes = table.header.row_bytes();
  while (!entries.empty()) {
    const auto some = first_batch(table, entries);
    std::vector<std::byte> rows(some.size() * row_bytes);
    for (std::size_t at = 0; at < some.size(); ++at) {
      table.knowledge().layout.fill_initial(some[at].key, &rows[at * row_bytes]);
    }
    write(numbers_of(some), rows);
    entries = entries.subspan(some.size());
  }
}

void write_values(Table& table, Numbers numbers, Bytes rows) {
  const ff_rows part = table.part(numbers, const_cast<std::byte*>(rows.data()));
  require_ok(ff_write_rows(&part, 1));
}

void clear_states(Table& table, const ff_step& step, std::span<const Entry> entries) {
  const Cursor::SameHistory history(table.cursor());
  while (!entries.empty()) {
    const std::vector<std::uint64_t> numbers = numbers_of(first_batch(table, entries));
    ff_step own = step;
    own.rows = table.part(numbers);
    std::vector<std::byte> zeros(numbers.size() * state_stride(terms_of(own)));
    own.rows.data = zeros.data();
    require_ok(ff_set_states(&own, 1));
    entries = entries.subspan(numbers.size());
  }
}

}  // namespace ff::keyed
