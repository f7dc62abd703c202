#pragma once

#include "client/c_api_versions.h"
#include "fairfetch/fairfetch.hpp"

namespace ff {

struct Entry {
  std::string path;
  std::uint64_t size_bytes = 0;
  std::uint64_t id = 0;
  bool may_have_states = false;

  [[nodiscard]] bool is_folder() const { return path.ends_with('/'); }
};

enum class Listed : std::uint8_t { kAllBelow, kByFolder, kFirstPage };

using NamesPage = std::unique_ptr<ff_page, void (*)(ff_page*)>;

// See ff_list_page.
inline NamesPage list_page(const fairfetch::Job& job, const std::string& prefix, const char* after,
                           bool by_folder) {
  ff_page* page = nullptr;
  fairfetch::check(ff_list_page(job.get(), prefix.c_str(), after, by_folder ? 1 : 0, &page));
  return {page, ff_free_page};
}

inline std::vector<Entry> list_names(const fairfetch::Job& job, const std::string& prefix,
                                     Listed listed) {
  std::vector<Entry> entries;
  for (bool has_more = true; has_more;) {
    const char* after = entries.empty() ? nullptr : entries.back().path.c_str();
    const NamesPage page = list_page(job, prefix, after, listed == Listed::kByFolder);
    for (std::size_t at = 0; at < page->count; ++at) {
      const ff_entry& entry = page->entries[at];
      entries.push_back({entry.name, entry.size_bytes, entry.id, may_have_states(*page, at)});
    }
    has_more = page->has_more != 0 && listed != Listed::kFirstPage;
  }
  return entries;
}

}  // namespace ff
