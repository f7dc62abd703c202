// Takes pages out of one process, a batch at a time, and stores those that have changed.
#pragma once

#include "mapping/exchange.h"
#include "mapping/page_table.h"
#include "mapping/paging.h"

namespace ff::paging {

class WriteBack {
 public:
  WriteBack(Paging& paging, PageTable& table, Exchange& exchange)
      : paging_(paging), table_(table), exchange_(exchange) {}

  [[nodiscard]] bool can_start() const { return std::ranges::any_of(batches_, &Batch::is_free); }
  [[nodiscard]] bool idle() const { return std::ranges::all_of(batches_, &Batch::is_free); }
  // Picks the victims, and returns the order for the evictor. Needs can_start().
  Note start(std::size_t pages, Nanos now);
  // Those that the evictor will soon have taken. It may be stopped, as by a signal or a debugger.
  [[nodiscard]] std::size_t leaving_pages(Nanos now) const;
  void on_evicted(const Note& answer);
  // Has the evicted pages written. Returns whether there were any.
  bool advance();
  void on_written(const WriteTask& write);
  // These need the gate closed.
  // For a page that is kEvicting: keeps the evictor from it.
  void cancel(PageIndex page);
  // For one that is kEvicting or kWriting: its bytes, for a moment, if it has been taken.
  [[nodiscard]] const PageContent* taken(PageIndex page) const;
  // The process has gone. Writes that have begun must still end before their blocks are reused.
  void abandon();

 private:
  struct Batch {
    [[nodiscard]] bool is_free() const { return stored == pages.size() && writes == 0; }

    std::vector<PageIndex> pages;
    std::bitset<kBatchPages> kept;
    std::size_t stored = 0;
    std::size_t writes = 0;  // They read the batch's part of the Exchange until they end.
    bool evicted = false;
    std::uint64_t serial = 0;
    Nanos started_at = 0;
  };

  // False if it must wait.
  bool store(std::uint32_t number, std::size_t slot);
  // The number of its latest batch, and its slot there.
  [[nodiscard]] std::pair<std::size_t, std::size_t> locate(PageIndex page) const;

  Paging& paging_;
  PageTable& table_;
  Exchange& exchange_;
  std::array<Batch, kBatches> batches_;
  std::uint64_t last_serial_ = 0;
};

}  // namespace ff::paging
