// Answers, under the machine's lock, for the pieces that readers could not: it has damaged blocks
// repaired and missing ones loaded, and lets demand wait for the writes that it met.
#pragma once

#include "server/primary_writes.h"

namespace ff {

class Archive;

class Referrals {
 public:
  Referrals(Replica& replica, Repairer& repairer, PrimaryWrites& writes, Archive& archive)
      : replica_(replica), repairer_(repairer), writes_(writes), archive_(archive) {}

  // The block that it waited for is settled, or its shard has changed.
  void resume(const Transfer& transfer, Nanos now);
  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const {
    return replica_.reads.referrals.empty() ? next_review_ : 0;
  }

 private:
  struct Case {
    OrderPtr order;
    Referral::Item item;
    bool is_prefetch = false;
  };

  void take(const Referral& referral, Nanos now);
  void decide(const Case& each, Nanos now);
  void answer_absent(const OrderPtr& order, AnswerRange range, Nanos now);
  void await_write(const Case& each, ShardId shard, BlockKey key, const Block& block, Nanos now);
  // For a block of a state that a step has yet to be paid to.
  void withhold(const Case& each, ShardId shard, BlockKey key, Block& block, Nanos now);
  // Keeps the case until `resume` is given the transfer.
  Transfer park(const Case& each, Nanos now);
  void drop_prefetch(const Case& each);
  void refuse(const Case& each, Reason reason);

  Replica& replica_;
  Repairer& repairer_;
  PrimaryWrites& writes_;
  Archive& archive_;
  absl::btree_map<std::uint64_t, Case> waiting_;  // By Transfer::task.
  std::uint64_t last_task_ = 0;
  Nanos next_review_ = kNever;
};

}  // namespace ff
