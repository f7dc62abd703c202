// `put` and `get` of a folder, with all that is below it. Each file appears whole or not at all,
// and what is there already is replaced, so a copy that was interrupted can be run again.
#pragma once

#include "fairfetch/fairfetch.hpp"
#include "files/listing.h"
#include "files/local_files.h"

namespace ff {

// The region that `put` makes of a file.
struct PutShape {
  bool seals = false;
  std::size_t row_bytes = 0;  // If the user has stated them.

  [[nodiscard]] ff_region_options options_for(const Input& input) const {
    return {input.size_bytes(), seals ? FF_REGION_SEALED : FF_REGION_SHARED, /*replace=*/1};
  }
  // For ff_create_hidden.
  [[nodiscard]] std::size_t row_bytes_of(const Input& input) const {
    const std::size_t found = seals && row_bytes == 0 ? 0 : input.row_bytes(row_bytes);
    return seals ? 0 : found;
  }
};

// Earlier releases let a region be called "." or "..", as no file can. That gets a name which is
// free among `all`.
std::string as_file_name(const std::string& name, std::span<const Entry> all);

bool has_folder(const fairfetch::Job& job, const std::string& name);
void put_folder(const fairfetch::Job& job, const std::string& name,
                const std::filesystem::path& folder, const PutShape& shape);
void get_folder(const fairfetch::Job& job, const std::string& name,
                const std::filesystem::path& folder);

}  // namespace ff
