#include "mapping/write_back.h"

namespace ff::paging {

Note WriteBack::start(std::size_t pages, Nanos now) {
  Batch& batch = *std::ranges::find_if(batches_, &Batch::is_free);
  batch = {.pages = table_.pick_victims(pages), .serial = ++last_serial_, .started_at = now};
  Note order{.kind = Note::Kind::kEvict,
             .fingerprint_seed = paging_.fingerprint_seed,
             .batch = static_cast<std::uint32_t>(&batch - batches_.data()),
             .count = static_cast<std::uint32_t>(batch.pages.size())};
  std::ranges::copy(batch.pages, order.pages.begin());
  std::ranges::fill(exchange_.slots[order.batch], Slot::kWanted);
  return order;
}

std::size_t WriteBack::leaving_pages(Nanos now) const {
  constexpr Nanos kPatience = 50 * kMillisecond;
  std::size_t pages = 0;
  for (const Batch& batch : batches_) {
    if (!batch.evicted && now - batch.started_at < kPatience) pages += batch.pages.size();
  }
  return pages;
}

void WriteBack::on_evicted(const Note& answer) {
  Batch& batch = batches_.at(answer.batch);
  batch.evicted = true;
  const PageState gone = paging_.writable ? PageState::kWriting : PageState::kFar;
  for (std::size_t i = 0; i < batch.pages.size(); ++i) {
    Page& page = table_.at(batch.pages[i]);
    page.has_pointers = answer.has_pointers[i] ? 1 : 0;
    if (answer.has_mutex[i]) table_.keep(batch.pages[i]);
    batch.kept[i] = answer.kept[i] || page.is_stale != 0;
    table_.settle(batch.pages[i], batch.kept[i] ? PageState::kPinned : gone, paging_.swap);
  }
  paging_.stats.evicted_pages += batch.pages.size() - batch.kept.count();
  if (!paging_.writable) batch.stored = batch.pages.size();
}

bool WriteBack::advance() {
  bool progress = false;
  for (std::uint32_t number = 0; number < kBatches; ++number) {
    Batch& batch = batches_[number];
    for (; batch.evicted && batch.stored < batch.pages.size() && !paging_.writes.full();
         ++batch.stored, progress = true) {
      if (!batch.kept[batch.stored] && !store(number, batch.stored)) break;
    }
  }
  return progress;
}

bool WriteBack::store(std::uint32_t number, std::size_t slot) {
  const PageIndex index = batches_[number].pages[slot];
  const Fingerprint now = exchange_.fingerprints[number][slot];
  Page& page = table_.at(index);
  Swap& swap = paging_.swap;
  if (now == kAllZeros || page.is_stale != 0) {
    swap.release(index, std::exchange(page.plane, kNoPlane));
    table_.settle(index, PageState::kZero, swap);
    return true;
  }
  // It is unchanged, or a relative has stored the same bytes since a fork.
  if (const Plane same = swap.find(index, now); same != kNoPlane) {
    if (!swap.is_written(index, same)) return false;
    swap.share(index, same);
    swap.release(index, std::exchange(page.plane, same));
    table_.set_state(index, PageState::kFar);
    return true;
  }
  page.plane = swap.claim(index, page.plane, now);
  paging_.writes.push({.owner = this,
                       .batch = number,
                       .page = index,
                       .job = paging_.swap.job().get(),
                       .latest = &paging_.latest_writes,
                       .to = paging_.swap.locate(index, page.plane),
                       .region_blocks = swap.region_blocks(),
                       .content = exchange_.batches[number][slot].data()});
  ++batches_[number].writes;
  ++paging_.stats.written_pages;
  return true;
}

void WriteBack::on_written(const WriteTask& write) {
  paging_.swap.note_written(write.page, table_.get(write.page).plane);
  table_.settle(write.page, PageState::kFar, paging_.swap);
  --batches_[write.batch].writes;
}

std::pair<std::size_t, std::size_t> WriteBack::locate(PageIndex page) const {
  const Batch& batch = *std::ranges::max_element(batches_, {}, [&](const Batch& each) {
    return std::ranges::binary_search(each.pages, page) ? each.serial : 0;
  });
  return {&batch - batches_.data(),
          std::ranges::lower_bound(batch.pages, page) - batch.pages.begin()};
}

void WriteBack::cancel(PageIndex page) {
  const auto [number, slot] = locate(page);
  exchange_.slots[number][slot] = Slot::kCancelled;
}

const PageContent* WriteBack::taken(PageIndex page) const {
  const auto [number, slot] = locate(page);
  return exchange_.slots[number][slot] == Slot::kTaken ? &exchange_.batches[number][slot] : nullptr;
}

void WriteBack::abandon() {
  for (Batch& batch : batches_) batch.stored = batch.pages.size();
}

}  // namespace ff::paging
