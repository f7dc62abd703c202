// Works out what a write's patches make of their blocks, at a primary or at a backup.
//
// That is nearly all of a write's work: waiting for memory, checking, stepping and summing. It
// changes nothing, and reads blocks as a reader does, so any number of threads do it without the
// machine's lock. The machine takes a block's Revision only if the block has not changed since, and
// otherwise has it worked out again. See spec/prepared_writes.pml.
//
// Steps become patches that set the rows and their inline states.
#pragma once

#include "server/bag_vectors.h"
#include "server/read_access.h"

namespace ff {

class PreparedWrite {
 public:
  struct Terms {
    RegionId region = 0;
    PatchOp op = PatchOp::kSet;
    // A row that is updated is soon read again, which without sums would check its whole block.
    // Nobody reads a backup's copy of a writable block.
    bool keeps_sums = false;
    RegionShape shape;  // These three are for steps.
    Stepping stepping;
    BagVectors::Shared vectors;

    // At its primary.
    static Terms of(const Write& write, BagVectors::Shared vectors);
  };
  struct Input {
    Terms terms;
    Bytes patches;  // They must last while their items are used.
    std::size_t most_blocks = SIZE_MAX;
    Bytes forms;  // With these they are steps at a backup, as in forwarded_steps.h.
    // For what steps will make, in place of the one that `take_made` took. It may have no room.
    std::vector<std::byte> buffer;
  };
  // One block's part.
  struct Item {
    explicit Item(Bytes block_and_patches)
        : given{read_head<BlockHead>(block_and_patches),
                block_and_patches.subspan(sizeof(BlockHead))} {}

    BlockPatches given;
    std::optional<Reason> refusal;  // The patches are damaged, or make no sense.
    bool is_step = false;
    bool is_revised = false;
    const Block* block = nullptr;  // That the revision builds on. Null: zeros.
    std::uint32_t changes = 0;     // As in its state then.
    std::uint32_t check = 0;       // The outcome_check, if it is a step's.
    Revision revision;
    SectorSums::Sectors built_on = 0;  // Those whose old bytes stay, or count.
    std::uint32_t first_range = 0;
    std::uint32_t made_at = 0;
    std::uint32_t sums_at = 0;

    [[nodiscard]] bool is_current(const Block& present) const {
      if (!is_revised || revision.is_whole) return is_revised;
      if (block == nullptr) return !present.written();
      return block == &present && present.state.load().changes == changes;
    }
  };

  explicit PreparedWrite(ReadAccess& access) : access_(access) {}

  void assign(Input input);
  // It needs the machine's lock, or else an EpochReclaimer::Visit that lasts while the items are
  // used.
  void prepare();

  // ---- After that, under the machine's lock ----

  [[nodiscard]] const Terms& terms() const { return terms_; }
  [[nodiscard]] bool has_forms() const { return !forms_.empty(); }
  [[nodiscard]] std::span<Item> items() { return items_; }
  // The patches that it has not taken.
  [[nodiscard]] Bytes rest() const { return rest_; }
  // About what those that it has taken come to at a backup.
  [[nodiscard]] std::size_t row_bytes() const { return std::max(given_bytes_, made_.size()); }
  // For an item with no refusal. A step's caller has checked the sectors that it builds on, and
  // gives the place of each row's state unless that is inline.
  void revise_again(Item& item, const Block& block, std::span<std::byte* const> states = {});
  // Starts loading what the change of a later item will touch.
  void expect_after(const Item& item) const;
  // The patches of all its steps' revisions. Those of items that were not taken mean nothing.
  std::vector<std::byte> take_made() { return std::move(made_); }

 private:
  struct Range {
    std::uint16_t offset;
    std::uint16_t length;
  };

  [[nodiscard]] BlockKey key_of(const Item& item) const {
    return {terms_.region, item.given.head.block};
  }
  [[nodiscard]] std::uint32_t state_offset(const Item& item, std::size_t row_offset) const;
  void list_items();
  void find_blocks();
  [[nodiscard]] bool is_intact(const Item& item, PatchOp op) const;
  // These check the patches, and find the sectors and the room that they need.
  std::optional<Reason> lay_out_patches(Item& item) const;
  std::optional<Reason> lay_out_steps(Item& item);
  bool lay_out_inline_states(Item& item);
  void make_room();
  void expect_pages(std::size_t first) const;
  void expect_vectors(const Item& item) const;
  void expect_lines(const Item& item) const;

  // Leaves it unrevised if the block is changing, or a step can't tell that its bytes are sound.
  void revise(Item& item, bool is_checked, std::span<std::byte* const> states);
  // Copies the item's sectors to `image_`, and gives the block's checksum.
  std::uint32_t load(const Item& item, FramePool::Id frame);
  // These change `image_`, and make the item's patches. The last also moves the checksum.
  void apply_steps(const Item& item, std::span<std::byte* const> states);
  std::uint32_t apply_others(const Item& item, std::uint32_t crc);
  const std::byte* gradient_from(Bytes given);

  ReadAccess& access_;
  Terms terms_;
  std::size_t row_bytes_ = 0;  // These two are of a step.
  std::size_t input_bytes_ = 0;
  std::size_t block_bytes_ = 0;
  std::size_t most_blocks_ = 0;
  std::size_t given_bytes_ = 0;
  Bytes rest_;
  Bytes forms_;
  std::vector<Item> items_;
  std::vector<Range> ranges_;    // That steps change.
  std::vector<std::byte> made_;  // Patches that set the outcome, unless the given ones do.
  std::vector<std::uint32_t> sums_;
  alignas(kCacheLine) std::array<std::byte, kBlockBytes> image_;
  // A row's numbers may have half the length of its gradient's.
  alignas(kCacheLine) std::array<std::byte, 2 * kBlockBytes> gradient_;
};

}  // namespace ff
