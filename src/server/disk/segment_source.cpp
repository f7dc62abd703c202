#include "server/disk/segment_source.h"

namespace ff {
namespace {

constexpr int kTasksAtOnce = 4;  // Each holds a file in memory.

}  // namespace

void SegmentSource::on_wanted(LinkId link, const SegmentWanted& wanted, Nanos now) {
  replica_.maps.notice(link, wanted.map_epoch, now);
  if (!replica_.is_member() || replica_.maps.epoch() < wanted.map_epoch) {
    return replica_.network.send(link, Lane::kBulk, SegmentBytes{wanted.id, 0, true});
  }
  const Task task{
      link, wanted,
      disk_.has(wanted.segment) && !residence_.is_whole(wanted.segment, wanted.sealed_epoch)};
  queue_of(task).waiting.push_back(task);
  begin_next(queue_of(task), now);
}

void SegmentSource::begin_next(Queue& queue, Nanos now) {
  if (queue.begun == kTasksAtOnce || queue.waiting.empty()) return;
  ++queue.begun;
  const Task& task = tasks_[++last_task_] = queue.waiting.front();
  queue.waiting.pop_front();
  finder_.find(task.wanted.segment, task.wanted.sealed_epoch, Finder::Scope::kThisServer, now,
               std::bind_front(&SegmentSource::answer, this, last_task_));
}

// A damaged file is sent too, since its other blocks may be the last sound ones.
void SegmentSource::answer(std::uint64_t id, Finding finding,
                           const std::optional<SegmentFile>& file, Nanos now) {
  Task& task = tasks_.at(id);
  // Under a later map the file may have gone to a server that has already been asked.
  task.is_unsure = finding == Finding::kFound || finding == Finding::kUnsure ||
                   replica_.maps.epoch() != task.wanted.map_epoch;
  if (!file || file->bytes().size() == 0) return refuse(id, task.is_unsure, now);
  task.bytes = file->bytes();
  queue(id, now);
}

void SegmentSource::queue(std::uint64_t id, Nanos now) {
  const Task& task = tasks_.at(id);
  const std::size_t bytes = std::min(kSliceBytes, task.bytes.size() - task.sent);
  if (bytes == 0 || task.link == kNoLink) return end(id, now);
  const Transfer transfer{.link = task.link,
                          .kind = TransferKind::kSegment,
                          .task = id,
                          .bytes = wire_answer_bytes(bytes)};
  if (!replica_.scheduler->push(TrafficClass::kRebuild, transfer, now)) refuse(id, true, now);
}

void SegmentSource::serve(const Transfer& transfer, Nanos now) {
  Task& task = tasks_.at(transfer.task);
  const Bytes rest = task.bytes.span().subspan(task.sent);
  const SegmentBytes message{.id = task.wanted.id,
                             .total = static_cast<std::uint32_t>(task.bytes.size()),
                             .is_unsure = task.is_unsure,
                             .bytes = {rest.first(std::min(kSliceBytes, rest.size()))}};
  replica_.network.send(transfer.link, Lane::kBulk, message);
  task.sent += message.bytes.size();
  queue(transfer.task, now);
}

void SegmentSource::refuse(std::uint64_t id, bool is_unsure, Nanos now) {
  const Task& task = tasks_.at(id);
  replica_.network.send(task.link, Lane::kBulk, SegmentBytes{task.wanted.id, 0, is_unsure});
  end(id, now);
}

void SegmentSource::end(std::uint64_t id, Nanos now) {
  Queue& queue = queue_of(tasks_.extract(id).mapped());
  --queue.begun;
  begin_next(queue, now);
}

void SegmentSource::on_closed(LinkId link) {
  for (Queue& queue : queues_) {
    std::erase_if(queue.waiting, [&](const Task& task) { return task.link == link; });
  }
  for (auto& [id, task] : tasks_) {
    if (task.link == link) task.link = kNoLink;
  }
}

}  // namespace ff
