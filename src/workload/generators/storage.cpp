// Search engines and databases.
#include "workload/generators/programs.h"

namespace ff::programs {

// Text search: merges the posting lists of two or three terms, then reads the best documents.
void postings(Tracer& tracer) {
  std::vector<std::uint64_t> starts = {0};
  while (starts.back() < tracer.data_bytes() * 3 / 4) {
    const std::uint64_t units =
        1 + zipf_rank(tracer.options().blocks / 32, 1.2, tracer.data_random());
    starts.push_back(starts.back() + units * 1000);
  }
  const Popularity terms(starts.size() - 1, 0.7, tracer.data_random());
  const FarArray lists = tracer.allocate("postings", starts.back(), 1);
  FarArray dictionary = tracer.allocate("dictionary", starts.size(), 64);
  FarArray documents = tracer.allocate("documents", tracer.data_bytes() / 4 / 6000, 6000);
  const Popularity best(documents.count, 0.9, tracer.data_random());
  std::array<FarArray, 3> cursors;
  for (FarArray& cursor : cursors) cursor = tracer.cursor(lists);
  while (!tracer.done()) {
    const Ids query = terms.draw(tracer.random().between(2, 3), tracer.random());
    for (const std::uint32_t term : query) tracer.read(dictionary, term);
    constexpr std::uint64_t kSteps = 256;  // Through the space of document ids.
    for (std::uint64_t step = 0; step < kSteps; ++step) {
      for (std::size_t i = 0; i < query.size(); ++i) {
        const std::uint64_t bytes = starts[query[i] + 1] - starts[query[i]];
        tracer.read(cursors[i], starts[query[i]] + bytes * step / kSteps);
        tracer.compute(0.4 * static_cast<double>(bytes) / kSteps);
      }
    }
    for (const std::uint32_t id : best.draw(3, tracer.random()))
      tracer.scan(documents, id, 1, 2000);
  }
}

// A log-structured store of three levels. A lookup asks each level's filter, and a range merges
// all.
void levels(Tracer& tracer) {
  constexpr std::uint64_t kRecordBytes = 256;
  struct Level {
    FarArray filter;
    FarArray index;
    FarArray records;
  };
  std::vector<Level> tree;
  for (const std::uint64_t percent : {3, 15, 78}) {
    const std::uint64_t count = tracer.data_bytes() * percent / 100 / kRecordBytes;
    const std::string name = "level" + std::to_string(tree.size());
    tree.push_back({tracer.allocate(name, count, 2), tracer.allocate(name, count, 4),
                    tracer.allocate(name, count, kRecordBytes)});
  }
  const std::uint64_t keys = tree.back().records.count;
  const Popularity prefixes(keys / 64, 0.8, tracer.data_random());
  while (!tracer.done()) {
    const std::uint64_t key = prefixes.draw(tracer.random()) * 64ULL + tracer.random().below(64);
    const std::uint64_t end = tracer.random().chance(0.15) ? key + tracer.random().below(600) : key;
    for (Level& level : tree) {
      const std::uint64_t place = key * level.records.count / keys;
      if (end == key) tracer.read(level.filter, place);
      const bool holds = mix(key) % keys < level.records.count;
      if (end == key && !holds) continue;
      tracer.read(level.index, place);
      tracer.scan(level.records, place, 1, 1000);
      if (end == key) break;
    }
    for (std::uint64_t next = key; next < std::min(end, keys); ++next) {
      for (Level& level : tree) tracer.read(level.records, next * level.records.count / keys);
      tracer.compute(80);
    }
  }
}

// Order entry: new orders read a customer and some stock, and recent orders are looked up and
// delivered. The stock that is in demand drifts.
void orders(Tracer& tracer) {
  const std::uint64_t bytes = tracer.data_bytes();
  FarArray customers = tracer.allocate("customers", bytes / 4 / 700, 700);
  FarArray stock = tracer.allocate("stock", bytes / 2 / 320, 320);
  FarArray log = tracer.allocate("orders", bytes / 4 / 2000, 2000, Tracer::Use::kWritable);
  const Ids by_rank = shuffled_ids(stock.count, tracer.data_random());
  const Popularity buyers(customers.count, 0.6, tracer.data_random());
  Random& random = tracer.random();
  const auto stock_of = [&](std::uint64_t order, std::uint64_t line) {
    Random lines(tracer.options().seed + order * 16 + line);
    return by_rank[(zipf_rank(stock.count, 0.85, lines) + stock.count - order / 8 % stock.count) %
                   stock.count];
  };
  for (std::uint64_t newest = log.count; !tracer.done();) {
    const bool is_new = random.chance(0.5);
    const std::uint64_t order = is_new ? ++newest : newest - zipf_rank(log.count, 0.7, random);
    tracer.scan(customers, buyers.draw(random), 1, 2000);
    if (!is_new) tracer.read(log, order % log.count);
    for (std::uint64_t line = 0; line < 5 + mix(order) % 11; ++line) {
      tracer.scan(stock, stock_of(order, line), 1, 700);
    }
    if (is_new) tracer.write(log, order % log.count);
  }
}

// Map tiles in Z order. Each viewer pans about a popular place, and reads the tiles that come into
// view.
void viewports(Tracer& tracer) {
  constexpr std::uint64_t kView = 6;
  const std::uint64_t side = std::uint64_t{1} << (std::bit_width(tracer.options().blocks) - 1) / 2;
  FarArray tiles = tracer.allocate("tiles", side * side, kBlockBytes);
  const Popularity places(side * side / 16, 0.7, tracer.data_random());
  const auto read_tile = [&](std::uint64_t x, std::uint64_t y) {
    std::uint64_t code = 0;
    for (int bit = 0; side >> bit > 1; ++bit)
      code |= ((x >> bit & 1) + (y >> bit & 1) * 2) << 2 * bit;
    tracer.scan(tiles, code, 1, 2500);
  };
  while (!tracer.done()) {
    const std::uint64_t place = places.draw(tracer.random()) * 16ULL;
    std::uint64_t x = place / 4 % side + tracer.random().below(3);
    std::uint64_t y = place / 4 / side * 4 + tracer.random().below(3);
    for (std::uint64_t i = 0; i < kView * kView; ++i) read_tile(x + i % kView, y + i / kView);
    while (tracer.random().chance(0.7)) {
      const bool east = tracer.random().chance(0.5);
      ++(east ? x : y);
      for (std::uint64_t i = 0; i < kView; ++i) {
        read_tile(x + (east ? kView - 1 : i), y + (east ? i : kView - 1));
      }
    }
  }
}

// Dashboards over metrics: each reads a recent stretch of a fixed set of series.
void dashboards(Tracer& tracer) {
  constexpr std::uint64_t kChunksPerSeries = 32;
  const std::uint64_t series = tracer.options().blocks / kChunksPerSeries;
  FarArray chunks = tracer.allocate("chunks", series * kChunksPerSeries, kBlockBytes);
  std::vector<Ids> boards(series / 2);
  const Popularity watched(series, 0.4, tracer.data_random());
  for (Ids& board : boards) {
    board = watched.draw(tracer.data_random().between(2, 12), tracer.data_random());
  }
  while (!tracer.done()) {
    const Ids& board = boards[zipf_rank(boards.size(), 0.7, tracer.random())];
    const std::uint64_t span = std::uint64_t{2} << tracer.random().below(5);
    for (const std::uint64_t id : board)
      tracer.scan(chunks, (id + 1) * kChunksPerSeries - span, span, 1500);
  }
}

// A star query: scans four columns of a range of facts, and looks up two dimensions for the rows
// that pass a filter.
void star_join(Tracer& tracer) {
  const std::uint64_t rows = tracer.data_bytes() * 2 / 3 / 32;
  std::vector<FarArray> facts;
  for (const std::uint64_t width : {4, 4, 8, 16})
    facts.push_back(tracer.allocate("facts", rows, width));
  FarArray parts = tracer.allocate("parts", tracer.data_bytes() / 4 / 128, 128);
  FarArray stores = tracer.allocate("stores", tracer.data_bytes() / 12 / 256, 256);
  const Popularity sold(parts.count, 0.9, tracer.data_random());
  while (!tracer.done()) {
    const std::uint64_t first = tracer.random().below(rows * 3 / 4);
    const double passing = 0.002 + 0.01 * tracer.random().unit();
    for (std::uint64_t row = first; row < first + rows / 4; ++row) {
      for (FarArray& column : facts) tracer.read(column, row);
      tracer.compute(8);
      if (!tracer.random().chance(passing)) continue;
      Random keys(row);
      tracer.read(parts, sold.draw(keys));
      tracer.read(stores, keys.below(stores.count));
    }
  }
}

// Quickselect's passes for many quantiles: two cursors meet in the middle of ever smaller ranges.
void partition(Tracer& tracer) {
  FarArray low = tracer.allocate("values", tracer.options().blocks, kBlockBytes);
  FarArray high = tracer.cursor(low);
  std::vector<std::pair<std::uint64_t, std::uint64_t>> ranges;
  while (!tracer.done()) {
    if (ranges.empty()) ranges.emplace_back(0, low.count);
    const auto [begin, end] = ranges.back();
    ranges.pop_back();
    const double pivot = 0.2 + 0.6 * tracer.random().unit();
    std::uint64_t left = begin;
    for (std::uint64_t right = end; left < right;) {
      const bool from_left = tracer.random().chance(pivot);
      tracer.scan(from_left ? low : high, from_left ? left++ : --right, 1, 1500);
    }
    if (end - begin < 64) continue;
    ranges.emplace_back(left, end);
    ranges.emplace_back(begin, left);
  }
}

}  // namespace ff::programs
