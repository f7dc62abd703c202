#include "server_daemon/omissions.h"

#include "server/disk/archive.h"
#include "server_daemon/file_storage.h"

namespace ff {

std::vector<Omission> omissions_of(const Server& server, const std::filesystem::path& folder) {
  return server.archive().omissions([&](const Segment& segment) {
    return !folder.empty() && read_sound_file(segment, server.map()->cluster_id, folder);
  });
}

std::optional<SegmentFile> read_sound_file(const Segment& segment, std::uint64_t cluster_id,
                                           const std::filesystem::path& folder) try {
  SegmentFile file = SegmentFile::open(segment, kBlockBytes,
                                       read_whole_file(folder / name_of(cluster_id, segment)));
  return file.is_sound() ? std::optional(std::move(file)) : std::nullopt;
} catch (const std::system_error&) {
  return std::nullopt;
}

}  // namespace ff
