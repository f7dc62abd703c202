// A primary's writes. Patches are applied in their turn, on top of unfinished ones too, and
// answered once their blocks are committed. Reads of a doubtful block wait here, and later writes
// wait for them.
#pragma once

#include "server/commits.h"
#include "server/patch_walk.h"

namespace ff {

class PrimaryWrites {
 public:
  // Serves a read again that has waited for a block.
  using Resume = std::function<void(Lane, const Transfer&, Nanos)>;

  PrimaryWrites(Replica& replica, Resume resume)
      : replica_(replica), resume_(std::move(resume)), commits_(replica) {}

  void on_write(LinkId link, Lane lane, const Write& write, Nanos now);
  static bool is_write(const Transfer& transfer) { return transfer.task / kFirstTask == 1; }
  // It is this write's turn on the link.
  void serve(const Transfer& transfer, Nanos now);
  // While they are held, writes from the bulk lane wait after their turn.
  void hold_batches(bool held, Nanos now);

  // Resumes the read once the doubtful block is settled, or its shard has changed. That may be
  // before it returns. False if the block can't be settled now.
  bool await_commit(Lane lane, const Transfer& read, BlockKey key, ShardId shard, Nanos now);

  void on_replicated(const Replicated& reply, Nanos now);
  void on_released(std::span<const CommitId> commits, Nanos now);
  void on_closed(LinkId link, Nanos now) { commits_.on_closed(link, now); }
  void on_map(Nanos now);

  void advance(Nanos now) { commits_.advance(now); }
  [[nodiscard]] Nanos next_due() const { return commits_.next_due(); }

 private:
  static constexpr std::uint64_t kFirstTask = std::uint64_t{1} << 62;

  // A write that has arrived.
  struct Staged {
    LinkId link = kNoLink;
    Lane lane = Lane::kDemand;
    Write write;                  // Without its patches.
    std::vector<std::byte> left;  // Those that have been neither applied nor refused.
    std::uint32_t commits = 0;
    Written answer;
  };
  struct Waiter {
    Lane lane;
    Transfer transfer;
  };

  [[nodiscard]] bool can_commit(ShardId shard, Epoch epoch, Nanos now) const;
  [[nodiscard]] bool must_wait(const Block& block, const BlockPatches& patches,
                               const Write& write) const;
  void apply(std::uint64_t task, Nanos now);
  void launch(Staged& staged, Lane lane, Nanos now);
  // True if they were all replaced whole.
  bool apply_blocks(std::uint64_t task, Staged& staged, Nanos now);
  // Empty unless it is refused.
  std::optional<Reason> apply_block(Staged& staged, WriteLog::Record& record, Block& block,
                                    const BlockPatches& patches);
  void set_left(Staged& staged, std::vector<std::byte> left);
  void finish(const Commits::Commit& commit);
  void answer_if_done(std::uint64_t task);
  void wake(BlockKey key, Block& block);
  // Answers for the commits that have ended, and goes on with whatever waited for them.
  void conclude(Nanos now);

  Replica& replica_;
  Resume resume_;
  Commits commits_;
  absl::flat_hash_map<std::uint64_t, Staged> staged_;  // By Transfer::task.
  absl::flat_hash_map<TenantId, std::size_t> staged_bytes_;
  absl::flat_hash_map<BlockKey, std::vector<Waiter>> waiting_;
  std::deque<Waiter> woken_reads_;
  std::deque<std::uint64_t> woken_writes_;
  std::vector<Transfer> held_;
  bool holds_batches_ = false;
  bool is_concluding_ = false;
  std::uint64_t next_task_ = kFirstTask;
  PatchWalk walk_;
};

}  // namespace ff
