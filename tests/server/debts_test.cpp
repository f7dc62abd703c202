#include "server/debts.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace ff {
namespace {

constexpr RegionId kTable = 1;
constexpr RegionId kState = 2;

// A block's debts, as the sequences that have made them.
struct Model {
  std::vector<std::uint64_t> owed;
  std::uint64_t sequence = 0;
  std::size_t due = 0;
};

std::vector<std::byte> debts_from(std::span<const std::uint64_t> sequences, std::uint32_t block) {
  std::vector<std::byte> bytes;
  for (const std::uint64_t sequence : sequences) {
    const DebtHead head{0, block, sequence, kState, static_cast<std::uint32_t>(sequence % 50)};
    append_head(bytes, head);
    bytes.resize(bytes.size() + head.length, static_cast<std::byte>(block));
  }
  return bytes;
}

void change_at_random(Random& random, BlockDebts& debts, BlockKey key, Model& model) {
  const std::uint64_t choice = random.below(10);
  if (choice < 4) {
    model.owed.push_back(++model.sequence);
    debts.add(0, key, debts_from({&model.sequence, 1}, key.block));
  } else if (choice < 6) {
    model.due = model.owed.size();
    debts.make_due(key, model.sequence);
  } else if (choice < 9 && model.due != 0) {
    debts.drop_paid(key, kState, model.owed[model.due - 1]);
    model.owed.erase(model.owed.begin(), model.owed.begin() + std::exchange(model.due, 0));
  } else if (choice == 9) {
    model.owed.resize(random.below(model.owed.size() + 1));
    model.due = 0;
    debts.replace(0, key, debts_from(model.owed, key.block));
  }
}

TEST(BlockDebts, OfNeighboursStayApart) {
  Random random(1);
  BlockDebts debts;
  constexpr std::array<std::uint32_t, 6> kBlocks{0, 1, 31, 32, 40, 64};
  std::array<Model, kBlocks.size()> models;
  for (int round = 0; round < 20'000; ++round) {
    const std::size_t changed = random.below(kBlocks.size());
    change_at_random(random, debts, {kTable, kBlocks[changed]}, models[changed]);
    const std::size_t at = random.below(kBlocks.size());
    const BlockKey key{kTable, kBlocks[at]};
    const std::span owed(models[at].owed);
    ASSERT_TRUE(std::ranges::equal(debts.of(key), debts_from(owed, key.block)));
    ASSERT_TRUE(
        std::ranges::equal(debts.due(key), debts_from(owed.first(models[at].due), key.block)));
  }
}

}  // namespace
}  // namespace ff
