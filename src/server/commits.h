// Doubtful blocks on their way to their backups, and out of the caches.
//
// A commit covers all the blocks of one write, with one message to each backup and one to each
// sharer. A block may be in several commits, which end in the order in which they began.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "server/replica.h"

namespace ff {

class Commits {
 public:
  struct Entry {
    Block* block = nullptr;  // Null once it has been abandoned.
    std::uint32_t number = 0;
    Epoch epoch = 0;
    ShardId shard = 0;
    bool is_copied = false;

    [[nodiscard]] bool is_settled() const { return block != nullptr && !block->doubtful; }
  };
  struct Commit {
    std::uint64_t serial = 0;  // 0 while it is unused.
    std::uint64_t task = 0;    // The caller's.
    RegionId region = 0;
    std::uint32_t waits = 0;  // For blocks to be copied, for sharers and for earlier commits.
    std::vector<Entry> entries;
    std::vector<CommitId> later;
  };

  explicit Commits(Replica& replica) : replica_(replica), commits_(1) {}

  [[nodiscard]] bool has_room() const;
  // Blocks are then added, each once, with no other call before `launch`.
  void begin(RegionId region, std::uint64_t task);
  // A block that these patches have just changed from version `base`.
  void add_patched(Block& block, const BlockPatches& patches, Version base);
  // One that must be settled as it stands.
  void add_unchanged(Block& block, const BlockHead& head);
  // The commit's block, if it has one only, was patched, and waits for no earlier commit. Else
  // null.
  [[nodiscard]] Block* lone_block() const;
  // `write` is the one that the patches came from.
  void launch(const Write& write, Lane lane, Nanos now);

  // A commit that has ended, or null. Those of its blocks that are in no later one are settled, and
  // have no commit. It lasts until the next call.
  const Commit* take_ended();

  void on_replicated(const Replicated& reply, Nanos now);
  void on_released(std::span<const CommitId> commits);
  void on_closed(LinkId link, Nanos now);
  // Abandons the blocks whose shard has changed or whose region is gone. They stay doubtful.
  void on_map(const std::function<void(const Commit&, const Entry&)>& on_abandoned);

  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const { return resend_at_; }

 private:
  // Entries of one commit, in one message to their backup.
  struct Shipment {
    CommitId commit = kNoCommit;
    std::uint64_t serial = 0;
    ServerId backup = kNoServer;
    bool is_whole = false;
    LinkId link = kNoLink;
    std::vector<std::uint32_t> entries;
  };
  // What is due to one backup.
  struct Outlet {
    Shipment shipment;  // These three are for the commit that is being made.
    std::vector<Version> bases;
    std::vector<std::byte> patches;
    std::deque<Shipment> wholes;  // Not sent yet.
    std::size_t wholes_in_flight = 0;
    Nanos not_before = 0;
  };

  // Returns the backup that needs the block, or kNoServer.
  ServerId add(Block& block, const BlockHead& head, bool needs_copying);
  Outlet& outlet_to(ServerId backup);
  void send_wholes(ServerId backup, Nanos now);
  std::uint64_t dispatch(Shipment shipment, LinkId link);
  void queue_whole(const Shipment& failed, std::uint32_t entry);
  void pause(ServerId backup, Nanos now);
  // Null if it needs no copying any more.
  Entry* uncopied(const Shipment& shipment, std::uint32_t entry);
  void release(CommitId id);

  Replica& replica_;
  std::deque<Commit> commits_;  // By id.
  std::vector<CommitId> free_;
  CommitId making_ = kNoCommit;
  CommitId taken_ = kNoCommit;
  std::deque<CommitId> ended_;
  std::vector<Outlet> outlets_;    // By ServerId.
  std::vector<ServerId> backups_;  // Of the commit that is being made.
  absl::btree_map<std::uint64_t, Shipment> shipments_;
  std::uint64_t last_serial_ = 0;
  Nanos resend_at_ = kNever;
};

}  // namespace ff
