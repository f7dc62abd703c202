// Pages the memory of one process or many under one cap on local memory.
#pragma once

#include <poll.h>

#include <map>

#include "base/crowding.h"
#include "base/parallel.h"
#include "mapping/space.h"

namespace ff::paging {

// Attaches the job that a pager with this budget needs. The pager predicts for itself, since only
// it knows which pages are mapped, and sends its guesses as hints.
fairfetch::Job attach_for_paging(ff_job_options options, const Budget& budget);

class Pager {
 public:
  Pager(Swap swap, const PagerOptions& options);
  ~Pager() { halt_workers(); }
  Pager(const Pager&) = delete;
  Pager& operator=(const Pager&) = delete;

  // Takes a socket whose other end an Evictor has or will have.
  void add(FileDescriptor socket);
  // Waits for the next message, and handles it.
  void serve_once() { wait({}, kNever); }
  // Pages until one of these descriptors can be read, and returns it. Returns -1 when its last
  // process goes. Throws if a page can't be read or stored, and must then be given up.
  int serve_until(std::span<const int> descriptors);
  // Ends every process, and any that comes later.
  void give_up();

  // One that has gone may still have a link, for as long as the cluster takes none of its writes.
  [[nodiscard]] bool has_process() const;
  [[nodiscard]] std::size_t links() const { return links_.size(); }
  // Without the job's.
  [[nodiscard]] const ff_mapping_stats& stats() const { return paging_.stats; }
  // Any thread may use it.
  [[nodiscard]] ff_job* job() const { return paging_.swap.job().get(); }

 private:
  using Id = std::uint32_t;

  struct Link {
    FileDescriptor socket;  // Closed once the process has gone.
    std::unique_ptr<Space> space;
    // For a child that is being forked:
    Id frozen_parent = 0;
    Id parent = 0;
    bool wants_table = false;
    bool wants_answer = false;
    bool wants_welcome = false;
    std::optional<PageTable> table;
  };

  // Returns the first of `descriptors` that can be read, or -1.
  int wait(std::span<const int> descriptors, Nanos timeout_ns);
  void receive(Id id, Link& link);
  void hang_up(Link& link);
  void thaw_parent(Link& child);
  void welcome(Id id, Link& link);
  void prepare_fork(Link& child);
  bool advance(Nanos now);
  void keep_to_budget(Nanos now);
  Nanos pause();
  void halt_workers();
  // Null once its process has hung up.
  Space* find_space(Id id);
  // It stays until its reads and writes have ended, and may hold a child's userfaultfd until then.
  Space* find_remains(Id id);

  Paging paging_;
  std::map<Id, Link> links_;
  Id last_id_ = 0;
  // The budget, or more for a while after a fork, whose pages are counted twice.
  std::size_t limit_pages_ = 0;
  Nanos last_work_ = 0;
  std::size_t cores_ = usable_cores();
  Crowding crowding_;
  bool has_given_up_ = false;
  std::vector<pollfd> watched_;
};

}  // namespace ff::paging
