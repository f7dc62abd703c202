#include "controller/receipts.h"

#include "base/pack.h"

namespace ff {

void Receipts::apply(std::uint64_t slot, const std::optional<std::string>& value) {
  if (const auto old = numbers_.extract(slot)) {
    for (const auto& [id, result] : pages_.at(old.mapped()).results) results_.erase(id);
    pages_.erase(old.mapped());
  }
  if (!value) return;
  auto page = unpack<Page>(*value);
  results_.insert(page.results.begin(), page.results.end());
  numbers_[slot] = page.number;
  pages_[numbers_[slot]] = std::move(page);
}

std::uint64_t Receipts::count() const {
  if (pages_.empty()) return 0;
  const Page& last = pages_.rbegin()->second;
  return last.number * kInAPage + last.results.size();
}

std::optional<bool> Receipts::result_of(const ChangeId& change) const {
  const auto found = results_.find(change.id);
  return found == results_.end() ? std::nullopt : std::optional(found->second);
}

bool Receipts::reach_back_to(const ChangeId& change) const {
  return pages_.empty() || pages_.begin()->first * kInAPage <= change.since;
}

std::pair<std::string, std::string> Receipts::add(const ChangeId& change, bool result) const {
  Page page{count() / kInAPage};
  if (pages_.contains(page.number)) page = pages_.at(page.number);
  page.results.emplace_back(change.id, result);
  return {fmt::format("{}{}", kKeyPrefix, page.number % kPages), pack(page)};
}

}  // namespace ff
