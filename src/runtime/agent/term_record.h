// Keeps the newest term under which a node's agent has served, as controller/restores.h needs it.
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

  // Makes the record if there is none, and logs it if it can't.
  TermRecord(const std::filesystem::path& directory, NodeId node);

  [[nodiscard]] const ServedTerm& found() const { return found_; }
  // For the term in which the agent has registered, and then for each map's, before it is used.
  void note(const Term& term);

 private:
  ServedTerm found_;
  FileDescriptor file_;

  std::mutex mutex_;
  Epoch noted_ = 0;
};

}  // namespace ff
