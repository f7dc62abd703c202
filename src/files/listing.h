#pragma once

#include "fairfetch/fairfetch.hpp"

namespace ff {

struct Entry {
  std::string path;
  std::uint64_t size_bytes = 0;

  [[nodiscard]] bool is_folder() const { return path.ends_with('/'); }
};

enum class Listed : std::uint8_t { kAllBelow, kByFolder, kFirstPage };

// See ff_list_page.
inline std::vector<Entry> list_names(const fairfetch::Job& job, const std::string& prefix,
                                     Listed listed) {
  std::vector<Entry> entries;
  for (bool has_more = true; has_more;) {
    ff_page* page = nullptr;
    const char* after = entries.empty() ? nullptr : entries.back().path.c_str();
    fairfetch::check(
        ff_list_page(job.get(), prefix.c_str(), after, listed == Listed::kByFolder ? 1 : 0, &page));
    const std::unique_ptr<ff_page, void (*)(ff_page*)> owner(page, ff_free_page);
    for (const ff_entry& entry : std::span(page->entries, page->count)) {
      entries.push_back({entry.name, entry.size_bytes});
    }
    has_more = page->has_more != 0 && listed != Listed::kFirstPage;
  }
  return entries;
}

}  // namespace ff
