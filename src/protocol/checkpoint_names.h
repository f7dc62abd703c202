// How `fairfetch checkpoint` names its regions. FOLDER/checkpoint-NUMBER/ has a snapshot of each
// table under the table's name. Once all are on disks it gets the region .whole-COUNT, which lists
// them. It counts only while it has that, and all those tables.
#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string_view>

namespace ff {

inline constexpr std::string_view kCheckpointPrefix = "checkpoint-";
inline constexpr std::string_view kBegunMark = ".begun";
inline constexpr std::string_view kWholeMarkPrefix = ".whole-";

// Empty unless the word is this prefix and a number.
inline std::optional<std::uint64_t> number_after(std::string_view prefix, std::string_view word) {
  if (!word.starts_with(prefix)) return std::nullopt;
  std::uint64_t number = 0;
  const char* const end = word.data() + word.size();
  const auto [stop, error] = std::from_chars(word.data() + prefix.size(), end, number);
  return error == std::errc{} && stop == end ? std::optional(number) : std::nullopt;
}

// Both take a name within a checkpoint's folder. A copy of that may have regions for its folders.
inline bool is_checkpoints_mark(std::string_view name) {
  return name == kBegunMark || number_after(kWholeMarkPrefix, name);
}
inline bool may_be_checkpoints_table(std::string_view name) {
  return !name.empty() && !name.ends_with('/') && !is_checkpoints_mark(name);
}

struct CheckpointPlace {
  std::string_view folder;
  std::uint64_t number = 0;
};

// Empty unless the name is that of a whole checkpoint's mark.
inline std::optional<CheckpointPlace> place_of_whole_mark(std::string_view name) {
  std::optional<std::uint64_t> number;
  for (const std::string_view prefix : {kWholeMarkPrefix, kCheckpointPrefix}) {
    const std::size_t slash = name.rfind('/');
    number = number_after(prefix, name.substr(slash + 1));
    if (slash == std::string_view::npos || !number) return std::nullopt;
    name = name.substr(0, slash);
  }
  return CheckpointPlace{name, number.value_or(0)};
}

}  // namespace ff
