#include "training.h"

#include <fairfetch/keyed.h>

#include <numeric>
#include <set>
#include <unordered_map>

namespace promise {
namespace {

constexpr std::uint64_t kTableRows = 1 << 14;
constexpr std::array kShapes{
    Shape{kTableRows, 64, FF_FLOAT32, FF_ROW_WISE_ADAGRAD, Layout::kStateInline},
    Shape{kTableRows, 64, FF_FLOAT32, FF_ROW_WISE_ADAGRAD, Layout::kStateApart},
    Shape{kTableRows, 16, FF_FLOAT64, FF_ADAGRAD, Layout::kStateInline},
    Shape{kTableRows, 16, FF_FLOAT64, FF_ADAGRAD, Layout::kStateApart},
    Shape{kTableRows, 32, FF_FLOAT32, FF_ROW_WISE_ADAGRAD, Layout::kKeyed},
    Shape{kTableRows, 32, FF_FLOAT32, FF_SGD, Layout::kStateApart}};

// Every step has the first rows once. The others are drawn from a window that moves with the wall
// clock, so that all nodes meet a new key together, and no state outgrows a float's 24 bits.
constexpr std::uint64_t kSteadyRows = 4;
constexpr std::uint64_t kWindowRows = 2048;
constexpr std::uint64_t kNewRowsASecond = 64;
constexpr std::uint64_t kMostBags = 96;
constexpr std::uint64_t kLongestBag = 32;
constexpr std::uint64_t kMostUsesOfARow = 80;
constexpr std::size_t kBulkBytes = 384 << 10;  // Of vectors, for each table and server.
constexpr std::uint64_t kOddFactor = 0x9e3779b97f4a7c15;

std::string name_of(const Session& session, std::size_t table) {
  return session.prefix + "-trained-" + std::to_string(table);
}

Ids ids_of(const Shape& shape, Ids rows) {
  if (shape.layout == Layout::kKeyed)
    std::ranges::transform(rows, rows.begin(), [](std::uint64_t row) { return row * kOddFactor; });
  return rows;
}

double sign_of(std::size_t column) { return std::popcount(column) % 2 == 0 ? 1 : -1; }

std::uint64_t sealed_amount(std::uint64_t row) { return 1 + Dice::spread(row, kTableRows); }

void fill(Vectors& vectors, std::size_t at, std::size_t columns, double amount) {
  for (std::size_t column = 0; column < columns; ++column)
    vectors.set(at, column, sign_of(column) * amount);
}

std::uint64_t count_in(const Vectors& vectors, std::size_t at, std::size_t columns, bool is_state) {
  const double first = vectors.get(at, 0);
  if (!std::isfinite(first) || first < 0 || first > 0x1p53 || first != std::floor(first))
    return kGarbage;
  for (std::size_t column = 1; column < columns; ++column) {
    if (vectors.get(at, column) != (is_state ? first : sign_of(column) * first)) return kGarbage;
  }
  return static_cast<std::uint64_t>(first);
}

template <typename Function>
std::vector<Entry> counts_from(Session& session, std::uint32_t space, std::size_t table,
                               const Ids& rows, const Vectors& vectors, std::size_t columns,
                               const Function& read) {
  return session.read_rows(space, table, rows, read, [&](std::size_t at) {
    return count_in(vectors, at, columns, space == kStates);
  });
}

}  // namespace

const std::map<std::string, Trainer::Step>& Trainer::steps() {
  static const std::map<std::string, Step> kSteps{{"train", &Trainer::train},
                                                  {"bulk", &Trainer::train_in_bulk},
                                                  {"serve", &Trainer::serve},
                                                  {"sums", &Trainer::serve_sealed},
                                                  {"pinned", &Trainer::serve_pinned},
                                                  {"steady", &Trainer::watch},
                                                  {"snapshots", &Trainer::take_snapshot}};
  return kSteps;
}

void Trainer::create_tables(Session& session) {
  for (std::size_t table = 0; table < kShapes.size(); ++table)
    TrainedTable::create(session, name_of(session, table), kShapes.at(table));
  const Shape& shape = kShapes[0];
  Vectors rows(kTableRows, shape.row_bytes(), shape.element_bytes());
  for (std::uint64_t row = 0; row < kTableRows; ++row)
    fill(rows, row, shape.columns, static_cast<double>(sealed_amount(row)));
  const ff_region_options options{kTableRows * shape.row_bytes(), FF_REGION_SEALED};
  const std::uint64_t offset = 0;
  ff_region* region = nullptr;
  require(ff_create(session.job, name_of(session, kShapes.size()).c_str(), &options, &region));
  require(ff_scatter(region, &offset, 1, options.size_bytes, rows.data()));
  require(ff_seal(region));
  ff_close(region);
}

Trainer::Trainer(Session& session)
    : session_(session), sealed_(open_handle(session, name_of(session, kShapes.size()))) {
  for (std::size_t table = 0; table < kShapes.size(); ++table)
    tables_.emplace_back(session, name_of(session, table), kShapes.at(table));
}

std::size_t Trainer::draw_first_twin() { return 2 * dice_.below(tables_.size() / 2); }

Trainer::Bags Trainer::bags_of(const std::vector<Ids>& lists) {
  Bags bags;
  std::unordered_map<std::uint64_t, std::pair<std::uint32_t, std::uint64_t>> place_and_uses;
  for (const Ids& list : lists) {
    for (const std::uint64_t row : list) {
      const auto [found, is_new] = place_and_uses.try_emplace(row, bags.rows.size(), 0);
      if (is_new) bags.rows.push_back(row);
      if (++found->second.second <= kMostUsesOfARow) bags.places.push_back(found->second.first);
    }
    bags.starts.push_back(bags.places.size());
  }
  return bags;
}

// Some are empty, and some have a row several times.
Trainer::Bags Trainer::draw_bags() {
  const auto newest = static_cast<std::uint64_t>(std::time(nullptr)) * kNewRowsASecond;
  const std::uint64_t longest = dice_.below(4) == 0 ? 2 : kLongestBag;
  std::vector<Ids> lists(dice_.rank(kMostBags));
  for (std::uint64_t row = 0; row < kSteadyRows; ++row) lists[0].push_back(row);
  for (Ids& list : lists) {
    std::generate_n(std::back_inserter(list), dice_.below(longest + 1), [&] {
      return kSteadyRows + Dice::spread(newest - dice_.rank(kWindowRows), kTableRows - kSteadyRows);
    });
  }
  return bags_of(lists);
}

void Trainer::step(std::size_t first_twin, const Bags& bags) {
  const std::uint64_t most = kShapes.at(first_twin).element == FF_FLOAT64 ? 1000 : 2;
  std::vector<std::uint64_t> of_bags(bags.count());
  std::vector<std::uint64_t> of_rows(bags.rows.size());
  for (std::size_t bag = 0; bag < bags.count(); ++bag) {
    of_bags[bag] = 1 + dice_.below(most);
    for (std::uint32_t at = bags.starts[bag]; at < bags.starts[bag + 1]; ++at)
      of_rows[bags.places[at]] += of_bags[bag];
  }
  const bool by_bags = dice_.below(4) != 0;
  const std::vector<std::uint64_t>& amounts = by_bags ? of_bags : of_rows;
  std::array<Ids, 2> ids;
  std::array<ff_step, 2> steps{};
  std::array<ff_bags, 2> described{};
  std::vector<Vectors> gradients(2, tables_[first_twin].new_rows(amounts.size()));
  std::vector<Entry> entries;
  for (std::size_t twin = 0; twin < 2; ++twin) {
    const TrainedTable& table = tables_[first_twin + twin];
    for (std::size_t at = 0; at < amounts.size(); ++at)
      fill(gradients[twin], at, table.shape().columns, -static_cast<double>(amounts[at]));
    ids.at(twin) = ids_of(table.shape(), bags.rows);
    steps.at(twin) = table.step(ids.at(twin), gradients[twin].data());
    described.at(twin) = bags.over(gradients[twin], table.shape());
    for (std::size_t at = 0; at < of_rows.size(); ++at)
      entries.push_back(
          row_entry(Kind::kWrite, kStepped, first_twin + twin, bags.rows[at], of_rows[at]));
  }
  session_.write_rows(std::move(entries), [&] {
    return by_bags ? ff_step_bags(steps.data(), described.data(), 2)
                   : ff_step_rows(steps.data(), 2);
  });
}

// Each sum is recorded behind its rows.
void Trainer::pool(const std::vector<std::size_t>& tables, const Bags& bags, bool will_change) {
  std::vector<Ids> ids;
  std::vector<Vectors> sums;
  std::vector<ff_pooling> parts;
  for (const std::size_t number : tables) {
    const TrainedTable& table = tables_[number];
    parts.push_back({table.rows(ids.emplace_back(ids_of(table.shape(), bags.rows)), nullptr),
                     bags.over(sums.emplace_back(table.new_rows(bags.count())), table.shape()),
                     table.shape().element, will_change ? 1 : 0});
  }
  const std::int64_t start_ns = now_ns();
  const ff_status status =
      session_.call([&] { return ff_pool_rows(parts.data(), parts.size()); }, Kind::kCall,
                    extra_timeouts(tables.size() * bags.rows.size()));
  const std::int64_t end_ns = now_ns();
  std::vector<Entry> entries;
  if (status != FF_OK) entries.push_back(row_entry(Kind::kRead, kStepped, tables[0], 0, 0));
  for (std::size_t part = 0; part < tables.size() && status == FF_OK; ++part) {
    for (std::size_t bag = 0; bag < bags.count(); ++bag) {
      for (std::uint32_t at = bags.starts[bag]; at < bags.starts[bag + 1]; ++at)
        entries.push_back(
            row_entry(Kind::kInBag, kStepped, tables[part], bags.rows[bags.places[at]], 0));
      entries.push_back(
          row_entry(Kind::kPooled, kStepped, tables[part], 0,
                    count_in(sums[part], bag, kShapes.at(tables[part]).columns, false)));
      entries.back().count = bags.starts[bag + 1] - bags.starts[bag];
    }
  }
  session_.record.add(with_outcome(std::move(entries), status, start_ns, end_ns));
}

std::vector<Entry> Trainer::read_rows(const TrainedTable& table, std::size_t number,
                                      const Ids& rows) {
  const Ids ids = ids_of(table.shape(), rows);
  Vectors found = table.new_rows(ids.size());
  const ff_rows part = table.rows(ids, found.data());
  return counts_from(session_, kStepped, number, rows, found, table.shape().columns, [&] {
    if (dice_.below(4) != 0) return ff_read_rows(&part, 1);
    ff_reading* reading = nullptr;
    if (const ff_status status = ff_read_rows_start(&part, 1, &reading); status != FF_OK)
      return status;
    ff_reading_await(reading, dice_.below(4));
    const ff_status status = ff_reading_wait(reading);
    ff_reading_free(reading);
    return status;
  });
}

std::vector<Entry> Trainer::read_states(const TrainedTable& table, std::size_t number,
                                        const Ids& rows) {
  if (table.state_columns() == 0) return {};
  const Ids ids = ids_of(table.shape(), rows);
  Vectors found = table.new_states(ids.size());
  const ff_step part = table.step(ids, found.data());
  return counts_from(session_, kStates, number, rows, found, table.state_columns(),
                     [&] { return ff_get_states(&part); });
}

void Trainer::read_row_then_state(std::size_t table, const Ids& rows) {
  const std::vector<Entry> of_rows = read_rows(tables_[table], table, rows);
  session_.record.add(read_states(tables_[table], table, rows));
  session_.record.add(of_rows);
}

void Trainer::train() {
  const std::size_t first = draw_first_twin();
  const Bags bags = draw_bags();
  if (dice_.below(2) == 0) pool({first, first + 1}, bags, dice_.below(4) != 0);
  step(first, bags);
  if (dice_.below(4) == 0) read_row_then_state(first + dice_.below(2), bags.rows);
}

// Megabytes of gradients, which take many batches and several timeouts. It spares the keyed table,
// which would have no new keys left.
void Trainer::train_in_bulk() {
  const std::size_t first = 2 * dice_.below(2);
  std::vector lists(kBulkBytes / kShapes.at(first).row_bytes(), Ids(kLongestBag / 2));
  for (Ids& list : lists) std::ranges::generate(list, [&] { return dice_.below(kTableRows); });
  step(first, bags_of(lists));
}

// Right sums are folded into one entry.
void Trainer::serve_sealed() {
  const Shape& shape = kShapes[0];
  std::vector lists(dice_.rank(4 * kMostBags), Ids(dice_.rank(kLongestBag)));
  for (Ids& list : lists) std::ranges::generate(list, [&] { return dice_.skewed(kTableRows); });
  const Bags bags = bags_of(lists);
  Vectors sums = tables_[0].new_rows(bags.count());
  const ff_pooling part{
      {sealed_.get(), 0, shape.row_bytes(), bags.rows.data(), nullptr, bags.rows.size()},
      bags.over(sums, shape),
      shape.element};
  Entry entry{now_ns(),   0, kSealedValue, kSealedSums, 0, static_cast<std::uint32_t>(bags.count()),
              Kind::kRead};
  entry.status = session_.call([&] { return ff_pool_rows(&part, 1); }, Kind::kCall,
                               extra_timeouts(bags.rows.size()));
  entry.end_ns = now_ns();
  for (std::size_t bag = 0; bag < bags.count(); ++bag) {
    std::uint64_t right = 0;
    for (std::uint32_t at = bags.starts[bag]; at < bags.starts[bag + 1]; ++at)
      right += sealed_amount(bags.rows[bags.places[at]]);
    if (count_in(sums, bag, shape.columns, false) != right) entry.value = kGarbage;
  }
  session_.record.add(entry);
}

void Trainer::serve() {
  const std::size_t table = dice_.below(tables_.size());
  const Bags bags = draw_bags();
  if (dice_.below(4) == 0) {
    const Ids ids = ids_of(kShapes.at(table), bags.rows);
    const ff_rows part = tables_[table].rows(ids, nullptr);
    session_.call([&] { return ff_hint_rows(&part, 1); }, Kind::kCall, extra_timeouts(ids.size()));
    std::this_thread::sleep_for(std::chrono::microseconds(dice_.rank(5000)));
  }
  if (dice_.below(4) == 0) return read_row_then_state(table, bags.rows);
  pool({table, dice_.below(tables_.size())}, bags, false);
}

void Trainer::serve_pinned() {
  const TrainedTable& table = tables_[session_.node % tables_.size()];
  if (!has_pinned_) {
    has_pinned_ = session_.call([&] { return ff_pin(table.region()); }, Kind::kCall,
                                extra_timeouts(kTableRows)) == FF_OK;
  }
  pool({session_.node % tables_.size()}, draw_bags(), false);
}

// It seldom misses, and so goes on through a cut, while others step its rows.
void Trainer::watch() {
  const std::size_t table = static_cast<std::size_t>(std::time(nullptr)) / 8 % tables_.size();
  if (dice_.below(2) == 0) return read_row_then_state(table, {0});
  pool({table}, {.rows = {0, 1}, .places = {0, 1}, .starts = {0, 2}}, false);
}

// What a copy holds counts as read during the snapshot.
void Trainer::take_snapshot() {
  const std::size_t first = draw_first_twin();
  const Ids rows = draw_bags().rows;
  Snapshot snapshot(session_, {tables_[first].region(), tables_[first + 1].region()},
                    dice_.below(2) == 0);
  if (snapshot.copies.empty()) return;
  std::vector<TrainedTable> copies;
  try {
    for (Handle& copy : snapshot.copies)
      copies.emplace_back(session_, std::move(copy), kShapes.at(first + copies.size()));
  } catch (const std::runtime_error&) {
    return;  // The record has the reason.
  }
  for (const auto read : {&Trainer::read_rows, &Trainer::read_states}) {
    const std::array twins{(this->*read)(copies[0], first, rows),
                           (this->*read)(copies[1], first + 1, rows)};
    std::vector<Entry> entries;
    for (const std::vector<Entry>& twin : twins) {
      if (twin.empty() || twin[0].status != FF_OK) {
        session_.record.add(twin);
      } else {
        entries.insert(entries.end(), twin.begin(), twin.end());
      }
    }
    const bool has_both = entries.size() == 2 * rows.size();
    for (std::size_t at = 0; has_both && at < rows.size(); ++at) {
      const auto [less, more] = std::minmax(twins[0][at].value, twins[1][at].value);
      entries.push_back(row_entry(Kind::kTwins, twins[0][at].space, first, rows[at], more - less));
    }
    session_.record.add(
        with_outcome(std::move(entries), FF_OK, snapshot.start_ns, snapshot.end_ns));
  }
}

void Trainer::audit() {
  Ids rows(kTableRows);
  std::iota(rows.begin(), rows.end(), 0);
  for (std::size_t number = 0; number < tables_.size(); ++number) {
    const TrainedTable& table = tables_[number];
    std::vector<Entry> entries = read_rows(table, number, rows);
    if (table.shape().layout == Layout::kKeyed) {
      // A key that has been stepped is listed once.
      std::uint64_t* listed = nullptr;
      std::size_t count = 0;
      const ff_status status = ff_list_keys(table.region(), &listed, &count);
      if (status != FF_OK) entries = with_outcome({entries[0]}, status, now_ns(), now_ns());
      const std::multiset keys(listed, listed + count);
      ff_free_keys(listed);
      for (std::size_t row = 0; row < entries.size(); ++row) {
        const std::size_t times = keys.count(row * kOddFactor);
        if (times > 1 || (times == 0 && entries[row].value != 0)) entries[row].value = kGarbage;
      }
    }
    std::ranges::copy(read_states(table, number, rows), std::back_inserter(entries));
    for (Entry& entry : entries) entry.kind = Kind::kAudit;
    session_.record.add(entries);
  }
}

}  // namespace promise
