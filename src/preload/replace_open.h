#pragma once

namespace ff::paging {

// After a file has been opened, or has failed to be.
void note_opened(long file, const char* path) noexcept;

}  // namespace ff::paging
