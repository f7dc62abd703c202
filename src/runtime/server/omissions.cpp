#include "runtime/server/omissions.h"

#include "runtime/server/file_storage.h"
#include "server/disk/archive.h"

namespace ff {

std::vector<Omission> omissions_of(const Server& server, const std::filesystem::path& folder) {
  return server.archive().omissions([&](const Segment& segment) {
    std::error_code unknown;
    return !folder.empty() &&
           is_regular_file(folder / name_of(server.map()->cluster_id, segment), unknown);
  });
}

void for_each_omitted_block(const Omission& omission, std::uint64_t cluster_id,
                            const SealedFiles& files,
                            const std::function<void(const BlockCopy&)>& visit) {
  const Segment& segment = omission.segment;
  const std::filesystem::path path = files.folder / name_of(cluster_id, segment);
  std::optional<SegmentFile> file;
  try {
    if (exists(path)) file = SegmentFile::open(segment, kBlockBytes, read_whole_file(path));
  } catch (const std::system_error& error) {
    fail(FF_UNAVAILABLE, "{}: {}", path.string(), error.code().message());
  }
  if (!file && files.find_elsewhere) file = files.find_elsewhere(segment);
  const BlockKey first{segment.region, segment.first};
  if (!file) return visit({.key = first, .crc = ~checksum(first, {})});
  for (std::size_t place = 0; place < file->blocks(); ++place) visit(file->at(place));
}

}  // namespace ff
