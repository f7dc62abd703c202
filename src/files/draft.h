// A new file that is to take the place of another.
#pragma once

#include <filesystem>

#include "base/file_descriptor.h"

namespace ff {

// Makes `draft`, open to those to whom `target` is, or would be if it were made. Errors give
// `name`.
FileDescriptor make_draft(const std::filesystem::path& draft, const std::filesystem::path& target,
                          const std::string& name);

}  // namespace ff
