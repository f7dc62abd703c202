// Makes a job's desks and its couriers' doorbells, and keeps the desks' memory within bounds.
//
// The desks could grow to 20 GiB, at a pace that the program sets. Its tenant is charged for what
// their file really holds, and desks that are no longer used are emptied.
#pragma once

#include "agent/couriers.h"
#include "agent_daemon/charge.h"
#include "agent_daemon/tenant_meter.h"

namespace ff {

// Thread-safe.
class DeskKeeper {
 public:
  // The charge must outlive this. `ring` is for a courier that passes a parcel to another.
  DeskKeeper(Staff staff, Charge& charge, Desks::Ring ring);

  [[nodiscard]] JobDesks& desks() { return desks_; }
  [[nodiscard]] int file() const { return file_.get(); }
  // By courier. The agent never reads or writes them, so nothing that the program does can block
  // it.
  [[nodiscard]] const std::vector<FileDescriptor>& bells() const { return bells_; }

  // Empties the desks that nobody has used since the last call, which was on the same thread.
  void sweep();
  // What only the program can count.
  void add_counts(TenantMeter& meter) const;

 private:
  bool audit();

  const FileDescriptor file_ = Desks::make_file();
  std::vector<FileDescriptor> bells_;
  JobDesks desks_;
  Charge& charge_;
  std::mutex charge_mutex_;  // Nobody waits for it.
  std::atomic<bool> is_paid_ = true;
  std::vector<std::uint32_t> swept_posts_;  // By desk.
};

}  // namespace ff
