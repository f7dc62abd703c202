// The boundary between a server's state machine and one folder of a disk, real or simulated.
#pragma once

#include <cstdlib>
#include <memory>
#include <string>
#include <vector>

#include "base/types.h"

namespace ff {

// A whole file in memory, aligned so that a disk can use it in place. Copies share the bytes.
class FileBytes {
 public:
  FileBytes() = default;
  // Its bytes may be anything. It is empty if there is no memory for it.
  explicit FileBytes(std::size_t size)
      : data_(static_cast<std::byte*>(std::aligned_alloc(kBlockBytes, padded(size))), std::free),
        size_(data_ ? size : 0) {}

  [[nodiscard]] std::span<std::byte> span() const { return {data_.get(), size_}; }
  [[nodiscard]] std::size_t size() const { return size_; }

 private:
  static std::size_t padded(std::size_t size) { return (size / kBlockBytes + 1) * kBlockBytes; }

  std::shared_ptr<std::byte> data_;
  std::size_t size_ = 0;
};

// A loss of power keeps a file's bytes only once the file has been synced, and a change of names
// only once the folder has.
struct DiskStep {
  enum class Kind : std::uint8_t {
    kWrite,
    kMakeBlank,  // A file with no bytes, unless there is one. Only its name needs a sync.
    kSync,
    kRename,
    kRemove,      // It succeeds if there is no such file.
    kMakeFolder,  // Durably, unless it is there.
    kSyncFolder,
    kRead,
    kList,
  };

  Kind kind = Kind::kList;
  std::string name;
  std::string new_name;
  FileBytes bytes;
};

struct DiskResult {
  std::uint64_t job = 0;
  std::string error;        // Of the step that failed, if one did.
  bool is_missing = false;  // That step found no such file.
  // It changes when the folder is replaced, as when a disk is mounted there.
  std::uint64_t folder = 0;
  // Another program has made, removed or renamed a file since the last job. Reads never say so.
  bool was_disturbed = false;
  FileBytes bytes;
  std::vector<std::pair<std::string, std::uint64_t>> files;  // With their sizes.
};

// No call here blocks, or calls back into the machine.
class Storage {
 public:
  virtual ~Storage() = default;

  // A job's steps are taken in order until one fails. Jobs have no order, and may take any time.
  virtual void submit(std::uint64_t job, std::vector<DiskStep> steps) = 0;
  virtual std::vector<DiskResult> take_results() = 0;
};

}  // namespace ff
