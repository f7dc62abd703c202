#include "client/keyed/numbering.h"

#include <deque>

namespace ff::keyed {
namespace {

void check_keyed(const ff_rows& part) {
  const Header& header = part.region->keyed->header;
  if (part.first_byte != 0 || part.row_bytes != header.row_bytes() || part.stops != nullptr) {
    fail(FF_INVALID, "keyed table '{}' takes single rows of {} bytes, with a first_byte of 0",
         part.region->handle->name, header.row_bytes());
  }
  if (part.count != 0) require(part.ids);
}

}  // namespace

// NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): `recall` fills in the numbers.
Numbering::Numbering(std::span<const ff_rows> given, absl::FunctionRef<Need(std::size_t)> need_of)
    : parts_(given.begin(), given.end()) {
  std::size_t count = 0;
  for (std::size_t at = 0; at < given.size(); ++at) {
    const ff_rows& part = given[at];
    require(part.region);
    if (part.region->job != given[0].region->job) {
      fail(FF_INVALID, "the regions of one call must be open in one job");
    }
    if (!part.region->keyed) continue;
    check_keyed(part);
    Need need = need_of(at);
    if (need == Need::kRows && !part.region->handle->writable) need = Need::kValues;
    keyed_.push_back({at, need, part.region->keyed.get(), {part.ids, part.count}});
    count += part.count;
  }
  if (count > few_numbers_.size()) {
    many_numbers_ = std::make_unique_for_overwrite<std::uint64_t[]>(count);
  }
  std::uint64_t* next = many_numbers_ ? many_numbers_.get() : few_numbers_.data();
  for (Keyed& each : keyed_) {
    each.numbers = std::exchange(next, next + each.keys.size());
    parts_[each.part] = each.table->part({each.numbers, next}, given[each.part].data);
  }
  recall();
}

void Numbering::recall() {
  do {
    read_eras();
    is_complete_ = true;
    for (Keyed& each : keyed_) {
      if (each.trusts_knowledge()) {
        each.knows_all = each.knowledge->keys.find(each.keys, each.numbers);
      } else {
        std::fill_n(each.numbers, each.keys.size(), 0);
        each.knows_all = each.keys.empty();
      }
      is_complete_ = is_complete_ && each.knows_all;
    }
  } while (!still_holds());
}

// A header is cached as any row is, so this costs a round trip only after a restore. A forgotten
// key's row has the right value, so reads need no era.
void Numbering::read_eras() {
  std::vector<TableAccess> reads;
  std::vector<std::array<std::uint64_t, 2>> eras;  // Each with the generation.
  static_assert(offsetof(Header, generation) == offsetof(Header, era) + sizeof(std::uint64_t));
  for (const Keyed& each : keyed_) {
    if (each.need == Need::kValues) continue;
    eras.resize(keyed_.size());
    auto& era = eras[reads.size()];
    reads.push_back({each.table, {Access::kRead, {offsetof(Header, era)}, sizeof era, &era}});
  }
  if (!reads.empty()) perform(reads);
  for (std::size_t at = 0; at < reads.size(); ++at) reads[at].table->note_generation(eras[at][1]);
  for (std::size_t next = 0; Keyed & each : keyed_) {
    each.knowledge = each.need == Need::kValues ? &each.table->knowledge()
                                                : &each.table->knowledge_in(eras[next++][0]);
  }
}

bool Numbering::still_holds() const {
  return std::ranges::all_of(
      keyed_, [](const Keyed& each) { return each.table->is_present(*each.knowledge); });
}

bool Numbering::still_holds_after_reading() const {
  absl::InlinedVector<Table*, 2> tables;
  for (const Keyed& each : keyed_) tables.push_back(each.table);
  read_generations(tables);
  return still_holds();
}

bool Numbering::still_holds_for_writes() {
  const auto before = keyed_;
  read_eras();
  return std::ranges::equal(before, keyed_, {}, &Keyed::knowledge, &Keyed::knowledge) &&
         std::ranges::all_of(keyed_, &Keyed::trusts_knowledge);
}

void Numbering::complete() {
  while (!is_complete_ && !search()) recall();
  is_complete_ = true;
}

bool Numbering::search() {
  std::deque<Search> searches;
  std::vector<Running> running;
  std::vector<const Keyed*> searched;
  for (const Keyed& each : keyed_) {
    if (each.knows_all) continue;
    std::vector<Key> keys;
    for (std::size_t at = 0; at < each.keys.size(); ++at) {
      if (each.numbers[at] == 0) keys.push_back(each.keys[at]);
    }
    Layout& layout = each.knowledge->layout;
    if (each.need == Need::kRows) {
      searches.emplace_back(layout, std::move(keys), Search::Goal::kMake,
                            each.table->take_spares(*each.knowledge), fresh_seed());
    } else {
      searches.emplace_back(layout, std::move(keys), Search::Goal::kFind);
    }
    running.push_back({each.table, each.knowledge, &searches.back()});
    searched.push_back(&each);
  }
  bool has_ended = false;
  const ff_status status = guarded([&] { has_ended = run(running); });
  for (std::size_t at = 0; at < searched.size(); ++at) {
    const Keyed& each = *searched[at];
    if (each.need == Need::kRows) each.table->keep(searches[at].take_spares(), *each.knowledge);
    if (has_ended) take_results(each, searches[at]);
  }
  require_ok(status);
  return has_ended;
}

void Numbering::take_results(const Keyed& part, const Search& search) {
  for (std::size_t at = 0; at < part.keys.size(); ++at) {
    if (part.numbers[at] != 0) continue;
    const Key key = part.keys[at];
    const auto [row, is_forgotten] = search.result_for(key);
    if (row != 0 && !is_forgotten) part.knowledge->keys.add(key, row);
    if (row != 0 && !(is_forgotten && part.need == Need::kPresence)) {
      part.numbers[at] = row;
      continue;
    }
    missing_.push_back({part.part, at});
    // The directory's first segment soon stops changing.
    part.numbers[at] = part.knowledge->layout.rows_per_block();
  }
}

void Numbering::fill_initial(Missing key, std::byte* row) const {
  const Keyed& part = *std::ranges::lower_bound(keyed_, key.part, {}, &Keyed::part);
  part.knowledge->layout.fill_initial(part.keys[key.at], row);
}

void Numbering::fill_missing() const {
  for (const Missing key : missing_) {
    const ff_rows& rows = parts_[key.part];
    fill_initial(key, static_cast<std::byte*>(rows.data) + key.at * rows.row_bytes);
  }
}

}  // namespace ff::keyed
