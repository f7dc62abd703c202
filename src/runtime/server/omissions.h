// Ties a server's save to its folder of sealed data, whose blocks the save leaves out.
#pragma once

#include <filesystem>

#include "server/disk/omission.h"
#include "server/server.h"

namespace ff {

// Those whose files are still there, and those that the server has yet to load.
std::vector<Omission> omissions_of(const Server& server, const std::filesystem::path& folder);

// Without a sound file, the blocks fail their checksums.
void for_each_omitted_block(const Omission& omission, std::uint64_t cluster_id,
                            const std::filesystem::path& folder,
                            const std::function<void(const BlockCopy&)>& visit);

}  // namespace ff
