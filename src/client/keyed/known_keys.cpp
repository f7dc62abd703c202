#include "client/keyed/known_keys.h"

#include "base/expect.h"

namespace ff::keyed {
namespace {

constexpr std::size_t kWays = 5;
constexpr std::size_t kMostPerLine = 3;  // On average, while it can grow.
constexpr std::size_t kProbes = 8;
constexpr std::size_t kFirstLines = 64;
constexpr auto kAcquire = std::memory_order_acquire;
constexpr auto kRelease = std::memory_order_release;

}  // namespace

struct alignas(kCacheLine) KnownKeys::Line {
  std::array<std::atomic<Key>, kWays> keys;
  std::array<std::atomic<Place>, kWays> rows;
  std::atomic<std::uint32_t> version;  // Odd while a thread changes the line.

  // No branch could foresee the way.
  [[nodiscard]] Place find(Key key) const {
    const std::uint32_t before = version.load(kAcquire);
    std::size_t found = kWays;
#pragma GCC unroll 5
    for (std::size_t way = kWays; way != 0; --way) {  // Those in use come first.
      found = keys[way - 1].load(kAcquire) == key ? way - 1 : found;
      asm("" : "+r"(found));  // Or g++ makes branches of it.
    }
    if (found == kWays) return 0;
    const Place row = rows[found].load(kAcquire);
    return version.load(kAcquire) == (before & ~1U) ? row : 0;
  }

  // Does nothing if another thread is at it.
  void change(const auto& work) {
    std::uint32_t before = version & ~1U;
    if (!version.compare_exchange_strong(before, before + 1)) return;
    work();
    version.store(before + 2, kRelease);
  }

  void set(std::size_t way, Key key, Place row) {
    change([&] {
      keys[way].store(key, kRelease);
      rows[way].store(row, kRelease);
    });
  }
};

KnownKeys::KnownKeys(std::size_t most_bytes)
    : memory_(std::bit_ceil(std::max(most_bytes, kFirstLines * sizeof(Line)))),
      lines_(kFirstLines) {}

KnownKeys::Line& KnownKeys::line(std::size_t index) const {
  return reinterpret_cast<Line*>(memory_.data())[index];
}

bool KnownKeys::find(std::span<const Key> keys, std::uint64_t* rows) const {
  constexpr std::size_t kAhead = 32;
  const std::size_t mask = lines_ - 1;
  const Line* const lines = &line(0);
  std::array<std::size_t, kAhead> homes;
  const auto expect = [&](std::size_t at) {
    if (at < keys.size()) expect_read(&lines[homes[at % kAhead] = mix(keys[at]) & mask]);
  };
  for (std::size_t at = 0; at < kAhead; ++at) expect(at);
  // A key that is not in its own line waits here, while the next line is fetched.
  std::array<std::size_t, kAhead> late;
  std::size_t late_count = 0;
  bool knows_all = true;
  const auto find_late = [&] {
    for (const std::size_t at : std::span(late).first(std::exchange(late_count, 0))) {
      for (std::size_t probe = 1; rows[at] == 0 && probe < kProbes; ++probe) {
        rows[at] = lines[(mix(keys[at]) + probe) & mask].find(keys[at]);
      }
      knows_all = knows_all && rows[at] != 0;
    }
  };
  for (std::size_t at = 0; at < keys.size(); ++at) {
    const std::size_t home = homes[at % kAhead];
    expect(at + kAhead);
    rows[at] = lines[home].find(keys[at]);
    if (rows[at] != 0) continue;
    if (late_count == late.size()) find_late();
    expect_read(&lines[(home + 1) & mask]);
    late[late_count++] = at;
  }
  find_late();
  return knows_all;
}

void KnownKeys::add(Key key, Place row) {
  if (std::uint64_t known = 0; find({&key, 1}, &known)) return;
  std::size_t lines = lines_;
  if (++count_ > kMostPerLine * lines && lines * sizeof(Line) < memory_.size() &&
      lines_.compare_exchange_strong(lines, 2 * lines)) {
    // Otherwise each lookup in a large table misses the TLB.
    ::madvise(memory_.data(), 2 * lines * sizeof(Line), MADV_HUGEPAGE);
    spread(lines);
  }
  put(key, row);
}

void KnownKeys::put(Key key, Place row) {
  const std::size_t mask = lines_ - 1;
  for (std::size_t probe = 0; probe < kProbes; ++probe) {
    Line& each = line((mix(key) + probe) & mask);
    for (std::size_t way = 0; way < kWays; ++way) {
      if (each.rows[way] == 0) return each.set(way, key, row);
    }
  }
  line(mix(key) & mask).set(mix(count_) % kWays, key, row);
}

// Meanwhile others may miss a key, and ask the index.
void KnownKeys::spread(std::size_t old_lines) {
  for (Line& old : std::span(&line(0), old_lines)) {
    std::array<std::pair<Key, Place>, kWays> taken{};
    old.change([&] {
      for (std::size_t way = 0; way < kWays; ++way) {
        taken[way] = {old.keys[way], old.rows[way]};
        old.rows[way].store(0, kRelease);
      }
    });
    for (const auto& [key, row] : taken) {
      if (row != 0) put(key, row);
    }
  }
}

}  // namespace ff::keyed
