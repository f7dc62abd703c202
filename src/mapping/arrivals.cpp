#include "mapping/arrivals.h"

#include <optional>

namespace ff::paging {
namespace {

// A hint that has brought nothing in this time was dropped.
constexpr Nanos kHintPatience = 20 * kMillisecond;
constexpr std::size_t kMaxUsesOwed = 4096;
constexpr std::size_t kFillsInHand = 2;
constexpr Nanos kLongestHold = 100 * kMicrosecond;
constexpr std::size_t kLeastParked = 32;
constexpr std::size_t kMappedPerParked = 8;

}  // namespace

void Arrivals::request(const Plan& plan, Nanos now) {
  std::vector<std::uint64_t> blocks;
  ff_region* region = nullptr;
  const auto send = [&] {
    if (blocks.empty()) return;
    // The agent may have gone while the program was idle. A read will wait for the next.
    const ff_status status = ff_hint(region, blocks.data(), blocks.size());
    if (status != FF_UNAVAILABLE) fairfetch::check(status);
    blocks.clear();
  };
  for (const auto& [page, stands_for] : plan) {
    if (table_.get(page).state != PageState::kFar) continue;
    table_.set_state(page, PageState::kHinted);
    awaited_.push_back({page, now + kHintPatience});
    markers_.erase(page);
    if (stands_for != 0) markers_[page].stands_for = stands_for;
    const Location at = paging_.swap.locate(page, table_.get(page).plane);
    if (at.region != region) send();
    region = at.region;
    for (const std::uint64_t block : at.blocks()) {
      if (blocks.empty() || blocks.back() != block) blocks.push_back(block);
    }
  }
  send();
}

std::unique_ptr<PageContent> Arrivals::claim(PageIndex page) {
  const auto entry = markers_.extract(page);
  if (!entry) return nullptr;
  const bool is_parked = table_.get(page).state == PageState::kParked;
  // The agent counts the read of one that is still on its way.
  uses_owed_ = std::min(uses_owed_ + entry.mapped().stands_for - (is_parked ? 0 : 1), kMaxUsesOwed);
  return is_parked ? std::move(entry.mapped().content) : nullptr;
}

bool Arrivals::advance(Nanos now) {
  bool progress = false;
  // An extent comes from one server, in the order of the hints.
  std::optional<PageIndex> late_extent;
  std::erase_if(awaited_, [&](const Awaited& awaited) {
    const PageIndex page = awaited.page;
    if (table_.get(page).state != PageState::kHinted) return true;
    if (now > awaited.deadline) {
      table_.set_state(page, PageState::kFar);
      markers_.erase(page);
      return true;
    }
    if (page / kExtentBlocks == late_extent) return false;
    if (!take(page)) {
      late_extent = page / kExtentBlocks;
      return false;
    }
    return progress = true;
  });
  // While the filler has other work, the run may as well grow.
  if (paging_.fills.size() < kFillsInHand || now - last_unheld_ > kLongestHold) end_run();
  if (run_.pages == 0) last_unheld_ = now;
  while (parked_.size() > kLeastParked + table_.mapped_pages() / kMappedPerParked) {
    drop_oldest_parked();
  }
  return progress;
}

// False if the page must wait.
bool Arrivals::take(PageIndex page) {
  if (paging_.room_pages == 0 || paging_.fills.full()) return false;
  const Location at = paging_.swap.locate(page, table_.get(page).plane);
  if (!at.peek(nullptr)) return false;
  if (const auto marker = markers_.find(page); marker == markers_.end()) {
    if (run_.pages != 0 && paging_.fills.size() + 1 == Paging::kMaxFills) return false;
    add_to_run(page, at);
  } else {
    auto content = std::make_unique_for_overwrite<PageContent>();
    if (!at.peek(content->data())) return false;
    // This lets more blocks come, which could push out those that are still to be copied.
    if (paging_.fills.size() + run_.pages == 0) {
      pays_use() ? at.touch() : at.pass();
    }
    marker->second.content = std::move(content);
    parked_.emplace_back(page, marker->second.serial = ++last_serial_);
    table_.set_state(page, PageState::kParked);
  }
  --paging_.room_pages;
  return true;
}

bool Arrivals::pays_use() {
  if (uses_owed_ == 0) return false;
  --uses_owed_;
  return true;
}

void Arrivals::add_to_run(PageIndex page, Location from) {
  const bool adjoins = from.region == run_.from.region &&
                       from.block - page == run_.from.block - run_.first &&
                       (page == run_.first + run_.pages || page + 1 == run_.first);
  if (!adjoins || run_.pages == FillTask::kMaxPages) end_run();
  if (run_.pages == 0) run_ = blank_.as_of_now();
  if (run_.pages++ == 0 || page < run_.first) {
    run_.first = page;
    run_.from = from;
  }
  run_.uses += pays_use() ? 1 : 0;
  table_.set_state(page, PageState::kFilling);
}

void Arrivals::end_run() {
  if (run_.pages != 0) paging_.fills.push(std::exchange(run_, {}));
}

void Arrivals::drop_oldest_parked() {
  const auto [page, serial] = parked_.front();
  parked_.pop_front();
  const auto marker = markers_.find(page);
  if (marker == markers_.end() || marker->second.serial != serial) return;
  if (table_.get(page).state == PageState::kParked) table_.set_state(page, PageState::kFar);
  markers_.erase(marker);
}

}  // namespace ff::paging
