// How `fairfetch checkpoint` names its regions. FOLDER/checkpoint-NUMBER/ has a snapshot of each
// table under the table's name. Once all are on disks it gets an empty region .whole-COUNT, which
// the catalog alone keeps. It counts only while it has that, and so many tables.
#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string_view>

namespace ff {

inline constexpr std::string_view kCheckpointPrefix = "checkpoint-";
inline constexpr std::string_view kWholeMarkPrefix = ".whole-";

// Empty unless the word is this prefix and a number.
inline std::optional<std::uint64_t> number_after(std::string_view prefix, std::string_view word) {
  if (!word.starts_with(prefix)) return std::nullopt;
  std::uint64_t number = 0;
  const char* const end = word.data() + word.size();
  const auto [stop, error] = std::from_chars(word.data() + prefix.size(), end, number);
  return error == std::errc{} && stop == end ? std::optional(number) : std::nullopt;
}

// FOLDER, if the name is such a mark's.
inline std::optional<std::string_view> folder_of_whole_mark(std::string_view name) {
  for (const std::string_view prefix : {kWholeMarkPrefix, kCheckpointPrefix}) {
    const std::size_t slash = name.rfind('/');
    if (slash == std::string_view::npos || !number_after(prefix, name.substr(slash + 1))) {
      return std::nullopt;
    }
    name = name.substr(0, slash);
  }
  return name;
}

}  // namespace ff
