// A file that says which of a node's processes have which sealed regions open. The catalog knows
// that only of replaced versions, and any other may be replaced while the agent is dead. The next
// start reads it, and so does a controller on the same host. It need not outlast the machine.
//
// A thread writes it, so that a disk that hangs holds up no opening for long. A flag in shared
// memory then says that the file is behind, and readers take it for missing.
#pragma once

#include "agent_daemon/roll.h"

namespace ff {

// Not thread-safe, but for `flush`.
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
  // Returns once no reader can get a file that lacks what has been added.
  void flush() const;

 private:
  struct Record;
  class Writer;

  std::uint64_t cluster_id_;
  Entries inherited_;
  std::shared_ptr<Writer> writer_;
  Slot slots_ = 0;
  std::vector<Slot> free_;
};

}  // namespace ff
