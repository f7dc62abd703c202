#include "mapping/moved_pages.h"

#include <limits>

namespace ff::paging {

void MovedPages::add(Place place, PageIndex page, Plane plane) {
  if (sources_.try_emplace(place, Source{page, plane}).second) paging_.swap.share(page, plane);
}

void MovedPages::add(Place place, const PageContent& content) {
  sources_.try_emplace(place, Source{.content = std::make_unique<PageContent>(content)});
}

void MovedPages::add_all(const MovedPages& others) {
  for (const auto& [place, source] : others.sources_) {
    source.content ? add(place, *source.content) : add(place, source.page, source.plane);
  }
}

void MovedPages::add_stray(Place place, const PageContent& content) {
  strays_[place] = std::make_unique<PageContent>(content);
}

void MovedPages::claim_strays(Place first, Place end) {
  for (auto next = strays_.lower_bound(first); next != strays_.end() && next->first < end;) {
    forget(next->first, next->first + 1);
    sources_[next->first].content = std::move(next->second);
    next = strays_.erase(next);
  }
}

void MovedPages::shift(Place first, Place end, Place distance) {
  for (auto next = sources_.lower_bound(first); next != sources_.end() && next->first < end;) {
    auto entry = sources_.extract(next++);
    entry.key() += distance;
    sources_.insert(std::move(entry));
  }
}

void MovedPages::forget(Place first, Place end) {
  for (auto next = sources_.lower_bound(first); next != sources_.end() && next->first < end;) {
    paging_.swap.release(next->second.page, next->second.plane);
    next = sources_.erase(next);
  }
}

void MovedPages::forget_all() {
  forget(std::numeric_limits<Place>::min(), std::numeric_limits<Place>::max());
}

// A sealed page may be dropped unseen, so its source is kept.
void MovedPages::fill(Place place) {
  PageContent content{};
  if (const auto found = sources_.find(place); found != sources_.end()) {
    const Source& source = found->second;
    if (source.content) {
      content = *source.content;
    } else {
      const Location from = paging_.swap.locate(source.page, source.plane);
      fairfetch::check(ff_read(from.region, from.block, content.data()));
    }
  }
  const Filled filled = userfault_.copy(place, content);
  if (filled.pages == 0) userfault_.wake(place);
  // With no change to come, what isn't watched was replaced unseen.
  const bool may_work_later = filled.must_wait || (filled.is_unwatched && userfault_.is_changing());
  if (paging_.writable && !may_work_later) forget(place, place + 1);
}

bool MovedPages::fill_some() {
  constexpr int kAtOnce = 32;  // Every other fault waits meanwhile.
  for (int i = 0; i < kAtOnce && !sources_.empty(); ++i) fill(sources_.begin()->first);
  return sources_.empty();
}

}  // namespace ff::paging
