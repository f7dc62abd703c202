// Where a server saves its blocks. Others on its host look there, to tell a crash from a stop.
#pragma once

#include <fmt/core.h>

#include <filesystem>

#include "base/types.h"

namespace ff {

inline std::filesystem::path saved_path(const std::filesystem::path& directory, ServerId id) {
  return directory / fmt::format("server-{}.data", id);
}

}  // namespace ff
