// One opening of a file, which any number of descriptors and mappings may share.
#pragma once

#include <set>

#include "mount/draft.h"
#include "mount/known_ends.h"

namespace ff::mount {

// It has one of the two.
struct Content {
  Version version;
  std::shared_ptr<Draft> draft;
};

// Its address stands for a file in the table of locks. Openings share it if they have one name or
// one file id, so it follows other nodes' replacements and their renamings.
struct Lockable {
  mutable bool has_been_locked = false;  // The tree's mutex guards it.
};

// What has been opened of one file. The tree's mutex guards it.
struct Opened {
  std::set<std::uint64_t> inodes;  // Of its versions.
  std::set<std::weak_ptr<Draft>, std::owner_less<>> drafts;
  std::shared_ptr<const Lockable> lockable;  // That of the last opening.
};

// Its address stands for a file, through all its versions and this mount's renamings.
using FileIdentity = std::shared_ptr<Opened>;

// What mmap(2) does, which the kernel wants to be the same for all that have an inode open.
struct Mapping {
  bool is_refused = false;
};

struct OpenFile : Content {
  ~OpenFile() {
    if (draft) draft->close(this);
    if (known_ends) known_ends->note_use(this);
  }

  FileIdentity identity;
  std::shared_ptr<const Lockable> lockable;
  FileIdentity unsealed_region;  // If it has one. That keeps it through any node's renamings.
  SharedMode mode;               // If it has a draft.
  std::shared_ptr<const Mapping> mapping;  // If it has a draft.
  std::shared_ptr<KnownEnds> known_ends;   // Likewise.
  std::shared_ptr<const Version> watched;  // If that is sealed: see page_watch.h.
  bool can_refuse_mappings = false;        // See unmappable.h.
  pid_t opener = 0;                        // The thread, which may end while the file is open.
  pid_t process = 0;                       // If it has a draft.
  std::uint32_t stream = 0;
  std::atomic<std::uint64_t> checked_grant =
      0;  // The last lock since which it is known to be current.
  std::atomic<bool> has_read = false;
  std::atomic<bool> has_faulted = false;
  // One for all of an inode's whose reads go through the kernel's cache: see parquet_pages.h.
  std::shared_ptr<const std::uint64_t> paged_openings;
  // Of the latest fills that have followed each other.
  std::atomic<std::uint64_t> run_end = 0;
  std::atomic<std::uint64_t> run_bytes = 0;

  [[nodiscard]] bool is_paged() const { return paged_openings != nullptr; }
};

}  // namespace ff::mount
