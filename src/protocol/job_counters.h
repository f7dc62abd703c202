// What a job's reads and writes have cost, by table and by server, in memory that its processes
// share with the agent. Only the job's own report depends on it, so nobody checks what it holds.
//
// A table is all the regions that the job has used under one name. Counts only rise. They lie in
// *stripes*, and most stripes have one writer, so that counting a hit takes no locked instruction.
#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <string_view>

#include "base/types.h"

namespace ff {

enum class Count : std::uint8_t {
  kReads,  // Calls.
  kReadBytes,
  kMissedBytes,   // Of those read: they were not in the cache.
  kBatchedBytes,  // Of those missed: in calls too long for the predictors to be shown.
  kFetchedBytes,
  kPrefetchedBytes,  // Of those fetched.
  kUsedBytes,        // Of those prefetched.
  kWrittenBytes,
  kReadWaitNs,
  kWriteWaitNs,
  kWaitingReads,  // Of the calls.
};
inline constexpr std::size_t kCounts = static_cast<std::size_t>(Count::kWaitingReads) + 1;

using TableNumber = std::uint32_t;
inline constexpr TableNumber kOtherTables = 0;  // All that came once the numbers had run out.
inline constexpr TableNumber kCountedTables = 256;

// Thread-safe. It starts as zeros.
struct JobCounters {
  static constexpr std::uint32_t kSharedStripe = 0;
  static constexpr std::uint32_t kStripes = 65;

  struct Table {
    std::atomic<std::uint64_t> size_bytes;
    std::array<std::atomic<std::uint64_t>, kMaxServers / 64> servers;  // That it came from.
    std::array<char, 200> name;  // The end of a longer one. A zero ends it, unless it is full.
  };
  // Of demand reads, from the agent's message to the end of the answer.
  struct Server {
    std::atomic<std::uint64_t> answers;
    std::atomic<std::uint64_t> bytes;
    std::atomic<std::uint64_t> ns;
  };
  using Stripe = std::array<std::array<std::atomic<std::uint64_t>, kCounts>, kCountedTables>;

  // Empty if the region has not been entered, or another has taken its place since.
  [[nodiscard]] std::optional<TableNumber> find(RegionId region) const {
    const std::uint64_t entry = numbers[region % numbers.size()].load(std::memory_order_relaxed);
    return entry >> 32 == region ? std::optional<TableNumber>(entry % kCountedTables)
                                 : std::nullopt;
  }
  TableNumber enter(RegionId region, std::string_view name, std::uint64_t size_bytes);
  void note_answer(ServerId server, std::uint64_t bytes, Nanos ns);

  // The tables' numbers are below this.
  [[nodiscard]] TableNumber table_count() const;
  [[nodiscard]] std::array<std::uint64_t, kCounts> counts_of(TableNumber table) const;
  [[nodiscard]] std::array<std::uint64_t, kCounts> totals() const;  // Of all tables.
  [[nodiscard]] std::uint64_t wait_ns() const;

  std::array<std::atomic<std::uint64_t>, 1024> numbers;  // A region's id, and then its table.
  std::array<std::atomic<std::uint64_t>, kCountedTables> name_hashes;
  std::array<std::atomic<std::uint8_t>, kStripes> are_stripes_used;
  std::array<Table, kCountedTables> tables;
  std::array<Server, kMaxServers> servers;
  alignas(kBlockBytes) std::array<Stripe, kStripes> stripes;
};

// Adds to one stripe.
class CountWriter {
 public:
  CountWriter() = default;
  // For any thread.
  explicit CountWriter(JobCounters& counters) : CountWriter(counters, JobCounters::kSharedStripe) {}
  // For the one thread that has that channel, or that request buffer.
  static CountWriter of_channel(JobCounters& counters, std::uint32_t channel) {
    return {counters, 1 + 2 * channel};
  }
  static CountWriter of_request_buffer(JobCounters& counters, std::uint32_t request_buffer) {
    return {counters, 2 + 2 * request_buffer};
  }

  [[nodiscard]] JobCounters& counters() const { return *counters_; }
  void add(TableNumber table, Count what, std::uint64_t amount) const {
    std::atomic<std::uint64_t>& count = (*stripe_)[table][static_cast<std::size_t>(what)];
    if (is_shared_) return void(count.fetch_add(amount, std::memory_order_relaxed));
    count.store(count.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
  }
  void add_to_region(RegionId region, Count what, std::uint64_t amount) const {
    add(counters_->find(region).value_or(kOtherTables), what, amount);
  }
  void note_fetched(RegionId region, ServerId server, std::uint64_t bytes, bool is_prefetch) const;

 private:
  CountWriter(JobCounters& counters, std::uint32_t stripe);

  JobCounters* counters_ = nullptr;
  JobCounters::Stripe* stripe_ = nullptr;
  bool is_shared_ = true;
};

}  // namespace ff
