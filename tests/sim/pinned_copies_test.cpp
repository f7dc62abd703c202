// What a reading makes of its direct copy from pinned pages, if the agent acts in the middle of it.
#include <gtest/gtest.h>

#include "cache/row_rig.h"
#include "reading/row_reading.h"

namespace ff {
namespace {

class PinnedCopies : public testing::Test, private AgentView, private ReadingDriver {
 protected:
  static constexpr RegionId kRegion = 1;
  static constexpr RegionId kOther = 2;
  static constexpr std::uint32_t kBlocks = 60;  // Two such regions don't fit.
  static constexpr Piece kPiece{3, 0, 8};

  PinnedCopies() {
    desks = &desks_;
    leases = &rig.leases();
    rows = &rig.rows;
    blocks = &rig.blocks.reader();
    member = 1;
    pin_and_fill(kRegion);
  }

  void pin_and_fill(RegionId region) {
    rig.pin(region, kBlocks);
    RowReader reader(rig, 1);
    for (std::uint32_t block = 0; block < kBlocks; ++block) reader.hits(region, rig.whole(block));
  }
  // Nothing if it needs a server, of which there is none.
  std::optional<RowData> read() {
    const RegionInfo region{.id = kRegion, .size_bytes = kBlocks * kBlockBytes, .sealed_epoch = 1};
    const std::array<std::uint64_t, 1> ids{kPiece.block};
    RowData row(kPiece.length);
    const RowPart part{.region = &region,
                       .stride = kBlockBytes,
                       .row_bytes = row.size(),
                       .ids = ids,
                       .at = CopyRows::place_of(row.data())};
    HeldDesk desk(*this);
    RowReading reading;
    SinkOf<CopyRows> sink;
    reading.start(desk, {&part, 1}, true);
    while (!reading.is_done() && reading.missed_pieces() == 0) reading.advance(*this, sink);
    desk.release();
    return reading.is_done() ? std::optional(row) : std::nullopt;
  }

  RowRig rig{100};
  bool has_permit = true;
  mutable std::function<void()> before_the_copy;

 private:
  // A reading asks this after it has found the pin, and before it copies.
  [[nodiscard]] bool watches_hits() const override {
    if (before_the_copy) std::exchange(before_the_copy, nullptr)();
    return false;
  }
  Nanos now() override { return 0; }
  bool may_hit(const RegionInfo& /*region*/) override { return has_permit; }

  [[nodiscard]] std::uint32_t take_desk(std::uint32_t usual) const override {
    return desks_.take(member, usual);
  }
  void discard(std::span<std::byte> /*room*/) const override {}
  void write_cache(absl::FunctionRef<void()> write) const override { write(); }
  [[nodiscard]] bool has_hung_up() const override { return false; }
  void ask_for_pages() const override {}

  mutable Desks desks_{kNoFile, {}, [](std::uint32_t /*courier*/) {}};
};

TEST_F(PinnedCopies, NeedNoServerButThePermit) {
  EXPECT_EQ(read(), content(kRegion, kPiece));
  has_permit = false;
  EXPECT_EQ(read(), std::nullopt);
}

TEST_F(PinnedCopies, AreDiscardedIfAnotherRegionHasGotThePages) {
  before_the_copy = [&] {
    const PinnedBlock* const entries = rig.rows.pinned(kRegion).data();
    rig.pages.unpin(kRegion);
    pin_and_fill(kOther);
    ASSERT_EQ(rig.rows.pinned(kOther).data(), entries);
  };
  EXPECT_EQ(read(), std::nullopt);
}

}  // namespace
}  // namespace ff
