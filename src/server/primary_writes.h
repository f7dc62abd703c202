// A primary's writes. Patches are applied in their turn, on top of unfinished ones too, and
// answered once their blocks are committed. Reads of a doubtful block wait here, and later writes
// wait for them. Nothing waits here for longer than its agent does.
#pragma once

#include "server/commits.h"
#include "server/late_writes.h"
#include "server/overdue_debts.h"
#include "server/payment.h"
#include "server/salvaging.h"
#include "server/stepper.h"

namespace ff {

// Stands for the link of a write that the server makes itself.
inline constexpr LinkId kOwnLink = ~LinkId{0};

class PrimaryWrites {
 public:
  // Serves a read again that has waited for a block.
  using Resume = std::function<void(const Transfer&, Nanos)>;

  PrimaryWrites(Replica& replica, Repairer& repairer, Salvaging& salvaging, Resume resume)
      : replica_(replica),
        repairer_(repairer),
        salvaging_(salvaging),
        resume_(std::move(resume)),
        commits_(replica, repairer, std::bind_front(&PrimaryWrites::wake, this)) {}

  void on_write(LinkId link, Lane lane, const Write& write, Nanos now);
  void on_gradients(LinkId link, const BagGradients& gradients, Nanos now) {
    bags_.take(link, gradients, now);
    review_soon(now);
  }
  // To the writes that came on kOwnLink.
  std::vector<Written>& own_answers() { return own_answers_; }
  void note_restore(RegionId region, Nanos now) { late_.note_restore(region, now); }
  // It is this write's turn on the link.
  void serve(const Transfer& transfer, Nanos now);
  // Applies the write that has been prepared, and releases its task.
  void finish_task(WriteTask& task, Nanos now);
  // Applies some more of a long write that has had its turn.
  void go_on(Nanos now);
  [[nodiscard]] bool has_unfinished() const { return !unfinished_.empty(); }
  // While they are held, writes from the bulk lane wait after their turn.
  void hold_batches(bool held, Nanos now);

  // Resumes the read once the doubtful block is settled, or its shard has changed. That may be
  // before it returns. False if the block can't be settled now.
  bool await_commit(const Transfer& read, BlockKey key, ShardId shard, Nanos now);
  // The same, once no step under way owes to this block of a state. Later steps wait behind it.
  void await_payments(const Transfer& read, BlockKey key, Block& block, Nanos now);
  // Settles the block as `await_commit` does, for a caller that looks again later.
  void settle(BlockKey key, ShardId shard, Block& block, Nanos now) {
    if (block.commit == kNoCommit && commit_again(key, shard, block, now)) conclude(now);
  }

  [[nodiscard]] bool is_unseen(ShardId shard, BlockKey key) const {
    return commits_.is_unseen(shard, key);
  }

  void on_check(LinkId link, const WriteCheck& answer, Nanos now);
  // See OverdueDebts.
  void ask_for_shapes(LinkId link) { overdue_debts_.ask_for_shapes(link); }
  void on_state_shape(const StateShape& answer) { overdue_debts_.on_state_shape(answer); }
  void on_repair(Repair repair, Nanos now);
  // True once both copies have the block, or a later one.
  bool on_salvage(const Salvage& salvage, Nanos now);
  void on_replicated(const Replicated& reply, Nanos now);
  void on_released(std::span<const CommitId> commits, Nanos now);
  void on_closed(LinkId link, Nanos now);
  void on_map(const ClusterMap& old, Nanos now);

  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const {
    return std::min({commits_.next_due(), next_review_, overdue_debts_.next_due()});
  }
  // Whether a step is owed to this block of a state by one that can't be settled, since no copy of
  // it is sound.
  [[nodiscard]] bool has_corrupt_debtor(ShardId shard, BlockKey state);

 private:
  static bool is_write(const Transfer& transfer) { return transfer.kind == TransferKind::kWrite; }

  enum class Stage : std::uint8_t {
    kQueued,   // For this server's link, or for its backup's.
    kWaiting,  // For blocks or commits.
    kOld,      // The same, since before the last review.
    kHeld,     // Its agent has been told so.
  };
  // A write that has arrived.
  struct Staged {
    LinkId link = kNoLink;
    Lane lane = Lane::kDemand;
    Stage stage = Stage::kQueued;
    Write write;                  // Without its patches.
    std::vector<std::byte> left;  // Those that have been neither applied nor refused.
    std::uint32_t commits = 0;    // And payments and tasks, that have not ended.
    BagVectors::Shared vectors;   // If its patches list any.
    std::size_t row_bytes = 0;    // As in BagVectors::Use, when it came.
    Written answer;
    std::unique_ptr<Payment> payment;          // If it is one.
    std::optional<LateWrites::Writer> writer;  // If it is a program's.
  };
  // What is done to one block, and passed on to its backup.
  struct Change {
    const BlockPatches& patches;
    const Revision& revision;
    Bytes debts;
    std::span<const OwedBlock> owed;
    Bytes gradients;                    // As Commits::add_patched takes them.
    const FrameShare* share = nullptr;  // If the patches are one. It then has no revision.
  };
  struct Waiter {
    Transfer transfer;
    bool is_old = false;  // It has waited since before the last review.
  };

  [[nodiscard]] bool can_commit(ShardId shard, Epoch epoch, Nanos now) const;
  [[nodiscard]] bool must_wait(const Block& block, const BlockPatches& patches,
                               const Write& write) const;
  [[nodiscard]] bool is_wanted(const Staged& staged, Nanos now) const;
  // Makes a task of a write from the bulk lane, if any are taken. It applies others at once.
  void take_up(std::uint64_t task, Nanos now);
  PreparedWrite::Input input_of(const Staged& staged, Bytes patches);
  // Does nothing for a write that has no patches left. They may have been prepared.
  void apply(std::uint64_t task, Nanos now, PreparedWrite* prepared = nullptr);
  void launch(Staged& staged, std::vector<std::byte> patches, Nanos now);
  // Those that must wait become the write's `left`.
  void apply_blocks(std::uint64_t task, Staged& staged, PreparedWrite& prepared, Nanos now);
  // False if the block can be patched now. Else the write queues, if it is its first such block.
  bool defer(std::uint64_t task, Staged& staged, Block& block, const BlockPatches& patches,
             bool is_first);
  // The same, if the step that has just been refused can be taken once its state has drained.
  bool awaits_state(std::uint64_t task, const Write& write, bool is_first);
  void ask_about_writer(Staged& staged, Nanos now);
  void enqueue(std::uint64_t task, BlockKey key, Block& block);
  // Empty unless it is refused.
  std::optional<Reason> apply_block(Staged& staged, WriteLog::Record& record, Block& block,
                                    PreparedWrite& prepared, PreparedWrite::Item& item);
  // Its second half.
  std::optional<Reason> make_version(Lane lane, WriteLog::Record& record, Block& block,
                                     const Change& change);
  // In its place, for a retry that the block has already.
  std::optional<Reason> confirm_again(Write& write, Block& block, const BlockHead& head);
  // Why the bytes that the block has can't be built on.
  std::optional<Reason> objection_to(BlockKey key, const BlockHead& head, Block& block,
                                     bool always_checks);
  // The same for a step, which it has revised unless it objects.
  Stepper::Outcome step(const Write& write, Block& block, PreparedWrite& prepared,
                        PreparedWrite::Item& item);
  // Replicates the block as it stands, or begins with its seed. False if that can't be done now.
  bool commit_again(BlockKey key, ShardId shard, Block& block, Nanos now);
  // Returns the patches that were left before.
  std::vector<std::byte> set_left(Staged& staged, std::vector<std::byte> left);
  // The block has been patched, or is refused.
  void end_block(Staged& staged, std::uint32_t block, std::optional<Reason> refusal);
  void refuse_left(std::uint64_t task, Reason reason);
  void finish(const Commits::Commit& commit);
  // If the commit was a step's.
  void stage_payment(const Commits::Commit& commit);
  // Gives it the patches that are due now. False if there are none, and it may then have ended.
  bool renew_payment(std::uint64_t task, Staged& staged);
  void end_payment(const Staged& ended);
  void pay_arrears(Nanos now);
  // Else it sets about making them so.
  bool are_due(const OverdueDebts::Account& account, Nanos now);
  void stage_arrears(const OverdueDebts::Account& account, Epoch epoch);
  void answer_if_done(std::uint64_t task);
  void wake(BlockKey key, Block& block);
  // Answers for the commits that have ended, and goes on with whatever waited for them.
  void conclude(Nanos now);
  // Wakes one write whose backup has caught up. False if there is none.
  bool wake_backed_up();
  // In order, so that a simulation repeats.
  [[nodiscard]] std::vector<std::uint64_t> sorted_tasks() const;
  void review_soon(Nanos now);
  // Ends the waits that nobody may be waiting for any more.
  void review_writes(Nanos now);
  void review_queues();

  Replica& replica_;
  Repairer& repairer_;
  Salvaging& salvaging_;
  Resume resume_;
  Commits commits_;
  Stepper stepper_{replica_, repairer_};
  BagVectors bags_;
  OverdueDebts overdue_debts_{replica_};
  UnpaidSteps unpaid_{replica_, std::bind_front(&PrimaryWrites::wake, this)};
  LateWrites late_{replica_.options.entry.capacity_blocks,
                   [this](std::uint64_t task) { woken_writes_.push_back(task); }};
  absl::btree_set<std::pair<BlockKey, RegionId>> arrears_under_way_;  // By debtor and state.
  std::uint64_t last_arrears_id_ = 0;
  absl::flat_hash_map<std::uint64_t, Staged> staged_;  // By Transfer::task.
  absl::flat_hash_map<TenantId, std::size_t> staged_bytes_;
  absl::btree_map<BlockKey, std::vector<Waiter>> waiting_;
  std::map<ServerId, std::deque<std::uint64_t>> backed_up_;  // Writes, by the backup they wait for.
  std::deque<Waiter> woken_reads_;
  std::deque<std::uint64_t> woken_writes_;
  std::deque<std::uint64_t> unfinished_;
  std::vector<Transfer> held_;
  std::vector<Written> own_answers_;
  bool is_concluding_ = false;
  std::uint64_t next_task_ = 1;
  Nanos concluded_at_ = 0;
  Nanos next_review_ = kNever;
  PreparedWrite prepared_{replica_.reads};  // Under the lock.
  std::vector<std::byte> buffer_;
};

}  // namespace ff
