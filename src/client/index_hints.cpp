#include "client/index_hints.h"

#include "client/forks.h"

namespace ff {

void IndexHints::declare(Declaration declaration) {
  const std::scoped_lock lock(mutex_);
  const ForkGuard guard;
  std::erase_if(declarations_, [&](const Declaration& earlier) {
    return earlier.index->is_closed || earlier.target->is_closed ||
           (earlier.index == declaration.index && earlier.target == declaration.target);
  });
  declaration.index->is_index = true;
  if (declaration.row_bytes < kBlockBytes) declarations_.push_back(std::move(declaration));
}

void IndexHints::note_read(const RegionHandle& index, std::uint32_t block,
                           const std::shared_ptr<Attachment>& agent,
                           RowPrefetcher& prefetcher) try {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  for (Declaration& each : declarations_) {
    if (each.index.get() != &index) continue;
    each.progress.note(block);
    if (!each.progress.is_due() || !each.target->has_pieces || each.target->is_closed) continue;
    const std::uint64_t rows = each.target->size_bytes / each.row_bytes;
    std::vector<std::uint64_t> ids;
    each.progress.follow(agent->cache(), index.id, each.id_bytes, [&](std::uint64_t id) {
      if (id < rows) ids.push_back(id);
    });
    if (ids.empty()) continue;
    prefetcher.hint(agent, {&each.target->info(), 0, each.row_bytes, each.row_bytes, ids},
                    each.target);
    prefetcher.wake();
  }
} catch (const std::bad_alloc&) {
  return;  // The read has been submitted, and needs no hints.
}

}  // namespace ff
