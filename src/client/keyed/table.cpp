#include "client/keyed/table.h"

#include <absl/cleanup/cleanup.h>

#include "client/forks.h"
#include "client/row_reads.h"
#include "client/scatter.h"

namespace ff::keyed {
namespace {

// Enough for the keys of all the rows that the cache can hold, if they have 16 columns.
std::size_t bytes_for_known_keys(ff_job& job) {
  constexpr std::size_t kLeastBytes = std::size_t{4} << 20;
  return std::max(job.client.cursor().agent().cache_blocks() * kBlockBytes / 4, kLeastBytes);
}

// Growing takes a controller's commit, so it takes a little more than is needed, if there is room.
void grow(Table& table, std::uint64_t bytes) {
  constexpr std::uint64_t kLeastBlocksAhead = 8;
  // With the index, rows of 64 bytes or more then take at most 1.5 times their size.
  const std::uint64_t part = table.layout.row_bytes() < 128 ? 16 : 6;
  ff_region& region = table.numbered;
  const RegionHandle& handle = *region.handle;
  if (handle.size_bytes < bytes) handle.refresh_size();
  if (handle.size_bytes >= bytes) return;
  const std::uint64_t block = handle.layout.block_bytes();
  const std::uint64_t ahead = std::max(bytes / block / part, kLeastBlocksAhead);
  ff_status status = ff_grow(&region, bytes + ahead * block);
  if (status == FF_FULL) status = ff_grow(&region, bytes);
  if (status == FF_OK) return;
  fail(status, "keyed table '{}' {}: {}", handle.name,
       status == FF_FULL ? "is full" : "can't grow for new keys", ff_last_error());
}

void perform(std::span<const std::pair<ff_region*, Access>> due) {
  Cursor& cursor = due[0].first->job->client.cursor();
  cursor.follow_if_replaced();
  RowParts& reads = cursor.rows().parts();
  reads.clear();
  std::vector<RowWrite> writes;
  for (const auto& [region, access] : due) {
    const RowPart ranges{.region = &region->handle->info(),
                         .row_bytes = access.length,
                         .ids = access.offsets,
                         .at = CopyRows::place_of(access.data)};
    if (access.kind == Access::kRead) {
      reads.add(ranges, region->handle);
    } else {
      writes.push_back({region->handle, ranges, static_cast<const std::byte*>(access.data),
                        access.kind == Access::kSwap ? PatchOp::kSwap : PatchOp::kSet});
    }
  }
  if (writes.size() < due.size()) {
    cursor.begin_gather();
    const absl::Cleanup count = [&] { cursor.end_gather(reads.ranges); };
    // The predictors would fetch the blocks of rows between them, where a hit is slower.
    cursor.rows().read(RowReads::Fetching::kUnobserved);
  }
  if (!writes.empty()) scatter(cursor, writes);
}

}  // namespace

Table::Table(const ff_region& region, const Header& header)
    : numbered{region.job, region.handle},
      layout(region.handle->name, header),
      known(bytes_for_known_keys(*region.job)) {}

Spares Table::take_spares() {
  const ForkGuard guard;
  if (std::exchange(forks_, fork_count()) != fork_count()) spares_ = {};
  return std::exchange(spares_, {});
}

void Table::keep(const Spares& spares) {
  const ForkGuard guard;
  spares_.add(spares);
}

std::uint64_t fresh_seed() {
  std::uint64_t seed = 0;
  check_system(::getentropy(&seed, sizeof seed), "getentropy");
  return seed;
}

void run(std::vector<Running> tasks) {
  while (true) {
    std::vector<std::pair<ff_region*, Access>> due;
    for (Running& each : tasks) {
      Accesses accesses = each.task->advance();
      if (accesses.empty()) each.task = nullptr;
      for (Access& access : accesses) {
        if (access.kind == Access::kGrow) {
          grow(*each.table, access.length);
        } else {
          each.table->numbered.handle->check(access.offsets, access.length);
          due.emplace_back(&each.table->numbered, std::move(access));
        }
      }
    }
    std::erase_if(tasks, [](const Running& each) { return each.task == nullptr; });
    if (tasks.empty()) return;
    if (!due.empty()) perform(due);
  }
}

}  // namespace ff::keyed
