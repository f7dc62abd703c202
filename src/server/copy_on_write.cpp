#include "server/copy_on_write.h"

namespace ff {
namespace {

// Later sectors lie on huge pages, which need fewer faults. Each piece of memory is twice as long
// as the last, so a mark never has much over twice what it uses.
constexpr std::size_t kFirstBytes = std::size_t{256} << 10;
constexpr std::size_t kMostDoublings = 7;
// No quota bounds the marks that have no copy yet. So where a tenant has several cuts, those count
// for their spare memory too, and leave half of the room alone.
constexpr std::uint64_t kWeightWithoutCopy = 4;

}  // namespace

CopyOnWrite::Image* CopyOnWrite::Mark::add_image(std::uint32_t block, Bytes data, std::uint32_t crc,
                                                 bool is_doubtful) {
  return &(images[block] = {{data.begin(), data.end()}, crc, is_doubtful});
}

void CopyOnWrite::Mark::keep(Undo& undo, Bytes present, SectorSums::Sectors sectors) try {
  for (sectors &= ~std::exchange(undo.kept, undo.kept | sectors); sectors != 0;
       sectors &= sectors - 1) {
    if (unused.size() < sizeof(Sector)) {
      unused = memory.emplace_back(kFirstBytes << std::min(memory.size(), kMostDoublings)).bytes();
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
    const std::uint64_t kept_before = mark.kept_blocks();
    if (block.written()) {
      const Undo first{.crc = block.crc, .was_doubtful = block.doubtful};
      mark.keep(mark.undos.try_emplace(key.block, first).first->second, present, touched);
    } else {
      mark.images[key.block] = {};
    }
    most_weight_ += (mark.kept_blocks() - kept_before) * kWeightWithoutCopy;
    if (most_weight_ > room) fit(room);
  }
}

void CopyOnWrite::fit(std::uint64_t room) {
  struct Load {
    std::uint64_t blocks = 0;
    std::uint64_t weight = 0;
  };
  while (true) {
    std::map<TenantId, std::map<CutId, Load>> tenants;
    for (const auto& [name, mark] : marks_) {
      if (mark.kept_blocks() == 0) continue;
      Load& cut = tenants[mark.tenant][name.second];
      cut.blocks += mark.kept_blocks();
      cut.weight += mark.kept_blocks() * (mark.has_copy ? 1 : kWeightWithoutCopy);
    }
    most_weight_ = 0;
    std::pair<std::uint64_t, CutId> heaviest;
    for (const auto& [tenant, cuts] : tenants) {
      std::uint64_t weight = 0;
      std::pair<std::uint64_t, CutId> largest;
      for (const auto& [id, cut] : cuts) {
        weight += cuts.size() == 1 ? cut.blocks : cut.weight;
        largest = std::max(largest, {cut.weight, id});
      }
      most_weight_ += weight;
      heaviest = std::max(heaviest, {weight, largest.second});
    }
    if (most_weight_ <= room) return;
    give_up(heaviest.second);
  }
}

void CopyOnWrite::give_up(CutId cut) {
  for (auto& [name, mark] : marks_) {
    if (name.second != cut) continue;
    mark = {.shards = mark.shards,
            .changes = mark.changes,
            .tenant = mark.tenant,
            .has_missed_one = true};
  }
}

}  // namespace ff
