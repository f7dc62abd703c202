// Small text files, and durable changes to files. Failures throw.
#pragma once

#include <filesystem>
#include <string>

namespace ff {

// The file's first line, with no space around it.
std::string read_first_line(const std::filesystem::path& file);

// The file's lines that aren't blank, with no space around them and no byte order mark.
std::string read_lines(const std::filesystem::path& file);

// Replaces the file in one step, durably. Only its owner can read it.
void write_private_file(const std::filesystem::path& file, std::string_view text);

// Returns once the name that the open `file` was last given, `path`, is on the disk.
void sync_name(int file, const std::filesystem::path& path);

}  // namespace ff
