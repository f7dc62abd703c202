// The writes that wait to be prepared without the machine's lock, or are being.
#pragma once

#include <deque>

#include "protocol/tasks.h"
#include "server/prepared_write.h"

namespace ff {

struct WriteTask final : Task {
  explicit WriteTask(ReadAccess& access) : grace(access.store.grace()) {}

  void prepare() override {
    visit = grace.visit();
    prepared->prepare();
  }

  EpochReclaimer& grace;
  EpochReclaimer::Visit visit;
  PreparedWrite::Input input;               // Until it is taken,
  std::unique_ptr<PreparedWrite> prepared;  // and from then on.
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
    queue_of(task).waiting.push_back(&task);
    return task;
  }
  // Null if none waits.
  WriteTask* take() {
    auto& [waiting, idle] = backups_.waiting.empty() ? primaries_ : backups_;
    if (waiting.empty()) return nullptr;
    WriteTask* const task = waiting.front();
    waiting.pop_front();
    if (idle.empty()) idle.push_back(std::make_unique<PreparedWrite>(access_));
    task->prepared = std::move(idle.back());
    idle.pop_back();
    task->prepared->assign(std::move(task->input));
    return task;
  }
  void release(WriteTask& task) {
    task.visit.reset();
    task.prepared->assign({});
    queue_of(task).idle.push_back(std::move(task.prepared));
    spare_.push_back(&task);
  }

  [[nodiscard]] bool empty() const { return backups_.waiting.empty() && !has_primaries(); }
  [[nodiscard]] bool has_primaries() const { return !primaries_.waiting.empty(); }

 private:
  struct Queue {
    std::deque<WriteTask*> waiting;
    // Tasks that wait have none, so these few stay in the processor's cache.
    std::vector<std::unique_ptr<PreparedWrite>> idle;
  };

  Queue& queue_of(const WriteTask& task) { return task.staged == 0 ? backups_ : primaries_; }

  ReadAccess& access_;
  std::deque<WriteTask> all_;
  std::vector<WriteTask*> spare_;
  Queue backups_;
  Queue primaries_;
};

}  // namespace ff
