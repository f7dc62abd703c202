// A file that tells an agent's next start what each attached process has of the node, so that it
// can keep that for those that are still on the roll. It need not outlast the machine.
#pragma once

#include <map>

#include "agent_daemon/roll.h"

namespace ff {

struct Booking {
  TenantId tenant = 0;
  JobRef job;
  std::uint64_t cache_blocks = 0;
};

// Not thread-safe.
class Bookings {
 public:
  Bookings(const std::filesystem::path& directory, NodeId node, std::uint64_t cluster_id);

  // By number. At first, those that earlier starts have left.
  [[nodiscard]] const std::map<std::uint32_t, Booking>& all() const { return all_; }
  // Of earlier starts' processes, since those left no file, or a record is damaged.
  [[nodiscard]] bool may_lack_some() const { return may_lack_some_; }
  std::uint32_t add(const Booking& booking);
  void remove(std::uint32_t number);

 private:
  struct Record;

  void store(std::uint32_t number, const Record& record) const;

  std::uint64_t cluster_id_;
  bool may_lack_some_ = false;
  FileDescriptor file_;
  std::map<std::uint32_t, Booking> all_;
};

}  // namespace ff
