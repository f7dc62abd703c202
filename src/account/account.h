// A job's counts at one moment, from which its report and `fairfetch top --jobs` are made.
#pragma once

#include <string>
#include <vector>

#include "protocol/job_control.h"
#include "protocol/job_counters.h"

namespace ff {

// An agent's admin port answers with the packed accounts of its jobs.
inline constexpr const char* kJobAccountsPath = "/jobs";

struct TableAccount {
  std::string name;  // Empty for kOtherTables.
  std::uint64_t size_bytes = 0;
  std::array<std::uint64_t, kCounts> counts{};
  std::vector<ServerId> servers;
  // Since the job began, even in a difference: its fetched bytes over its size.
  double times_fetched = 0;

  [[nodiscard]] std::uint64_t operator[](Count what) const {
    return counts[static_cast<std::size_t>(what)];
  }
  [[nodiscard]] double wait_seconds() const {
    return seconds_of((*this)[Count::kReadWaitNs]) + seconds_of((*this)[Count::kWriteWaitNs]);
  }
  // Each is empty if its whole is nothing.
  [[nodiscard]] std::optional<double> hit_rate() const;
  [[nodiscard]] std::optional<double> used_part() const;

  static double seconds_of(std::uint64_t ns) { return static_cast<double>(ns) / kSecond; }
  FF_FIELDS(name, size_bytes, counts, servers, times_fetched)
};

struct ServerAccount {
  ServerId id = 0;
  std::uint64_t answers = 0;  // Never 0.
  std::uint64_t bytes = 0;
  std::uint64_t ns = 0;

  [[nodiscard]] double answer_ns() const {
    return static_cast<double>(ns) / static_cast<double>(answers);
  }
  FF_FIELDS(id, answers, bytes, ns)
};

struct JobAccount {
  std::string name;
  TenantId tenant = 0;
  JobId id = 0;        // On its node.
  Nanos began_at = 0;  // By its agent's clock.
  double seconds = 0;
  std::uint64_t cache_bytes = 0;
  bool predicts = false;
  double link_bytes_per_second = 0;
  FetchStats prefetches;
  std::vector<TableAccount> tables;  // By their numbers.
  std::vector<ServerAccount> servers;

  // Fills in the last two.
  void read(const JobCounters& counters);
  // What has happened since an earlier account of this job.
  [[nodiscard]] JobAccount since(const JobAccount& earlier) const;

  [[nodiscard]] TableAccount total() const;
  // Those that were used, with the longest wait first.
  [[nodiscard]] std::vector<const TableAccount*> by_wait() const;
  // Among those that the table came from. Null if none has answered a demand read.
  [[nodiscard]] const ServerAccount* slowest_server(const TableAccount& table) const;

  FF_FIELDS(name, tenant, id, began_at, seconds, cache_bytes, predicts, link_bytes_per_second,
            prefetches, tables, servers)
};

}  // namespace ff
