#include "protocol/restore_plan.h"

#include "base/error.h"

namespace ff {
namespace {

void require_fit(bool fits) {
  if (!fits) fail(FF_INVALID, "the regions of the restore don't fit each other");
}

const RegionInfo& region_at(std::span<const RegionInfo> regions, std::uint32_t place) {
  require_fit(place < regions.size());
  return regions[place];
}

// Nothing would stop a grantee's restore once its grant has ended.
void require_pair(const RegionInfo& source, const RegionInfo& target, std::size_t shard_count) {
  require_fit(source.sealed_epoch != 0 && target.kind != RegionKind::kSealed && !target.grant &&
              lies_like(source, target, shard_count));
}

}  // namespace

bool lies_like(const RegionInfo& saved, const RegionInfo& region, std::size_t shard_count) {
  if (saved.block_bytes != region.block_bytes ||
      saved.first_block_bytes != region.first_block_bytes || saved.extents != region.extents ||
      saved.inline_states != region.inline_states || shard_count == 0) {
    return false;
  }
  const auto blocks = static_cast<std::uint32_t>(std::min(saved.blocks(), region.blocks()));
  for (std::uint32_t extent = 0; region.extents.start_of(extent) < blocks; ++extent) {
    if (saved.shard_of_extent(extent, shard_count) != region.shard_of_extent(extent, shard_count)) {
      return false;
    }
  }
  return true;
}

std::vector<RegionCopy> plan_restore(std::span<const TableRestore> tables,
                                     std::span<const RegionInfo> sources,
                                     std::span<const RegionInfo> targets, std::size_t shard_count) {
  using enum RestorePass::Kind;
  std::vector<RegionCopy> copies;
  for (const TableRestore& each : tables) {
    const RegionInfo& table = region_at(targets, each.target);
    if (table.state_of != 0) {
      require_fit(table.kind != RegionKind::kSealed && !table.grant);
      copies.push_back({0, table, RestorePass{kUnusableBlocks, {.first = 1}}});
      continue;
    }
    const RegionInfo& source = region_at(sources, each.source);
    require_pair(source, table, shard_count);
    require_fit(each.blocks.saved_end <= source.blocks());
    RestorePass pass{kBlocks, each.blocks};
    if (!each.target_state) {
      copies.push_back({source.id, table, pass});
      continue;
    }
    const RegionInfo& state = region_at(targets, *each.target_state);
    const StepTerms& terms = each.terms;
    require_fit(state.state_of == table.id && !state.inline_states && each.blocks.first != 0 &&
                terms.is_sound() && terms.state_bytes() != 0 &&
                terms.sets_state == StepTerms::kRowAndState &&
                table.block_bytes % terms.row_bytes() == 0);
    RegionInfo source_state;
    if (each.source_state) {
      source_state = region_at(sources, *each.source_state);
      require_pair(source_state, state, shard_count);
    }
    // No step is taken on a lost row, so its state must be back first.
    const auto state_end = static_cast<std::uint32_t>(source_state.blocks());
    copies.push_back(
        {source_state.id, state, RestorePass{kUnusableBlocks, {1, state_end, state_end}}});
    pass.kind = kUnusableBlocks;
    copies.push_back({source.id, table, pass});
    copies.push_back({source.id, table,
                      RestorePass{kRows, each.blocks, terms, state, source_state.id, state_end}});
  }
  return copies;
}

}  // namespace ff
