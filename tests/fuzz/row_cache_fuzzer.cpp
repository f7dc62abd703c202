// Drives a job's row cache and the agent's side of it, and writes garbage into all that a program
// can write. Until the first garbage, every hit must be right. Afterwards the job may read
// anything, but neither side may hang or leave the memory, and the agent must keep its own pages
// apart.
#include <fuzzer/FuzzedDataProvider.h>

#include <set>

#include "cache/row_rig.h"

namespace ff {
namespace {

constexpr std::size_t kPageBytes = 64;

void require(bool holds) {
  if (!holds) std::abort();
}

class Run {
 public:
  explicit Run(FuzzedDataProvider& script)
      : script_(script), rig_(2 + below(140), kPageBytes, (Stamp{1} << 32) - 10) {}

  void play() {
    while (script_.remaining_bytes() != 0) {
      try {
        step(1 + below(3));
      } catch (const Error& error) {
        require(error.status() == FF_FULL || error.status() == FF_LIMIT);
      }
    }
    require(has_garbage_ || (reader_.wrong == 0 && rig_.are_blocks_whole()));
    std::set<const std::byte*> pages;
    for (const EntryId entry : rig_.blocks.holders()) {
      if (entry == kNoEntry) continue;
      const std::byte* page = rig_.blocks.data(entry).data();
      require(pages.insert(page).second && page < rig_.memory.data() + rig_.layout.rows_offset());
    }
    require(pages.size() + rig_.blocks.free_frames() + rig_.blocks.lent_pages() ==
            rig_.layout.capacity());
  }

 private:
  std::uint32_t below(std::size_t bound) {
    return script_.ConsumeIntegralInRange<std::uint32_t>(0, bound - 1);
  }
  std::vector<Piece> pieces() {
    std::vector<Piece> some(1 + below(40));
    const auto length = static_cast<std::uint16_t>(kPageBytes - 21 * below(4));
    for (std::uint32_t block = below(128); Piece & piece : some) piece = {block++, 0, length};
    return some;
  }

  void step(RegionId region) {
    switch (below(13)) {
      case 0:
        return reader_.hint(region, pieces());
      case 1:
        return rig_.write({region, below(128)});
      case 2:
        return rig_.drop(region);
      case 3:
        return rig_.pin(region, below(64));
      case 4:
        return rig_.pages.unpin(region);
      case 5:
        return rig_.lend();
      case 6:
        for (const Piece piece : pieces()) rig_.read_block({4, piece.block});
        return;
      case 7:
        require(!paused_ || paused_->copy().confirm().wrong() == 0 || has_garbage_);
        paused_.emplace(rig_, region, pieces());
        return;
      case 8:
        return RowWriter().sit(rig_.rows, below(2));
      case 9:
        return scribble();
      default:
        reader_.read(region, pieces());
    }
  }

  void scribble() {
    const RowCache& rows = rig_.rows;
    const std::array<std::span<std::byte>, 11> parts{
        rig_.memory.bytes().first(rig_.layout.rows_offset()),
        std::as_writable_bytes(std::span(rows.state, 1)).first(offsetof(RowState, trends) + 256),
        std::as_writable_bytes(std::span(rows.state->pins.data(), 4)),
        std::as_writable_bytes(std::span(&rows.index().home(mix(below(256))), 1)),
        std::as_writable_bytes(rows.segments),
        std::as_writable_bytes(rows.segment_pages),
        std::as_writable_bytes(rows.sets),
        std::as_writable_bytes(rows.pages),
        std::as_writable_bytes(rows.pinned_blocks),
        std::as_writable_bytes(rows.seats.first(2)),
        rig_.memory.bytes().first(rig_.layout.rows_offset() + rows.busy_bytes())};
    const std::span<std::byte> part = parts[below(parts.size())];
    const auto rest = part.subspan(below(part.size() + 1));
    const std::size_t size = std::min(rest.size(), std::size_t{1} << 2 * below(8));
    const std::uint32_t value = below(512);
    for (Random random(value); std::byte & each : rest.first(size)) {
      each = static_cast<std::byte>(value < 256 ? value : random());
    }
    has_garbage_ = true;
  }

  FuzzedDataProvider& script_;
  RowRig rig_;
  RowReader reader_{rig_, 0};
  std::optional<RowHits> paused_;
  bool has_garbage_ = false;
};

}  // namespace
}  // namespace ff

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider script(data, size);
  ff::Run(script).play();
  return 0;
}
