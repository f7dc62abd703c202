// A file that is open for writing. Versions are sealed, so its bytes gather in a nameless file in
// $TMPDIR, and each publication makes a whole new version.
//
// Programs ignore what close(2) returns, so each change first takes its room, in the cluster and in
// $TMPDIR. A draft ends for good if the cluster refuses it: it is never published, and later calls
// get that error.
//
// A publication replaces only the version that the draft has started from, since it would erase
// the changes of any other. There are two exceptions. Appends move behind the latest version, and
// the first publication after O_TRUNC is meant to replace whatever there is.
#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <set>

#include "base/file_descriptor.h"
#include "base/types.h"
#include "mount/local_file.h"
#include "mount/store.h"
#include "mount/written_pages.h"

namespace ff::mount {

// Who makes a change.
struct Author {
  const void* handle = nullptr;
  // The kernel's lock owner. It names none for a creation or a truncation.
  std::uint64_t process = 0;
};

// One for all of a draft's openings that have the same mode, so its users count them.
using SharedMode = std::shared_ptr<const int>;

class Draft;

// What becomes of drafts. They call these while they are locked.
struct Outcomes {
  std::function<void(const std::string& path, Draft& draft)> on_published;
  std::function<void()> on_set_aside;
};

// Thread-safe.
class Draft {
 public:
  // What a handle has done since the last publication, as one process sees it.
  enum class Share : std::uint8_t { kNothing, kOwnWrites, kOthersWrites, kUnsignedChanges };

  // What its unpublished changes do to the version before.
  enum class Change : std::uint8_t { kAddsToEnd, kWritesFirstBytes, kOverwrites };

  struct Move {
    std::shared_ptr<Draft> draft;
    std::string path;  // An empty one is no name.
  };

  // It starts with the bytes of `base`, which is null if the name has no file.
  Draft(Store& store, const Outcomes& outcomes, std::string path, Version base,
        std::uint64_t shown_number);
  ~Draft();

  [[nodiscard]] std::uint64_t size_bytes() const { return size_bytes_; }
  // The inode number that programs see.
  [[nodiscard]] std::uint64_t shown_number() const { return shown_number_; }
  void renumber(std::uint64_t shown_number) { shown_number_ = shown_number; }
  // These two are of the base or the last publication, or 0.
  [[nodiscard]] std::uint64_t file_id() const { return file_id_; }
  [[nodiscard]] std::uint64_t version_id() const { return version_id_; }
  [[nodiscard]] bool has_changes() const {
    const State state = state_;
    return state == State::kCreated || state == State::kChanged;
  }
  [[nodiscard]] std::optional<Nanos> modified_at() const;
  [[nodiscard]] bool is_unlinked() const { return is_unlinked_; }
  // Whether its publication would make the file, if the name had none, with these very bytes.
  [[nodiscard]] bool makes_file() const {
    const State state = state_;
    if (state == State::kChanged) return !needs_base_;
    return state == State::kCreated && claim_id_ == 0;
  }
  // Whether that is the empty version which holds the name for O_EXCL until the first publication.
  [[nodiscard]] bool is_claimed_by(std::uint64_t version_id) const {
    return has_changes() && claim_id_ == version_id;
  }
  // These never wait for the cluster, since a child's exec closes all that it has inherited.
  SharedMode open(const void* handle, int mode);
  void close(const void* handle);
  // The handle's program has been told that its changes so far are published.
  void confirm(const void* handle);
  // After a conflict: whether any change that the handle has made since then may be in the file, or
  // may still get there.
  bool may_keep_changes_of(const void* handle);
  Share share_of(const Author& author);
  // Throws the cause of its end, if that has cost the handle any changes.
  void refuse_if_lost(const void* handle);
  // Whether a close has left its changes unpublished, for an outage.
  [[nodiscard]] bool is_overdue() const { return has_tried_to_publish_; }
  bool is_open_to_read_and_write();
  bool has_writer();
  // A reader has opened its name's latest version, and so misses any changes that it has now.
  void note_reader() {
    has_hidden_changes_ = state_ == State::kChanged;
    hides_only_additions_ = has_only_additions();
  }
  // Whether the last reader has missed additions at its end, or else with `counts_rewrites` any
  // change. It says so only once.
  bool take_hidden_changes(bool counts_rewrites) {
    return (counts_rewrites || hides_only_additions_) && has_hidden_changes_.exchange(false);
  }
  // A lookup has led to it, perhaps a reader's.
  void note_follower() { has_followers_ = true; }
  [[nodiscard]] bool has_followers() const { return has_followers_; }

  // Whether a new writer can join it. Unless it has been emptied, it must have its name's latest
  // version, and takes that only if all who have it open merely append. Its followers keep what
  // its last writer has published.
  bool catch_up();
  // Whether its bytes may lack changes that are in the version with this id.
  [[nodiscard]] bool misses(std::uint64_t version_id) const {
    return state_ == State::kEnded || (!is_emptied_ && version_id != version_id_);
  }

  // Empty if it has no name.
  std::string path();
  // Sets its changes aside, and fails all later calls.
  void give_up(std::exception_ptr cause);

  // Makes it a new, empty file, which replaces nothing unless it is changed.
  void create(const Author& author);
  std::size_t read(std::uint64_t offset, std::span<std::byte> out);
  // With no offset it appends. Returns how many bytes it has taken, which is fewer if $TMPDIR fills
  // up. If it throws, it took none.
  std::size_t write(const Author& author, std::optional<std::uint64_t> offset, Bytes bytes);
  void resize(const Author& author, std::uint64_t size_bytes);
  // For a caller that has named the file just now, and wants none of its bytes.
  void empty(const Author& author);
  // It lasts until the next change. If there are changes, their publication stores it. Empty: now.
  void set_time(std::optional<Nanos> modified_at);
  // The same for a caller who has named that version. False if it has no changes that replace it.
  bool set_time_of_changes(std::uint64_t version_id, Nanos modified_at);
  // Does nothing if it is published or has no name.
  void publish();
  // The same for one writer's sake. While it waited for its turn, another may have published its
  // changes and begun new ones, whose failure is not its own. So `is_due` is asked only then.
  void publish_if(const std::function<bool()>& is_due);
  // Likewise for a handle that has gone. After an outage, it leaves another's later version alone.
  void publish_remains(const void* handle);
  // Does nothing and returns false if `must_wait` says so.
  bool publish_unless(const std::function<bool(Change)>& must_wait);
  // Does nothing if it has any other change.
  void publish_if_appended();
  // For writers that can never finish. Even a part of an append can spoil a file, so its bytes get
  // a name in $TMPDIR instead, if it has any to publish.
  void abandon();
  // Leaves it to `publish_remains`, as if an outage had interrupted a publication.
  void put_off() { has_tried_to_publish_ = true; }
  // Publishes it, and returns once it is on the servers' disks.
  void sync();
  // The same, but it fails only if the changes of that handle do.
  void sync_changes_of(const void* handle);
  // The same for what has been published already.
  void sync_published();
  // Calls `change` while none of them is being published, and then gives each its path.
  static void move(const std::vector<Move>& moves, const std::function<void()>& change);
  // Another file has been made under its name. That ends it, unless all merely append.
  void displace();

 private:
  enum class State : std::uint8_t { kPublished, kCreated, kChanged, kEnded };
  // What becomes of an ended draft's changes. Only a writer whose `write` fails is sure to know.
  enum class Remains : std::uint8_t { kSetAside, kDropped };

  // Where a handle's changes are, since it was opened or last confirmed.
  struct Opening {
    bool has_unpublished_changes = false;
    bool has_published_changes = false;
  };

  void check_alive() const;
  void end(std::exception_ptr cause, Remains remains = Remains::kSetAside);
  void set_aside();
  void take_version(Version version);
  void lose_name();
  void take_path(std::string path);
  // Ends the draft if `step` fails, unless it was merely interrupted.
  void or_end(const std::function<void()>& step, Remains remains = Remains::kSetAside);
  void reserve(const Author& author, std::uint64_t size_bytes, Remains remains = Remains::kDropped);
  // So that a change which could never be published fails at once, and not only at its close.
  void refuse_if_outdated();
  void resize_locked(const Author& author, std::uint64_t size_bytes);
  // Appends will be published behind the latest version, which may be larger than the base.
  void reserve_behind_latest(const Author& author, std::uint64_t more_bytes);
  // Copies so much of the version to the file. A draft that is never changed needs no file.
  void take_base(std::uint64_t kept_bytes);
  void extend_file(std::uint64_t size_bytes);
  void note_change(const Author& author, bool is_append);
  // Moves the appends behind that version, which may be null.
  void append_to(Version latest);
  // False if the name has another version than the predecessor.
  bool replace(const Predecessor& predecessor);
  Sealing seal_room(const Predecessor& predecessor);
  // Finds out whether an interrupted publication has taken effect.
  void settle();
  void publish_appends();
  void count_changes_as_published();
  void note_publication();
  void publish_locked(bool is_awaited);
  void sync_versions(std::unique_lock<PatientMutex> lock);
  void note_author(const Author& author);
  bool is_open_only_to_append();
  [[nodiscard]] bool has_only_additions() const {
    return has_only_appends_ || (needs_base_ && !has_changed_versions_bytes_);
  }

  Store& store_;
  const Outcomes& outcomes_;
  std::atomic<std::uint64_t> shown_number_;
  std::atomic<std::uint64_t> size_bytes_;
  std::atomic<std::uint64_t> version_id_;
  std::atomic<std::uint64_t> file_id_;
  std::atomic<State> state_ = State::kPublished;
  std::atomic<std::uint64_t> claim_id_ = 0;
  std::atomic<bool> has_followers_ = false;
  std::atomic<bool> has_hidden_changes_ = false;
  std::atomic<bool> hides_only_additions_ = false;
  // Its bytes can be published under this name only while the base is there.
  std::atomic<bool> needs_base_ = false;
  std::atomic<Nanos> modified_at_ = kNever;  // As a program has set it, if any has.
  std::atomic<bool> is_unlinked_ = false;
  std::atomic<bool> is_emptied_ = false;  // Since the last publication.

  PatientMutex mutex_;
  std::string path_;  // A change takes both mutexes.
  Version version_;   // The base, or the last publication. It has the bytes while there is no file.
  FileDescriptor file_;
  WrittenPages written_;  // Since the last publication.
  Room room_;
  std::exception_ptr cause_of_end_;  // Whoever sees that it has ended may read this.
  bool is_set_aside_ = false;
  // Since the last publication:
  std::atomic<bool> has_only_appends_ = true;
  std::atomic<bool> has_changed_versions_bytes_ = false;
  bool has_lost_name_ = false;  // Since it was last published.
  std::atomic<bool> has_tried_to_publish_ = false;
  bool is_in_doubt_ = false;  // The room may have taken the name.

  std::mutex users_mutex_;
  std::map<int, SharedMode::weak_type> modes_;
  std::map<const void*, Opening> openings_;
  // The processes of each handle, since the last publication. A change takes both mutexes.
  std::map<const void*, std::set<std::uint64_t>> authors_;
};

}  // namespace ff::mount
