// Which of a node's processes still live, and what they own and have open, whichever start of the
// agent they attached to.
//
// A program need make no call for hours, so a new agent can't go by who has come back. Each process
// is given a descriptor that locks bytes of a file, and the kernel ends the locks with the process.
// It could lock any byte, so each tenant has a file of its own. A second one is for its *heirs*:
// forked workers that have not yet joined. See client/child_locks_file.h.
#pragma once

#include <filesystem>
#include <memory>
#include <mutex>

#include "base/file_descriptor.h"
#include "controller/catalog.h"
#include "protocol/cluster_map.h"

namespace ff {

// For one process, and so for one Signature.
inline constexpr std::size_t kMaxOpenHandles = 4096;

// The agent's copy of one process's descriptor. With that, it can keep a lock but not break one.
class Signature {
 public:
  Signature(FileDescriptor file, Owner owner,
            std::shared_ptr<std::mutex> looking = std::make_shared<std::mutex>())
      : file_(std::move(file)), owner_(std::move(owner)), looking_(std::move(looking)) {}

  [[nodiscard]] int fd() const { return file_.get(); }
  [[nodiscard]] const Owner& owner() const { return owner_; }
  void own(FullRegionId region) const;
  void disown(FullRegionId region) const;
  void join(const JobRef& job) const;
  // For a sealed or private region that the process has open.
  void hold(RegionId region) const;
  void let_go(RegionId region) const;
  // The kernel goes through all of a file's locks for each. So beyond its first few sealed regions,
  // a process has this one lock for all, and the HoldsFile says which they are.
  void hold_more() const;

 private:
  void lock_between_looks(off_t byte) const;

  FileDescriptor file_;
  Owner owner_;
  std::shared_ptr<std::mutex> looking_;  // Its Roll's.
};

// Whether a process that has attached to any agent of this folder may still live.
[[nodiscard]] bool is_anyone_on_rolls(const std::filesystem::path& directory);

// Thread-safe.
class Roll {
 public:
  Roll(const std::filesystem::path& directory, NodeId node);

  // `pid` is 0 if the agent can't see the process. `booking` is its number in Bookings.
  [[nodiscard]] Signature sign(TenantId tenant, pid_t pid, std::uint32_t booking,
                               std::uint64_t link = 0);
  // It stays open for as long as the tenant has a signature.
  [[nodiscard]] int child_locks_file(TenantId tenant);
  // Closes and deletes the files of the tenants that were removed, once no process is on them.
  void forget_removed_tenants(const ClusterMap& map);
  // Whether it is certain that all whom its lifetime makes it wait for have ended, or let go of it.
  [[nodiscard]] bool has_ended(const HiddenRegion& region) const;
  // Of a process that attached to an earlier start: whether it has yet to come back or end.
  [[nodiscard]] bool is_absent(TenantId tenant, std::uint32_t booking) const;
  // Whether a process or an heir of the tenant may have the region open. `processes` had it
  // when last known, which counts if their files are lost. It is brought up to date.
  [[nodiscard]] bool is_held(TenantId tenant, RegionId region, std::set<Owner>& processes) const;
  // The regions that have a lock of their own, with the tenants whose processes or heirs have it.
  [[nodiscard]] std::set<std::pair<RegionId, TenantId>> locked_regions() const;
  // Whether there are rolls, and those are all the sealed regions that their processes have open.
  [[nodiscard]] bool shows_every_hold() const;
  [[nodiscard]] const std::string& boot() const { return boot_; }
  [[nodiscard]] std::uint64_t machine() const { return machine_; }

 private:
  [[nodiscard]] std::filesystem::path path_of(TenantId tenant) const;
  [[nodiscard]] std::filesystem::path heirs_path_of(TenantId tenant) const;
  [[nodiscard]] TenantId tenant_of(const std::filesystem::path& file) const;
  [[nodiscard]] bool is_gone(const Owner& owner) const;
  // These three need the lock. The first gives no file if the one that it signed is lost.
  [[nodiscard]] FileDescriptor file_of(const Owner& owner) const;
  [[nodiscard]] bool is_on_roll(const std::filesystem::path& roll, off_t byte) const;
  // Nothing if the tenant's heirs have not locked it.
  [[nodiscard]] std::optional<Owner> find_heirs(TenantId tenant, off_t byte) const;

  const std::filesystem::path stem_;
  const std::filesystem::path heirs_stem_;
  const std::string boot_;
  const std::uint64_t machine_;
  const FileId pid_space_;

  const std::shared_ptr<std::mutex> mutex_ = std::make_shared<std::mutex>();
  std::map<FileId, std::filesystem::path> paths_;  // Where each file was found.
  std::map<TenantId, std::map<FileId, FileDescriptor>> child_locks_files_;  // Those handed out.
};

}  // namespace ff
