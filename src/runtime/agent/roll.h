// Which of a node's processes still live, and what they own, whichever start of the agent they
// attached to.
//
// A program need make no call for hours, so a new agent can't go by who has come back. Each process
// is given a descriptor that locks bytes of a file, and the kernel ends the locks with the process.
// It could lock any byte, so each tenant has a file of its own.
#pragma once

#include <filesystem>
#include <mutex>

#include "base/file_descriptor.h"
#include "controller/catalog.h"

namespace ff {

// The agent's copy of one process's descriptor. With that, it can keep a lock but not break one.
class Signature {
 public:
  Signature(FileDescriptor file, Owner owner) : file_(std::move(file)), owner_(std::move(owner)) {}

  [[nodiscard]] int fd() const { return file_.get(); }
  [[nodiscard]] const Owner& owner() const { return owner_; }
  void own(FullRegionId region) const;
  void disown(FullRegionId region) const;

 private:
  FileDescriptor file_;
  Owner owner_;
};

// Thread-safe.
class Roll {
 public:
  Roll(const std::filesystem::path& directory, NodeId node, std::uint32_t incarnation);

  // `pid` is 0 if the agent can't see the process. `booking` is its number in Bookings.
  [[nodiscard]] Signature sign(TenantId tenant, pid_t pid, std::uint32_t booking);
  // Whether it is certain that the process has ended, or has let go of the region.
  [[nodiscard]] bool has_ended(const Owner& owner, FullRegionId region) const;
  // Of a process that attached to an earlier start: whether it has yet to come back or end.
  [[nodiscard]] bool is_absent(TenantId tenant, std::uint32_t booking) const;
  // Whether any such process has.
  [[nodiscard]] bool has_absentees() const;

 private:
  [[nodiscard]] std::filesystem::path path_of(TenantId tenant) const;

  const std::filesystem::path stem_;
  const std::uint32_t incarnation_;
  const std::string boot_;
  const FileId pid_space_;
  std::vector<std::filesystem::path> inherited_;

  mutable std::mutex mutex_;
  std::map<FileId, std::filesystem::path> paths_;  // Where each file was found.
};

}  // namespace ff
