// Real processes share a row cache, and are stopped and killed wherever they happen to be.
#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "cache/row_rig.h"

namespace ff {
namespace {

// Short blocks and a small cache, so that the workers spend their time changing it.
constexpr std::size_t kStressedPages = 256;
constexpr std::size_t kPageBytes = 128;
constexpr Seat kWorkers = 4;
constexpr RegionId kPinned = 2;
constexpr std::uint32_t kPinnedBlocks = 40;

struct Tally {
  std::atomic<std::uint64_t> batches, hits, wrong;
};

class RowStressTest : public testing::Test {
 protected:
  void TearDown() override {
    for (Seat seat = 0; seat <= kWorkers; ++seat) {
      EXPECT_EQ(tally(seat).wrong, 0);
      EXPECT_GT(tally(seat).hits, 100);
    }
    EXPECT_TRUE(rig.are_blocks_whole());
  }

  [[nodiscard]] Tally& tally(Seat seat) const {
    return reinterpret_cast<Tally*>(tallies.data())[seat];
  }
  void read_batch(RowReader& reader, Seat seat, Random& luck) const {
    const RegionId region = luck.chance(0.2) ? kPinned : 1;
    std::vector<Piece> pieces(1 + luck.below(48));
    for (Piece& piece : pieces) {
      const std::uint64_t row = luck.below(luck.chance(0.4) ? 2 * kPinnedBlocks : 800);
      const std::uint64_t offset = mix(row) % 64;
      piece = {static_cast<std::uint32_t>(row / 2), static_cast<std::uint16_t>(offset),
               static_cast<std::uint16_t>(1 + mix(row + 1) % (kPageBytes - offset))};
    }
    if (luck.chance(0.5)) return reader.hint(region, pieces);
    tally(seat).hits += pieces.size() - reader.read(region, pieces);
    tally(seat).wrong += reader.wrong;
    ++tally(seat).batches;
  }
  void work(Seat seat, std::uint64_t seed, const std::stop_token& stop = {}) const {
    RowReader reader(rig, seat);
    for (Random luck(seed); !stop.stop_requested();) read_batch(reader, seat, luck);
  }
  void await_batch(Seat seat) const {
    for (const std::uint64_t before = tally(seat).batches; tally(seat).batches == before;) {
      std::this_thread::sleep_for(std::chrono::microseconds(20));
    }
  }

  // The agent and one more reader, for long enough that most of the cache is used again.
  void go_on() {
    const bool reads_blocks = random.chance(0.2);
    if (random.chance(0.3)) rig.pages.unpin(kPinned);
    for (int step = 0; step < 40; ++step) {
      const auto block = [&](int among) { return static_cast<std::uint32_t>(random.below(among)); };
      rig.write({1 + block(2), block(random.chance(0.7) ? kPinnedBlocks : 400)});
      if (reads_blocks) rig.read_block({3, block(40)});
      if (rig.rows.state->wants_pages != 0) rig.lend_once();
      read_batch(own_reader, kWorkers, random);
    }
    if (random.chance(0.6)) rig.pin(kPinned, kPinnedBlocks);
    if (random.chance(0.02)) rig.drop(1);
    ASSERT_TRUE(rig.are_blocks_whole());
  }

  void start(Seat seat) {
    const std::uint64_t seed = random();
    workers[seat] = check_system(fork(), "fork");
    if (workers[seat] != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    work(seat, seed);
  }
  // Returns whether it was in the middle of adding rows.
  bool halt(Seat seat, int signal) const {
    await_batch(seat);
    kill(workers[seat], signal);
    int status = 0;
    waitpid(workers[seat], &status, WUNTRACED);
    EXPECT_EQ(WIFSTOPPED(status) ? WSTOPSIG(status) : WTERMSIG(status), signal);
    return rig.rows.seats[seat].is_writing != 0;
  }
  [[nodiscard]] std::size_t held_segments() const {
    return std::ranges::count_if(rig.rows.segments, [](const RowSegment& segment) {
      return segment.holder != 0 && segment.holder != RowSegment::kAgent;
    });
  }

  RowRig rig{kStressedPages, kPageBytes};
  RowReader own_reader{rig, kWorkers};
  MemoryMap tallies = RowRig::inherited((kWorkers + 1) * sizeof(Tally));
  std::array<pid_t, kWorkers> workers{};
  Random random{1};
};

TEST_F(RowStressTest, ThreadsReadOnlyRightBytes) {
  std::vector<std::jthread> threads(kWorkers);
  for (Seat seat = 0; seat < kWorkers; ++seat) {
    threads[seat] =
        std::jthread([=, this](const std::stop_token& stop) { work(seat, seat, stop); });
  }
  for (Seat seat = 0; seat <= kWorkers; ++seat) {
    while (tally(seat).batches < 3000) go_on();
  }
}

TEST_F(RowStressTest, AStoppedProcessHoldsNobodyUpAndSpoilsNothingWhenItGoesOn) {
  for (Seat seat = 0; seat < kWorkers; ++seat) start(seat);
  for (int caught = 0; caught < 100;) {
    const auto seat = static_cast<Seat>(random.below(kWorkers));
    caught += halt(seat, SIGSTOP) ? 1 : 0;
    go_on();
    kill(workers[seat], SIGCONT);
  }
  for (Seat seat = 0; seat < kWorkers; ++seat) halt(seat, SIGKILL);
}

TEST_F(RowStressTest, WhatKilledProcessesHeldComesBackWithTheirSeats) {
  for (Seat seat = 0; seat < kWorkers; ++seat) start(seat);
  for (int caught = 0; caught < 100;) {
    const auto seat = static_cast<Seat>(random.below(kWorkers));
    caught += halt(seat, SIGKILL) ? 1 : 0;
    go_on();
    start(seat);
  }
  for (Seat seat = 0; seat < kWorkers; ++seat) halt(seat, SIGKILL);
  EXPECT_LE(held_segments(), 2 * kWorkers);
  for (Seat seat = 0; seat < kWorkers; ++seat) RowWriter().sit(rig.rows, seat);
  EXPECT_EQ(held_segments(), 0);

  rig.pages.unpin(kPinned);
  std::vector<Piece> table(kStressedPages * kPageBytes / row_record_bytes(48) * 8 / 10);
  for (std::uint32_t row = 0; Piece & piece : table) piece = {row++, 0, 48};
  for (int step = 0; step < 30'000; ++step) {
    own_reader.hits(4, table[random.below(table.size())]);
    rig.lend();
  }
  EXPECT_EQ(own_reader.read(4, table), 0);
  EXPECT_LE(rig.rows.room_bytes(), rig.blocks.lent_pages() * kPageBytes);
}

}  // namespace
}  // namespace ff
