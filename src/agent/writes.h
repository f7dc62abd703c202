// A node's unacknowledged writes. Each goes as one message to each server that it touches, and is
// sent again, block by block, until all of it is answered or its deadline passes. It is reported as
// unknown only once no server will apply it any more.
#pragma once

#include <absl/container/btree_set.h>

#include "agent/caches.h"
#include "agent/sent_vectors.h"
#include "agent/write_outcome.h"
#include "agent/write_windows.h"
#include "protocol/sections.h"

namespace ff {

class Writes {
 public:
  Writes(Node& node, Caches& caches) : node_(node), caches_(caches) {}

  // For both, the regions are ones that the job may write, and there is a Calls::Entry.
  void start_block(Job& job, const Operation& operation, Bytes data, std::uint32_t crc, Nanos now);
  // Each section is a write. Their bytes must last until the operation ends, and may change.
  void start_sections(Job& job, const Operation& operation, std::span<const Section> sections,
                      Nanos now);
  // The program is told which region a failure concerns.
  static void complete(Job& job, const Operation& operation, RegionId region, ff_status status);

  void on_written(LinkId link, const Written& answer, Nanos now);
  void on_receipt(LinkId link, const Receipt& receipt, Nanos now);
  void invalidate(BlockKey key, std::uint64_t sequence);
  void on_refused(const WriteRefused& refusal, Nanos now);
  void on_held(const WriteHeld& notice);
  void on_check(LinkId link, WriteCheck question);
  void on_state_shape(LinkId link, const StateShape& question);
  void on_closed(LinkId link);
  void on_map(const ClusterMap& old);
  // The job has lost its right to write the region, which others go on using.
  void forbid(Job& job, RegionId region, ff_status status);
  void cancel(Job& job, RegionId region);
  // Whether any write has yet to end whose job may not make it now.
  [[nodiscard]] bool has_forbidden() const;
  // Until then, servers may apply writes that have been cancelled.
  [[nodiscard]] Nanos strays_end() const { return strays_end_; }

  // Tells the servers which calls have ended.
  void report_ended(Nanos now);

  // After a new lease or map.
  void retry_blocked(Nanos now);
  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const {
    return windows_.may_have_turn() ? 0 : std::min({next_check_, next_resend_, next_report_});
  }

 private:
  // Blocks of a write that share their fate so far.
  struct Part {
    std::vector<std::byte> copied;
    // In place of a copy: the program's own bytes, with the heads as they were checked.
    Bytes borrowed;
    std::vector<BlockHead> heads;
    std::uint32_t number = 0;  // Of the message that they were last sent in.
    LinkId sent_on = kNoLink;  // kNoLink if they must be sent.
    bool is_retry = false;     // An earlier message may have been applied.
    // Of a window that they count in or, while they are unsent, wait for. Else kNoServer.
    ServerId server = kNoServer;
    Nanos resend_at = kNever;  // If they are unsent, and wait for no window.
    // Of that message's receipts.
    bool backup_has_it = false;
    std::optional<std::uint64_t> primary_invalidations;
    // Of that message's vectors, if it uses any.
    SentVectors::Sending sending;
    std::size_t vector_bytes = 0;  // That were sent ahead of it, or that its server will add.

    [[nodiscard]] Bytes patches() const { return borrowed.empty() ? Bytes(copied) : borrowed; }
    [[nodiscard]] std::size_t sent_bytes() const {
      return patches().size() + heads.size() * sizeof(BlockHead) + vector_bytes;
    }
    [[nodiscard]] PatchReader reader() const { return PatchReader(patches(), heads); }
    [[nodiscard]] bool may_take_effect() const { return is_retry || sent_on != kNoLink; }
    [[nodiscard]] bool is_blocked() const { return sent_on == kNoLink && server == kNoServer; }
  };
  struct Pending {
    Job* job = nullptr;
    Operation operation;
    std::shared_ptr<WriteOutcome> outcome;  // Null if it is its operation's only write.
    WriteId id;
    PatchOp op = PatchOp::kSet;
    std::vector<Stepping> stepping;  // As in Write.
    SentVectors::Shared shared;
    Lane lane = Lane::kDemand;
    bool wants_cache = false;
    bool wants_receipts = false;
    bool has_effect = false;  // Some block has been acknowledged.
    bool has_strays = false;  // Messages that were never answered.
    std::uint8_t refusals = 0;
    ff_status status = FF_OK;  // Of the blocks that have failed.
    std::uint32_t last_part = 0;
    std::uint32_t loans = 0;           // Unanswered messages whose bytes are the program's.
    Nanos awaits_room_until = kNever;  // Set when a server first has none.
    // Only if it goes by its Operation::latest_deadline: when its servers last heard the agent.
    std::optional<Nanos> heard_at;
    absl::InlinedVector<Part, 1> parts;
    absl::InlinedVector<std::uint32_t, 1> watched;  // Its blocks in `watches_`.

    [[nodiscard]] WriteWindows::Key window(ServerId server) const {
      return {server, job->tenant, lane};
    }
  };
  struct Watch {
    std::uint32_t writes = 0;
    std::uint64_t invalidation = 0;  // The highest sequence that has named the block.
  };
  using Table = std::map<std::uint64_t, Pending>;

  void start(Pending write, Bytes patches, bool may_borrow, Nanos now);
  // Adds the blocks to the write's parts, and sends those that can be. Fails if they are malformed.
  ff_status route(Pending& write, PatchReader reader, bool may_borrow, bool is_retry, Nanos now);
  // Makes a part for each server in `routed_`, and leaves their places in `shares_`.
  void divide(Pending& write, Bytes patches, bool may_borrow, bool is_retry);
  void take_whole(Part& part, Bytes patches, bool may_borrow) const;
  [[nodiscard]] ServerId address(const OpenRegion& open, BlockHead& head, Nanos now) const;
  // Sends a part whose turn has come, unless its blocks' server has changed or can't be used.
  void take_turn(const WriteWindows::Key& window, std::uint64_t id, Nanos now);
  void send(Pending& write, Part& part, Nanos now);
  void send_vectors(Pending& write, Part& part);
  void leave_window(const Pending& write, Part& part);
  // Stops waiting for the answer to its message.
  void take_back(Pending& write, Part& part);
  void resend_at(const Pending& write, Part& part, Nanos time);
  void resend_later(Pending& write, Part part, Nanos now);
  // Whether a block that a full server has refused is worth sending again.
  bool awaits_room(Pending& write, Nanos now);
  // Routes some of the blocked parts again.
  void resend_due(Nanos now);
  // Takes the part out of the write. Empty if that message has been given up on.
  std::optional<Part> take_part(Pending& write, std::uint32_t number);
  static void note_failure(Pending& write, const Part& part, Reason reason);
  void cache_blocks(const Pending& write, const Part& part, const Written& answer, Nanos now);
  static void report(const Pending& write, ff_status status);
  Table::iterator finish(Table::iterator write);
  // Fails the write with `status` if no more of it can take effect, and as unknown otherwise.
  Table::iterator give_up(Table::iterator write, ff_status status);
  void finish_if_answered(Table::iterator write);
  // Tells the servers to apply no more of it, if they might. It then ends as unknown, by the time
  // that this returns.
  std::optional<Nanos> abandon(Pending& write);
  // As give_up, but only once that time has come.
  Table::iterator wind_up(Table::iterator write, ff_status status);
  void vouch(Nanos now);
  // Whether its call's claim may lapse while servers could still apply it.
  bool may_outlast_claim(Pending& write, Nanos now);
  [[nodiscard]] WritesEnded ended() const;

  Node& node_;
  Epoch full_in_ = 0;  // The last map under which a server was found full.
  Nanos room_due_by_ = 0;
  Caches& caches_;
  Table pending_;  // By id.
  // With many thousands pending, a look at each would take longer than the time between checks.
  absl::btree_set<std::pair<Nanos, std::uint64_t>> deadlines_;
  absl::btree_set<std::uint64_t> to_resend_;  // Those that may have a part with a `resend_at`.
  // Blocks that writes want cached, if an invalidation can overtake the answer: that is on the bulk
  // lane, or a backup's receipt.
  absl::flat_hash_map<BlockKey, Watch> watches_;
  WriteWindows windows_;
  SentVectors sent_vectors_;
  Nanos next_check_ = kNever;
  Nanos next_resend_ = kNever;
  Nanos strays_end_ = 0;
  // So that the servers forget finished writes.
  std::size_t unreported_blocks_ = 0;
  std::uint64_t reports_through_ = 0;  // It reports until this one has ended.
  Nanos next_report_ = kNever;
  // Scratch space.
  std::vector<std::byte> block_;
  std::vector<std::pair<ServerId, BlockPatches>> routed_;
  std::vector<std::size_t> shares_;  // By ServerId, and then for blocks that must wait.
};

}  // namespace ff
