#include "server/copy_on_write.h"

namespace ff {
namespace {

// All but the first few sectors lie on huge pages, which need fewer faults.
constexpr std::size_t kFirstBytes = std::size_t{256} << 10;
constexpr std::size_t kLaterBytes = std::size_t{32} << 20;

}  // namespace

CopyOnWrite::Image* CopyOnWrite::Mark::add_image(std::uint32_t block, Bytes data, std::uint32_t crc,
                                                 bool is_doubtful) {
  return &(images[block] = {{data.begin(), data.end()}, crc, is_doubtful});
}

void CopyOnWrite::Mark::keep(Undo& undo, Bytes present, SectorSums::Sectors sectors) try {
  for (sectors &= ~std::exchange(undo.kept, undo.kept | sectors); sectors != 0;
       sectors &= sectors - 1) {
    if (unused.size() < sizeof(Sector)) {
      unused = memory.emplace_back(memory.empty() ? kFirstBytes : kLaterBytes).bytes();
      memory.back().advise(MADV_HUGEPAGE);
    }
    auto* sector = new (unused.data()) Sector{undo.last, std::countr_zero(sectors) * kSectorBytes};
    unused = unused.subspan(sizeof(Sector));
    const Bytes rest = present.subspan(sector->offset);
    std::copy_n(rest.begin(), std::min(rest.size(), kSectorBytes), sector->bytes.begin());
    undo.last = sector;
  }
} catch (const Error&) {
  has_missed_one = true;
}

// If anything but a write has changed the block, the image fails its checksum.
void CopyOnWrite::Mark::undo(std::uint32_t block, Bytes present) {
  const auto found = undos.extract(block);
  if (!found) return;
  const Undo& changes_since = found.mapped();
  const std::span data(
      add_image(block, present, changes_since.crc, changes_since.was_doubtful)->data);
  for (const Sector* sector = changes_since.last; sector != nullptr; sector = sector->earlier) {
    const std::span rest = data.subspan(sector->offset);
    std::copy_n(sector->bytes.begin(), std::min(rest.size(), kSectorBytes), rest.begin());
  }
}

void CopyOnWrite::before_change(ShardId shard, BlockKey key, const Block& block, Bytes present,
                                SectorSums::Sectors touched, std::uint64_t room) {
  for (auto entry = marks_.lower_bound({key.region, 0});
       entry != marks_.end() && entry->first.first == key.region; ++entry) {
    Mark& mark = entry->second;
    if (!std::ranges::binary_search(mark.shards, shard)) continue;
    ++mark.changes;
    if (!mark.keeps_images || key.block < mark.copied_below || mark.images.contains(key.block)) {
      continue;
    }
    // Each stands for a block of the copy, which would find no room either.
    if (mark.images.size() + mark.undos.size() >= room) {
      mark.has_missed_one = true;
      continue;
    }
    if (block.written()) {
      const Undo first{.crc = block.crc, .was_doubtful = block.doubtful};
      mark.keep(mark.undos.try_emplace(key.block, first).first->second, present, touched);
    } else {
      mark.images[key.block] = {};
    }
  }
}

}  // namespace ff
