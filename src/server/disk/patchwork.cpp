#include "server/disk/patchwork.h"

namespace ff {

void Patchwork::add(SegmentFile copy, std::vector<std::size_t> damaged) {
  if (copy.has_head() && (!file_ || damaged.empty())) {
    file_ = std::move(copy);
    damaged_ = std::move(damaged);
  } else {
    spares_.push_back(std::move(copy));
  }
  if (!file_) return;
  SegmentFile& file = *file_;
  for (const SegmentFile& spare : std::exchange(spares_, {})) {
    std::erase_if(damaged_, [&](std::size_t place) { return file.repair(place, spare); });
    file.finish();
  }
}

bool Patchwork::rebuild_head(Epoch sealed_epoch) {
  if (file_) return false;
  // These are the blocks' last bytes, so they outrank every write from before the seal.
  constexpr std::uint64_t kAfterAnyWrite = std::uint64_t{1} << 62;
  file_ = SegmentFile::rebuild(spares_, {sealed_epoch, kAfterAnyWrite});
  if (!file_) return false;
  const SegmentFile& file = *file_;
  for (std::size_t place = 0; place < file.blocks(); ++place) {
    if (!file.is_sound(place)) damaged_.push_back(place);
  }
  return is_whole();
}

std::optional<SegmentFile> Patchwork::take() {
  if (!file_ && !spares_.empty()) return std::move(spares_.front());
  return std::move(file_);
}

}  // namespace ff
