// When the tree publishes a draft, or doesn't, for somebody other than its writer.
#include <algorithm>

#include "mount/tree.h"

namespace ff::mount {
namespace {

// Whether its process has the draft open to write.
bool is_writer(pid_t caller, const std::shared_ptr<Draft>& draft) {
  constexpr std::array kModes{O_WRONLY, O_RDWR, O_WRONLY | O_APPEND, O_RDWR | O_APPEND};
  return std::ranges::any_of(kModes, std::bind_front(has_open, caller, draft->shown_number()));
}

}  // namespace

std::vector<std::shared_ptr<Draft>> Tree::open_drafts_of(const OpenFile& file) {
  std::vector<std::shared_ptr<Draft>> drafts;
  const std::scoped_lock lock(mutex_);
  for (const auto& each : file.identity->drafts) drafts.push_back(each.lock());
  std::erase(drafts, nullptr);
  return drafts;
}

// A file has several drafts if another node has replaced it while one could be read.
void Tree::publish_earlier_appends(const OpenFile& file) {
  for (const auto& draft : open_drafts_of(file)) {
    if (draft == file.draft || !draft->has_changes()) continue;
    try {
      draft->publish_if_appended();
    } catch (const std::exception& error) {
      if (draft->has_changes()) throw;
      report(error.what());  // That has ended it, and its own writers get the error.
    }
  }
}

// SQLite stops writing once its name has another inode number than its descriptor. Any other new
// version gets a new one, by which readers such as `tail -F` know that they must open it again.
void Tree::note_publication(const std::string& path, Draft& draft) {
  const bool keeps_number = draft.is_open_to_read_and_write();
  const std::scoped_lock lock(mutex_);
  if (const auto identity = identities_[path].lock())
    lockables_[draft.file_id()] = identity->lockable;
  if (!keeps_number) return;
  stamps_.set_number(draft.version_id(), draft.shown_number());
  if (const auto known = numbers_.find(draft.version_id()); known != numbers_.end())
    inodes_.at(known->second).second.facts.shown_number = draft.shown_number();
}

// A program may give its file the final name before it closes it. Anybody else can't know whether
// the file is complete, and the version before is not what the writer has left under that name.
// Additions at the end are published for all, or a log that is rotated and packed would lose them.
bool Tree::publish_before_renaming(const std::string& path, const std::string& to, pid_t caller) {
  const auto draft = draft_of(path);
  if (!draft || !draft->has_changes()) return false;
  await_releases_of(draft);
  if (!draft->has_changes()) return false;
  bool goes_unpublished = false;
  const bool is_published = draft->publish_unless([&](Draft::Change change) {
    if (change == Draft::Change::kAddsToEnd || is_writer(caller, draft)) return false;
    if (change == Draft::Change::kOverwrites) return true;
    goes_unpublished = is_followed(draft, store_.find(path)) && !store_.find(to);
    return goes_unpublished || caller != kUnknownCaller;  // An unknown one may be the writer.
  });
  if (is_published || goes_unpublished) return goes_unpublished;
  throw std::system_error(EBUSY, std::system_category(),
                          "'" + path + "' is not renamed, since another program is writing it");
}

// Another program's rewrite is none of the lock's business, and may be half done.
void Tree::publish_for_next_holder(const OpenFile& file, pid_t process) {
  for (const auto& draft : open_drafts_of(file)) {
    if (!draft->has_changes() || draft->is_overdue()) continue;
    draft->publish_unless([&](Draft::Change change) {
      return change != Draft::Change::kAddsToEnd && !is_writer(process, draft);
    });
  }
}

// A copy of a log lacks the lines that are not yet published, so its maker must not drop them. They
// are published for the next copy.
void Tree::refuse_to_drop_unread_bytes(const std::string& path, pid_t caller, bool unlinks) {
  const auto draft = draft_of(path);
  if (!draft || !draft->take_hidden_changes(unlinks)) return;
  await_releases_of(draft);
  if (!draft->has_writer() || is_writer(caller, draft)) return;
  draft->publish_unless([](Draft::Change change) { return change != Draft::Change::kAddsToEnd; });
  throw std::system_error(EBUSY, std::system_category(),
                          "'" + path +
                              "' is kept, since its last reader has missed what another "
                              "program is adding to it: rotate a log by renaming it");
}

void Tree::sync_for_reader(const OpenFile& file, pid_t caller) {
  sync_version(file.version);
  releases_.await([&](const OpenFile* other) { return other->identity == file.identity; });
  bool is_being_rewritten = false;
  for (const auto& draft : open_drafts_of(file)) {
    if (draft != file.draft && !draft->has_changes()) continue;
    is_being_rewritten |= !draft->publish_unless([&](Draft::Change change) {
      return change == Draft::Change::kOverwrites && !is_writer(caller, draft);
    });
    draft->sync_published();
  }
  const auto paths = moving_folders_.use([&] {
    const std::scoped_lock lock(mutex_);
    const auto named = std::ranges::find(identities_, file.identity,
                                         [](const auto& each) { return each.second.lock(); });
    return named == identities_.end() ? MovingFolders::Paths{} : std::vector{named->first};
  });
  for (const std::string& path : *paths) {
    sync_version(store_.open(path));  // A writer may have closed it since it was opened.
    if (!is_being_rewritten) continue;
    throw std::system_error(EBUSY, std::system_category(),
                            "only the version before is synced, since another program is still "
                            "rewriting '" +
                                path + "'");
  }
}

bool Tree::set_drafts_aside() {
  for (const std::string& path : paths_of_drafts("")) {
    for (const auto& draft : all_drafts_of(path)) draft->abandon();
  }
  return !has_set_aside_;
}

}  // namespace ff::mount
