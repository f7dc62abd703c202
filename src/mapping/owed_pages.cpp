#include "mapping/owed_pages.h"

#include <limits>

namespace ff::paging {

void OwedPages::add(PageIndex page, Plane plane) {
  if (sources_.try_emplace(page, Source{plane}).second) paging_.swap.share(page, plane);
}

void OwedPages::add(PageIndex page, const PageContent& content) {
  sources_.try_emplace(page, Source{.content = std::make_unique<PageContent>(content)});
}

void OwedPages::add_all(const OwedPages& others) {
  for (const auto& [page, source] : others.sources_) {
    source.content ? add(page, *source.content) : add(page, source.plane);
  }
}

void OwedPages::forget(Place first, Place end) {
  for (auto next = sources_.lower_bound(first); next != sources_.end() && next->first < end;) {
    paging_.swap.release(next->first, next->second.plane);
    next = sources_.erase(next);
  }
}

void OwedPages::forget_all() { forget(0, std::numeric_limits<Place>::max()); }

void OwedPages::fill(Place page, const Source& source) {
  PageContent content{};
  if (source.content) {
    content = *source.content;
  } else {
    paging_.swap.locate(page, source.plane).read(content.data());
  }
  const Filled filled = userfault_.copy(page, content);
  if (filled.pages == 0) userfault_.wake(page);
  // With no change to come, what isn't watched was withheld from the child.
  const bool may_work_later = filled.must_wait || (filled.is_unwatched && userfault_.is_changing());
  if (!may_work_later) forget(page, page + 1);
}

bool OwedPages::fill_some() {
  constexpr int kAtOnce = 32;  // Every other fault waits meanwhile.
  for (int i = 0; i < kAtOnce && !sources_.empty(); ++i) {
    fill(sources_.begin()->first, sources_.begin()->second);
  }
  return sources_.empty();
}

}  // namespace ff::paging
