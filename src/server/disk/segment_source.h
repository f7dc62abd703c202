// Sends other servers the segments that they ask for. They share the link as fills do.
#pragma once

#include "server/disk/finder.h"

namespace ff {

class SegmentSource {
 public:
  SegmentSource(Replica& replica, const OwnDisk& disk, const Residence& residence, Finder& finder)
      : replica_(replica), disk_(disk), residence_(residence), finder_(finder) {}

  void on_wanted(LinkId link, const SegmentWanted& wanted, Nanos now);
  void serve(const Transfer& transfer, Nanos now);
  void on_closed(LinkId link);

 private:
  struct Task {
    LinkId link = kNoLink;
    SegmentWanted wanted;
    bool needs_disk = false;
    bool is_unsure = true;  // As in SegmentBytes.
    FileBytes bytes;
    std::size_t sent = 0;
  };
  struct Queue {
    std::deque<Task> waiting;
    int begun = 0;
  };

  Queue& queue_of(const Task& task) { return queues_[task.needs_disk ? 1 : 0]; }
  void begin_next(Queue& queue, Nanos now);
  void answer(std::uint64_t id, Finding finding, const std::optional<SegmentFile>& file, Nanos now);
  void queue(std::uint64_t id, Nanos now);
  void refuse(std::uint64_t id, bool is_unsure, Nanos now);
  void end(std::uint64_t id, Nanos now);

  Replica& replica_;
  const OwnDisk& disk_;
  const Residence& residence_;
  Finder& finder_;
  std::array<Queue, 2> queues_;  // So that a slow disk holds up nothing else.
  std::map<std::uint64_t, Task> tasks_;
  std::uint64_t last_task_ = 0;
};

}  // namespace ff
