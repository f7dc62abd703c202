#include "account/causes.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/size.h"

namespace ff {
namespace {

using enum Count;

// Less than this part of a job's time, or of its waits, is not worth advice.
constexpr double kLeastPart = 0.1;
constexpr std::size_t kMostTablesAdvised = 3;
// A slow server takes so many times as long as the median of the others, over enough answers.
constexpr double kSlowRatio = 2;
constexpr std::uint64_t kLeastAnswers = 8;
// No link is kept full through a whole wait, which begins with a round trip.
constexpr double kFullLink = 0.6;
// Each byte must come once, and whole blocks bring some that are never read.
constexpr double kManyTimesFetched = 1.5;
// A call that misses no more than this waits for a round trip, and not for its bytes.
constexpr std::uint64_t kSmallCallBytes = 2 * kBlockBytes;

double number(std::uint64_t count) { return static_cast<double>(count); }

double read_wait_seconds(const TableAccount& table) {
  return TableAccount::seconds_of(table[kReadWaitNs]);
}

std::uint64_t demand_bytes(const TableAccount& table) {
  return table[kFetchedBytes] - std::min(table[kFetchedBytes], table[kPrefetchedBytes]);
}

double median(std::vector<double> values) {
  const auto middle = values.begin() + static_cast<std::ptrdiff_t>((values.size() - 1) / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

// One that is only asked for more at a time is as quick for each byte.
std::optional<Cause> slow_server(const JobAccount& job, const TableAccount& total) {
  const ServerAccount* slowest = job.slowest_server(total);
  if (job.servers.size() < 2 || slowest->answers < kLeastAnswers) return std::nullopt;
  const auto byte_ns = [](const ServerAccount& each) {
    return number(each.ns) / number(each.bytes + 1);
  };
  std::vector<double> answer_times;
  std::vector<double> byte_times;
  for (const ServerAccount& server : job.servers) {
    if (&server == slowest) continue;
    answer_times.push_back(server.answer_ns());
    byte_times.push_back(byte_ns(server));
  }
  const double usual_ns = median(answer_times);
  if (slowest->answer_ns() < kSlowRatio * usual_ns ||
      byte_ns(*slowest) < kSlowRatio * median(byte_times) ||
      number(slowest->ns) < kLeastPart * number(total[kReadWaitNs])) {
    return std::nullopt;
  }
  return Cause{
      "slow server",
      fmt::format("Server {} took {:.2f} ms for an answer, and the others {:.2f}. A batch "
                  "waits for its slowest server, so an operator should look at that one.",
                  slowest->id, slowest->answer_ns() / kMillisecond, usual_ns / kMillisecond)};
}

// Prefetches are taken to have come evenly, so only some of them came during the waits.
std::optional<Cause> full_link(const JobAccount& job, const TableAccount& total) {
  const double waited = std::min(read_wait_seconds(total), job.seconds);
  const double bytes =
      number(demand_bytes(total)) + number(total[kPrefetchedBytes]) * waited / job.seconds;
  if (waited < kLeastPart * total.wait_seconds() ||
      bytes < kFullLink * job.link_bytes_per_second * waited) {
    return std::nullopt;
  }
  return Cause{"full link",
               fmt::format("The node's link needs {:.2f} s for the {} that were fetched. Fetch "
                           "fewer bytes, with a larger cache, 16-bit rows or pooled lookups, or "
                           "spread the job over more nodes.",
                           number(total[kFetchedBytes]) / job.link_bytes_per_second,
                           format_size(total[kFetchedBytes]))};
}

std::optional<Cause> late_prefetches(const JobAccount& job, const TableAccount& /*total*/) {
  const FetchStats& blocks = job.prefetches;
  const std::uint64_t asked = blocks.prefetched_blocks + blocks.dropped_prefetches;
  const std::uint64_t failed = std::min(blocks.late_prefetches + blocks.dropped_prefetches, asked);
  if (asked == 0 || 2 * failed < asked ||
      number(failed) < kLeastPart * number(blocks.fetched_blocks))
    return std::nullopt;
  return Cause{
      "late prefetches",
      fmt::format("{:.0f}% of the prefetches came late or were dropped. Hint further "
                  "ahead. If `fairfetch top` shows busy links, the tenant needs more weight.",
                  100 * number(failed) / number(asked))};
}

std::optional<Cause> writes(const JobAccount& /*job*/, const TableAccount& table) {
  if (table[kWriteWaitNs] <= table[kReadWaitNs]) return std::nullopt;
  return Cause{"writes",
               fmt::format("Writing {} to '{}' waited {:.2f} s, since each call returns only once "
                           "two servers have it. Write many rows in each call, and each row once.",
                           format_size(table[kWrittenBytes]), table.name,
                           TableAccount::seconds_of(table[kWriteWaitNs]))};
}

std::optional<Cause> fetched_again(const JobAccount& job, const TableAccount& table) {
  if (table.times_fetched < kManyTimesFetched) return std::nullopt;
  const std::string fact =
      fmt::format("'{}' was fetched {:.1f} times over", table.name, table.times_fetched);
  const std::uint64_t data_bytes = job.total().size_bytes;
  if (data_bytes < job.cache_bytes || table[kWrittenBytes] > table.size_bytes * kManyTimesFetched) {
    return Cause{"changing data",
                 fact +
                     ", since rows that are written or trained must be fetched anew. A program "
                     "that needs no fresh rows can read a snapshot."};
  }
  return Cause{"small cache",
               fmt::format("{}. The job reads {} of tables, with local_bytes of {}. Room for all "
                           "would save an estimated {:.2f} s.",
                           fact, format_size(data_bytes), format_size(job.cache_bytes),
                           read_wait_seconds(table) * (1 - 1 / table.times_fetched))};
}

std::optional<Cause> round_trips(const JobAccount& /*job*/, const TableAccount& table) {
  const std::uint64_t calls = table[kWaitingReads];
  if (calls == 0 || table[kMissedBytes] / calls > kSmallCallBytes ||
      2 * table[kBatchedBytes] > table[kMissedBytes] || table[kUsedBytes] > demand_bytes(table)) {
    return std::nullopt;
  }
  return Cause{"small calls",
               fmt::format("{} calls on '{}' each waited {:.0f} us for only {}. Read many rows in "
                           "one call, or hint them first.",
                           calls, table.name, number(table[kReadWaitNs] / calls) / kMicrosecond,
                           format_size(table[kMissedBytes] / calls))};
}

std::optional<Cause> unhinted_batches(const JobAccount& /*job*/, const TableAccount& table) {
  if (2 * table[kBatchedBytes] <= table[kMissedBytes] || table[kUsedBytes] > demand_bytes(table))
    return std::nullopt;
  return Cause{"no hints",
               fmt::format("Batches of '{}' waited {:.2f} s, and no history tells the next one. If "
                           "the program knows it, `Lookahead`, `hint` or `take_async` can fetch it "
                           "while the program computes.",
                           table.name, read_wait_seconds(table))};
}

std::optional<Cause> unused_prefetches(const JobAccount& /*job*/, const TableAccount& table) {
  const auto used = table.used_part();
  if (!used || *used >= 0.5 || table[kPrefetchedBytes] < demand_bytes(table) / 2)
    return std::nullopt;
  return Cause{"unused prefetches",
               fmt::format("Only {:.0f}% of what was prefetched of '{}' was used, which also "
                           "lowers the tenant's share. Hint only rows that will soon be read.",
                           100 * *used, table.name)};
}

std::optional<Cause> predictors_off(const JobAccount& job, const TableAccount& table) {
  if (job.predicts || 2 * table[kBatchedBytes] >= table[kMissedBytes]) return std::nullopt;
  return Cause{"prefetching off",
               fmt::format("Prefetching is off. If '{}' is read in order or in a pattern that "
                           "repeats, the default of prefetch=\"auto\" would fetch ahead.",
                           table.name)};
}

}  // namespace

std::vector<Cause> find_causes(const JobAccount& job) {
  const TableAccount total = job.total();
  if (total.wait_seconds() <= 0 || job.seconds <= 0) return {};
  std::vector<Cause> causes;
  const auto add = [&](std::optional<Cause> cause) {
    if (cause) causes.push_back(*std::move(cause));
  };
  if (total.wait_seconds() < kLeastPart * job.seconds) {
    add(Cause{"little waiting",
              fmt::format("Calls waited for only {:.0f}% of the job's time, so most of it went "
                          "elsewhere.",
                          100 * total.wait_seconds() / job.seconds)});
  }
  add(slow_server(job, total));
  add(full_link(job, total));
  for (std::size_t rank = 0; const TableAccount* table : job.by_wait()) {
    if (rank == kMostTablesAdvised) break;
    if (rank++ != 0 && table->wait_seconds() < kLeastPart * total.wait_seconds()) break;
    if (table->name.empty()) continue;
    add(writes(job, *table));
    if (read_wait_seconds(*table) < kLeastPart * table->wait_seconds()) continue;
    for (const auto find :
         {fetched_again, unused_prefetches, predictors_off, round_trips, unhinted_batches}) {
      add(find(job, *table));
    }
  }
  add(late_prefetches(job, total));
  return causes;
}

std::string_view why_not_prefetched(const JobAccount& job, const TableAccount& table) {
  if (table[kPrefetchedBytes] != 0 || table[kMissedBytes] == 0) return {};
  if (2 * table[kBatchedBytes] > table[kMissedBytes]) return "batches, no hints";
  return job.predicts ? "no pattern" : "prefetching off";
}

// Few demand reads give no fair rate. But no call that has not waited would have waited for much
// more than an answer.
std::optional<double> seconds_saved(const JobAccount& job, const TableAccount& table) {
  const std::uint64_t used = std::min(table[kUsedBytes], table[kPrefetchedBytes]);
  const ServerAccount* slowest = job.slowest_server(table);
  if (used == 0 || demand_bytes(table) == 0 || slowest == nullptr) return std::nullopt;
  const double by_bytes = number(used) / number(demand_bytes(table)) * read_wait_seconds(table);
  if (number(demand_bytes(table)) >= kLeastPart * number(used)) return by_bytes;
  const std::uint64_t calls = table[kReads] - std::min(table[kReads], table[kWaitingReads]);
  return std::min(by_bytes, number(calls) * slowest->answer_ns() / kSecond);
}

}  // namespace ff
