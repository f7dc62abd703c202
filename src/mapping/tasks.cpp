#include "mapping/tasks.h"

#include <sched.h>

#include <array>
#include <cstdio>

#include "base/error.h"

namespace ff::paging {

FillTask FillTask::as_of_now() const {
  FillTask task = *this;
  task.cancellations_seen = *cancellations;
  return task;
}

// Where the evictor drops pages, a change is unread for much of the time.
void FillTask::map(Bytes content) {
  constexpr int kTries = 200;
  for (int tries = 0; tries < kTries; ++tries, ::sched_yield()) {
    const Gate::Pass pass = gate != nullptr ? gate->enter() : nullptr;
    if (gate != nullptr && (!pass || *cancellations != cancellations_seen)) return;
    const Mapped more = userfault->copy_all(first, content);
    mapped = {mapped.filled | more.filled, more.present};
    if (gate == nullptr || !more.must_wait) return;
  }
}

void FillTask::start() {
  using Buffer = std::array<std::byte, kMaxPages * kBlockBytes>;
  if (from.region == nullptr) {
    static Buffer zeros;  // Not constant, which would put it in the program's file.
    map(std::span(zeros).first(pages * kBlockBytes));
    return;
  }
  alignas(kBlockBytes) Buffer buffer;
  std::size_t found = 0;
  while (found < pages &&
         ff_peek(from.region, from.block + found, &buffer[found * kBlockBytes]) == FF_OK) {
    ++found;
  }
  for (std::size_t i = pages - uses; i < pages; ++i) ff_touch(from.region, from.block + i);
  // Either end may have been hinted last.
  for (const std::size_t i : {0U, pages - 1}) ff_pass(from.region, from.block + i);
  map(std::span(buffer).first(found * kBlockBytes));
}

void WriteTask::start() { finished(ff_write_start(to.region, to.block, content, &ticket)); }

// A cluster that is down to one server takes no write until another is back. While it still answers
// reads nothing is lost, so the program waits. A write in doubt can no longer take effect, and may
// be repeated.
bool WriteTask::finish() {
  const ff_status status = ff_wait(job, ticket);
  if (status != FF_TIMEOUT && status != FF_WRITE_UNKNOWN) return finished(status);
  const std::string reason = ff_last_error();
  PageContent stored;
  if (ff_read(to.region, to.block, stored.data()) != FF_OK) fail(status, "{}", reason);
  if (++failures == 2) {
    ::dprintf(STDERR_FILENO, "fairfetch: paging waits until the cluster takes writes again: %s\n",
              reason.c_str());
  }
  start();
  return false;
}

}  // namespace ff::paging
