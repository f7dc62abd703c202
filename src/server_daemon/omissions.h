// Ties a server's save to its folder of sealed data, whose blocks the save leaves out.
#pragma once

#include <filesystem>

#include "server/disk/omission.h"
#include "server/disk/segment_file.h"
#include "server/server.h"

namespace ff {

// Those whose files are sound now, and those that the server has yet to load. It reads every file.
std::vector<Omission> omissions_of(const Server& server, const std::filesystem::path& folder);

// Empty unless the folder has a file of the segment that can be read, and is sound throughout.
std::optional<SegmentFile> read_sound_file(const Segment& segment, std::uint64_t cluster_id,
                                           const std::filesystem::path& folder);

}  // namespace ff
