#include "account/account.h"

#include <algorithm>

namespace ff {
namespace {

std::optional<double> part_of(std::uint64_t part, std::uint64_t whole) {
  if (whole == 0) return std::nullopt;
  return static_cast<double>(std::min(part, whole)) / static_cast<double>(whole);
}

void take_off(std::uint64_t& count, std::uint64_t earlier) { count -= std::min(count, earlier); }

TableAccount read_table(const JobCounters& counters, TableNumber number) {
  const JobCounters::Table& shared = counters.tables[number];
  const auto name = shared.name;
  TableAccount table{.name = {name.begin(), std::ranges::find(name, '\0')},
                     .size_bytes = shared.size_bytes,
                     .counts = counters.counts_of(number)};
  for (std::size_t word = 0; word < shared.servers.size(); ++word) {
    for (std::uint64_t bits = shared.servers[word]; bits != 0; bits &= bits - 1) {
      table.servers.push_back(static_cast<ServerId>(64 * word + std::countr_zero(bits)));
    }
  }
  if (table.size_bytes != 0) {
    table.times_fetched =
        static_cast<double>(table[Count::kFetchedBytes]) / static_cast<double>(table.size_bytes);
  }
  return table;
}

}  // namespace

std::optional<double> TableAccount::hit_rate() const {
  const auto missed = part_of((*this)[Count::kMissedBytes], (*this)[Count::kReadBytes]);
  return missed ? std::optional(1 - *missed) : std::nullopt;
}

std::optional<double> TableAccount::used_part() const {
  return part_of((*this)[Count::kUsedBytes], (*this)[Count::kPrefetchedBytes]);
}

void JobAccount::read(const JobCounters& counters) {
  for (TableNumber number = 0, count = counters.table_count(); number < count; ++number) {
    tables.push_back(read_table(counters, number));
  }
  for (std::size_t server = 0; server < counters.servers.size(); ++server) {
    const auto& [answers, bytes, ns] = counters.servers[server];
    const ServerAccount account{static_cast<ServerId>(server), answers, bytes, ns};
    if (account.answers != 0) servers.push_back(account);
  }
}

JobAccount JobAccount::since(const JobAccount& earlier) const {
  JobAccount change = *this;
  change.seconds -= earlier.seconds;
  for (const auto count : {&FetchStats::prefetched_blocks, &FetchStats::late_prefetches,
                           &FetchStats::dropped_prefetches, &FetchStats::used_prefetches,
                           &FetchStats::fetched_blocks}) {
    take_off(change.prefetches.*count, earlier.prefetches.*count);
  }
  for (std::size_t table = 0; table < std::min(tables.size(), earlier.tables.size()); ++table) {
    for (std::size_t at = 0; at < kCounts; ++at)
      take_off(change.tables[table].counts[at], earlier.tables[table].counts[at]);
  }
  for (ServerAccount& server : change.servers) {
    const auto old = std::ranges::find(earlier.servers, server.id, &ServerAccount::id);
    if (old == earlier.servers.end()) continue;
    for (const auto count : {&ServerAccount::answers, &ServerAccount::bytes, &ServerAccount::ns})
      take_off(server.*count, (*old).*count);
  }
  std::erase_if(change.servers, [](const ServerAccount& server) { return server.answers == 0; });
  return change;
}

TableAccount JobAccount::total() const {
  TableAccount sum;
  for (const TableAccount& table : tables) {
    for (std::size_t at = 0; at < kCounts; ++at) sum.counts[at] += table.counts[at];
    if (table[Count::kReadBytes] != 0) sum.size_bytes += table.size_bytes;
  }
  for (const ServerAccount& server : servers) sum.servers.push_back(server.id);
  return sum;
}

std::vector<const TableAccount*> JobAccount::by_wait() const {
  std::vector<const TableAccount*> used;
  for (const TableAccount& table : tables) {
    if (table.counts != decltype(table.counts){}) used.push_back(&table);
  }
  std::ranges::stable_sort(used, std::greater(), &TableAccount::wait_seconds);
  return used;
}

const ServerAccount* JobAccount::slowest_server(const TableAccount& table) const {
  const ServerAccount* slowest = nullptr;
  for (const ServerAccount& server : servers) {
    if (!std::ranges::binary_search(table.servers, server.id)) continue;
    if (slowest == nullptr || server.answer_ns() > slowest->answer_ns()) slowest = &server;
  }
  return slowest;
}

}  // namespace ff
