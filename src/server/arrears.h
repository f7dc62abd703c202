// The debts that no step may be left to pay: those that a primary has from before its map or from
// another copy, and those whose payment has failed. See debts.h.
//
// Their rows may have the step already, so the blocks of the state that they are owed to are served
// to nobody. PrimaryWrites pays them of its own accord.
#pragma once

#include "server/replica.h"

namespace ff {

class Arrears {
 public:
  // What one block owes to one state, up to one of its versions.
  struct Account {
    ShardId shard = 0;
    BlockKey debtor;
    DebtHead last;
  };

  explicit Arrears(Replica& replica) : replica_(replica) {}

  // All that the block owes now is in arrears, if this server is its primary.
  void note(ShardId shard, BlockKey debtor);
  // The same for every block. It must come before a new map is published to readers.
  void note_all();
  // Gives those that are still unpaid, and lets the others' states be read.
  std::vector<Account> review();

  [[nodiscard]] bool empty() const { return debtors_.empty(); }
  [[nodiscard]] bool has(BlockKey debtor) const { return debtors_.contains(debtor); }

 private:
  struct Debtor {
    ShardId shard = 0;
    std::uint64_t sequence = 0;  // Later debts are their own steps' to pay.
  };

  // Withholds the blocks that it owes to, and adds its accounts. False if it has none.
  bool list(BlockKey key, const Debtor& debtor, std::vector<Account>& accounts);
  void withhold(ShardId shard, const DebtHead& debt);

  Replica& replica_;
  absl::btree_map<BlockKey, Debtor> debtors_;
  absl::flat_hash_map<BlockKey, ShardId> withheld_;
};

}  // namespace ff
