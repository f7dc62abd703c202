#include "mount/given_pages.h"

#include <unistd.h>

#include <algorithm>

namespace ff::mount {
namespace {

std::size_t page_bytes() { return getpagesize(); }

std::size_t pages_up_to(std::uint64_t end) { return (end + page_bytes() - 1) / page_bytes(); }

// It has zeros beyond the file's end, as the kernel's has.
std::vector<std::byte> read_page(const FileDescriptor& file, std::size_t page) {
  std::vector<std::byte> bytes(page_bytes());
  checked(read_fully(file.get(), bytes, static_cast<off_t>(page * page_bytes())));
  return bytes;
}

}  // namespace

void GivenPages::note_given(std::uint64_t offset, std::size_t bytes) {
  const std::size_t end = pages_up_to(offset + bytes);
  if (states_.size() < end) states_.resize(end);
  for (std::size_t page = offset / page_bytes(); page < end; ++page) states_[page] = State::kGiven;
}

void GivenPages::copy_before_write(const FileDescriptor& file, std::uint64_t offset,
                                   std::size_t bytes) {
  const std::size_t end = std::min(pages_up_to(offset + bytes), states_.size());
  for (std::size_t page = offset / page_bytes(); page < end; ++page) {
    if (states_[page] != State::kGiven) continue;
    if (copies_.get() < 0) copies_ = nameless_file();
    write_all_at(copies_, page * page_bytes(), read_page(file, page));
    states_[page] = State::kCopied;
  }
}

std::vector<std::byte> GivenPages::merge(const FileDescriptor& file, std::uint64_t offset,
                                         Bytes pages) {
  std::vector merged(pages.begin(), pages.end());
  const std::uint64_t end = offset + pages.size();
  const std::size_t end_page = std::min(pages_up_to(end), states_.size());
  for (std::size_t page = offset / page_bytes(); page < end_page; ++page) {
    if (states_[page] != State::kCopied) continue;
    const std::uint64_t start = page * page_bytes();
    const std::vector present = read_page(file, page);
    std::vector copy = read_page(copies_, page);
    for (auto at = std::max(start, offset); at < std::min(start + page_bytes(), end); ++at) {
      const std::byte mapped = pages[at - offset];
      if (std::exchange(copy[at - start], mapped) == mapped)
        merged[at - offset] = present[at - start];
    }
    write_all_at(copies_, start, copy);
  }
  return merged;
}

void GivenPages::cut(std::uint64_t size_bytes) {
  if (copies_.get() >= 0) checked(ftruncate(copies_.get(), static_cast<off_t>(size_bytes)));
}

}  // namespace ff::mount
