// The index of a keyed table, on plain memory. Its tasks take turns one range at a time, by a seed.
#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <set>
#include <thread>

#include "client/keyed/eras.h"
#include "client/keyed/known_keys.h"
#include "client/keyed/search.h"

namespace ff::keyed {
namespace {

using Goal = Search::Goal;

// One range of an access. A write has its own bytes, since it may outlive its task.
struct Move {
  Access::Kind kind = Access::kRead;
  std::uint64_t offset = 0;
  std::size_t length = 0;
  std::byte* out = nullptr;
  std::vector<std::byte> bytes;
};

bool may_be_forgotten(Key key) { return key % 3 == 0; }

struct Process {
  explicit Process(const Header& header) : layout("table", header) {}

  Layout layout;
  Spares spares;
  std::unique_ptr<Task> task;
  Search* search = nullptr;  // Null for a listing.
  bool is_checked = true;
  Goal goal = Goal::kFind;
  std::vector<Key> keys;
  std::size_t due = 0;  // So many rows were known when its task began.
  std::vector<Move> moves;
};

class World {
 public:
  World(std::uint64_t seed, std::uint32_t columns, std::size_t processes,
        std::size_t block_bytes = kBlockBytes)
      : random(seed),
        header_{.rows = {columns, 1, seed},
                .salt = random(),
                .block_bytes = block_bytes - block_bytes % (columns * sizeof(float))} {
    const Space space;
    memory.resize(kHeaderBytes + kFirstBlocks * header_.block_bytes);
    std::memcpy(&memory[kHeaderBytes], &space, sizeof space);
    while (all.size() < processes) all.push_back(std::make_unique<Process>(header_));
  }

  void begin_search(Process& process, std::vector<Key> keys, Goal goal) {
    auto search = std::make_unique<Search>(process.layout, keys, goal,
                                           std::exchange(process.spares, {}), random());
    process.search = search.get();
    process.task = std::move(search);
    process.keys = std::move(keys);
    process.goal = goal;
    process.due = known.size();
  }

  void begin_listing(Process& process) const {
    process.search = nullptr;
    process.keys.clear();
    process.task = std::make_unique<Listing>(process.layout, [&](const Bucket& bucket) {
      for (std::size_t at = 0; at < bucket.count; ++at) {
        if (!bucket.is_forgotten(at)) process.keys.push_back(bucket.keys[at]);
      }
    });
    process.due = known.size();
  }

  void step(Process& process, std::size_t count) {
    for (; count != 0 && process.task; --count) {
      if (process.moves.empty()) advance(process);
      if (process.moves.empty()) return end(process);
      apply(process.moves.back());
      process.moves.pop_back();
    }
  }

  // As a call does that times out. Its swaps may yet take effect.
  void fail_call(Process& process) {
    if (process.search != nullptr) process.spares.add(process.search->take_spares());
    for (Move& move : std::exchange(process.moves, {})) {
      if (move.kind == Access::kSwap) late.push_back(std::move(move));
    }
    process.task.reset();
  }

  void apply(const Move& move) {
    if (move.kind == Access::kGrow) return memory.resize(std::max(memory.size(), move.length));
    const std::size_t block = header_.block_bytes;
    if (move.offset != offsetof(Header, era)) {
      ASSERT_TRUE(move.offset >= kHeaderBytes && move.offset < memory.size());
      ASSERT_LE((move.offset - kHeaderBytes) % block + move.length, block);
    }
    std::byte* const place = &memory[move.offset];
    const std::size_t half = move.length / 2;
    if (move.kind == Access::kRead) {
      std::memcpy(move.out, place, move.length);
    } else if (move.kind == Access::kWrite) {
      std::ranges::copy(move.bytes, place);
    } else if (std::memcmp(place, move.bytes.data(), half) == 0) {
      std::memcpy(place, &move.bytes[half], half);
    }
  }

  struct Known {
    Place row = 0;
    std::size_t order = 0;
  };

  Random random;
  std::vector<std::byte> memory;
  std::vector<std::unique_ptr<Process>> all;
  std::vector<Move> late;
  std::map<Key, Known> known;

 private:
  void advance(Process& process) {
    for (const Access& access : process.task->advance()) {
      if (access.kind == Access::kGrow) process.moves.push_back({access.kind, 0, access.length});
      auto* data = static_cast<std::byte*>(access.data);
      for (const std::uint64_t offset : access.offsets) {
        Move& move = process.moves.emplace_back(Move{access.kind, offset, access.length, data});
        if (access.kind != Access::kRead) move.bytes.assign(data, data + access.length);
        data += access.length;
      }
    }
    std::shuffle(process.moves.begin(), process.moves.end(), random);
  }

  // The first to learn of a row finds its initial value, and trains it: it writes the key there.
  void check_row(const Process& process, Key key, Search::Found found) {
    const Place row = found.row;
    if (process.goal == Goal::kForget && row != 0) {
      ASSERT_TRUE(found.is_forgotten);
    } else if (process.goal == Goal::kMake || !may_be_forgotten(key)) {
      ASSERT_FALSE(found.is_forgotten);
    }
    if (row == 0) {
      ASSERT_FALSE(process.goal == Goal::kMake ||
                   (known.contains(key) && known[key].order < process.due));
      return;
    }
    const auto [first, is_new] = known.try_emplace(key, Known{row, known.size()});
    ASSERT_EQ(row, first->second.row);
    std::byte* const bytes = &memory[process.layout.offset_of_row(row)];
    if (is_new) {
      std::vector<std::byte> initial(process.layout.row_bytes());
      process.layout.fill_initial(key, initial.data());
      ASSERT_EQ(std::memcmp(bytes, initial.data(), initial.size()), 0);
      std::memcpy(bytes, &key, sizeof key);
    }
    ASSERT_EQ(std::memcmp(bytes, &key, sizeof key), 0);
  }

  void end(Process& process) {
    const std::unique_ptr<Task> task = std::move(process.task);
    if (!process.is_checked) return;
    if (process.search != nullptr) {
      for (const Key key : process.keys) check_row(process, key, process.search->result_for(key));
      return process.spares.add(process.search->take_spares());
    }
    const std::set<Key> listed(process.keys.begin(), process.keys.end());
    ASSERT_EQ(listed.size(), process.keys.size());
    for (const auto& [key, row] : known) {
      ASSERT_TRUE(row.order >= process.due || may_be_forgotten(key) || listed.contains(key));
    }
  }

  const Header header_;
};

// Neighbours on both sides of 0.
std::vector<Key> keys_around_zero(std::size_t count) {
  std::vector<Key> keys(count);
  for (std::size_t at = 0; at < count; ++at) keys[at] = at - count / 2;
  return keys;
}

void begin_random_search(World& world, Process& process, const std::vector<Key>& keys) {
  Random& random = world.random;
  std::vector<Key> some(1 + random.below(80));
  const std::size_t end = std::min(world.known.size() + 100, keys.size());
  for (Key& key : some) key = keys[end - 1 - random.below(random.chance(0.8) ? 100 : end)];
  Goal goal = Goal::kMake;
  if (random.chance(0.3)) goal = random.chance(0.5) ? Goal::kFind : Goal::kForget;
  if (goal == Goal::kForget) std::erase_if(some, std::not_fn(may_be_forgotten));
  world.begin_search(process, std::move(some), goal);
}

void race_and_fail(World& world, const std::vector<Key>& keys, std::size_t turns) {
  Random& random = world.random;
  for (std::size_t turn = 0; turn < turns && !testing::Test::HasFailure(); ++turn) {
    // Each in turn is stopped for as long as the table takes to double.
    const std::size_t stopped = std::bit_width(turn);
    const std::size_t count = world.all.size();
    Process& process = *world.all[(stopped + 1 + random.below(count - 1)) % count];
    if (!process.task && random.chance(0.1)) {
      world.begin_listing(process);
    } else if (!process.task) {
      begin_random_search(world, process, keys);
    }
    world.step(process, 1 + random.below(200));
    if (process.task && random.chance(0.1)) world.fail_call(process);
    if (!random.chance(0.3)) continue;
    for (const Move& move : std::exchange(world.late, {})) world.apply(move);
  }
}

TEST(KeyedIndexTest, EachKeyHasOneRowOfItsOwnThoughProcessesRaceStopAndFail) {
  const std::vector<Key> keys = keys_around_zero(2000);
  for (std::uint64_t seed = 0; seed < 24 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    World world(seed, std::array{2U, 25U, 513U}[seed % 3], 2 + seed % 4,
                seed % 6 == 0 ? kLeastBlockBytes : kBlockBytes);
    race_and_fail(world, keys, seed < 6 ? 600 : 100);
    Process& last = *world.all[0];  // The others stay where they are.
    if (last.task) world.fail_call(last);
    const auto count_after = [&](const std::vector<Key>& some, Goal goal) {
      world.begin_search(last, some, goal);
      world.step(last, SIZE_MAX);
      world.begin_listing(last);
      world.step(last, SIZE_MAX);
      return last.keys.size();
    };
    EXPECT_EQ(count_after(keys, Goal::kMake), keys.size());
    std::vector<Key> some;
    std::ranges::copy_if(keys, std::back_inserter(some), may_be_forgotten);
    EXPECT_EQ(count_after(some, Goal::kForget), keys.size() - some.size());
  }
}

// Two processes forget keys, each of its own, and may fail at any point. A writer remembers what is
// listed in a settled era.
TEST(KeyedIndexTest, NoKeyIsForgottenDuringASettledEra) {
  const std::vector<Key> keys = keys_around_zero(120);
  std::size_t settled_eras = 0;
  for (std::uint64_t seed = 0; seed < 60 && !HasFailure(); ++seed) {
    World world(seed, 2, 3);
    Random& random = world.random;
    Process& writer = *world.all[2];
    world.begin_search(writer, keys, Goal::kMake);
    world.step(writer, SIZE_MAX);
    std::array<std::optional<Search>, 2> searches;
    std::map<std::uint64_t, std::size_t> listed_in;
    for (int turn = 0; turn < 100; ++turn) {
      const std::size_t which = random.below(2);
      Process& process = *world.all[which];
      process.is_checked = false;
      if (!process.task && searches[which]) {
        searches[which].reset();
        process.task = std::make_unique<Settling>(process.layout, random());
      } else if (!process.task) {
        const std::vector<Key> some{3 * random.below(20)};
        process.task = std::make_unique<Unsettling>(
            searches[which].emplace(process.layout, some, Goal::kForget), random());
      }
      world.step(process, 1 + random.below(which == 0 ? 6 : 60));
      if (random.chance(0.05)) world.fail_call(process);
      if (random.chance(0.1)) {
        for (const Move& move : std::exchange(world.late, {})) world.apply(move);
      }
      std::uint64_t era = 0;
      std::memcpy(&era, &world.memory[offsetof(Header, era)], sizeof era);
      if (Header::is_unsettled(era)) continue;
      world.begin_listing(writer);
      world.step(writer, SIZE_MAX);
      ASSERT_EQ(listed_in.try_emplace(era, writer.keys.size()).first->second, writer.keys.size())
          << "seed " << seed;
    }
    settled_eras += listed_in.size();
  }
  EXPECT_GT(settled_eras, 200);
}

TEST(KeyedIndexTest, ProcessesThatAllMakeTheSameKeysTakeLittleRoom) {
  constexpr std::uint32_t kColumns = 32;
  const std::vector<Key> keys = keys_around_zero(20'000);
  World world(1, kColumns, 5);
  const auto makers = std::span(world.all).first(4);
  for (const auto& each : makers) world.begin_search(*each, keys, Goal::kMake);
  while (std::ranges::any_of(makers, [](const auto& each) { return each->task != nullptr; })) {
    world.step(*makers[world.random.below(makers.size())], 50);
  }
  EXPECT_LT(world.memory.size(), keys.size() * kColumns * sizeof(float) * 5 / 4);
  // This one still knows only the directory's first segment.
  world.begin_search(*world.all.back(), keys, Goal::kFind);
  world.step(*world.all.back(), SIZE_MAX);
}

TEST(KnownKeysTest, ThreadsGetTheRightRowOrNoneAsItGrowsAndForgets) {
  KnownKeys known(64 << 10);
  std::array<std::jthread, 3> threads;
  for (std::uint64_t seed = 0; std::jthread & thread : threads) {
    thread = std::jthread([&known, random = Random(++seed)]() mutable {
      for (int turn = 0; turn < 20'000; ++turn) {
        const Key key = random.below(10'000);
        std::uint64_t row = 0;
        if (!known.find({&key, 1}, &row)) known.add(key, static_cast<Place>(key + 1));
        ASSERT_TRUE(row == 0 || row == key + 1);
      }
    });
  }
}

TEST(KnownKeysTest, ItKeepsNearlyAllWhileItHasRoom) {
  KnownKeys known(4 << 20);
  const std::vector<Key> keys = keys_around_zero(24'000);
  for (const Key key : keys) known.add(key, 7);
  std::vector<std::uint64_t> rows(keys.size());
  known.find(keys, rows.data());
  EXPECT_GE(std::ranges::count(rows, 7U), 23'990);
}

}  // namespace
}  // namespace ff::keyed
