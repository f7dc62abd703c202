#include "mapping/tasks.h"

#include <sched.h>

#include <algorithm>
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
  while (found < pages && from.after(found).peek(&buffer[found * kBlockBytes])) ++found;
  for (std::size_t i = pages - uses; i < pages; ++i) from.after(i).touch();
  // Either end may have been hinted last.
  for (const std::size_t i : {0U, pages - 1}) from.after(i).pass();
  map(std::span(buffer).first(found * kBlockBytes));
}

bool LatestWrites::contains(Location block) const {
  return std::ranges::any_of(blocks_, [&](Location each) {
    return each.region == block.region && each.block == block.block;
  });
}

void WriteTask::start() {
  if (failures == 0) latest->add(to);
  finished(ff_write_start(to.region, to.block, content, &ticket));
}

// A block with a write in doubt may not be read until that is settled, and one in the cache says
// nothing of the servers.
bool WriteTask::cluster_answers() const {
  Location other = to;
  do {
    other.block = (other.block + 1) % region_blocks;
  } while (other.block != to.block &&
           (latest->contains(other) || ff_peek(other.region, other.block, nullptr) == FF_OK));
  PageContent stored;
  return ff_read(other.region, other.block, stored.data()) == FF_OK;
}

// A cluster that is down to one server takes no write until another is back. While it still answers
// reads nothing is lost, so the program waits. A write in doubt can no longer take effect, and may
// be repeated.
bool WriteTask::finish() {
  const ff_status status = ff_wait(job, ticket);
  if (status != FF_TIMEOUT && status != FF_WRITE_UNKNOWN) return finished(status);
  const std::string reason = ff_last_error();
  if (!cluster_answers()) fail(status, "{}", reason);
  if (++failures == 2) {
    ::dprintf(STDERR_FILENO, "fairfetch: paging waits until the cluster takes writes again: %s\n",
              reason.c_str());
  }
  start();
  return false;
}

}  // namespace ff::paging
