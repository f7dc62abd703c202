// Ties a server's save to its folder of sealed data, whose blocks the save leaves out.
#pragma once

#include <filesystem>

#include "server/disk/omission.h"
#include "server/disk/segment_file.h"
#include "server/server.h"

namespace ff {

// Those whose files are still there, and those that the server has yet to load.
std::vector<Omission> omissions_of(const Server& server, const std::filesystem::path& folder);

// Where a save's omitted blocks are: in its folder, or else wherever that call finds them.
struct SealedFiles {
  std::filesystem::path folder;
  std::function<std::optional<SegmentFile>(const Segment&)> find_elsewhere;  // May be empty.
};

// Without a sound file, the blocks fail their checksums.
void for_each_omitted_block(const Omission& omission, std::uint64_t cluster_id,
                            const SealedFiles& files,
                            const std::function<void(const BlockCopy&)>& visit);

}  // namespace ff
