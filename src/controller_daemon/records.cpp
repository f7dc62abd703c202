#include "controller_daemon/records.h"

#include "admin/crypto.h"
#include "base/pack.h"
#include "controller/catalog_keys.h"

namespace ff {
namespace {

constexpr std::string_view kPagePrefix = "regions/";
// A change of one record writes its whole page, and Catalog::kMaxEdit pages must fit in a commit.
constexpr RegionId kPageIds = 32;
constexpr std::size_t kMostPagedBytes = 512;

std::uint64_t digest_of(const std::string& key, const std::string& value) {
  return hash_number(key + '\n' + value);
}

std::string page_key(RegionId id) { return fmt::format("{}{}", kPagePrefix, id / kPageIds); }

bool is_for_page(const std::string& key, const std::optional<std::string>& value) {
  return value && value->size() <= kMostPagedBytes && region_in_key(key) != 0;
}

auto place_in(auto& page, RegionId id) {
  return std::ranges::lower_bound(page, id, {}, &std::pair<RegionId, std::string>::first);
}

void put_in(auto& page, const std::string& key, const std::optional<std::string>& value) {
  const RegionId id = region_in_key(key);
  auto place = place_in(page, id);
  if (place != page.end() && place->first == id) place = page.erase(place);
  if (is_for_page(key, value)) page.emplace(place, id, value.value());
}

}  // namespace

std::optional<std::string> Records::find(const std::string& key) const {
  if (const auto apart = apart_.find(key); apart != apart_.end()) return apart->second;
  return find_in_page(key);
}

std::optional<std::string> Records::find_in_page(const std::string& key) const {
  const RegionId id = region_in_key(key);
  const auto page = pages_.find(page_key(id));
  if (page == pages_.end()) return std::nullopt;
  const auto place = place_in(page->second, id);
  if (place == page->second.end() || place->first != id) return std::nullopt;
  return place->second;
}

void Records::for_each(
    const std::function<void(const std::string&, const std::string&)>& visit) const {
  for (const auto& [key, value] : apart_) visit(key, value);
  for (const auto& [key, page] : pages_) {
    for (const auto& [id, value] : page) visit(region_key(id), value);
  }
}

void Records::apply(const Edit& edit) {
  digest_ = digest_after(edit);
  for (const auto& [key, value] : edit) {
    apart_.erase(key);
    if (value && !is_for_page(key, value)) apart_[key] = *value;
    const RegionId id = region_in_key(key);
    if (id == 0) continue;
    const auto page = pages_.try_emplace(page_key(id)).first;
    put_in(page->second, key, value);
    if (page->second.empty()) pages_.erase(page);
  }
}

std::uint64_t Records::digest_after(const Edit& edit) const {
  std::uint64_t digest = digest_;
  for (const auto& [key, value] : edit) {
    // One that moved while the keys were being loaded may be in both places.
    if (const auto old = apart_.find(key); old != apart_.end())
      digest -= digest_of(key, old->second);
    if (const auto old = find_in_page(key)) digest -= digest_of(key, *old);
    if (value) digest += digest_of(key, *value);
  }
  return digest;
}

// A page that can't be read counts as another program's key, so the digest shows it.
void Records::load(const std::string& key, const std::string& value) {
  Page page;
  try {
    if (key.starts_with(kPagePrefix)) page = unpack<Page>(value);
  } catch (const Error&) {
    page.clear();
  }
  if (page.empty() || page_key(page.front().first) != key) {
    digest_ += digest_of(key, apart_[key] = value);
    return;
  }
  for (const auto& [id, record] : page) digest_ += digest_of(region_key(id), record);
  pages_[key] = std::move(page);
}

Edit Records::lay_out(const Edit& edit) const {
  Edit writes;
  std::map<std::string, Page> pages;
  for (const auto& [key, value] : edit) {
    std::set<std::string> keys;
    note_keys(key, value, keys);
    if (keys.erase(key) != 0) writes[key] = is_for_page(key, value) ? std::nullopt : value;
    if (keys.empty()) continue;
    const auto [page, is_new] = pages.try_emplace(*keys.begin());
    if (is_new && pages_.contains(page->first)) page->second = pages_.at(page->first);
    put_in(page->second, key, value);
  }
  for (const auto& [key, page] : pages) {
    writes[key] = page.empty() ? std::nullopt : std::optional(pack(page));
  }
  return writes;
}

std::size_t Records::note_keys(const std::string& key, const std::optional<std::string>& value,
                               std::set<std::string>& keys) const {
  const bool was_apart = apart_.contains(key);
  const bool is_paged = is_for_page(key, value);
  if (was_apart || (value && !is_paged)) keys.insert(key);
  if (!is_paged && (was_apart || !find(key))) return 0;
  const auto [page, is_new] = keys.insert(page_key(region_in_key(key)));
  std::size_t bytes = 0;
  if (!is_new || !pages_.contains(*page)) return bytes;
  for (const auto& [id, record] : pages_.at(*page)) bytes += record.size();
  return bytes;
}

std::map<std::string, std::string> Records::stored_from(const std::string& first,
                                                        std::size_t count) const {
  std::map<std::string, std::string> stored;
  auto apart = apart_.lower_bound(first);
  auto page = pages_.lower_bound(first);
  while (stored.size() < count && (apart != apart_.end() || page != pages_.end())) {
    if (page == pages_.end() || (apart != apart_.end() && apart->first < page->first)) {
      stored.insert(*apart++);
    } else {
      stored[page->first] = pack(page->second);
      ++page;
    }
  }
  return stored;
}

}  // namespace ff
