// Work that a machine leaves to threads without its lock, any number of them at once.
#pragma once

#include "base/types.h"

namespace ff {

class Task {
 public:
  virtual ~Task() = default;
  virtual void prepare() = 0;
};

// These calls are a Machine's, and never overlap with its others.
class TaskSource {
 public:
  virtual ~TaskSource() = default;

  // Null if there is none now. The caller prepares it, and hands it back unless the machine ends.
  virtual Task* take_task(Nanos now) = 0;
  virtual void finish_task(Task& task, Nanos now) = 0;
  // As Machine::next_due, for `take_task`.
  [[nodiscard]] virtual Nanos tasks_due() const = 0;
};

}  // namespace ff
