// The inodes that the kernel knows.
//
// The kernel keeps one size and one set of pages for each inode. So each version of a file is an
// inode of its own, and so is each draft: what the kernel has of a version is then never old. Only
// names change, and it is told to look each one up every time.
#pragma once

#include <array>
#include <map>
#include <set>
#include <variant>

#include "mount/draft.h"

namespace ff::mount {

using InodeNumber = std::uint64_t;
inline constexpr InodeNumber kRoot = 1;

struct Facts {
  enum Kind : std::uint8_t { kFolder, kSealed, kShared, kDraft };

  InodeNumber number = 0;
  Kind kind = kFolder;
  std::uint64_t size_bytes = 0;
  timespec first_seen{};
};

// It has one of the two.
struct OpenFile {
  Version version;
  std::shared_ptr<Draft> draft;
};

bool opens_to_write(int flags);

// Thread-safe. Failures throw.
class Tree {
 public:
  explicit Tree(const ff_job_options& options);

  // Each of these gives the kernel one more reference, which it returns through `forget`.
  Facts look_up(InodeNumber parent, const std::string& name, pid_t caller);
  Facts make_folder(InodeNumber parent, const std::string& name);
  std::pair<Facts, OpenFile> create(InodeNumber parent, const std::string& name, int flags);
  void forget(InodeNumber number, std::uint64_t references);

  Facts facts(InodeNumber number);
  OpenFile open(InodeNumber number, int flags, pid_t caller);
  void resize(InodeNumber number, std::uint64_t size_bytes);
  // With paths that are relative to it.
  std::vector<Entry> list(InodeNumber folder);
  void unlink(InodeNumber parent, const std::string& name);
  void remove_folder(InodeNumber parent, const std::string& name);
  void rename(InodeNumber parent, const std::string& name, InodeNumber new_parent,
              const std::string& new_name, bool replaces);

  // A lookup keeps its file for the open that may follow. This lets go of those that are older
  // than the call before, since a version that is kept takes room.
  void let_go();

 private:
  struct Inode {
    Facts facts;
    std::string path;
    std::uint64_t references = 0;
    std::weak_ptr<const fairfetch::Region> version;
    std::weak_ptr<Draft> draft;
    std::string inhabitant;  // Of a folder. Opening that costs less than listing.
  };
  // A folder is known by its path, a version by its id, and a draft by its address.
  using Identity = std::variant<std::string, std::uint64_t, const Draft*>;

  Inode find(InodeNumber number);
  Facts refer(const std::string& path, const OpenFile& file);
  bool is_folder(const std::string& path);
  // A folder lasts until it is removed, even if it began with its first file.
  void keep_folder(const std::string& path);
  // The newest is last. There are several if another node has replaced the file under a writer.
  std::vector<std::shared_ptr<Draft>> drafts_of(const std::string& path);
  std::shared_ptr<Draft> draft_for(const std::string& path, bool creates);
  // The paths of drafts with changes, in this folder or below it.
  std::vector<std::string> drafts_within(const std::string& folder);

  Store store_;
  std::mutex naming_;  // Held while a draft gets, changes or loses its path.

  std::mutex mutex_;  // Never held through a call to the store or to a draft.
  std::map<InodeNumber, std::pair<Identity, Inode>> inodes_;
  std::map<Identity, InodeNumber> numbers_;
  InodeNumber last_number_ = 0;
  std::multimap<std::string, std::weak_ptr<Draft>> drafts_;
  // Threads that are opening a path to write it, and so must find its draft.
  std::set<std::pair<pid_t, std::string>> coming_writers_;
  std::array<std::map<InodeNumber, OpenFile>, 2> kept_;  // Since the last let_go, and before it.
};

}  // namespace ff::mount
