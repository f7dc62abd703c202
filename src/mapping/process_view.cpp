#include "mapping/process_view.h"

#include <fcntl.h>

namespace ff::paging {

// This file fails on a missing page, where process_vm_readv would wait for the pager itself.
void ProcessView::read(std::span<const PageIndex> pages, const Visitor& visit) const {
  if (pages.empty()) return;
  const std::string path = fmt::format("/proc/{}/mem", folder_.thread(exchange_.evictor_thread));
  const FileDescriptor memory(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  PageWords words;
  for (const PageIndex page : pages) {
    if (table_.get(page).state != PageState::kMapped) continue;
    const auto address = static_cast<off_t>(base() + page * kBlockBytes);
    if (::pread(memory.get(), words.data(), sizeof words, address) != sizeof words) return;
    if (!visit(page, words)) return;
  }
}

}  // namespace ff::paging
