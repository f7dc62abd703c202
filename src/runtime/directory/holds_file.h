// A file that says which of a node's processes have which sealed regions open. The catalog knows
// that only of replaced versions, and any other may be replaced while the agent is dead. The next
// start reads it, and so does a controller on the same host. It need not outlast the machine.
#pragma once

#include "runtime/directory/roll.h"

namespace ff {

// Not thread-safe.
class HoldsFile {
 public:
  using Slot = std::uint32_t;
  struct Entry {
    TenantId tenant = 0;
    RegionId region = 0;
    Owner process;
  };
  using Entries = std::map<Slot, Entry>;

  // Nothing if there is no file, or it may lack some.
  static std::optional<Entries> read(const std::filesystem::path& directory, NodeId node,
                                     std::uint64_t cluster_id);

  HoldsFile(const std::filesystem::path& directory, NodeId node, std::uint64_t cluster_id);

  // What earlier starts have left. Only the first call gives any.
  Entries take_inherited() { return std::exchange(inherited_, {}); }
  Slot add(const Entry& entry);
  void remove(Slot slot);

 private:
  struct Record;

  void store(Slot slot, const Record& record) const;

  std::filesystem::path path_;
  std::uint64_t cluster_id_;
  Entries inherited_;
  FileDescriptor file_;
  Slot slots_ = 0;
  std::vector<Slot> free_;
};

}  // namespace ff
