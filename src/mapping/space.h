// The pager's view of one process: serves its faults, maps pages ahead, and evicts on request.
#pragma once

#include <list>

#include "base/memory_map.h"
#include "mapping/arrivals.h"
#include "mapping/extents.h"
#include "mapping/fork_order.h"
#include "mapping/fresh_runs.h"
#include "mapping/prefetcher.h"
#include "mapping/process_view.h"
#include "mapping/raw_forks.h"
#include "mapping/waker.h"
#include "mapping/write_back.h"

namespace ff::paging {

class Space final : private Residency {
 public:
  // A process may always map this many pages, so that others can't starve it.
  static constexpr std::size_t kFloorPages = 64;

  // `hello` and `descriptors` are the process's first message.
  Space(Paging& paging, PageTable table, const Note& hello,
        std::vector<FileDescriptor> descriptors);

  [[nodiscard]] Exchange& exchange() const;
  [[nodiscard]] const ProcessFolder& folder() const { return folder_; }
  // -1 while it is known to be readable.
  [[nodiscard]] int fault_descriptor() const { return has_news_ ? -1 : userfault_.descriptor(); }
  RawForks& heirs() { return raw_forks_; }
  PageTable& table() { return table_; }
  WriteBack& write_back() { return write_back_; }
  // Prefetched pages that will need room soon.
  [[nodiscard]] std::size_t awaited_pages() const {
    return arrivals_.awaited() + late_zeros_.pages;
  }

  // While frozen the process loses no page, and may map more than its share.
  void freeze() { ++freezes_; }
  void thaw(const PageTable* child);
  // The table is that of a child that the library is about to make, and lasts until `thaw`.
  void await_fork(PageTable& child);
  [[nodiscard]] bool frozen() const {
    return freezes_ > 0 || is_gathered_ || exchange().evictor_thread == 0;
  }
  [[nodiscard]] bool has_left() const { return has_left_; }

  // The fault descriptor can be read.
  void note_news() { has_news_ = true; }
  // Does what can be done without waiting, and returns whether that was anything.
  bool advance(Nanos now);
  void on_filled(const FillTask& fill);
  // Whether only a new fault can give it more to do.
  [[nodiscard]] bool idle() const;
  // The pager is about to sleep until the next fault.
  void rest() { waker_.leave_core(); }
  // The process has gone. Its pages may be forgotten once it is idle.
  void abandon();

 private:
  struct Read {
    Fault fault;
    ff_ticket ticket = 0;
    PageContent content;
  };

  // A drop or an unmapping that was reported while a fork may have been unreported.
  struct LateChange {
    Place stamp = 0;
    PageIndex first = 0;
    PageIndex end = 0;
    OwedPages lost;                // What the process had there.
    bool awaits_own_fork = false;  // It is not yet applied to `fork_.table`.
    bool is_in_doubt = false;      // Its stamp was made only after it had been read.
  };

  // One that the preloaded library is making.
  struct Fork {
    PageTable* table = nullptr;
    bool is_reported = false;
    FileDescriptor child;       // Of that report, which may turn out to be another thread's.
    std::size_t inherited = 0;  // How many of the late changes reached that child.
  };

  [[nodiscard]] bool contains(BlockKey key) const override;
  [[nodiscard]] std::size_t room() const;
  void set_state(PageIndex index, PageState state);
  [[nodiscard]] FillTask blank_fill();

  bool read_news();
  void read_in_order();
  void apply(const Change& change, std::optional<Place> stamp = {});
  void forget_late_changes();
  void on_fork(FileDescriptor descriptor);
  void settle_own_fork(const Userfault& child, std::size_t inherited);
  void provide_for(FileDescriptor child, PageTable& table, std::size_t inherited);
  void list_absent(PageTable& table, PageIndex first, PageIndex end, OwedPages& owed);

  // These return false if the fault must wait.
  bool serve(const Fault& fault, bool has_waited, Nanos now);
  bool answer_doorbell();
  bool grant(Request request, PageIndex first, PageIndex end);
  bool forget(PageIndex first, PageIndex end);
  void survey(PageIndex first, PageIndex end);
  bool gather(PageIndex first, PageIndex end);
  bool fill_zeros(const Fault& fault);
  bool fetch(const Fault& fault, Nanos now);
  void refill(PageIndex index);

  std::vector<FillTask> plan_zeros(const FreshRuns::Run& run);
  void push_late_zeros();
  void bring_back(const Fault& fault);
  void start_read(const Fault& fault);
  bool finish_reads();
  void map(const Fault& fault, const PageContent& content);

  Paging& paging_;
  PageIndex pages_;
  Userfault userfault_;
  Userfault brake_;
  bool reports_forks_ = brake_.protect(Place{pages_} + 1, 1, false);  // Only then is it watched.
  ForkOrder stamps_{userfault_, Place{pages_} + 2};
  Waker waker_{userfault_};
  MemoryMap exchange_;
  FileDescriptor lifeline_;
  ProcessFolder folder_;
  std::atomic<std::uint32_t> fill_cancellations_ = 0;
  PageTable table_;
  RawForks raw_forks_{paging_, brake_};
  WriteBack write_back_;
  Arrivals arrivals_;
  ProcessView view_;
  std::optional<Prefetcher>
      prefetcher_;  // Made at the first read, which most processes never need.
  int freezes_ = 0;
  bool has_news_ = false;
  bool is_gathered_ = false;
  bool has_left_ = false;
  std::vector<PageIndex> to_gather_;
  Extents lent_;  // In pages.
  FreshRuns fresh_runs_;
  FreshRuns::Run late_zeros_;  // Those that wait for room.
  Fork fork_;
  std::vector<LateChange> late_changes_;  // The oldest first.
  std::vector<Fault> faults_;             // New ones.
  std::vector<Fault> waiting_;            // With those, one a thread, but for signals.
  std::list<Read> reads_;
};

}  // namespace ff::paging
