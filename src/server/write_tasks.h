// The writes that wait to be prepared without the machine's lock, or are being.
#pragma once

#include <deque>

#include "protocol/tasks.h"
#include "server/prepared_write.h"

namespace ff {

struct WriteTask final : Task {
  explicit WriteTask(ReadAccess& access) : grace(access.store.grace()), prepared(access) {}

  void prepare() override {
    visit = grace.visit();
    prepared.prepare();
  }

  EpochReclaimer& grace;
  EpochReclaimer::Visit visit;
  PreparedWrite prepared;
  std::vector<std::byte> patches;
  std::uint64_t staged = 0;  // As PrimaryWrites names it. 0 at a backup, which has the rest.
  LinkId link = kNoLink;
  ReplicatePatches message;
  bool is_handed_back = false;
};

class WriteTasks {
 public:
  explicit WriteTasks(ReadAccess& access) : access_(access) {}

  // Otherwise nobody takes any, and writes are prepared under the lock.
  bool are_taken = false;
  // A primary's writes from the demand lane too. Only the fault simulator has that, whose writes
  // are short.
  bool include_short = false;

  // The caller fills it in. A backup's go first, since their primaries have done their part.
  WriteTask& add(std::uint64_t staged) {
    if (spare_.empty()) spare_.push_back(&all_.emplace_back(access_));
    WriteTask& task = *spare_.back();
    spare_.pop_back();
    task.staged = staged;
    task.is_handed_back = false;
    (staged == 0 ? backups_ : primaries_).push_back(&task);
    return task;
  }
  // Null if none waits.
  WriteTask* take() {
    std::deque<WriteTask*>& queue = backups_.empty() ? primaries_ : backups_;
    if (queue.empty()) return nullptr;
    WriteTask* const task = queue.front();
    queue.pop_front();
    return task;
  }
  void release(WriteTask& task) {
    task.visit.reset();
    task.prepared.assign({}, {});
    spare_.push_back(&task);
  }

  [[nodiscard]] bool empty() const { return backups_.empty() && primaries_.empty(); }
  [[nodiscard]] bool has_primaries() const { return !primaries_.empty(); }

 private:
  ReadAccess& access_;
  std::deque<WriteTask> all_;
  std::vector<WriteTask*> spare_;
  std::deque<WriteTask*> backups_;
  std::deque<WriteTask*> primaries_;
};

}  // namespace ff
