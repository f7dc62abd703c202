#include "agent_daemon/bookings.h"

#include <fcntl.h>

#include "base/checksum.h"
#include "base/error.h"

namespace ff {

struct Bookings::Record {
  std::uint64_t cluster_id = 0;  // Another cluster gives the same ids to other tenants.
  std::uint64_t tenant = 0;      // 0 if the number is free.
  std::uint32_t incarnation = 0;
  std::uint32_t crc = 0;  // Of the rest. 0 if the number is free, and from earlier releases.
  std::uint64_t job = 0;
  std::uint64_t key = 0;
  std::uint64_t cache_blocks = 0;

  [[nodiscard]] std::uint32_t checksum() const {
    Record rest = *this;
    rest.crc = 0;
    return extend_checksum(0, std::as_bytes(std::span(&rest, 1)));
  }
};

Bookings::Bookings(const std::filesystem::path& directory, NodeId node, std::uint64_t cluster_id)
    : cluster_id_(cluster_id) {
  const std::filesystem::path path = directory / fmt::format("agent-{}.roll", node);
  may_lack_some_ = !exists(path);
  file_ = FileDescriptor(check_system(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600),
                                      "can't open " + path.string()));
  Record record;
  for (std::uint32_t number = 0; read(file_.get(), &record, sizeof record) == sizeof record;
       ++number) {
    const bool is_damaged = record.crc != 0 && record.crc != record.checksum();
    may_lack_some_ |= is_damaged;
    if (is_damaged || record.cluster_id != cluster_id || record.tenant == 0) continue;
    all_[number] = {static_cast<TenantId>(record.tenant),
                    {node, record.incarnation, static_cast<JobId>(record.job), record.key},
                    record.cache_blocks};
  }
}

std::uint32_t Bookings::add(const Booking& booking) {
  std::uint32_t number = 0;
  for (auto taken = all_.begin(); taken != all_.end() && taken->first == number; ++taken) ++number;
  all_[number] = booking;
  const JobRef& job = booking.job;
  Record record{.cluster_id = cluster_id_,
                .tenant = booking.tenant,
                .incarnation = job.incarnation,
                .job = job.job,
                .key = job.key,
                .cache_blocks = booking.cache_blocks};
  record.crc = record.checksum();
  store(number, record);
  return number;
}

void Bookings::remove(std::uint32_t number) {
  all_.erase(number);
  store(number, {});
}

// A full disk must not keep jobs out. One whose booking is lost returns as a newcomer.
void Bookings::store(std::uint32_t number, const Record& record) const {
  std::ignore =
      pwrite(file_.get(), &record, sizeof record, static_cast<off_t>(number * sizeof record));
}

}  // namespace ff
