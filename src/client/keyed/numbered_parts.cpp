#include "client/keyed/numbered_parts.h"

#include <deque>

#include "client/c_api_rows.h"
#include "client/keyed/search.h"
#include "client/keyed/table.h"
#include "fairfetch/snapshots.h"

namespace ff::keyed {
namespace {

// Returns how many keys they have.
std::size_t check_parts(std::span<const ff_rows> parts) {
  std::size_t keys = 0;
  for (const ff_rows& part : parts) {
    if (!has_keys(part)) {
      checked_part(part, parts[0], /*needs_data=*/false);
      continue;
    }
    Table& table = *part.region->keyed;
    checked_part({&table.numbered}, parts[0], /*needs_data=*/false);
    if (part.first_byte != 0 || part.row_bytes != table.layout.row_bytes() ||
        part.stops != nullptr) {
      fail(FF_INVALID, "keyed table '{}' takes single rows of {} bytes, with a first_byte of 0",
           table.layout.name(), table.layout.row_bytes());
    }
    if (part.count != 0) require(part.ids);
    keys += part.count;
  }
  return keys;
}

}  // namespace

NumberedParts::NumberedParts(std::span<const ff_rows> given, Missing missing)
    : given_(given),
      parts_(given.begin(), given.end()),
      numbers_(std::make_unique_for_overwrite<std::uint64_t[]>(check_parts(given))) {
  std::vector<std::size_t> unknown;
  std::uint64_t* next = numbers_.get();
  for (std::size_t place = 0; place < parts_.size(); ++place) {
    ff_rows& part = parts_[place];
    if (!has_keys(part)) continue;
    Table& table = *part.region->keyed;
    if (!table.known.find({part.ids, part.count}, next)) unknown.push_back(place);
    part.region = &table.numbered;
    part.ids = std::exchange(next, next + part.count);
  }
  if (!unknown.empty()) search(unknown, missing);
}

std::span<std::uint64_t> NumberedParts::numbers_of(std::size_t place) {
  return {&numbers_[parts_[place].ids - numbers_.get()], parts_[place].count};
}

void NumberedParts::search(std::span<const std::size_t> places, Missing missing) {
  const auto for_each_unknown = [&](std::size_t place, const auto& use) {
    for (std::size_t at = 0; std::uint64_t & number : numbers_of(place)) {
      if (number == 0) use(given_[place].ids[at], at, number);
      ++at;
    }
  };
  std::deque<Search> searches;
  std::vector<Running> running;
  for (const std::size_t place : places) {
    Table& table = *given_[place].region->keyed;
    std::vector<Key> keys;
    for_each_unknown(place, [&](Key key, auto...) { keys.push_back(key); });
    if (missing == kMake && table.numbered.handle->writable) {
      searches.emplace_back(table.layout, std::move(keys), table.take_spares(), fresh_seed());
    } else {
      searches.emplace_back(table.layout, std::move(keys), std::nullopt, 0);
    }
    running.push_back({&table, &searches.back()});
  }
  const ff_status status = guarded([&] { run(running); });
  for (std::size_t at = 0; missing == kMake && at < running.size(); ++at) {
    running[at].table->keep(searches[at].take_spares());
  }
  pass_on(status);

  for (std::size_t each = 0; each < places.size(); ++each) {
    Table& table = *running[each].table;
    for_each_unknown(places[each], [&](Key key, std::size_t at, std::uint64_t& number) {
      number = searches[each].row_of(key);
      if (number != 0) return table.known.add(key, static_cast<Place>(number));
      missing_.emplace_back(places[each], at);
      // The header's block is written too often to stay cached, but the next one isn't.
      if (missing == kReadable) number = table.layout.rows_per_block();
    });
  }
}

void NumberedParts::read() const {
  pass_on(ff_read_rows(parts_.data(), parts_.size()));
  for (const auto& [place, at] : missing_) {
    const ff_rows& part = given_[place];
    auto* const row = static_cast<std::byte*>(part.data) + at * part.row_bytes;
    part.region->keyed->layout.fill_initial(part.ids[at], row);
  }
}

void write_by_number(std::span<const ff_rows> parts,
                     absl::FunctionRef<void(std::span<const ff_rows>)> write) {
  for (const ff_rows& part : parts) {
    require(part.region);
    part.region->handle->check_writable();
  }
  if (const NumberedParts found(parts, NumberedParts::kZero); !found.has_missing()) {
    return write({found.data(), parts.size()});
  }
  ff_job* const job = parts[0].region->job;
  pass_on(ff_begin_step(job));
  try {
    write({NumberedParts(parts, NumberedParts::kMake).data(), parts.size()});
  } catch (const std::exception&) {
    std::ignore = ff_end_step(job);
    throw;
  }
  pass_on(ff_end_step(job));
}

}  // namespace ff::keyed
