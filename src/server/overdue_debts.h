// The debts that no step may be left to pay: those that a primary has from before its map or from
// another copy, and those whose payment has failed. See debts.h.
//
// Their rows may have the step already, so the blocks of the state that they are owed to are served
// to nobody. PrimaryWrites pays them of its own accord, a few at a time, since a failure can leave
// very many, and a server that is busy for long is taken for dead.
//
// A debt that release 0.3.0 saved lacks the length of its state's blocks, and so doesn't show which
// block it is for. All of that state is withheld until an agent that has it open has told the
// length.
#pragma once

#include <absl/container/btree_set.h>

#include "server/replica.h"

namespace ff {

class OverdueDebts {
 public:
  // What one block owes to one state, up to one of its versions.
  struct Account {
    ShardId shard = 0;
    BlockKey debtor;
    DebtHead last;
  };

  explicit OverdueDebts(Replica& replica) : replica_(replica) {}

  // All that the block owes now is in arrears, if this server is its primary.
  void note(ShardId shard, BlockKey debtor);
  // The same for the blocks of the shards that have changed. It must come before the new map is
  // published to readers.
  void on_map(const ClusterMap& old);
  // The block may have come to owe nothing, or to be able to pay.
  void look_again(BlockKey debtor);
  // For an agent that holds a lease, as each reader of a state does.
  void ask_for_shapes(LinkId link);
  void on_state_shape(const StateShape& answer);
  // Looks at the next few blocks. Gives what they still owe, and lets the other states be read.
  std::vector<Account> review(Nanos now);
  [[nodiscard]] Nanos next_due() const;

  [[nodiscard]] bool has(BlockKey debtor) const { return debtors_.contains(debtor); }
  // The debtor is doubtful and damaged, so it can pay only once it is repaired or written whole.
  void note_damage(BlockKey debtor) {
    if (has(debtor)) damaged_.insert(debtor);
  }
  // Those that have been found so, and owe to this block.
  [[nodiscard]] std::vector<BlockKey> damaged_debtors_of(BlockKey state) const;

 private:
  struct Debtor {
    ShardId shard = 0;
    std::uint64_t sequence = 0;  // Later debts are their own steps' to pay.
    std::vector<BlockKey> withheld;
    std::vector<RegionId> unshaped;  // States that it owes to at unknown places.
  };

  // Withholds just the blocks that it owes to, and adds its accounts. Forgets it if it owes
  // nothing.
  void update(BlockKey key, std::vector<Account>& accounts);
  void list(BlockKey key, Debtor& debtor, std::vector<Account>& accounts);
  void withhold(Debtor& debtor, const DebtHead& debt);
  void release(ShardId shard, BlockKey key);
  // Adds one to the state's count in `unshaped_`, or takes one off.
  void count_unshaped(RegionId state, int change);
  // Adds the round's next block to `unreviewed_`, or ends the round.
  void go_round(Nanos now);

  Replica& replica_;
  absl::btree_map<BlockKey, Debtor> debtors_;
  absl::flat_hash_map<BlockKey, std::size_t> withheld_;       // How often the debtors name each.
  absl::btree_map<RegionId, std::int64_t> unshaped_;          // The same.
  absl::flat_hash_map<RegionId, std::uint16_t> block_bytes_;  // As agents have told them.
  absl::btree_set<BlockKey> unreviewed_;
  absl::btree_set<BlockKey> damaged_;
  // A round looks at every debtor, for the payments that have failed or could not begin.
  BlockKey round_from_;
  Nanos round_at_ = 0;
  Nanos gap_ns_ = 0;  // Between rounds. It grows while the map stays the same.
};

}  // namespace ff
