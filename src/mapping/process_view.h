// Reads a paged process's memory from outside.
#pragma once

#include "mapping/exchange.h"
#include "mapping/page_table.h"
#include "mapping/pointers.h"
#include "mapping/process_folder.h"

namespace ff::paging {

// Where Linux doesn't let the pager read the process, it shows no page.
class ProcessView final : public ProgramView {
 public:
  ProcessView(const Note& hello, const Exchange& exchange, const ProcessFolder& folder,
              const PageTable& table)
      : ProgramView(hello.base, hello.count), exchange_(exchange), folder_(folder), table_(table) {}

  void read(std::span<const PageIndex> pages, const Visitor& visit) const override;
  [[nodiscard]] std::vector<PageIndex> pointer_pages() const override {
    return table_.pointer_pages();
  }
  [[nodiscard]] std::vector<PageIndex> pages_by_age(std::size_t newer,
                                                    std::size_t count) const override {
    return table_.pages_by_age(newer, count);
  }
  [[nodiscard]] bool had_pointers(PageIndex page) const override {
    return table_.get(page).has_pointers != 0;
  }

 private:
  const Exchange& exchange_;
  const ProcessFolder& folder_;
  const PageTable& table_;
};

}  // namespace ff::paging
