// Replaces a server's damaged blocks with other servers' sound copies, and supplies its own. A
// server that has lost its part in a shard keeps the blocks until the primary wants none of them.
#pragma once

#include <map>

#include "server/replica.h"

namespace ff {

class Mender {
 public:
  explicit Mender(Replica& replica) : replica_(replica) {}

  // Checks a block, and asks for a sound copy if it fails.
  bool is_sound(ShardId shard, BlockKey key, Block& block);
  // Empty if it is sound. Else kRetry while that may be about to change, and then kCorrupt.
  std::optional<Reason> objection_to(ShardId shard, BlockKey key, Block& block);
  // Whether a server that is up has yet to answer for a damaged block.
  [[nodiscard]] bool is_mending(ShardId shard) const;
  // As Replica::receive, for one that fails its checksum at its source.
  bool receive_damaged(ShardId shard, const BlockCopy& copy);

  void on_damaged(const Damaged& report);
  void on_wanted(LinkId link, const Wanted& wanted, Nanos now);
  void on_offer(LinkId link, const Offer& offer, Nanos now);
  // The damaged block that a sound copy is for, or null.
  Block* target_of(const Mend& mend);
  // False if the copy might lack an acknowledged write.
  bool take(const Mend& mend, Block& block);

  // For a map under which the data in the store was this id's.
  void note_roles(const ClusterMap& map);
  // Frees the shards that were reset, and begins to leave those in which it has no part.
  void on_map(const ClusterMap& old);
  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const { return next_round_; }

 private:
  // Of one shard.
  struct Damage {
    std::map<std::uint64_t, BlockKey> blocks;    // By a rising number. Some may be sound by now.
    std::map<ServerId, std::uint64_t> supplied;  // The last that each has answered for.
  };

  // Whether it is a copy that serves or backs the shard.
  [[nodiscard]] bool holds(ShardId shard) const;
  [[nodiscard]] std::vector<ServerId> unasked(ShardId shard, const Damage& damage) const;
  // The next blocks to ask that server for. None if it has answered for all.
  Wanted next_wanted(ShardId shard, Damage& damage, ServerId server);
  [[nodiscard]] Epoch full_epoch(ShardId shard) const {
    return shard < full_epochs_.size() ? full_epochs_[shard] : 0;
  }
  void offer(ShardId shard);
  void drop(ShardId shard);

  Replica& replica_;
  std::map<ShardId, Damage> damage_;
  std::uint64_t last_number_ = 0;
  std::map<ShardId, Nanos> leaving_;  // With the time of its next offer.
  std::vector<Epoch> full_epochs_;    // By shard: see Mend.
  Nanos next_round_ = kNever;
};

}  // namespace ff
