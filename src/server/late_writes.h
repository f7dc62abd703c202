// Keeps the write of a program that has ended from landing on one that began after its end, unless
// both are adds or steps, which replace nothing.
//
// A write says when its program was last known to be alive. It can land on no such write unless
// another program's has come for the same block since then. If one has, the primary asks the
// agent whether the program still lives. Meanwhile the write holds the block against those that
// come after the question, so that the answer stays good. Adds and steps pass each other's holds.
// They pass an overwrite's first hold too, and so wait only for one that they have made ask twice.
//
// A note for each block costs a wait for memory. So in a region that nobody has overwritten lately,
// adds and steps are noted for the region as a whole, and the next overwrite may ask needlessly.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/machine.h"
#include "server/arrivals.h"

namespace ff {

class LateWrites {
 public:
  // What is known of one message's program.
  struct Writer {
    std::uint64_t task = 0;  // Messages are numbered in the order of their arrival.
    std::uint64_t program = 0;
    Nanos arrived_at = 0;
    Nanos alive_at = 0;
    std::uint64_t outlived = 0;  // By its agent's answers: all messages below this number.
    RegionId region = 0;
    bool overwrites = false;
    // These four say what has come for the region since `alive_at`, and matters to this message.
    bool follows_overwrite = false;  // Another program's.
    bool follows_add = false;
    bool is_covered = false;  // One of those adds counts for all the region's blocks.
    bool precedes_restore = false;
    bool notes_blocks = true;
    bool has_question = false;  // One that has yet to be sent.
    std::uint32_t holds = 0;
  };
  // Told of a message that has waited for another's hold.
  using Wake = std::function<void(std::uint64_t task)>;

  LateWrites(std::uint64_t capacity_blocks, Wake wake);

  static Writer writer_of(std::uint64_t task, LinkId link, const Write& write, Nanos now);
  static void on_answer(Writer& writer, const WriteCheck& answer);
  // A shard's last primary may have taken any write until now.
  void on_map(const ClusterMap& old, const ClusterMap& map, Nanos now);

  // The server begins to restore the region, which counts as overwriting all its blocks.
  void note_restore(RegionId region, Nanos now) { restored_.note({region, 0}, 0, now); }

  // Comes before each run of the next calls.
  void begin(Writer& writer);
  void expect(const Writer& writer, std::uint32_t block) const {
    const BlockKey key{writer.region, block};
    if (writer.overwrites || writer.follows_overwrite) overwritten_blocks_.expect(key);
    if (writer.overwrites ? writer.follows_add : writer.notes_blocks) added_blocks_.expect(key);
  }
  // If so, its agent's answer or `wake` follows. `next_task` is the next message's number.
  bool must_wait(Writer& writer, const BlockHead& head, std::uint64_t next_task) {
    const bool is_clear = holds_.empty() && !may_be_late(writer, head);
    return !is_clear && awaits_turn(writer, head, next_task);
  }
  void note_change(const Writer& writer, std::uint32_t block) {
    if (!writer.notes_blocks) return;
    Arrivals& blocks = writer.overwrites ? overwritten_blocks_ : added_blocks_;
    blocks.note({writer.region, block}, writer.program, writer.arrived_at);
  }
  // The block has been patched or refused.
  void release(Writer& writer, std::uint32_t block) {
    if (writer.holds != 0) end_hold(writer, block);
  }

 private:
  struct Hold {
    std::uint64_t task = 0;
    std::uint64_t program = 0;
    std::uint64_t first_held = 0;  // The first message to come after its question.
    bool overwrites = false;
    bool holds_adds = false;
    bool was_passed = false;  // By an add or a step.
    std::vector<std::uint64_t> waiting;
  };

  [[nodiscard]] bool may_be_late(const Writer& writer, const BlockHead& head) const {
    const auto follows = [&](const Arrivals& blocks) {
      return blocks.last_of_others({writer.region, head.block}, writer.program) >= writer.alive_at;
    };
    return writer.is_covered || writer.precedes_restore ||
           led_since_[head.shard] >= writer.alive_at ||
           (writer.follows_overwrite && follows(overwritten_blocks_)) ||
           (writer.follows_add && follows(added_blocks_));
  }
  bool awaits_turn(Writer& writer, const BlockHead& head, std::uint64_t next_task);
  // Whether it must wait for one of these holds.
  static bool enqueues(const Writer& writer, std::vector<Hold>& holds);
  void end_hold(Writer& writer, std::uint32_t block);

  Wake wake_;
  std::vector<Nanos> led_since_;  // By shard: when its epoch last changed here.
  // These four have each region under its first block.
  Arrivals added_;
  Arrivals overwritten_;
  Arrivals covered_;  // By adds and steps that have no notes in `added_blocks_`.
  Arrivals restored_;
  Arrivals added_blocks_;
  Arrivals overwritten_blocks_;
  absl::flat_hash_map<BlockKey, std::vector<Hold>> holds_;  // Oldest first.
};

}  // namespace ff
