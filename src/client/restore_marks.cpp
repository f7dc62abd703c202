#include "client/restore_marks.h"

#include "base/clock.h"

namespace ff {
namespace {

void set_mark(const ff_region& table, Nanos time) {
  if (table.handle->kind != RegionKind::kShared) return;
  const JobCall part{.handle = table.handle->number,
                     .size_bytes = static_cast<std::uint64_t>(time)};
  const JobCall call{.verb = JobVerb::kSwapRestoreMarks, .parts = {part}};
  ClientJob& job = table.job->client;
  const JobReply reply = job.link().call(call, job.call_deadline()).parts.at(0);
  if (reply.status != FF_OK) fail(static_cast<Status>(reply.status), "{}", reply.message);
}

}  // namespace

void mark_restore_begun(const ff_region& table) { set_mark(table, *kRestoreUnfinished); }

void mark_restore_finished(const ff_region& table) { set_mark(table, read_clock(CLOCK_REALTIME)); }

// An opening by name may be answered from the agent's memory, but one by id never is.
std::vector<RestoreMark> read_restore_marks(ff_job& job, const Regions& tables) {
  const OwnedRegions opened = open_all(job, tables.size(), [&](std::size_t at) {
    const RegionHandle& table = *tables[at]->handle;
    return JobCall{.verb = JobVerb::kReopen, .name = table.name, .region = table.full_id};
  });
  std::vector<RestoreMark> marks;
  for (const auto& table : opened) marks.push_back(table->handle->info().modified_at);
  return marks;
}

}  // namespace ff
