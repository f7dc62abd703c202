// The inodes that the kernel knows.
//
// The kernel keeps one size and one set of pages for each inode. So each version of a file is an
// inode of its own, and so is each draft: what the kernel has of a version is then never old. Only
// names change, and it is told to look each one up every time.
//
// A lookup doesn't say whether its caller will write. So an open for writing that arrives on a
// version is sent back, and that thread's next lookup gets the draft. Callers outside the mount's
// PID namespace can't be told apart. Each of their lookups then gets a twin of the version's inode,
// which nobody else has, and which can therefore become the draft's when it is opened.
#pragma once

#include <array>
#include <map>
#include <set>
#include <variant>

#include "mount/coming_writers.h"
#include "mount/file_attributes.h"
#include "mount/moving_folders.h"
#include "mount/releases.h"

namespace ff::mount {

using InodeNumber = std::uint64_t;
inline constexpr InodeNumber kRoot = 1;

struct Facts {
  enum Kind : std::uint8_t { kFolder, kSealed, kShared, kDraft };

  InodeNumber number = 0;
  Kind kind = kFolder;
  std::uint64_t size_bytes = 0;
  timespec time{};
  std::optional<Nanos> modified_at;  // As a program has set it.
  InodeNumber shown_number = 0;      // What programs see. The twins of an inode share it.
  bool is_unlinked = false;
  bool may_be_paged = false;     // It has had the name of a Parquet file.
  bool is_paged = false;         // It is open as one. The kernel must then ask before each read.
  bool has_been_locked = false;  // Then the kernel must ask for its size each time.
  std::shared_ptr<KnownEnds> known_ends;  // Of a draft.
};

struct Child {
  std::string name;
  bool is_folder = false;
  InodeNumber shown_number = 0;
};

struct OpenFolder {
  std::shared_ptr<const InodeNumber> openings;  // One for all of a folder's.
  std::vector<Child> listing;
};

bool opens_to_write(int flags);

// Thread-safe. Failures throw.
class Tree {
 public:
  explicit Tree(const ff_job_options& options);

  // Each of these gives the kernel one more reference, which it returns through `forget`.
  Facts look_up(InodeNumber parent, const std::string& name, pid_t caller);
  Facts make_folder(InodeNumber parent, const std::string& name);
  Facts create(InodeNumber parent, const std::string& name, int flags, OpenFile& file);
  // True if that was its last.
  bool forget(InodeNumber number, std::uint64_t references);

  Facts facts(InodeNumber number);
  std::string last_path_of(InodeNumber number) { return find(number).path; }
  Facts::Kind kind_of(InodeNumber number) { return find(number).facts.kind; }
  // `file` comes with its opener, as it does to `create`.
  void open(InodeNumber number, int flags, OpenFile& file);
  void resize(InodeNumber number, std::uint64_t size_bytes, pid_t caller);
  // Empty: now. Folders keep none.
  void set_time(InodeNumber number, std::optional<Nanos> modified_at);
  OpenFolder open_folder(InodeNumber folder);
  std::vector<Child> read_folder(InodeNumber folder);
  void sync_folder(InodeNumber folder);
  // Saves its version, and all that others have written to the file since. A part of another
  // program's rewrite must not replace a whole version, so that gives EBUSY.
  void sync_for_reader(const OpenFile& file, pid_t caller);
  // Gives ESTALE if its file has newer bytes than it would read, published or on this mount.
  void refuse_if_outdated(const OpenFile& file);
  // The same for the size of a version that is locked, if one of another size has been published.
  void refuse_if_resized(InodeNumber number, const void* lockable);
  // Returns the inodes whose facts the kernel must no longer keep: the locked one, if it is sealed,
  // and the file's others that are read through the kernel's cache.
  std::set<InodeNumber> note_lock_on(InodeNumber number, const OpenFile& file);
  // Comes before each append, so that all of this mount's keep their order.
  void publish_earlier_appends(const OpenFile& file);
  // Comes before a process gives up an exclusive lock. It may have written through any handle.
  void publish_for_next_holder(const OpenFile& file, pid_t process);
  // Comes before the file is cut, unlinked or replaced. A caller that is writing it may go on.
  // Of two who replace a file the last wins, so only an unlinking spares a rewrite too.
  void refuse_to_drop_unread_bytes(const std::string& path, pid_t caller, bool unlinks = false);
  void remove_folder(InodeNumber parent, const std::string& name);
  // These two return the inodes that lose their name, and whose facts the kernel may have kept.
  std::set<InodeNumber> unlink(InodeNumber parent, const std::string& name, pid_t caller);
  std::set<InodeNumber> rename(InodeNumber parent, const std::string& name, InodeNumber new_parent,
                               const std::string& new_name, bool replaces, pid_t caller);

  // A lookup keeps its file for the open that may follow. This lets go of those that are older
  // than the call before, since a version that is kept takes room.
  void let_go();

  // For when no more requests come. Reports each file that has unpublished changes. False if any
  // has, or has had to be set aside before.
  bool set_drafts_aside();

  std::optional<std::uint64_t> lend_cache(std::uint64_t bytes) { return store_.lend_cache(bytes); }

  [[nodiscard]] fairfetch::Job join_job() const { return store_.join_job(); }

  void await_releases_of(const std::shared_ptr<Draft>& draft);
  Releases& releases() { return releases_; }

 private:
  // See tree_folders.cpp.
  struct Witness {
    std::string name;      // Within its folder.
    std::uint64_t id = 0;  // Of its version, or once that has been opened, of its file.

    bool operator==(const Witness&) const = default;
  };
  // A folder is unnamed if no region's name begins with it, and none did before.
  enum class Presence : std::uint8_t { kNamed, kUnnamed, kLost };

  struct Inode {
    Facts facts;
    std::string path;                   // Of its last lookup.
    std::set<std::string> other_paths;  // An open may follow a lookup of any of those too.
    std::uint64_t references = 0;
    std::uint64_t version_id = 0;
    bool is_twin = false;
    std::uint64_t unlinking = 0;  // Which one has taken its name, if any.
    Version::weak_type version;
    std::weak_ptr<Draft> draft;
    std::weak_ptr<const Mapping> mapping;  // Of a draft.
    std::vector<Witness> witnesses;        // Of a folder.
    bool has_lost_folder = false;
    std::weak_ptr<const InodeNumber> openings;  // Of a folder, or a file's that are paged.
  };
  // A folder is known by its path, a version by its id, and a draft by its address.
  using Identity = std::variant<std::string, std::uint64_t, const Draft*>;
  using Kept = std::map<InodeNumber, Content>;

  Inode find(InodeNumber number);
  // No folder above them is renamed while the result lasts.
  MovingFolders::Hold use_paths_of(std::initializer_list<InodeNumber> numbers);
  Facts look_up_path(const std::string& path, pid_t caller);
  Facts refer(const Identity& identity, const std::string& path, const Facts& facts,
              const Content& content, bool may_be_twin = false);
  // The witnesses are for a new inode.
  Facts refer_to_folder(const std::string& path, std::vector<Witness> witnesses = {});
  Facts refer_to_draft(const std::string& path, const std::shared_ptr<Draft>& draft);
  Facts refer_to_version(const std::string& path, const Found& found, bool may_be_twin);
  // Whether lookups lead to the draft, though their caller may only want to read.
  static bool is_followed(const std::shared_ptr<Draft>& draft, const std::optional<Found>& latest);
  // Gives the kernel a reference, if there is such a folder.
  std::optional<Facts> look_up_folder(const std::string& path);
  // Fails if the inode has lost its folder.
  std::string path_of_folder(InodeNumber number);
  Presence look_for_folder(InodeNumber number);
  std::vector<Witness> list_witnesses(const std::string& folder);
  bool is_in_place(const std::string& folder, Witness& witness);
  // While the result lasts, this mount may take away the file or the folder.
  [[nodiscard]] std::shared_ptr<const void> excuse_witnesses(const std::string& path);
  // With paths that are relative to it.
  std::vector<Entry> list(const std::string& path);
  timespec time_of_folder(const std::string& path, bool is_open);
  void touch(InodeNumber folder);
  // A folder lasts until it is removed, even if it began with its first file.
  void keep_folder(const std::string& path);
  std::shared_ptr<Draft> draft_of(const std::string& path);
  // Without a creator, the file must exist, except for an appender whose lookup has found it.
  std::shared_ptr<Draft> draft_for(const std::string& path, const OpenFile* creator = nullptr,
                                   bool is_exclusive = false, bool only_appends = false);
  std::shared_ptr<Draft> draft_to_write(const Inode& inode, int flags, pid_t caller);
  // For an opening of a draft, before it changes anything.
  void join_inode(InodeNumber number, int flags, OpenFile& file);
  // A region that is not sealed goes with its name, though a program has it open.
  // Returns the id of the latest version, or 0.
  std::uint64_t refuse_to_end_open_region(const std::string& path);
  void refuse_unless_empty(const std::string& folder);
  // True if the file is new, and is to take its new name unpublished.
  bool publish_before_renaming(const std::string& path, const std::string& to, pid_t caller);
  // `change` renames the region. Its drafts and its locks follow.
  std::set<InodeNumber> move_file(const std::string& from, const std::string& to,
                                  const std::function<void()>& change, std::uint64_t replaced_id);
  [[nodiscard]] std::exception_ptr rename_folder(const std::string& from, const std::string& to,
                                                 bool replaces);
  // These two are for a folder that has been renamed. The kernel keeps its inodes, such as a
  // program's working directory.
  void move_open_files(const std::string& from, const std::string& to);
  void move_inodes(const std::string& from, const std::string& to);
  Content content_to_read(const Inode& inode, pid_t caller);
  template <typename Key>
  FileIdentity identity_of(std::map<Key, FileIdentity::weak_type>& known, const Key& key);
  void finish_opening(const std::string& path, int flags, OpenFile& file, InodeNumber number = 0);
  void note_publication(const std::string& path, Draft& draft);
  // What has the names under which this file of the table of locks is open.
  std::vector<Found> latest_versions_of(const void* lockable);
  // The caller of these four holds the mutex.
  [[nodiscard]] bool is_any_excused(const std::string& folder,
                                    const std::vector<Witness>& witnesses) const;
  InodeNumber shown_number_of(const std::string& folder);
  void find_lockable(OpenFile& file);
  std::set<InodeNumber> end_identity(const std::string& path, std::uint64_t latest_id);
  // The one that new writers join comes last.
  std::vector<std::shared_ptr<Draft>> all_drafts_of(const std::string& path);
  std::vector<std::shared_ptr<Draft>> open_drafts_of(const OpenFile& file);
  // Adds a move for each draft of the path.
  void plan_moves(const std::string& from, const std::string& to, std::vector<Draft::Move>& moves);
  // The paths of all drafts in this folder or below it.
  std::set<std::string> paths_of_drafts(const std::string& folder);
  // The paths of drafts that make files, in this folder or below it.
  std::vector<std::string> drafts_within(const std::string& folder);

  Store store_;
  std::atomic<bool> has_set_aside_ = false;
  const Outcomes outcomes_{std::bind_front(&Tree::note_publication, this),
                           [this] { has_set_aside_ = true; }};
  Releases releases_;
  ComingWriters coming_writers_;
  MovingFolders moving_folders_;
  std::atomic<std::uint64_t> unlinkings_ = 0;
  PatientMutex naming_;  // Held while a draft gets, changes or loses its path.

  std::mutex mutex_;  // Never held through a call to the store or to a draft.
  std::map<InodeNumber, std::pair<Identity, Inode>> inodes_;
  std::map<Identity, InodeNumber> numbers_;
  InodeNumber last_number_ = 0;
  std::map<std::string, std::weak_ptr<Draft>> drafts_;  // The one that new writers join.
  // Those that stay with a version which another node has replaced, for whoever has them open.
  std::map<std::string, std::vector<std::weak_ptr<Draft>>> earlier_drafts_;
  std::map<std::string, FileIdentity::weak_type> identities_;
  std::map<std::uint64_t, FileIdentity::weak_type> unsealed_regions_;
  std::map<std::uint64_t, std::weak_ptr<const Lockable>> lockables_;  // By file id.
  std::map<std::string, Nanos> rewritten_;  // When unknown callers last began to write each path.
  std::multiset<std::string> excused_paths_;
  FileAttributes stamps_;
  std::array<Kept, 2> kept_;  // Since the last let_go, and before it.
};

}  // namespace ff::mount
