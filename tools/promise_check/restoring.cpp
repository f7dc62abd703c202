#include "restoring.h"

#include <fairfetch/snapshots.h>

#include <cstdlib>
#include <numeric>

namespace promise {
namespace {

constexpr std::uint64_t kTableRows = 512;
constexpr std::size_t kTables = 4;
constexpr std::uint64_t kWatchedRows = 4;
constexpr std::uint64_t kMostValue = std::uint64_t{1} << 48;

Shape shape_of(std::size_t table) {
  return {kTableRows, 16, FF_FLOAT64, FF_ADAGRAD,
          table % 2 == 0 ? Layout::kStateInline : Layout::kStateApart};
}

std::string name_of(const Session& session, std::size_t table) {
  return session.prefix + "-restored-" + std::to_string(table);
}

Ids all_rows() {
  Ids rows(kTableRows);
  std::iota(rows.begin(), rows.end(), 0);
  return rows;
}

// A row's state has the same numbers as the row.
double number_at(std::uint64_t value, std::uint64_t row, std::size_t column) {
  return value == 0 ? 0 : static_cast<double>(value + row * column);
}

std::uint64_t value_in(const Vectors& vectors, std::size_t at, std::uint64_t row,
                       std::size_t columns) {
  const double first = vectors.get(at, 0);
  if (!std::isfinite(first) || first < 0 || first > kMostValue) return kGarbage;
  const auto value = static_cast<std::uint64_t>(first);
  for (std::size_t column = 0; column < columns; ++column) {
    if (vectors.get(at, column) != number_at(value, row, column)) return kGarbage;
  }
  return value;
}

std::vector<Entry> writes_of(std::uint32_t space, std::size_t table, const Ids& rows,
                             std::uint64_t value) {
  std::vector<Entry> entries;
  for (const std::uint64_t row : rows)
    entries.push_back(row_entry(Kind::kWrite, space, table, row, value));
  return entries;
}

}  // namespace

const std::map<std::string, Restorer::Step>& Restorer::steps() {
  static const std::map<std::string, Step> kSteps{{"restores", &Restorer::save_change_and_restore},
                                                  {"restored", &Restorer::watch}};
  return kSteps;
}

void Restorer::create_tables(Session& session) {
  for (std::size_t table = 0; table < kTables; ++table) {
    const std::string name = name_of(session, table);
    TrainedTable::create(session, name, shape_of(table));
    const Handle handle = open_handle(session, name);
    ff_region* region = handle.get();
    const std::string blank = name + "-blank";
    const char* text = blank.c_str();
    ff_region* copy = nullptr;
    require(ff_snapshot(&region, &text, 1, nullptr, &copy));
    ff_close(copy);
  }
}

Restorer::Restorer(Session& session)
    : session_(session),
      own_(session.node % kTables),
      checkpoints_("checkpoints-" + std::to_string(dice_.new_value())),
      blank_(open_handle(session, name_of(session, own_) + "-blank")) {
  for (std::size_t table = 0; table < kTables; ++table)
    tables_.emplace_back(session, name_of(session, table), shape_of(table));
}

bool Restorer::write(const Ids& rows, std::uint64_t value) {
  const TrainedTable& table = tables_[own_];
  Vectors numbers = table.new_rows(rows.size());
  for (std::size_t at = 0; at < rows.size(); ++at) {
    for (std::size_t column = 0; column < table.shape().columns; ++column)
      numbers.set(at, column, number_at(value, rows[at], column));
  }
  const ff_step step = table.step(rows, numbers.data());
  return session_.write_rows(writes_of(kRestored, own_, rows, value),
                             [&] { return ff_write_rows(&step.rows, 1); }) == FF_OK &&
         session_.write_rows(writes_of(kRestoredStates, own_, rows, value),
                             [&] { return ff_set_states(&step, 1); }) == FF_OK;
}

// The command must not outlive this process, whose successor takes the table over.
bool Restorer::run_command(const std::string& words) const {
  const std::string line = "exec setpriv --pdeathsig KILL fairfetch " + words + " --node " +
                           std::to_string(session_.node) + " >/dev/null";
  return std::system(line.c_str()) == 0;  // NOLINT(concurrency-mt-unsafe,*-command-processor)
}

bool Restorer::save() {
  if (dice_.below(4) != 0) {
    snapshot_.emplace(session_, std::vector{tables_[own_].region()});
    if (!snapshot_->copies.empty()) to_restore_ = Source::kSnapshot;
  } else {
    const auto take = [&] {
      return run_command("checkpoint " + checkpoints_ + ' ' + name_of(session_, own_))
                 ? FF_OK
                 : FF_UNAVAILABLE;
    };
    if (session_.call(take, Kind::kCheckpoint) == FF_OK) to_restore_ = Source::kCheckpoint;
  }
  return to_restore_ != Source::kNone;
}

bool Restorer::restore() {
  std::vector<Entry> entries = writes_of(kRestored, own_, all_rows(), saved_value_);
  std::ranges::copy(writes_of(kRestoredStates, own_, all_rows(), saved_value_),
                    std::back_inserter(entries));
  const auto run = [&] {
    if (to_restore_ == Source::kCheckpoint)
      return run_command("restore " + checkpoints_) ? FF_OK : FF_WRITE_UNKNOWN;
    const ff_restore_part part{tables_[own_].region(),
                               snapshot_ ? snapshot_->copies[0].get() : blank_.get()};
    return ff_restore(&part, 1);
  };
  return session_.write_rows(std::move(entries), run, Kind::kRestore) == FF_OK;
}

// A restore that fails is repeated.
void Restorer::save_change_and_restore() {
  if (to_restore_ == Source::kNone) {
    saved_value_ = 1 + dice_.below(kMostValue);
    if (!write(all_rows(), saved_value_) || !save()) return;
    Ids changed = all_rows();
    const std::uint64_t one_in = dice_.rank(64);
    std::erase_if(changed,
                  [&](auto row) { return row >= kWatchedRows && dice_.below(one_in) != 0; });
    write(changed, 1 + dice_.below(kMostValue));
    std::this_thread::sleep_for(std::chrono::milliseconds(dice_.rank(100)));  // For the readers.
  }
  if (!restore()) return;
  to_restore_ = Source::kNone;
  read(own_, all_rows());
  snapshot_.reset();
}

void Restorer::read(std::size_t table, const Ids& rows, Kind kind) {
  for (const std::uint32_t space : {kRestored, kRestoredStates}) {
    Vectors found = tables_[table].new_rows(rows.size());
    const ff_step step = tables_[table].step(rows, found.data());
    std::vector<Entry> entries = session_.read_rows(
        space, table, rows,
        [&] { return space == kRestored ? ff_read_rows(&step.rows, 1) : ff_get_states(&step); },
        [&](std::size_t at) { return value_in(found, at, rows[at], shape_of(table).columns); });
    for (Entry& entry : entries) entry.kind = kind;
    session_.record.add(entries);
  }
}

// Mostly the rows that every round changes, which it has cached.
void Restorer::watch() {
  const std::uint64_t limit = dice_.below(16) == 0 ? kTableRows : kWatchedRows;
  read(dice_.below(kTables), {dice_.below(limit)});
}

void Restorer::audit() {
  for (std::size_t table = 0; table < kTables; ++table) read(table, all_rows(), Kind::kAudit);
}

}  // namespace promise
