// A server's work as a backup: it takes replicated writes, and pulls the shards that it is filling.
#pragma once

#include <map>
#include <set>

#include "server/forwarded_steps.h"
#include "server/repairer.h"

namespace ff {

class Backup {
 public:
  Backup(Replica& replica, Repairer& repairer) : replica_(replica), repairer_(repairer) {}

  void on_patches(LinkId link, Lane lane, const ReplicatePatches& message, Nanos now);
  // Takes the patches that have been prepared, in their link's order, and releases their tasks.
  void finish_task(WriteTask& task);
  void on_paid(const Paid& paid);
  void on_replicate(LinkId link, const Replicate& message, Nanos now);
  void on_fill(LinkId link, const Fill& message);
  // True if that has ended a merge, whose shard is out of use until the controller hears of it.
  bool on_pulled(LinkId link, const Pulled& reply, Nanos now);
  void on_closed(LinkId link, Nanos now);
  void on_map(Nanos now);
  // While paused, it asks for no more blocks.
  void pause_fills(bool paused, Nanos now);

  // Those that no primary counts on any more.
  void forget_vectors(Nanos now);
  // Tells the primaries once it is no longer nearly full.
  void withdraw_notices();

  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const { return next_pull_; }
  // The fills that the controller may now record as done.
  [[nodiscard]] std::vector<ShardEpoch> finished(Nanos now) const;

 private:
  struct Filling {
    Epoch epoch = 0;
    std::vector<ServerId> sources;  // Still to be read, the last one first.
    BlockKey cursor;
    LinkId asked_on = kNoLink;  // kNoLink if no pull is in flight.
    bool missed_block = false;  // In the pull in flight.
    Nanos not_before = 0;
    Epoch source_map_epoch = 0;
  };

  [[nodiscard]] bool backs(ShardId shard, Epoch epoch) const;
  void take_patches(LinkId link, Lane lane, const ReplicatePatches& message,
                    PreparedWrite& prepared);
  // False if it still lacks the version that they make.
  bool take_block(Block& block, PreparedWrite& prepared, PreparedWrite::Item& item, Version base,
                  Bytes debts, WriteLog::Record& record);
  // Does nothing unless its own copy of the source is sound, and of the primary's version.
  void take_share(Block& block, const BlockHead& head, FrameShare share, WriteLog::Record& record);
  void answer(LinkId link, Lane lane, Replicated reply);
  Filling* find(LinkId link, ShardId shard, Epoch epoch);
  // False if it was damaged on the way, or finds no room.
  bool take_copy(ShardId shard, const BlockCopy& copy);
  // Gives the places of those for which it has no sound block of that very version.
  std::vector<std::uint32_t> take_bare_seeds(const ReplicatePatches& message);
  void pull(ShardId shard, Filling& filling, Nanos now);
  void retry_later(Filling& filling, Nanos now);

  Replica& replica_;
  Repairer& repairer_;
  std::map<ShardId, Filling> fillings_;
  std::set<LinkId> told_nearly_full_;
  PreparedWrite prepared_{replica_.reads};  // Under the lock.
  // Patches that overtook those before them would miss their bases.
  std::map<LinkId, std::deque<WriteTask*>> tasks_;
  std::map<LinkId, StepReceiver> receivers_;
  Nanos next_pull_ = kNever;
  bool is_paused_ = false;
};

}  // namespace ff
