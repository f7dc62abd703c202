// One thread's reads of rows as pieces, beside the blocks that its cursor reads.
#pragma once

#include "client/cursor.h"
#include "client/row_call.h"
#include "reading/bag_reading.h"

namespace ff {

// The parts of one call, checked, and their regions.
struct RowParts {
  void add(const RowPart& part, const std::shared_ptr<RegionHandle>& region) {
    parts.push_back(part);
    handles.push_back(region.get());
    regions.push_back(&region);
    ranges += part.ids.size();
  }
  void clear() {
    parts.clear();
    handles.clear();
    regions.clear();
    ranges = 0;
  }

  std::vector<RowPart> parts;
  std::vector<const RegionHandle*> handles;
  std::vector<const std::shared_ptr<RegionHandle>*> regions;
  std::size_t ranges = 0;
};

// A cursor keeps one, so that its calls allocate nothing.
class RowReads final : private ReadingDriver {
 public:
  // What a read does about pieces that are not cached. By density, it fetches their whole blocks if
  // the thread's recent misses have used most of theirs. The predictors don't see an unobserved
  // one.
  enum class Fetching : std::uint8_t { kPieces, kByDensity, kUnobserved };

  explicit RowReads(Cursor& cursor) : cursor_(cursor), call_(cursor.link(), cursor.attachment()) {}

  // Those of the present call.
  [[nodiscard]] RowParts& parts() { return parts_; }
  [[nodiscard]] const AgentView& agent();
  void read(Fetching fetching);
  // The bags have the rows of its parts. False if those must be read by `read` instead.
  bool pool(BagReading& reading, std::span<const BagPart> bags);

 private:
  // Bytes that are read from their whole block.
  struct FromBlock {
    std::uint32_t part;
    Piece bytes;
    std::uint64_t at;

    [[nodiscard]] bool follows(const FromBlock& other) const {
      return part == other.part && bytes.block == other.bytes.block &&
             bytes.offset == other.bytes.offset + other.bytes.length &&
             at == other.at + other.bytes.length;
    }
  };

  Nanos now() override { return call_.site().now(); }
  bool may_hit() override;
  std::size_t screen(const LookedUp& looked_up, std::span<std::uint16_t> missed) override;
  [[nodiscard]] bool watches_hits() const override { return is_observed_; }
  void note_pieces();
  void read_pieces(ReadPatience& patience);
  void read_blocks(Nanos deadline);

  Cursor& cursor_;
  RowCall call_;
  RowParts parts_;
  Fetching fetching_ = Fetching::kPieces;
  bool is_observed_ = false;
  std::vector<FromBlock> from_blocks_;
};

bool begins_in_pin(const Cursor& cursor, const RowPart& part);

}  // namespace ff
