// Each figure is the percentage of reads that were fetched, once the first third has gone by.
#include <fmt/format.h>

#include <functional>

#include "lone_cache.h"
#include "traffic.h"

namespace ff {
namespace {

constexpr std::size_t kBatch = 256;

// The row of each read, by its number.
using Pattern = std::function<std::uint64_t(std::uint64_t)>;

struct Stream {
  std::size_t length = 0;
  Pattern pattern;
  bool is_hinted = false;  // Each batch, before the one before it is read.
};

std::vector<Piece> batch_of(const Stream& stream, std::uint64_t first) {
  std::vector<Piece> pieces(kBatch);
  for (Piece& piece : pieces) piece = row_piece(stream.pattern(first++), stream.length);
  return pieces;
}

// The streams take turns. For a hinted one it also prints how many its reads had to fetch.
void print_run(std::size_t cache_bytes, std::uint64_t reads, const std::vector<Stream>& streams) {
  const LoneCache cache(cache_bytes);
  LoneCache::Thread thread(cache, 0);
  std::vector<std::byte> out(kBatch * kBlockBytes);
  std::vector<std::vector<Piece>> next(streams.size());
  std::vector<double> fetched(streams.size());
  std::vector<double> late(streams.size());
  for (std::uint64_t first = 0; first < reads; first += kBatch) {
    const double weight = first < reads / 3 ? 0 : 150.0 / static_cast<double>(reads);
    for (RegionId at = 0; at < streams.size(); ++at) {
      const auto now = std::exchange(next[at], batch_of(streams[at], first));
      const std::size_t early = streams[at].is_hinted ? thread.hint(at + 1, next[at]) : 0;
      const std::size_t missed = now.empty() ? 0 : thread.read(at + 1, false, now, out.data());
      fetched[at] += weight * static_cast<double>(early + missed);
      late[at] += weight * static_cast<double>(missed);
    }
  }
  for (std::size_t at = 0; at < streams.size(); ++at) {
    fmt::print(" {:7.2f}", fetched[at]);
    if (streams[at].is_hinted) fmt::print(" ({:.3f})", late[at]);
  }
}

// `fit` is the cache's size over a row's with its header.
std::vector<std::pair<const char*, Pattern>> patterns(Random& random, std::uint64_t fit) {
  return {
      {"zipf, 25%", [&random, fit](auto) { return zipf_row(random, 4 * fit); }},
      {"zipf, 5%", [&random, fit](auto) { return zipf_row(random, 20 * fit); }},
      {"uniform, 25%", [&random, fit](auto) { return random.below(4 * fit); }},
      {"fits in 96%", [&random, fit](auto) { return random.below(fit * 96 / 100); }},
      {"fits in 100%", [&random, fit](auto) { return random.below(fit); }},
      {"phases", [&random, fit](auto at) { return at / (3 * fit) * fit + random.below(fit / 2); }},
      {"zipf phases",
       [&random, fit](auto at) { return at / (6 * fit) * 4 * fit + zipf_row(random, 4 * fit); }},
      {"window", [&random, fit](auto at) { return at / 5 + random.below(fit / 4); }},
      {"twice", [fit](auto at) { return at / 2 + at % 2 * fit / 8; }},
      {"loop of 120%", [fit](auto at) { return at % (fit * 6 / 5); }},
      {"new loops", [fit](auto at) { return at / (10 * fit) * fit + at % (fit * 3 / 4); }},
  };
}

}  // namespace

void print_miss_rates(std::size_t cache_bytes) {
  Random random(1);
  fmt::print("{:14}    64 B   128 B   512 B  4096 B   128 B, hinted\n", "");
  for (std::size_t number = 0; number < patterns(random, 1).size(); ++number) {
    fmt::print("{:14}", patterns(random, 1)[number].first);
    for (Stream stream : {Stream{64}, {128}, {512}, {4096}, {128, {}, true}}) {
      const std::uint64_t fit = cache_bytes / (stream.length + 16);
      stream.pattern = patterns(random, fit)[number].second;
      print_run(cache_bytes, 30 * fit, {stream});
    }
    fmt::print("\n");
  }
  fmt::print("\nShort rows that fill half of the cache, beside long ones that are read once:\n");
  const std::uint64_t lists = cache_bytes / 2 / 80;
  for (const bool is_hinted : {false, true}) {
    print_run(cache_bytes, 30 * lists,
              {{64, [&](auto) { return random.below(lists); }},
               {512, [&](auto) { return random.below(100 * lists); }, is_hinted}});
    fmt::print("\n");
  }
}

}  // namespace ff
