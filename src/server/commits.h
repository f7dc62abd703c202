// Doubtful blocks on their way to their backups, and out of the caches.
//
// A commit covers all the blocks of one write, with one message to each backup and one to each
// sharer. A block may be in several commits. It leaves them in the order in which they began, and
// waits for none of their other blocks.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "server/forwarded_steps.h"
#include "server/repairer.h"
#include "server/unpaid_steps.h"

namespace ff {

class Commits {
 public:
  struct Entry {
    Block* block = nullptr;  // Null once it has been abandoned.
    std::uint32_t number = 0;
    Epoch epoch = 0;
    ShardId shard = 0;
    bool is_copied = false;
    bool follows = false;        // The block has yet to leave an earlier commit.
    bool is_done = false;        // It has left this one.
    Lane lane = Lane::kDemand;   // To its backup.
    CommitId next = kNoCommit;   // The block's next commit.
    Version base;                // The block's version before this commit,
    std::uint64_t sequence = 0;  // and after it.

    // Whether the block is settled as this commit left it.
    [[nodiscard]] bool is_settled() const {
      return block != nullptr && !block->doubtful && block->sequence == sequence;
    }
  };
  struct Commit {
    std::uint64_t serial = 0;  // 0 while it is unused.
    std::uint64_t task = 0;    // The caller's.
    RegionId region = 0;
    std::uint32_t waits = 0;     // For the launch and for sharers.
    std::uint32_t undone = 0;    // Entries.
    std::vector<Entry> entries;  // By rising number.
    PatchOp op = PatchOp::kSet;
    std::vector<std::byte> patches;  // Its own among them.
  };

  // Told of an awaited block that has been settled or abandoned.
  using Wake = std::function<void(BlockKey, Block&)>;

  Commits(Replica& replica, Repairer& repairer, Wake wake)
      : replica_(replica), repairer_(repairer), wake_(std::move(wake)), commits_(1) {}

  [[nodiscard]] bool has_room() const;
  // Whether so many patches are on their way to it that batches should wait.
  [[nodiscard]] bool is_backed_up(ServerId backup) const;
  // Whether the backup has turned down the block's first write, so that no writer or reader has
  // been told of it.
  [[nodiscard]] bool is_unseen(ShardId shard, BlockKey key) const {
    return unseen_.contains({shard, key});
  }
  // Whether the block must be seeded before it gets a new version: see commits_seeds.cpp.
  [[nodiscard]] bool needs_seed(ShardId shard, BlockKey key, const Block& block) const;
  enum class SeedFor : std::uint8_t {
    kBatch,
    kSmallWrite,  // It goes ahead of the others.
    kItself,      // It is sent even if the backup has taken another by then.
  };
  // The block is woken when that has ended.
  void seed(ShardId shard, BlockKey key, SeedFor purpose, Nanos now);
  // Blocks are then added, each once and in rising order, with no other call before `launch`.
  // A step gives its terms, which last until then.
  void begin(RegionId region, std::uint64_t task, const PreparedWrite::Terms* steps = nullptr);
  [[nodiscard]] std::uint64_t serial() const { return last_serial_; }
  // A block that these patches have just changed from version `base`. They take this lane, unless
  // the block's last patches are still on the other: one that overtook them would miss its base.
  // A step's are its outcome, and it gives the gradients too if the backup could work from those.
  void add_patched(Block& block, const BlockPatches& patches, Version base, Lane lane, Bytes debts,
                   Bytes gradients);
  // One that must be settled as it stands. If it is doubtful, the commit seeds it too.
  void add_unchanged(Block& block, const BlockHead& head);
  // Comes after the last block, and before `launch`.
  void take_sharers();
  // The commit's block, if it has one only, was patched, and waits for no earlier commit. Else
  // null.
  [[nodiscard]] Block* lone_block() const;
  // `write` is the one that the patches came from, and `patches` has them all. A step's commit
  // also waits until no cache has the blocks that it owes to.
  void launch(const Write& write, std::vector<std::byte> patches, std::span<const OwedBlock> owed,
              Nanos now);
  // Applies the block's unfinished patches to a copy that lacks only those, in `buffer`. Any other
  // copy is left alone.
  void bring_up_to_date(BlockCopy& copy, const Block& block, std::vector<std::byte>& buffer) const;

  // A commit that all its blocks have left, or null. It lasts until the next call.
  const Commit* take_ended();

  void on_replicated(const Replicated& reply, Nanos now);
  void on_released(std::span<const CommitId> commits);
  void on_closed(LinkId link, Nanos now);
  // Abandons the blocks whose shard has changed or whose region is gone. They stay doubtful.
  void on_map(const ClusterMap& old,
              const std::function<void(const Commit&, const Entry&)>& on_abandoned);

  void forget_vectors_unused_since(Nanos time);
  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const { return resend_at_; }

 private:
  struct Seed {
    ShardId shard = 0;
    BlockKey key;
    Epoch epoch = 0;

    auto operator<=>(const Seed&) const = default;
  };
  // A seed in the queue, or on its way.
  struct Sowing {
    Seed seed;
    bool is_urgent = false;
    bool is_bare = true;         // It goes without its bytes, unless the block is doubtful.
    std::uint64_t sequence = 0;  // The block's, when it was sent.
  };
  // Entries of one commit, or else seeds, in one message to their backup.
  struct Shipment {
    CommitId commit = kNoCommit;
    std::uint64_t serial = 0;
    ServerId backup = kNoServer;
    bool is_whole = false;
    LinkId link = kNoLink;
    std::vector<std::uint32_t> entries;
    std::size_t patch_bytes = 0;
    std::vector<Sowing> seeds;  // Only one while it is in the queue.
  };
  // What the commit that is being made has for one backup, on one lane.
  struct Draft {
    std::vector<std::uint32_t> entries;
    std::vector<Version> bases;
    std::vector<std::byte> patches;
    std::vector<std::byte> debts;
    StepForwarder steps;
  };
  // What is due to one backup.
  struct Outlet {
    std::array<Draft, 2> drafts;  // By lane.
    bool is_listed = false;       // In `backups_`.
    std::deque<Shipment> wholes;  // Not sent yet.
    std::size_t wholes_in_flight = 0;
    std::size_t patch_bytes_in_flight = 0;
    Nanos not_before = 0;
  };

  // Returns the backup that needs the block, or kNoServer.
  ServerId add(Block& block, const BlockHead& head, Version base, bool needs_copying);
  Outlet& outlet_to(ServerId backup);
  void send_draft(ServerId backup, Lane lane, const Write& write, Nanos now);
  void send_wholes(ServerId backup, Nanos now);
  void send_whole(const Shipment& shipment, Replicate message, Nanos now);
  void queue_seed(ServerId backup, const Sowing& sowing);
  // The block, if it still needs the seed. Else that ends.
  const Block* to_be_seeded(const Seed& seed);
  // Sends the first in the queue, and those behind it that can share its message.
  void send_seeds(ServerId backup, Nanos now);
  void send_bare(Shipment shipment, std::vector<Version> bases, Bytes patches, Nanos now);
  void on_seeded(ServerId backup, Sowing sowing, bool is_taken, bool is_unseen);
  void end_seed(Seed seed);
  void end_outdated_seeds();
  std::uint64_t dispatch(Shipment shipment, LinkId link);
  void queue_whole(const Shipment& failed, std::uint32_t entry);
  void pause(ServerId backup, Nanos now);
  // Null if it needs no copying any more.
  Entry* uncopied(const Shipment& shipment, std::uint32_t entry);
  void land(const Shipment& shipment);
  void note_miss(const Shipment& shipment, Entry& entry, const Replicated& reply);
  void release(CommitId id);
  // Takes the block out of this commit and the later ones, as far as they wait for nothing else.
  void settle(CommitId id, Entry& first);

  Replica& replica_;
  Repairer& repairer_;
  Wake wake_;
  std::deque<Commit> commits_;  // By id.
  std::vector<CommitId> free_;
  CommitId making_ = kNoCommit;
  const PreparedWrite::Terms* steps_ = nullptr;
  CommitId taken_ = kNoCommit;
  std::deque<CommitId> ended_;
  std::vector<Outlet> outlets_;    // By ServerId.
  std::vector<ServerId> backups_;  // Of the commit that is being made.
  absl::btree_map<std::uint64_t, Shipment> shipments_;
  absl::flat_hash_set<std::pair<ShardId, BlockKey>> unseen_;
  absl::btree_map<Seed, bool> seeds_;  // Those under way, and whether each is for itself.
  std::vector<Epoch> seeded_;          // By shard: the last in which the backup has taken one.
  std::uint64_t last_serial_ = 0;
  Nanos resend_at_ = kNever;
};

}  // namespace ff
