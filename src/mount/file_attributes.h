// The times and inode numbers that programs see. The catalog has only files' times, and the rest
// must outlast the kernel's inodes, or rsync, make and caches would take an unchanged file for a
// new one.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <ctime>
#include <optional>
#include <string>

#include "mount/recent.h"

namespace ff::mount {

// By the wall clock. A time that is out of range becomes the nearest, and none is kNever.
timespec as_timespec(std::int64_t time_ns);
std::int64_t as_ns(const timespec& time);
std::int64_t now_ns();

// Not thread-safe. What it forgets gets a later time, which costs its readers only work.
class FileAttributes {
 public:
  FileAttributes();

  std::uint64_t number_of(std::uint64_t version_id);
  std::uint64_t new_number() { return ++last_number_; }
  void set_number(std::uint64_t version_id, std::uint64_t number) {
    record_of(version_id).number = number;
  }
  // When it was published, unless that is not known (0), or is after it was first asked for.
  timespec time_of(std::uint64_t version_id, std::int64_t published_at);

  std::uint64_t number_of(const std::string& folder);
  // Programs keep a listing for as long as this stays the same.
  timespec time_of(const std::string& folder);
  // Of the listing that programs may have, unless the folder's time has changed since.
  std::optional<std::uint64_t> digest_of(const std::string& folder);
  void note_listing(const std::string& folder, std::uint64_t digest);
  void note_comparison(const std::string& folder, std::size_t names);
  // A program that stats an open folder for each of its files would list it as often. So once that
  // has cost enough, the time moves on, which ends the need. Doing so only at a lookup in the
  // folder spares tar, which fails if the time changes between its opening and its listing.
  void note_lookup_in(const std::string& folder);
  void note_change(const std::string& folder);
  // For when another has taken its place.
  void forget_folder(const std::string& folder) { record_of(folder) = {new_stamp()}; }
  // For when it is renamed, since its inode and those below it take their numbers along.
  void forget_within(const std::string& folder);

 private:
  struct Stamp {
    std::uint64_t number = 0;
    std::int64_t time_ns = 0;
  };
  struct Folder : Stamp {
    std::optional<std::uint64_t> digest;
    std::size_t compared_names = 0;  // Since it was last listed.
  };

  // Versions then take 26 MB at most, and folders with short paths about as much.
  static constexpr std::size_t kLeastVersions = 450'000;
  static constexpr std::size_t kLeastFolders = 100'000;

  Stamp new_stamp();
  Stamp& record_of(std::uint64_t version_id);
  Folder& record_of(const std::string& folder);

  std::uint64_t last_number_;
  Recent<absl::flat_hash_map<std::uint64_t, Stamp>, kLeastVersions> versions_;
  Recent<absl::flat_hash_map<std::string, Folder>, kLeastFolders> folders_;
};

}  // namespace ff::mount
