// The checkpoints in one of a tenant's folders. protocol/checkpoint_names.h has their layout.
// Whenever the process is killed, the latest whole one stays whole.
//
// A checkpoint has the mark .begun from before its tables until it has that of a whole one, and
// loses its marks last. So a folder with no mark is someone else's, whatever it is called.
#pragma once

#include <map>

#include "table/checkpoint_list.h"

namespace ff {

class CheckpointFolder {
 public:
  struct Checkpoint {
    std::uint64_t number = 0;
    std::string path;  // It ends with '/'. The other names are within it.
    std::vector<std::string> copies;
    std::vector<std::string> folders;  // The regions that stand for them, in a copy of it.
    std::vector<std::string> marks;
    std::optional<std::size_t> count;  // Of its tables when it became whole, if it did.
    bool has_list = false;

    [[nodiscard]] bool is_whole() const { return count == copies.size(); }
    [[nodiscard]] bool has_others() const { return count && *count < copies.size(); }
  };

  CheckpointFolder(fairfetch::Job job, const std::string& folder);

  // The latest first. It leaves out the folders that have no mark.
  [[nodiscard]] std::vector<Checkpoint> list() const;
  // Returns its path once the new one is whole. A name may be a folder's, for all its writable
  // tables. It gives FF_UNAVAILABLE if a restore of one has stopped half-way. If it lacks room, it
  // first deletes what earlier commands that keep so many have left.
  [[nodiscard]] std::string take(const std::vector<std::string>& names, std::size_t kept) const;
  // Lets checkpoints be taken of tables whose restore has stopped half-way.
  void accept_as_they_are(const std::vector<std::string>& names) const;
  // Deletes all that are older than so many whole ones, and the unfinished ones among those.
  // It keeps any that has other regions.
  void prune(std::size_t kept) const;

  [[nodiscard]] TableNames tables_of(const Checkpoint& checkpoint) const;
  // It makes the tables that there aren't any more.
  void restore(const Checkpoint& checkpoint, const TableNames& tables) const;
  // Throws if a restore of one that still exists has stopped half-way.
  void require_restored(const TableNames& tables) const;

 private:
  [[nodiscard]] std::map<std::string, Checkpoint> subfolders() const;
  [[nodiscard]] Checkpoint next_checkpoint() const;
  [[nodiscard]] std::string take_once(const TableNames& names) const;
  [[nodiscard]] bool has_folders_mark() const;
  // Deletes those that are not whole, and all beyond so many that are. False if there were none.
  [[nodiscard]] bool free_room(std::size_t kept) const;
  void remove(const std::string& path, const std::vector<std::string>& names) const;
  void remove(const Checkpoint& checkpoint) const;

  fairfetch::Job job_;
  std::string folder_;  // As the tenant itself calls it. It ends with '/'.
};

}  // namespace ff
