#include "rows.h"

#include <thread>

namespace promise {
namespace {

constexpr std::size_t kMostRanges = 4096;
constexpr std::size_t kMostBytes = 1 << 20;
constexpr std::uint64_t kMostAdded = 1 << 24;
constexpr std::uint64_t kModelBlocks = 512;
constexpr std::uint64_t kWatchedRows = 4;
constexpr std::uint64_t kLooksAtARow = 500;

// Empty unless the ranges are whole blocks.
std::vector<std::uint64_t> blocks_of(const Ranges& ranges) {
  std::vector<std::uint64_t> blocks;
  for (const std::uint64_t offset : ranges.offsets) {
    if (ranges.length != FF_BLOCK_SIZE || offset % FF_BLOCK_SIZE != 0) return {};
    blocks.push_back(offset / FF_BLOCK_SIZE);
  }
  return blocks;
}

Entry entry_of(const Cell& cell, Kind kind, std::int64_t start_ns, std::uint64_t value) {
  return {start_ns, 0, value, cell.space, static_cast<std::uint32_t>(cell.offset), 1, kind};
}

// What lies at an offset of a region whose blocks were all loaded with this value.
void fill_loaded(std::uint32_t space, std::uint64_t value, std::uint64_t at, Bytes out) {
  while (!out.empty()) {
    const Block words = content(space, at / FF_BLOCK_SIZE, value);
    const auto rest = std::as_bytes(std::span(words)).subspan(at % FF_BLOCK_SIZE);
    const std::size_t size = std::min(rest.size(), out.size());
    std::ranges::copy(rest.first(size), out.begin());
    out = out.subspan(size);
    at += size;
  }
}

// Little-endian integers of `size` bytes, which wrap.
void add_integers(Bytes sums, Bytes terms, std::size_t size) {
  for (unsigned i = 0, carry = 0; i < terms.size(); ++i) {
    if (i % size == 0) carry = 0;
    carry += std::to_integer<unsigned>(sums[i]) + std::to_integer<unsigned>(terms[i]);
    sums[i] = static_cast<std::byte>(std::exchange(carry, carry >> 8));
  }
}

}  // namespace

const std::map<std::string, RowWorker::Step>& RowWorker::steps() {
  static const std::map<std::string, Step> kSteps{{"rows", &RowWorker::use_rows},
                                                  {"counters", &RowWorker::use_counters},
                                                  {"watch", &RowWorker::watch},
                                                  {"ranges", &RowWorker::gather_sealed},
                                                  {"model", &RowWorker::use_model}};
  return kSteps;
}

// Mostly a few, and now and then thousands.
std::size_t RowWorker::draw_count(std::size_t length) {
  const std::size_t most = std::min(kMostRanges, kMostBytes / length);
  return dice_.rank(dice_.below(8) == 0 ? most : std::min<std::size_t>(most, 32));
}

// Scattered or in order, with repeats, and a row or a few in each range.
Ranges RowWorker::draw_rows(const Region& region) {
  const std::span tables = tables_of(region.space);
  const Table& table = tables[dice_.below(tables.size())];
  const std::uint64_t rows = dice_.below(4) == 0 ? 2 + dice_.below(3) : 1;
  const std::uint64_t limit = table.rows() - rows + 1;
  std::vector<std::uint64_t> offsets(draw_count(rows * table.row_bytes));
  const std::uint64_t way = dice_.below(8);
  for (std::uint64_t row = dice_.skewed(limit); std::uint64_t & offset : offsets) {
    offset = table.offset_of(row);
    if (way == 0) {
      row = (row + rows) % limit;
    } else {
      row = way < 3 ? dice_.below(limit) : dice_.skewed(limit);
    }
  }
  return {offsets, rows * table.row_bytes};
}

// Those that hold the rows which others are using.
Ranges RowWorker::draw_blocks(const Region& region) {
  std::vector<std::uint64_t> offsets = draw_rows(region).offsets;
  offsets.resize(std::min<std::size_t>(offsets.size(), 1 + dice_.below(3)));
  for (std::uint64_t& offset : offsets) offset -= offset % FF_BLOCK_SIZE;
  return {offsets, FF_BLOCK_SIZE};
}

// Any length, at any offsets. Many repeat, and some lie so close that they overlap.
Ranges RowWorker::draw_bytes(const Region& region) {
  constexpr std::array<std::size_t, 4> kUsualLengths{8, 100, 256, FF_BLOCK_SIZE};
  const bool is_usual = dice_.below(2) == 0;
  const std::size_t length = is_usual ? kUsualLengths.at(dice_.below(kUsualLengths.size()))
                                      : dice_.rank(std::size_t{3} * FF_BLOCK_SIZE);
  const std::uint64_t last = region.blocks * FF_BLOCK_SIZE - length;
  const std::uint64_t step = is_usual ? length : 1;
  std::vector<std::uint64_t> offsets(draw_count(length));
  const bool is_close = dice_.below(4) == 0;
  for (std::uint64_t at = dice_.below(last + 1); std::uint64_t & offset : offsets) {
    at = is_close ? std::min(last, at + dice_.below(2 * length))
                  : dice_.skewed(last / step + 1) * step;
    offset = at;
  }
  if (dice_.below(2) == 0) std::ranges::shuffle(offsets, dice_);
  return {offsets, length};
}

template <typename Function>
ff_status RowWorker::call(const Ranges& ranges, const Function& function) {
  std::uint64_t blocks = 0;
  for (const std::uint64_t offset : ranges.offsets) {
    blocks += (offset % FF_BLOCK_SIZE + ranges.length - 1) / FF_BLOCK_SIZE + 1;
  }
  return session_.call(function, Kind::kCall, extra_timeouts(blocks));
}

ff_status RowWorker::gather(const Region& region, Ranges& ranges) {
  const std::vector<std::uint64_t> blocks = blocks_of(ranges);
  return call(ranges, [&] {
    return blocks.empty()
               ? ff_gather(region.handle, ranges.offsets.data(), ranges.offsets.size(),
                           ranges.length, ranges.data.data())
               : ff_read_batch(region.handle, blocks.data(), blocks.size(), ranges.data.data());
  });
}

ff_status RowWorker::scatter(const Region& region, const Ranges& ranges) {
  const std::vector<std::uint64_t> blocks = blocks_of(ranges);
  return call(ranges, [&] {
    return blocks.empty() || dice_.below(2) == 0
               ? ff_scatter(region.handle, ranges.offsets.data(), ranges.offsets.size(),
                            ranges.length, ranges.data.data())
               : ff_write_batch(region.handle, blocks.data(), blocks.size(), ranges.data.data());
  });
}

ff_status RowWorker::add(const Region& region, const Ranges& ranges, ff_element element) {
  return call(ranges, [&] {
    return ff_scatter_add(region.handle, ranges.offsets.data(), ranges.offsets.size(),
                          ranges.length, ranges.data.data(), element);
  });
}

// Then waits for none, some or all of them to arrive.
void RowWorker::hint(const Region& region, const Ranges& ranges) {
  session_.call(
      [&] {
        return ff_hint_ranges(region.handle, ranges.offsets.data(), ranges.offsets.size(),
                              ranges.length);
      },
      Kind::kCall);
  std::this_thread::sleep_for(std::chrono::microseconds(dice_.rank(5000) - 1));
}

void RowWorker::maybe_hint(const Region& region, const Ranges& ranges) {
  if (dice_.below(3) == 0) hint(region, ranges);
}

void RowWorker::read(const Region& region, Ranges ranges, Kind kind) {
  const std::int64_t start_ns = now_ns();
  const ff_status status = gather(region, ranges);
  const std::int64_t end_ns = now_ns();
  std::vector<Entry> entries;
  for (const Cell& cell : ranges.cells(region.space)) {
    if (!cell.holds_a_value()) continue;
    entries.push_back(entry_of(cell, kind, start_ns, cell.value()));
    if (status != FF_OK) break;
  }
  session_.record.end({entries, session_.record.reserve(entries.size())}, status, end_ns);
}

void RowWorker::write(const Region& region, Ranges ranges) {
  const bool adds = region.space == kCounters;
  std::vector<Entry> entries;
  for (const Cell& cell : ranges.cells(region.space)) {
    const std::uint64_t value = adds ? 1 + dice_.below(kMostAdded) : dice_.new_value();
    cell.fill(value);
    if (cell.holds_a_value()) entries.push_back(entry_of(cell, Kind::kWrite, 0, value));
  }
  Record::Batch batch = session_.record.begin(std::move(entries));
  const ff_status status = adds ? add(region, ranges, FF_UINT64) : scatter(region, ranges);
  session_.record.end(std::move(batch), status, now_ns());
}

void RowWorker::use(const Region& region) {
  const std::uint64_t choice = dice_.below(100);
  if (choice < 2) return read(region, draw_blocks(region));
  if (choice < 3 && region.space == kRows) return write(region, draw_blocks(region));
  const Ranges ranges = draw_rows(region);
  if (choice < 20) return write(region, ranges);
  if (choice < 50) hint(region, ranges);
  if (choice < 27) write(region, ranges);  // It overtakes the hinted rows, or finds them cached.
  read(region, ranges);
}

// Reads one hot row over and over. So it seldom waits, and sees its cached copy during a cut too.
void RowWorker::watch() {
  if (watched_ == nullptr || dice_.below(kLooksAtARow) == 0) {
    watched_ = dice_.below(2) == 0 ? &session_.rows : &session_.counters;
    const Table& table = tables_of(watched_->space)[1 + dice_.below(2)];
    watched_row_ = {{table.offset_of(Dice::spread(dice_.rank(kWatchedRows), table.rows()))},
                    table.row_bytes};
  }
  read(*watched_, watched_row_);
}

// Right reads are folded into one entry. `expect` fills a buffer with what lies at an offset.
template <typename Expect>
void RowWorker::check(const Region& region, Ranges ranges, std::uint32_t record_as,
                      const Expect& expect) {
  Entry entry{now_ns(), 0, kSealedValue, record_as, 0, 1, Kind::kRead};
  entry.status = gather(region, ranges);
  entry.end_ns = now_ns();
  entry.count = ranges.offsets.size();
  std::vector<std::byte> right(ranges.length);
  for (std::size_t i = 0; i < ranges.offsets.size() && entry.status == FF_OK; ++i) {
    expect(ranges.offsets[i], right);
    if (std::ranges::equal(ranges[i], right)) continue;
    entry.value = kGarbage;
    entry.block = ranges.offsets[i];
  }
  session_.record.add(entry);
  if (entry.status == FF_DATA_LOST && record_as == kModel) model_.clear();
}

void RowWorker::check_ranges(const Region& region, std::uint64_t value, std::uint32_t record_as) {
  const Ranges ranges = draw_bytes(region);
  maybe_hint(region, ranges);
  check(region, ranges, record_as, std::bind_front(fill_loaded, region.space, value));
}

void RowWorker::read_sealed(Ranges ranges) {
  check(session_.sealed, std::move(ranges), kSealed,
        std::bind_front(fill_loaded, kSealed, kSealedValue));
}

// With one writer every byte is known, so ranges may overlap in any way.
void RowWorker::use_model() {
  if (model_.empty()) {
    if (modelled_.handle != nullptr) ff_close(modelled_.handle);
    modelled_ = session_.create_private(kModel, kModelBlocks);
    if (modelled_.handle != nullptr) model_.resize(kModelBlocks * FF_BLOCK_SIZE);
    return;
  }
  const auto expect = [&](std::uint64_t at, Bytes out) {
    std::memcpy(out.data(), &model_[at], out.size());
  };
  const Ranges ranges = draw_bytes(modelled_);
  maybe_hint(modelled_, ranges);
  check(modelled_, ranges, kModel, expect);
  if (model_.empty() || dice_.below(2) == 0) return;
  maybe_hint(modelled_, ranges);
  change_model(ranges);
  if (model_.empty()) return;
  maybe_hint(modelled_, ranges);
  check(modelled_, ranges, kModel, expect);
}

// After a write that may yet take effect, nothing is known, and the region is given up.
void RowWorker::change_model(Ranges ranges) {
  constexpr std::array kIntegers{FF_UINT8, FF_INT16, FF_UINT32, FF_INT64};
  std::ranges::generate(ranges.data, [&] { return static_cast<std::byte>(dice_()); });
  const bool adds = dice_.below(2) == 0;
  std::uint64_t ends = ranges.length;
  for (const std::uint64_t offset : ranges.offsets) ends |= offset;
  const std::size_t power = std::min<std::size_t>(std::countr_zero(ends), dice_.below(4));
  Entry entry{now_ns(), 0, 0, kModel, 0, 1, Kind::kWrite};
  entry.status = adds ? add(modelled_, ranges, kIntegers.at(power)) : scatter(modelled_, ranges);
  entry.end_ns = now_ns();
  entry.count = ranges.offsets.size();
  session_.record.add(entry);
  if (entry.status == FF_TIMEOUT || entry.status == FF_UNAVAILABLE) return;
  if (entry.status != FF_OK) return model_.clear();
  for (std::size_t i = 0; i < ranges.offsets.size(); ++i) {
    const Bytes place = Bytes(model_).subspan(ranges.offsets[i], ranges.length);
    if (!adds) std::ranges::fill(place, std::byte{0});
    add_integers(place, ranges[i], std::size_t{1} << power);
  }
}

void RowWorker::audit(const Region& region) {
  for (std::uint64_t block = 0; block < region.blocks; ++block) {
    read(region, {{block * FF_BLOCK_SIZE}, FF_BLOCK_SIZE}, Kind::kAudit);
  }
}

}  // namespace promise
