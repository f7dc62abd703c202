// Packs what a call writes into batches for the agent. See protocol/sections.h.
//
// Cuts are piled by where they are going, so that a batch is one long message to one server, which
// the agent need not copy. Writes that are in flight together have no order. So all that is done to
// one block goes in one section, and whatever doesn't fit there waits for the next round.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "protocol/sections.h"

namespace ff {

class WritePlan {
 public:
  // The part of one range that lies in one block.
  struct Cut {
    const std::byte* data;
    std::uint32_t block;
    std::uint16_t offset;
    std::uint16_t length;
  };

  class Pile {
   public:
    // Sources are added in turn, and each one's cuts in the order of their data.
    void add(std::uint32_t source, const Cut& cut) {
      if (!ends_with(source)) runs_.push_back({source, cuts_.size()});
      cuts_.push_back(cut);
      runs_.back().end = cuts_.size();
    }
    [[nodiscard]] bool ends_with(std::uint32_t source) const {
      return !runs_.empty() && runs_.back().source == source;
    }

   private:
    friend WritePlan;

    // One source's cuts that have yet to be packed.
    struct Run {
      std::uint32_t source = 0;
      std::size_t begin = 0;
      std::size_t end = 0;
      bool is_sorted = false;
    };

    std::vector<Cut> cuts_;
    std::vector<Run> runs_;   // The last is packed first.
    std::vector<Run> rests_;  // For the next round, one for each block that didn't fit.
  };

  // A head for each source of cuts, without its length.
  explicit WritePlan(std::vector<SectionHead> sources) : sources_(std::move(sources)) {}

  // All of a block's cuts in a round must go on one pile. Piles take turns in the order of their
  // routes. The reference lasts until the next `pack`.
  Pile& pile(std::uint32_t route) { return piles_[route]; }

  [[nodiscard]] const SectionHead& head_of(std::uint32_t source) const { return sources_[source]; }
  [[nodiscard]] bool has_batch() const { return !piles_.empty(); }
  [[nodiscard]] bool is_packed() const { return piles_.empty() && later_.empty(); }
  [[nodiscard]] std::uint32_t next_source() { return next_pile()->second.runs_.back().source; }
  using OnBlock =
      absl::FunctionRef<void(std::uint32_t source, std::uint32_t block, std::size_t patch_bytes)>;
  // The room has kMaxWriteBytes. Returns how many are used.
  std::size_t pack(std::span<std::byte> room, OnBlock on_block);
  // Once all the batches have been written.
  void begin_next_round() { piles_.swap(later_); }

 private:
  using Piles = std::map<std::uint32_t, Pile>;

  Piles::iterator next_pile();
  void sort(Pile& pile, Pile::Run& run);
  void end_round(Piles::iterator pile);
  // Takes whole blocks from the pile's last source. 0 if none fits.
  std::size_t pack_section(Pile& pile, std::span<std::byte> room, OnBlock on_block);

  std::vector<SectionHead> sources_;
  Piles piles_;
  Piles later_;
  std::uint32_t last_route_ = UINT32_MAX;
  std::vector<Cut> scratch_;
};

}  // namespace ff
