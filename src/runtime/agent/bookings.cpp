#include "runtime/agent/bookings.h"

#include <fcntl.h>

#include "base/error.h"

namespace ff {

struct Bookings::Record {
  std::uint64_t cluster_id = 0;  // Another cluster gives the same ids to other tenants.
  std::uint64_t tenant = 0;      // 0 if the number is free.
  std::uint64_t incarnation = 0;
  std::uint64_t job = 0;
  std::uint64_t key = 0;
  std::uint64_t cache_blocks = 0;
};

Bookings::Bookings(const std::filesystem::path& directory, NodeId node, std::uint64_t cluster_id)
    : cluster_id_(cluster_id) {
  const std::filesystem::path path = directory / fmt::format("agent-{}.roll", node);
  is_new_ = !exists(path);
  file_ = FileDescriptor(check_system(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600),
                                      "can't open " + path.string()));
  Record record;
  for (std::uint32_t number = 0; read(file_.get(), &record, sizeof record) == sizeof record;
       ++number) {
    if (record.cluster_id != cluster_id || record.tenant == 0) continue;
    all_[number] = {static_cast<TenantId>(record.tenant),
                    {node, static_cast<std::uint32_t>(record.incarnation),
                     static_cast<JobId>(record.job), record.key},
                    record.cache_blocks};
  }
}

std::uint32_t Bookings::add(const Booking& booking) {
  std::uint32_t number = 0;
  for (auto taken = all_.begin(); taken != all_.end() && taken->first == number; ++taken) ++number;
  all_[number] = booking;
  const JobRef& job = booking.job;
  store(number,
        {cluster_id_, booking.tenant, job.incarnation, job.job, job.key, booking.cache_blocks});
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
