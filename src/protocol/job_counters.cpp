#include "protocol/job_counters.h"

#include <algorithm>
#include <functional>

namespace ff {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

// It begins at a whole character of UTF-8.
std::string_view end_of(std::string_view name, std::size_t most_bytes) {
  if (name.size() <= most_bytes) return name;
  name.remove_prefix(name.size() - most_bytes);
  while (!name.empty() && (name.front() & 0xc0) == 0x80) name.remove_prefix(1);
  return name;
}

}  // namespace

TableNumber JobCounters::enter(RegionId region, std::string_view name, std::uint64_t size_bytes) {
  const std::uint64_t hash = std::hash<std::string_view>()(name) | 1;
  TableNumber table = 1;
  for (; table < kCountedTables; ++table) {
    std::uint64_t found = name_hashes[table].load(kRelaxed);
    if (found == 0 && name_hashes[table].compare_exchange_strong(found, hash)) {
      std::ranges::copy(end_of(name, tables[table].name.size()), tables[table].name.begin());
      break;
    }
    if (found == hash) break;
  }
  if (table == kCountedTables) table = kOtherTables;
  if (table != kOtherTables) tables[table].size_bytes.store(size_bytes, kRelaxed);
  numbers[region % numbers.size()].store(std::uint64_t{region} << 32 | table, kRelaxed);
  return table;
}

void JobCounters::note_answer(ServerId server, std::uint64_t bytes, Nanos ns) {
  Server& counts = servers[server % kMaxServers];
  counts.answers.fetch_add(1, kRelaxed);
  counts.bytes.fetch_add(bytes, kRelaxed);
  counts.ns.fetch_add(std::max<Nanos>(ns, 0), kRelaxed);
}

TableNumber JobCounters::table_count() const {
  return std::find(name_hashes.begin() + 1, name_hashes.end(), 0) - name_hashes.begin();
}

// Reading a page of the file would take memory for it, so unused stripes are left alone.
std::array<std::uint64_t, kCounts> JobCounters::counts_of(TableNumber table) const {
  std::array<std::uint64_t, kCounts> sums{};
  for (std::uint32_t stripe = 0; stripe < kStripes; ++stripe) {
    if (are_stripes_used[stripe].load(kRelaxed) == 0) continue;
    for (std::size_t at = 0; at < kCounts; ++at)
      sums[at] += stripes[stripe][table][at].load(kRelaxed);
  }
  return sums;
}

std::array<std::uint64_t, kCounts> JobCounters::totals() const {
  std::array<std::uint64_t, kCounts> sums{};
  for (TableNumber table = table_count(); table-- > 0;) {
    std::ranges::transform(sums, counts_of(table), sums.begin(), std::plus());
  }
  return sums;
}

std::uint64_t JobCounters::wait_ns() const {
  const auto sums = totals();
  return sums[static_cast<std::size_t>(Count::kReadWaitNs)] +
         sums[static_cast<std::size_t>(Count::kWriteWaitNs)];
}

CountWriter::CountWriter(JobCounters& counters, std::uint32_t stripe) : counters_(&counters) {
  if (stripe >= JobCounters::kStripes) stripe = JobCounters::kSharedStripe;
  stripe_ = &counters.stripes[stripe];
  is_shared_ = stripe == JobCounters::kSharedStripe;
  auto& is_used = counters.are_stripes_used[stripe];
  if (is_used.load(kRelaxed) == 0) is_used.store(1, kRelaxed);
}

void CountWriter::note_fetched(RegionId region, ServerId server, std::uint64_t bytes,
                               bool is_prefetch) const {
  const TableNumber table = counters_->find(region).value_or(kOtherTables);
  add(table, Count::kFetchedBytes, bytes);
  if (is_prefetch) add(table, Count::kPrefetchedBytes, bytes);
  std::atomic<std::uint64_t>& word = counters_->tables[table].servers[server % kMaxServers / 64];
  const std::uint64_t bit = std::uint64_t{1} << server % 64;
  if ((word.load(kRelaxed) & bit) == 0) word.fetch_or(bit, kRelaxed);
}

}  // namespace ff
