// A node's unacknowledged writes. Each goes as one message to each server that it touches, and is
// sent again, block by block, until all of it is answered or its deadline passes.
#pragma once

#include "agent/caches.h"

namespace ff {

class Writes {
 public:
  Writes(Node& node, Caches& caches)
      : node_(node), caches_(caches), last_id_(std::uint64_t{node.options.incarnation} << 40) {}

  // For each, the operation's region is one that the job may write. They read the bytes once.
  void start_block(Job& job, const Operation& operation, Bytes data, std::uint32_t crc, Nanos now);
  void start_blocks(Job& job, const Operation& operation, Bytes patches, Nanos now);
  void start_patches(Job& job, const Operation& operation, PatchOp op, Bytes patches, Nanos now);

  void on_written(LinkId link, const Written& answer, Nanos now);
  void on_receipt(LinkId link, const Receipt& receipt, Nanos now);
  void invalidate(BlockKey key, std::uint64_t sequence);
  void on_refused(const WriteRefused& refusal);
  void on_closed(LinkId link);
  void on_map(const ClusterMap& old);
  void cancel(Job& job, RegionId region);

  void retry_blocked(Nanos now);
  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const { return next_check_; }

 private:
  // Blocks of a write that share their fate so far.
  struct Part {
    std::vector<std::byte> patches;
    std::uint32_t number = 0;  // Of the message that they were last sent in.
    LinkId sent_on = kNoLink;  // kNoLink if they must be sent.
    bool is_retry = false;     // An earlier message may have been applied.
    // Of that message's receipts.
    bool backup_has_it = false;
    std::optional<std::uint64_t> primary_invalidations;

    [[nodiscard]] bool may_take_effect() const { return is_retry || sent_on != kNoLink; }
    void take_back() { is_retry = std::exchange(sent_on, kNoLink) != kNoLink || is_retry; }
  };
  struct Pending {
    Job* job = nullptr;
    Operation operation;
    WriteId id;
    PatchOp op = PatchOp::kSet;
    Lane lane = Lane::kDemand;
    bool wants_cache = false;
    bool wants_receipts = false;
    bool has_effect = false;   // Some block has been acknowledged.
    ff_status status = FF_OK;  // Of the blocks that have failed.
    std::uint32_t last_part = 0;
    absl::InlinedVector<Part, 1> parts;
    absl::InlinedVector<std::uint32_t, 1> watched;  // Its blocks in `watches_`.
  };
  struct Watch {
    std::uint32_t writes = 0;
    std::uint64_t invalidation = 0;  // The highest sequence that has named the block.
  };
  using Table = std::map<std::uint64_t, Pending>;

  void start(Pending write, Bytes patches, Nanos now);
  // Adds the blocks to the write's parts, and sends those that can be. Fails if they are malformed.
  ff_status route(Pending& write, Bytes patches, bool is_retry, Nanos now);
  [[nodiscard]] ServerId address(const RegionInfo& region, BlockHead& head, Nanos now) const;
  void send(Pending& write, Part& part, ServerId server);
  // Takes the part out of the write. Empty if that message has been given up on.
  static std::optional<Part> take_part(Pending& write, std::uint32_t number);
  static void note_failure(Pending& write, const Part& part, Reason reason);
  void cache_blocks(const Pending& write, const Part& part, const Written& answer, Nanos now);
  Table::iterator finish(Table::iterator write);
  // Fails the write with `status` if no more of it can take effect, and as unknown otherwise.
  Table::iterator give_up(Table::iterator write, ff_status status);

  Node& node_;
  Caches& caches_;
  Table pending_;  // By id.
  // Blocks that writes want cached, if an invalidation can overtake the answer: that is on the bulk
  // lane, or a backup's receipt.
  absl::flat_hash_map<BlockKey, Watch> watches_;
  std::uint64_t last_id_;
  std::vector<std::uint32_t> free_slots_;
  Nanos next_check_ = kNever;
  // Scratch space.
  std::vector<std::byte> block_;
  std::vector<std::pair<ServerId, BlockPatches>> routed_;
  std::vector<std::size_t> shares_;  // By ServerId, and then for blocks that must wait.
};

}  // namespace ff
