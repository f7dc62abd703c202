// The cache, a plain gather and one that prefetches take turns. Each turn has new ids, or the
// second gather would find its rows in the processor's cache.
#include <fmt/format.h>

#include <barrier>
#include <thread>

#include "base/clock.h"
#include "lone_cache.h"
#include "traffic.h"

namespace ff {
namespace {

constexpr RegionId kRegion = 1;
constexpr std::size_t kIdsPerTurn = 1 << 17;
constexpr int kTurns = 11;

enum class Kind : std::uint8_t { kSealed, kWritten, kPinned };
constexpr std::array kKindNames{"sealed", "written", "pinned"};

struct Table {
  Table(std::size_t row_length, Kind table_kind)
      : length(row_length),
        kind(table_kind),
        local((length <= 128 ? 128 : 256) << 20),
        cache(local.size() * 5 / 4) {
    local.advise(MADV_HUGEPAGE);
    std::ranges::fill(local.bytes(), std::byte{1});
    const std::size_t unit = kind == Kind::kPinned ? kBlockBytes : length;
    if (kind == Kind::kPinned) cache.pin(kRegion, local.size() / kBlockBytes);
    LoneCache::Thread thread(cache, 0);
    std::vector<Piece> pieces(256);
    std::vector<std::byte> out(pieces.size() * unit);
    for (std::uint64_t row = 0; row < 4 * local.size() / unit;) {
      for (Piece& piece : pieces) piece = row_piece(row++ % (local.size() / unit), unit);
      thread.read(kRegion, false, pieces, out.data());
    }
    // From then on each hit must look at its block's stamp.
    if (kind == Kind::kWritten) cache.invalidate({kRegion, ~0U});
  }

  std::size_t length;
  Kind kind;
  MemoryMap local;
  LoneCache cache;
};

void gather(const Table& table, std::span<const std::uint32_t> ids, std::size_t ahead,
            std::byte* out) {
  const std::size_t length = table.length;
  const std::byte* rows = table.local.data();
  for (std::size_t at = 0, expected = 0; at < ids.size(); ++at) {
    for (; ahead != 0 && expected < std::min(at + ahead, ids.size()); ++expected) {
      for (std::size_t line = 0; line < length; line += kCacheLine) {
        expect_read(rows + ids[expected] * length + line);
      }
    }
    std::memcpy(out + at * length, rows + ids[at] * length, length);
  }
}

using Times = std::array<std::vector<double>, 3>;  // In ns a row, of each turn of each contestant.

Times run_turns(const Table& table, Seat seat, bool is_zipf, std::size_t batch,
                std::barrier<>& together) {
  LoneCache::Thread thread(table.cache, seat);
  Random random(seat);
  const std::uint64_t rows = table.local.size() / table.length;
  std::vector<std::uint32_t> ids(kIdsPerTurn);
  std::vector<Piece> pieces(batch);
  const MemoryMap out(batch * table.length);
  const auto read = [&](std::span<const std::uint32_t> some) {
    std::ranges::transform(some, pieces.begin(),
                           [length = table.length](auto id) { return row_piece(id, length); });
    thread.read(kRegion, table.kind == Kind::kWritten, pieces, out.data());
  };
  Times times;
  for (int turn = 0; turn < kTurns; ++turn) {
    for (std::size_t who = 0; who < times.size(); ++who) {
      for (std::uint32_t& id : ids) id = is_zipf ? zipf_row(random, rows) : random.below(rows);
      together.arrive_and_wait();
      const Nanos start = clock_now();
      for (auto rest = std::span(ids); !rest.empty(); rest = rest.subspan(batch)) {
        const std::size_t ahead = who == 2 ? std::min<std::size_t>(4096 / table.length, 24) : 0;
        who == 0 ? read(rest.first(batch)) : gather(table, rest.first(batch), ahead, out.data());
      }
      together.arrive_and_wait();
      times[who].push_back(static_cast<double>(clock_now() - start) / kIdsPerTurn);
    }
  }
  for (auto& each : times) std::ranges::sort(each);
  return times;
}

void print_case(const Table& table, bool is_zipf, std::size_t batch, int threads) {
  std::barrier together(threads);
  std::vector<std::jthread> others;
  for (int seat = 1; seat < threads; ++seat) {
    others.emplace_back([&, seat] { run_turns(table, seat, is_zipf, batch, together); });
  }
  const auto [cache, plain, prefetched] = run_turns(table, 0, is_zipf, batch, together);
  constexpr int kMedian = kTurns / 2;
  fmt::print("{:4} {:8}{:8}{:5} {:7.1f} {:7.1f} {:7.1f} {:7.1f} {:7.2f} {:7.2f}\n", table.length,
             kKindNames[static_cast<int>(table.kind)], is_zipf ? "zipf" : "uniform", batch,
             cache[kMedian], cache.back(), plain[kMedian], prefetched[kMedian],
             cache[kMedian] / plain[kMedian], cache[kMedian] / prefetched[kMedian]);
}

}  // namespace

void print_hit_times(int threads) {
  fmt::print(" row region  ids     batch  ns/row   worst   plain   ahead  /plain  /ahead\n");
  for (const std::size_t length : {128, 512}) {
    for (const Kind kind : {Kind::kSealed, Kind::kWritten, Kind::kPinned}) {
      const Table table(length, kind);
      for (const bool is_zipf : {true, false}) {
        for (const std::size_t batch : {16, 4096}) print_case(table, is_zipf, batch, threads);
      }
    }
  }
}

}  // namespace ff
