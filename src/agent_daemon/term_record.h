// Keeps the term and epoch of the newest map that a node's agent has had: see
// controller/restores.h.
//
// It is in the host's shared memory, which no backup has, and which lasts as long as any program.
#pragma once

#include <filesystem>
#include <mutex>

#include "base/file_descriptor.h"
#include "controller/restores.h"

namespace ff {

// Thread-safe.
class TermRecord {
 public:
  // Those of all the agents that have had this folder.
  static std::vector<std::filesystem::path> files_of(const std::filesystem::path& directory);
  // Deletes them, unless a program lives that needs them to keep its regions. No agent may run.
  static void erase(const std::filesystem::path& directory);

  // Empty files beside the records, by which an agent says something without its disk. `name`
  // tells them apart. This one is false if it can't be made.
  static bool raise_flag(const std::filesystem::path& directory, const std::string& name);
  static std::vector<std::filesystem::path> flags(const std::filesystem::path& directory,
                                                  const std::string& name);

  // Makes the record if there is none, and logs it if it can't.
  TermRecord(const std::filesystem::path& directory, NodeId node);

  [[nodiscard]] const ServedTerm& found() const { return found_; }
  // For the map under which the agent has registered, and then for each one before it is used.
  void note(const ServedMap& map);

 private:
  ServedTerm found_;
  FileDescriptor file_;

  std::mutex mutex_;
  Epoch noted_ = 0;
};

}  // namespace ff
