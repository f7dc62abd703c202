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
    std::erase_if(damaged_, [&](std::size_t place) { return file.mend(place, spare); });
    file.finish();
  }
}

std::optional<SegmentFile> Patchwork::take() {
  if (!file_ && !spares_.empty()) return std::move(spares_.front());
  return std::move(file_);
}

}  // namespace ff
