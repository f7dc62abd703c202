// The checkpoints in one of a tenant's folders. protocol/checkpoint_names.h has their layout.
// Whenever the process is killed, the latest whole one stays whole.
//
// A checkpoint has the mark .begun from before its tables until it has that of a whole one, and
// loses its marks last. So a folder with no mark is someone else's, whatever it is called.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "fairfetch/fairfetch.hpp"

namespace ff {

class CheckpointFolder {
 public:
  struct Checkpoint {
    std::uint64_t number = 0;
    std::string path;  // It ends with '/'.
    std::vector<std::string> tables;
    std::vector<std::string> marks;
    std::optional<std::size_t> count;  // Of its tables when it became whole, if it did.

    [[nodiscard]] bool is_whole() const { return count == tables.size(); }
    // Someone has added regions, and nothing tells them from the tables.
    [[nodiscard]] bool has_others() const { return count && *count < tables.size(); }
  };

  CheckpointFolder(fairfetch::Job job, std::string folder);

  // The latest first. It leaves out the folders that have no mark.
  [[nodiscard]] std::vector<Checkpoint> list() const;
  // Returns once the new one is whole. A name may be a folder's, for all its writable regions.
  // It gives FF_UNAVAILABLE if a restore of one has not finished.
  [[nodiscard]] Checkpoint take(const std::vector<std::string>& names) const;
  // Lets checkpoints be taken of tables whose restore has stopped half-way.
  void accept_as_they_are(const std::vector<std::string>& names) const;
  // Deletes all that are older than so many whole ones, and the unfinished ones among those.
  // It keeps any that has other regions.
  void prune(std::size_t kept) const;
  // It makes the tables that there aren't any more.
  void restore(const Checkpoint& checkpoint) const;

 private:
  [[nodiscard]] std::vector<std::string> tables_in(const std::vector<std::string>& names) const;
  [[nodiscard]] std::map<std::string, Checkpoint> subfolders() const;
  [[nodiscard]] Checkpoint next_checkpoint() const;
  void add_mark(const std::string& name) const;
  void take_snapshot(const Checkpoint& checkpoint) const;
  void remove(const std::string& path, const std::vector<std::string>& names) const;
  void remove(const Checkpoint& checkpoint) const;

  fairfetch::Job job_;
  std::string folder_;  // It ends with '/'.
};

}  // namespace ff
