#include "client/keyed/table.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include "client/c_api_rows.h"
#include "client/forks.h"
#include "client/keyed/listing.h"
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
  const std::uint64_t part = table.header.row_bytes() < 128 ? 16 : 6;
  ff_region& region = table.numbered;
  const RegionHandle& handle = *region.handle;
  if (handle.size_bytes < bytes) handle.refresh_size(0);
  if (handle.size_bytes >= bytes) return;
  const std::uint64_t block = table.header.block_bytes;
  const std::uint64_t ahead = std::max(bytes / block / part, kLeastBlocksAhead);
  ff_status status = ff_grow(&region, bytes + ahead * block);
  if (status == FF_FULL) status = ff_grow(&region, bytes);
  if (status == FF_OK) return;
  fail(status, "keyed table '{}' {}: {}", handle.name,
       status == FF_FULL ? "is full" : "can't grow for new keys", ff_last_error());
}

// False once all have ended.
bool advance_all(std::vector<Running>& tasks) {
  std::vector<TableAccess> due;
  for (Running& each : tasks) {
    Accesses accesses = each.task != nullptr ? each.task->advance() : Accesses();
    if (accesses.empty()) each.task = nullptr;
    for (Access& access : accesses) {
      if (access.kind == Access::kGrow) {
        grow(*each.table, access.length);
      } else {
        each.table->numbered.handle->check(access.offsets, access.length);
        due.push_back({each.table, std::move(access)});
      }
    }
  }
  if (!due.empty()) perform(due);
  return std::ranges::any_of(tasks, [](const Running& each) { return each.task != nullptr; });
}

}  // namespace

Table::Table(const ff_region& region, const Header& read)
    : numbered{region.job, region.handle},
      header(read),
      known_bytes_(bytes_for_known_keys(*region.job)) {
  renew(Header::is_unsettled(read.era) ? Header::kUnsettledEra : read.era, read.generation);
}

Knowledge& Table::knowledge_in(std::uint64_t era) {
  if (Header::is_unsettled(era)) era = Header::kUnsettledEra;
  Knowledge& present = knowledge();
  return present.era == era ? present : renew(era, present.generation);
}

void Table::note_generation(std::uint64_t generation) {
  if (generation == Header::kBeingRebuilt) {
    fail(FF_DATA_LOST, "keyed table '{}' has lost blocks, and its restore has not ended",
         numbered.handle->name);
  }
  if (const Knowledge& present = *present_; present.generation != generation)
    renew(present.era, generation);
}

// Another thread may still be looking at the old one, so only its pages go.
Knowledge& Table::renew(std::uint64_t era, std::uint64_t generation) {
  const ForkGuard guard;
  const RegionHandle& handle = *numbered.handle;
  Knowledge* const old = present_;
  if (old != nullptr && is_present(*old) && old->era == era && old->generation == generation)
    return *old;
  std::unique_ptr<Knowledge> made(new Knowledge{
      handle.reopenings, era, generation, {handle.name, header}, KnownKeys(known_bytes_)});
  present_ = all_.emplace_front(std::move(made)).get();
  if (old != nullptr) old->keys.discard();
  return *present_;
}

Spares Table::take_spares(const Knowledge& knowledge) {
  const ForkGuard guard;
  const std::pair from(fork_count(), knowledge.reopenings);
  if (std::exchange(spares_from_, from) != from) spares_ = {};
  return std::exchange(spares_, {});
}

void Table::keep(const Spares& spares, const Knowledge& knowledge) {
  const ForkGuard guard;
  if (spares_from_ == std::pair(fork_count(), knowledge.reopenings)) spares_.add(spares);
}

std::optional<Header> read_header(ff_region& region) {
  Header header{.magic = {}};
  if (const std::uint64_t start = 0; region.handle->size_bytes >= kHeaderBytes) {
    require_ok(ff_gather(&region, &start, 1, sizeof header, &header));
  }
  return header.is_sound() ? std::optional(header) : std::nullopt;
}

std::shared_ptr<Table> open_table(ff_region& region) {
  if (region.keyed) return region.keyed;
  const RegionHandle& handle = *region.handle;
  const std::optional<Header> header = read_header(region);
  if (!header) fail(FF_INVALID, "region '{}' is not a keyed table", handle.name);
  if (handle.kind != RegionKind::kSealed &&
      (handle.layout.block_bytes() % header->block_bytes != 0 ||
       handle.layout.first_block_bytes() != kHeaderBytes)) {
    fail(FF_INVALID,
         "region '{}' has a keyed table's bytes, but its rows would span blocks: `put` the table's "
         "file without --seal",
         handle.name);
  }
  return std::make_shared<Table>(region, *header);
}

std::uint64_t fresh_seed() {
  std::uint64_t seed = 0;
  check_system(::getentropy(&seed, sizeof seed), "getentropy");
  return seed;
}

void perform(std::span<const TableAccess> due) {
  Cursor& cursor = begin_rows_call(&due[0].table->numbered);
  RowParts& reads = cursor.rows().parts();
  std::vector<RowWrite> writes;
  for (const auto& [table, access] : due) {
    const std::shared_ptr<RegionHandle>& handle = table->numbered.handle;
    const RowPart ranges{.region = &handle->info(),
                         .row_bytes = access.length,
                         .ids = access.offsets,
                         .at = CopyRows::place_of(access.data)};
    if (access.kind == Access::kRead) {
      reads.add(ranges, handle);
    } else {
      writes.push_back({handle, ranges, static_cast<const std::byte*>(access.data),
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

// A header is cached as any row is, so this mostly costs no round trip.
void read_generations(std::span<Table* const> tables) {
  std::vector<TableAccess> reads;
  absl::InlinedVector<std::uint64_t, 4> generations(tables.size());
  for (Table* table : tables) {
    if (table->numbered.handle->info().sealed_epoch != 0) continue;
    std::uint64_t& next = generations[reads.size()];
    reads.push_back({table, {Access::kRead, {offsetof(Header, generation)}, sizeof next, &next}});
  }
  if (!reads.empty()) perform(reads);
  for (std::size_t at = 0; at < reads.size(); ++at)
    reads[at].table->note_generation(generations[at]);
}

bool run(std::vector<Running> tasks) {
  std::vector<Table*> tables(tasks.size());
  std::ranges::transform(tasks, tables.begin(), &Running::table);
  const auto is_outdated = [](const Running& each) {
    return each.knowledge->reopenings != each.table->numbered.handle->reopenings ||
           each.knowledge->generation != each.table->knowledge().generation;
  };
  for (bool has_more = !tasks.empty(); has_more;) {
    const ff_status status = guarded([&] {
      const Cursor::SameHistory history(tables[0]->cursor());
      has_more = advance_all(tasks);
    });
    if (status == FF_OK || status == FF_CORRUPT || status == FF_OUT_OF_RANGE)
      read_generations(tables);
    if (std::ranges::any_of(tasks, is_outdated)) return false;
    // Whether a row was made changes no value, so the call can be repeated.
    if (status == FF_WRITE_UNKNOWN) {
      fail(FF_TIMEOUT, "no row has changed, since the index could not be written: {}",
           ff_last_error());
    }
    require_ok(status);
  }
  return true;
}

void visit_buckets(Table& table, const std::function<void()>& begin,
                   const std::function<void(const Bucket&)>& visit) {
  for (bool is_done = false; !is_done;) {
    begin();
    Knowledge& knowledge = table.knowledge();
    Listing listing(knowledge.layout, visit);
    is_done = run({{&table, &knowledge, &listing}});
  }
}

std::vector<Entry> list_entries(Table& table) {
  std::vector<Entry> entries;
  visit_buckets(
      table, [&] { entries.clear(); },
      [&](const Bucket& bucket) {
        for (std::size_t at = 0; at < bucket.count; ++at) {
          entries.push_back({bucket.keys[at], bucket.rows[at], bucket.is_forgotten(at)});
        }
      });
  return entries;
}

}  // namespace ff::keyed
