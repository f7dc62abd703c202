// The part of Space that puts reports in order. Linux reports an unmapping or a move after it has
// made it, so another thread's move to the vacated place can be reported first.
#include <algorithm>

#include "mapping/space.h"

namespace ff::paging {
namespace {

bool is_end_of(const Change& change, const Change& move) {
  return move.kind == Change::Kind::kMoved && change.kind == Change::Kind::kUnmapped &&
         change.first == move.first && change.end == move.end;
}

[[noreturn]] void give_up() {
  fail(FF_LIMIT,
       "threads moved far pages at once by direct system calls, which Linux reported out of order");
}

}  // namespace

bool Space::has_pages(Place first, Place end, bool only_stored) {
  bool found = false;
  moved_.for_each(first, end, [&](Place) { found = true; });
  table_.for_each(std::clamp<Place>(first, 0, pages_), std::clamp<Place>(end, 0, pages_),
                  [&](PageIndex, const Page& page) {
                    const bool is_known = page.state == PageState::kMapped && !only_stored;
                    found |= page.is_stale == 0 && (page.plane != kNoPlane || is_known);
                  });
  return found;
}

// Whether it lands on pages that have not been reported gone, and that matters.
bool Space::has_overtaken(const Change& move) {
  if (move.kind != Change::Kind::kMoved || move.to == annex_ || !paging_.writable) return false;
  const std::size_t pages = move.end - move.first;
  const Place end = move.to + Place(pages);
  return has_pages(move.to, end, /*only_stored=*/true) ||
         ((landed_.overlaps(userfault_.address(move.to), pages * kBlockBytes) ||
           has_pages(move.to, end, /*only_stored=*/false)) &&
          has_pages(move.first, move.end, /*only_stored=*/true));
}

// Once every report is in. If only one concerns the place, that is the late one. Of several,
// nothing says which. Returns false if none is late.
bool Space::put_first_behind() {
  const Change& move = changes_.front();
  const Place end = move.to + move.end - move.first;
  std::vector<std::pair<Place, Place>> ending = vacated_;
  std::vector<std::size_t> rivals;
  for (std::size_t i = 1; i < changes_.size(); ++i) {
    const Change& change = changes_[i];
    if (change.kind == Change::Kind::kForked || change.first >= end || change.end <= move.to)
      continue;
    const std::pair range(change.first, change.end);
    if (const auto found = std::ranges::find(ending, range);
        change.kind == Change::Kind::kUnmapped && found != ending.end()) {
      ending.erase(found);
      continue;
    }
    if (change.kind == Change::Kind::kMoved) ending.push_back(range);
    if (change.kind != Change::Kind::kDropped || rivals.empty()) rivals.push_back(i);
  }
  if (rivals.empty()) return false;
  if (rivals.size() > 1 || changes_[rivals[0]].kind == Change::Kind::kDropped ||
      ++changes_.front().delays > changes_.size()) {
    give_up();
  }
  const auto behind = changes_.begin() + static_cast<std::ptrdiff_t>(rivals[0]) + 1;
  const auto own_end = std::find_if(changes_.begin(), behind,
                                    [&](const Change& each) { return is_end_of(each, move); });
  const bool has_ended = own_end != behind;
  if (has_ended) std::rotate(own_end, own_end + 1, behind);
  std::rotate(changes_.begin(), changes_.begin() + 1, has_ended ? behind - 1 : behind);
  return true;
}

}  // namespace ff::paging
