// Replaces a server's damaged blocks with other servers' sound copies. A
// server that has lost its part in a shard keeps the blocks until the primary wants none of them.
//
// These rules see to it that a damaged block is repaired while any sound copy exists, and that no
// move or write makes its bytes pass for sound.
// 1. A server checks a block when it loads it, sends it whole or first changes it in an epoch, and
//    when an agent has found it damaged. A *scrubber* checks all the others in the background.
// 2. A copy that knows a block to be damaged asks the shard's other servers for a sound one. The
//    shard counts as degraded until all have answered. That includes one that is down, unless it is
//    known to have crashed without a save.
// 3. No copy makes a new version from bytes that it knows to be damaged. Reads and partial updates
//    wait for those answers, and then give `FF_CORRUPT`. For a server that is down they wait until
//    it is back or forgotten, but only ten times `suspect_ms` if the controllers took it for
//    crashed.
// 4. A sound copy of the same version is always taken. If the damaged version is of an earlier
//    epoch, the primary takes any version from a server that had all of that epoch's acknowledged
//    writes, since the two differ only by unfinished ones. If a block with unfinished writes can't
//    be repaired, the primary asks for a new epoch, in which that undoes them.
// 5. So that there always is such a server, a primary first *seeds* a backup that may lack a block:
//    before the block's first write of an epoch, the backup confirms it as it stands.
// 6. Bytes that replace a damaged block of an earlier epoch stay doubtful, and in that epoch, until
//    the backup has them. So whoever could repair the block still can.
// 7. A server that has lost its part in a shard offers its blocks to the primary, and frees them
//    only when that wants no more.
#pragma once

#include <map>
#include <set>

#include "server/replica.h"

namespace ff {

// How far a server's blocks of one shard are known to have every acknowledged write.
struct Coverage {
  Epoch full_epoch = 0;  // All have those up to this epoch,
  Epoch fill_epoch = 0;  // and those below `filled` up to this one.
  BlockKey filled;

  [[nodiscard]] Epoch epoch_of(BlockKey key, const Block& block) const;
  FF_FIELDS(full_epoch, fill_epoch, filled.region, filled.block)
};

class Repairer {
 public:
  explicit Repairer(Replica& replica) : replica_(replica) {}

  // Checks a block, and asks for a sound copy if it fails.
  bool is_sound(ShardId shard, BlockKey key, Block& block);
  // The same for the shard's first block at or after `from`, which it moves on. False if none is.
  bool check_next(ShardId shard, BlockKey& from);
  // Empty if it is sound. Else kRetry while it awaits a copy, and then kCorrupt.
  std::optional<Reason> objection_to(ShardId shard, BlockKey key, Block& block);
  // Whether another of the shard's servers has yet to answer for a damaged block.
  [[nodiscard]] bool awaits_copy(ShardId shard) const;
  // The same, of those that can be asked now.
  [[nodiscard]] bool is_repairing(ShardId shard) const;
  // As Replica::receive, for one that fails its checksum at its source.
  bool receive_damaged(ShardId shard, const BlockCopy& copy);
  // And for one that passes it.
  bool receive_sound(ShardId shard, const BlockCopy& copy);
  // For the bytes that a primary puts in place of a damaged block of this version. It stays in that
  // epoch until the backup has them, so that the servers that could repair the block still can.
  [[nodiscard]] Version provisional_version(Version damaged) const;

  void on_offer(LinkId link, const Offer& offer, Nanos now);
  // The damaged block that a sound copy is for, or null.
  Block* target_of(const Repair& repair);
  // False if the copy might lack an acknowledged write.
  bool take(const Repair& repair, Block& block);

  // The backup may have the damage too, so no server is released until it has confirmed the block.
  void note_passed_on(ShardId shard, BlockKey key) { passed_on_[shard].insert(key); }
  // Some of those that an earlier epoch left unconfirmed, if a server waits to be released.
  std::vector<std::pair<ShardId, BlockKey>> take_stalled() { return std::exchange(stalled_, {}); }
  // For a copy that could not be used when it came.
  void ask_again(ShardId shard, BlockKey key) { damage_[shard].blocks[++last_number_] = key; }

  // No copy can be brought up to date with a damaged block's unfinished writes. They can be undone
  // only under a new epoch, which the controller is asked for.
  void give_up_epoch(ShardId shard) { given_up_[shard] = replica_.map().shards[shard].epoch; }
  // The function says whether a damaged block may yet be repaired from a disk.
  void add_to(Heartbeat& heartbeat, const std::function<bool(ShardId, BlockKey)>& is_on_disk);

  // Empty if its own is damaged too.
  std::optional<Repair> sound_copy(ShardId shard, BlockKey key);
  // Both concern a shard that it is leaving: the primary wants blocks of it, or wants no more.
  void put_off_offer(ShardId shard, Nanos now);
  void on_released(ShardId shard);

  // For a map under which the data in the store was this id's.
  void note_roles(const ClusterMap& map);
  // For an answer from the primary, all of whose blocks this filling backup has taken.
  void note_filled(const Pulled& pulled);
  // By shard. It is saved with the blocks.
  [[nodiscard]] const std::vector<Coverage>& coverage() const { return coverage_; }
  void set_coverage(std::vector<Coverage> coverage) { coverage_ = std::move(coverage); }
  // Frees the shards that were reset, and begins to leave those in which it has no part.
  // Data whose id has gone to another process stays: it may be the last copy of a reset shard.
  void on_map(const ClusterMap& old, bool is_replaced);
  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const { return std::min(next_round_, next_check_); }

 private:
  // Of one shard.
  struct Damage {
    std::map<std::uint64_t, BlockKey> blocks;    // By a rising number. Some may be sound by now.
    std::map<ServerId, std::uint64_t> supplied;  // The last that each has answered for.
    std::map<ServerId, std::uint64_t> asked;     // And been asked for.
    std::set<ServerId> others;  // Seen down, or leaving. They may have copies, with no part.
    std::map<BlockKey, Version> outdated;  // The last of the other copy's that came too late.
    std::set<BlockKey> urged;              // Calls have waited for these.
    std::vector<BlockKey> urgent;          // Those of them that are still to be asked for.
  };

  // Whether it is a copy that serves or backs the shard.
  [[nodiscard]] bool holds(ShardId shard) const;
  [[nodiscard]] std::vector<ServerId> unanswered(ShardId shard, const Damage& damage) const;
  [[nodiscard]] static bool has_answered(const Damage& damage, ServerId server);
  // Those of them that can be asked now.
  [[nodiscard]] std::vector<ServerId> unasked(ShardId shard, const Damage& damage) const;
  // The blocks to ask that server for, again or next. None if it has answered for all.
  Wanted next_wanted(ShardId shard, Damage& damage, ServerId server);
  // Up to which this server's block has every acknowledged write.
  [[nodiscard]] Epoch covered_epoch(ShardId shard, BlockKey key, const Block& block) const;
  [[nodiscard]] bool may_ask(ShardId shard, Nanos now) const;
  void ask_urgently(ShardId shard, Damage& damage, Nanos now);
  void note_down_servers(Damage& damage) const;
  // Whether one of those that have not answered is down, and may come back with its data.
  [[nodiscard]] bool awaits_return(const Damage& damage) const;
  void note_departures(const ClusterMap& old);
  void end_waits(Nanos now);
  // Whether a block is still damaged that some server, up or down, has not answered for.
  bool may_yet_repair(ShardId shard);
  // Whether a server that is leaving the shard must keep it for now.
  [[nodiscard]] bool awaits_fill(ShardId shard) const;
  // Whether the backup has yet to confirm a block that was put in place of a damaged one.
  bool is_passing_on(ShardId shard);
  // False until then, and while the shard has no other whole copy, and this primary is still
  // checking its own.
  bool may_release(ShardId shard);
  void check_blocks(Nanos now);
  void offer(ShardId shard);
  void begin_epoch(ShardId shard);
  void drop(ShardId shard);

  Replica& replica_;
  std::map<ShardId, Damage> damage_;
  std::uint64_t last_number_ = 0;
  std::map<ShardId, Nanos> leaving_;  // With the time of its next offer.
  std::map<ShardId, Epoch> given_up_;
  std::map<ServerId, Nanos> crashed_;  // Calls wait for each until then. 0: not set yet.
  std::set<ServerId> written_off_;     // They have waited that long for these.
  std::map<ShardId, std::set<BlockKey>> passed_on_;  // Some may be confirmed by now.
  std::vector<std::pair<ShardId, BlockKey>> stalled_;
  std::vector<Coverage> coverage_;
  std::map<ShardId, BlockKey> checking_;  // With the next key.
  std::set<ShardId> checked_;
  Nanos next_round_ = kNever;
  Nanos next_check_ = kNever;
};

}  // namespace ff
