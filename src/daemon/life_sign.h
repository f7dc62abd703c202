// A file by which a controller on an agent's host can tell, for certain, that the agent has ended.
//
// The agent locks it for as long as it lives, and writes its incarnation there. A free lock alone
// proves nothing: the node may have moved to another host, or the file may be a copy.
#pragma once

#include <filesystem>
#include <optional>

#include "base/file_descriptor.h"
#include "base/types.h"
#include "controller/restores.h"
#include "daemon/copy_detector.h"
#include "daemon/pulse.h"

namespace ff {

enum class Life : std::uint8_t { kUnknown, kAlive, kEnded };

class LifeSign {
 public:
  // Throws if another process is this node's agent.
  LifeSign(const std::filesystem::path& directory, NodeId node);

  [[nodiscard]] FolderHistory history() const;
  void record(std::uint32_t incarnation) const;

  // What is certain about this start of the node's agent.
  static Life of(const std::filesystem::path& directory, NodeId node, std::uint32_t incarnation);

 private:
  std::filesystem::path path_;
  CopyDetector copy_detector_;
  std::uint64_t token_;
  FileDescriptor file_;
  std::optional<Pulse> pulse_;  // The same news for programs, which may not open that file.
};

}  // namespace ff
